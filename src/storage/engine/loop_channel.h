#pragma once

#include <functional>

#include "base/lifetime.h"
#include "base/scheduler.h"

namespace tidemark::storage {

// Runs tasks on one event loop, unless the channel has been destroyed by then.
class LoopChannel {
 public:
  LoopChannel(Scheduler& scheduler, std::function<void(Task)> post_task)
      : scheduler_(scheduler), post_task_(std::move(post_task)) {}

  // Thread-safe. The tasks of one thread run in call order.
  void post_task(Task task) const { post_task_(lifetime_.guard_callback(std::move(task))); }

  // These are called on the loop.
  [[nodiscard]] MonotonicTime get_time() const { return scheduler_.get_time(); }
  void schedule_task(Duration delay, Task task) const {
    scheduler_.schedule_task(delay, lifetime_.guard_callback(std::move(task)));
  }

 private:
  Scheduler& scheduler_;
  const std::function<void(Task)> post_task_;
  Lifetime lifetime_;
};

}  // namespace tidemark::storage
