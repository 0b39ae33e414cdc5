#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <string>

#include "base/status_macros.h"

namespace tidemark::server {

// Writes every field under its name in the .proto file, default values included.
std::string encode_json(const google::protobuf::Message& message, bool is_indented = false);

// Ignores unknown fields. Returns InvalidArgument for malformed JSON.
absl::Status merge_json(const std::string& text, google::protobuf::Message& message);

// Passes on the error of `text`.
template <typename Message>
absl::StatusOr<Message> decode_json(const absl::StatusOr<std::string>& text) {
  TIDEMARK_RETURN_IF_ERROR(text.status());
  Message message;
  TIDEMARK_RETURN_IF_ERROR(merge_json(*text, message));
  return message;
}

}  // namespace tidemark::server
