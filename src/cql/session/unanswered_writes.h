#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/scheduler.h"

namespace tidemark::cql {

// Counts the writes of one connection that have been sent to the replicas, until they are answered.
class UnansweredWrites {
 public:
  using WriteId = uint64_t;  // Increases, and is never zero.

  WriteId add_write() {
    ++unawaited_count_;
    return ++last_id_;
  }

  void remove_write(WriteId id) {
    const auto waiter = waiters_.lower_bound(id);
    --(waiter == waiters_.end() ? unawaited_count_ : waiter->second.write_count);
    run_ready_tasks();
  }

  // Runs `task` once all present writes have been removed, possibly inside the call.
  void run_after_writes(Task task) {
    waiters_.emplace(last_id_, Waiter{std::exchange(unawaited_count_, 0), std::move(task)});
    run_ready_tasks();
  }

 private:
  struct Waiter {
    size_t write_count = 0;  // Of the writes that follow the previous waiter.
    Task task;
  };

  void run_ready_tasks() {
    while (!waiters_.empty() && waiters_.begin()->second.write_count == 0)
      waiters_.extract(waiters_.begin()).mapped().task();
  }

  WriteId last_id_ = 0;
  size_t unawaited_count_ = 0;              // Of the writes that follow the last waiter.
  std::multimap<WriteId, Waiter> waiters_;  // By the last write that precedes each.
};

}  // namespace tidemark::cql
