#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <string>

#include "base/status_macros.h"
#include "storage/log/aligned_buffer.h"

namespace tidemark::storage {

// Makes the readable contents of the blocks in [begin_offset, end_offset) durable, by writing the same bytes again. A
// sync would not suffice: after a failed one, a cache may still return data that no later sync writes.
inline absl::Status rewrite_blocks(FileSystem& file_system, const std::string& path, uint64_t begin_offset,
                                   uint64_t end_offset) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kDirectWrite));
  const uint64_t offset = round_down_to_block(begin_offset);
  AlignedBuffer buffer;
  const std::span<char> blocks = buffer.acquire_bytes(round_up_to_block(end_offset) - offset);
  TIDEMARK_ASSIGN_OR_RETURN(const size_t read_bytes, file->read_at(offset, blocks));
  std::fill(blocks.data() + read_bytes, blocks.data() + blocks.size(), '\0');
  return file->write_at(offset, {blocks.data(), blocks.size()});
}

}  // namespace tidemark::storage
