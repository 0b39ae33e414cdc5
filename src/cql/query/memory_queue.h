#pragma once

#include <deque>
#include <functional>
#include <list>

#include "base/timer.h"
#include "cql/query/memory_permit.h"

namespace tidemark::cql {

// The requests of one event loop that wait for their permits to grow. They try again whenever any loop releases memory.
// Tenants take turns, and the requests of one tenant for one use keep their order.
class MemoryQueue {
 public:
  struct Waiter {
    MemoryUse use{};
    Duration timeout{};
    std::function<bool()> try_reserve;
    Callback<bool> on_done;  // With false after the timeout.
  };

  // `post_task` runs a task on the loop, or drops it once the queue is destroyed. Any thread may call it.
  MemoryQueue(Scheduler& scheduler, NodeMemory& memory, std::function<void(Task)> post_task)
      : scheduler_(scheduler), memory_(memory), post_task_(std::move(post_task)) {}

  // May finish inside the call.
  void add_waiter(const void* tenant_id, Waiter waiter);

  // For a release that NodeMemory does not see.
  void schedule_retry() {
    if (!queues_.empty()) timer_.start_timer({});
  }

 private:
  struct TenantQueue {
    const void* tenant_id = nullptr;
    MemoryUse use{};
    std::deque<std::pair<MonotonicTime, Waiter>> waiters;  // With their deadlines.
  };

  void resume_waiters();

  Scheduler& scheduler_;
  NodeMemory& memory_;
  const std::function<void(Task)> post_task_;
  std::list<TenantQueue> queues_;  // None is empty. The first is served next.
  bool is_listening_ = false;
  Timer timer_{scheduler_, [this] { resume_waiters(); }};
};

}  // namespace tidemark::cql
