#include "base/fair_task_queue.h"

namespace tidemark {

void FairTaskQueue::add_task(const std::string& owner_name, Task task) {
  MutexLock lock(mutex_);
  const Owners::iterator owner = owners_.try_emplace(owner_name).first;
  if (owner->second.posted_count == max_posted_count_) return owner->second.waiting_tasks.push_back(std::move(task));
  ++owner->second.posted_count;
  lock.unlock();
  post_task(owner, std::move(task));
}

void FairTaskQueue::post_task(Owners::iterator owner, Task task) {
  post_task_([this, owner, task = std::move(task)]() mutable {
    task();
    MutexLock lock(mutex_);
    std::deque<Task>& waiting_tasks = owner->second.waiting_tasks;
    if (waiting_tasks.empty()) {
      if (--owner->second.posted_count == 0) owners_.erase(owner);
      return;
    }
    Task next_task = std::move(waiting_tasks.front());
    waiting_tasks.pop_front();
    lock.unlock();
    post_task(owner, std::move(next_task));
  });
}

}  // namespace tidemark
