#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <utility>

namespace tidemark::cql {

// Counts the distinct cached descriptors for which one loop has built plans, which may retain them.
class PlannedSchemas {
 public:
  // A descriptor with the address and size of an earlier one only replaces its memory.
  void add_descriptor(const void* address, size_t size_bytes) {
    if (descriptors_.emplace(address, size_bytes).second) size_bytes_ += size_bytes;
  }

  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }

 private:
  absl::flat_hash_set<std::pair<const void*, size_t>> descriptors_;
  size_t size_bytes_ = 0;
};

}  // namespace tidemark::cql
