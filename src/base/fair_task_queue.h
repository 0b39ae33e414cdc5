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
  // An owner has `min_posted_count` tasks in the pool, and up to `extra_posted_count` more while its tasks mostly wait
  // for the disk. More threads for tasks that compute would only take the CPU from the event loops.
  FairTaskQueue(std::function<void(Task)> post_task, size_t min_posted_count, size_t extra_posted_count = 0)
      : post_task_(std::move(post_task)), min_posted_count_(min_posted_count), max_extra_count_(extra_posted_count) {}

  void add_task(const std::string& owner_name, Task task);

 private:
  struct Owner {
    size_t posted_count = 0;
    double extra_count = 0;
    std::deque<Task> waiting_tasks;
  };
  using Owners = std::map<std::string, Owner>;

  [[nodiscard]] bool has_room(const Owner& owner) const {
    return owner.posted_count < min_posted_count_ + static_cast<size_t>(owner.extra_count);
  }
  void post_task(Owners::iterator owner, Task task);
  void finish_task(Owners::iterator owner, double extra_count_change);

  const std::function<void(Task)> post_task_;
  const size_t min_posted_count_;
  const size_t max_extra_count_;
  Mutex mutex_;
  Owners owners_ ABSL_GUARDED_BY(mutex_);  // Those with a posted task.
};

}  // namespace tidemark
