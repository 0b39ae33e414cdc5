#pragma once

#include <cstddef>

namespace tidemark::storage {

// Divides RowStoreOptions::memory_budget_bytes.
struct MemoryBudget {
  static constexpr int kMaxMemtableCount = 3;

  MemoryBudget(size_t total_bytes, size_t loop_count)
      : write_buffer_bytes(total_bytes / 10 / loop_count),
        sealed_buffer_bytes(total_bytes / 10 / loop_count),
        row_cache_bytes(total_bytes / 4 / loop_count),
        memtable_bytes(total_bytes / 10),
        block_cache_bytes(total_bytes / 4) {}

  // For each loop.
  size_t write_buffer_bytes;
  size_t sealed_buffer_bytes;
  size_t row_cache_bytes;

  size_t memtable_bytes;  // Each of kMaxMemtableCount.
  size_t block_cache_bytes;
};

}  // namespace tidemark::storage
