#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "base/mutex.h"
#include "base/scheduler.h"

namespace tidemark {

// Passes tasks to a first-in, first-out pool, but only a few of each owner at a time, so that owners take turns.
// Thread-safe. It must outlive the pool's last task.
class FairTaskQueue {
 public:
  FairTaskQueue(std::function<void(Task)> post_task, size_t max_posted_count)
      : post_task_(std::move(post_task)), max_posted_count_(max_posted_count) {}

  void add_task(const std::string& owner_name, Task task);

 private:
  struct Owner {
    size_t posted_count = 0;
    std::deque<Task> waiting_tasks;
  };
  using Owners = std::map<std::string, Owner>;

  void post_task(Owners::iterator owner, Task task);

  const std::function<void(Task)> post_task_;
  const size_t max_posted_count_;
  Mutex mutex_;
  Owners owners_ ABSL_GUARDED_BY(mutex_);  // Those with a posted task.
};

}  // namespace tidemark
