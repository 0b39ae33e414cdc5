#pragma once

#include <algorithm>
#include <cstddef>

namespace tidemark::storage {

// Divides RowStoreOptions::memory_budget_bytes.
struct MemoryBudget {
  static constexpr int kMaxMemtableCount = 3;
  // A read or compaction holds one block of each level 0 file, and a block is at least one row.
  static constexpr size_t kBytesPerLargeRead = size_t{64} << 20;

  MemoryBudget(size_t total_bytes, size_t loop_count)
      : write_buffer_bytes(total_bytes / 10 / loop_count),
        sealed_buffer_bytes(total_bytes * 3 / 20 / loop_count),
        row_cache_bytes(total_bytes / 5 / loop_count),
        memtable_bytes(total_bytes / 10),
        block_cache_bytes(total_bytes / 4),
        large_read_count(std::max<size_t>(1, total_bytes / kBytesPerLargeRead)) {}

  // For each loop.
  size_t write_buffer_bytes;
  size_t sealed_buffer_bytes;  // Sealed buffers may also use what the open ones leave of their share.
  size_t row_cache_bytes;

  size_t memtable_bytes;     // Each of kMaxMemtableCount.
  size_t block_cache_bytes;  // Plus what the memtables leave unused.
  // How many reads of large rows run at once, and how many threads share a compaction of level 0.
  size_t large_read_count;
};

}  // namespace tidemark::storage
