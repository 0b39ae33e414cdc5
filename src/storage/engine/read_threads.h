#pragma once

#include "base/bytes.h"
#include "base/fair_task_queue.h"
#include "base/tenant_id.h"
#include "base/worker_pool.h"

namespace tidemark::storage {

// The threads of one loop for one kind of read. A tenant uses `computing_count` of them, or up to `waiting_count` while
// its reads wait for the disk, and always leaves some to the others. Thread-safe.
class ReadThreads {
 public:
  ReadThreads(std::string thread_name, size_t computing_count, size_t waiting_count)
      : queue_(std::bind_front(&WorkerPool::post_task, &threads_), computing_count, waiting_count - computing_count),
        threads_(std::move(thread_name), waiting_count + computing_count) {}

  void post_task(TenantId tenant_id, Task task) {
    std::string owner_name;
    append_fixed(owner_name, static_cast<uint64_t>(tenant_id));
    queue_.add_task(owner_name, std::move(task));
  }

 private:
  FairTaskQueue queue_;
  WorkerPool threads_;  // Last, so that they stop first.
};

}  // namespace tidemark::storage
