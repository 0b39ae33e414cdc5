#pragma once

#include <array>
#include <memory>
#include <span>

#include "storage/file_system.h"

namespace tidemark::storage {

// A reusable buffer for direct I/O.
class AlignedBuffer {
 public:
  // Returns `size_bytes` aligned bytes with unspecified contents, and invalidates earlier results.
  std::span<char> acquire_bytes(size_t size_bytes) {
    const size_t block_count = round_up_to_block(size_bytes) / kBlockBytes;
    // The memory of an exceptionally large request is not retained.
    const bool is_oversized = block_count_ > kMaxRetainedBlocks && block_count <= kMaxRetainedBlocks;
    if (block_count > block_count_ || is_oversized) {
      blocks_ = std::make_unique_for_overwrite<Block[]>(block_count);  // NOLINT(*-avoid-c-arrays)
      block_count_ = block_count;
    }
    return {reinterpret_cast<char*>(blocks_.get()), size_bytes};
  }

 private:
  struct alignas(kBlockBytes) Block {
    std::array<char, kBlockBytes> bytes;
  };
  static constexpr size_t kMaxRetainedBlocks = 4096;

  std::unique_ptr<Block[]> blocks_;  // NOLINT(*-avoid-c-arrays): std::vector would zero the blocks.
  size_t block_count_ = 0;
};

}  // namespace tidemark::storage
