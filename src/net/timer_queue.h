#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::net {

// Tasks ordered by deadline, then by insertion. Allocates nothing in steady state. Not thread-safe.
class TimerQueue {
 public:
  void add_timer(MonotonicTime deadline, Task task);

  // Runs the tasks whose deadline is at most `now`, except those that are added during the call.
  void run_due_timers(
      MonotonicTime now, absl::FunctionRef<void()> before_task = [] {});

  // MonotonicTime::max() if the queue is empty.
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return heap_.empty() ? MonotonicTime::max() : heap_.top().deadline;
  }

 private:
  struct Timer {
    MonotonicTime deadline;
    uint64_t sequence = 0;
    size_t task_index = 0;

    bool operator>(const Timer& other) const {
      return deadline != other.deadline ? deadline > other.deadline : sequence > other.sequence;
    }
  };

  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> heap_;
  std::vector<Task> tasks_;  // Outside the heap, so that sifting moves only trivial values.
  std::vector<size_t> free_task_indexes_;
  uint64_t next_sequence_ = 0;
};

}  // namespace tidemark::net
