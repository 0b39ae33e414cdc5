#pragma once

#include <cstddef>

namespace tidemark {

// Joins concurrent operations, which may finish inside the call that starts them. The code that starts them counts as
// one operation itself, and calls finish_operation after it has started the last. Not thread-safe.
class FanIn {
 public:
  void add_operation() { ++pending_count_; }
  void add_operations(size_t operation_count) { pending_count_ += operation_count; }

  // Returns true for the last operation, after which the object is ready for the next group.
  [[nodiscard]] bool finish_operation() {
    if (pending_count_ == 0) return true;
    --pending_count_;
    return false;
  }

 private:
  size_t pending_count_ = 0;  // One less than the number of unfinished operations.
};

}  // namespace tidemark
