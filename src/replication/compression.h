#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidemark::replication {

// Replaces `message` with a MessageType::kCompressed message that contains it, unless that saves less than an eighth.
void compress_message(std::string& message);

// Returns the message inside the `body` of a MessageType::kCompressed message, or nullopt if `body` is malformed or
// declares more than 64 MiB.
std::optional<std::string> decompress_message(std::string_view body);

}  // namespace tidemark::replication
