#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "storage/engine/write_buffer.h"

namespace tidemark::storage {

// Collects a few small merges into WriteBuffers. One merge takes several cache misses in a row: the hash table, the row
// and its record. Those of a group overlap instead, because each step is prefetched for the whole group.
class MergeQueue {
 public:
  // Queues the merge, or runs it. `buffer` must not be read or destroyed before the next run_merges. Both methods
  // return by how many bytes buffers have grown.
  [[nodiscard]] size_t add_merge(WriteBuffer& buffer, std::string_view key, std::string_view record,
                                 const RecordCoverage& coverage);
  [[nodiscard]] size_t run_merges();

 private:
  static constexpr size_t kMaxMergeCount = 32;
  static constexpr size_t kMaxMergeBytes = 512;

  struct Merge {
    WriteBuffer* buffer = nullptr;
    size_t hash = 0;
    std::string_view key;  // In bytes_, as is the record.
    std::string_view record;
    RecordCoverage coverage;
  };

  std::array<Merge, kMaxMergeCount> merges_;
  size_t merge_count_ = 0;
  std::array<char, kMaxMergeCount * kMaxMergeBytes> bytes_{};
  size_t size_bytes_ = 0;
};

}  // namespace tidemark::storage
