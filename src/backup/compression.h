#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace tidemark::backup {

// Before compression.
inline constexpr size_t kMaxBlockBytes = size_t{96} << 20;

// Returns a zstd frame with a checksum.
std::string compress_bytes(const std::string& bytes);

// Returns InvalidArgument unless `frame` is intact and holds at most kMaxBlockBytes.
absl::StatusOr<std::string> decompress_bytes(const std::string& frame);

}  // namespace tidemark::backup
