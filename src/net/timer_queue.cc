#include "net/timer_queue.h"

#include "base/callback_prefetch.h"

namespace tidemark::net {

void TimerQueue::add_timer(MonotonicTime deadline, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  heap_.push({.deadline = deadline, .sequence = next_sequence_++, .task_index = task_index});
}

void TimerQueue::run_due_timers(MonotonicTime now, absl::FunctionRef<void()> before_task) {
  const uint64_t sequence_limit = next_sequence_;
  while (!heap_.empty() && heap_.top().deadline <= now && heap_.top().sequence < sequence_limit) {
    const size_t task_index = heap_.top().task_index;
    heap_.pop();
    if (!heap_.empty()) {
      // The task after the next is one of the root's two children.
      const Timer* const next = &heap_.top();
      for (size_t index = 1; index < std::min<size_t>(heap_.size(), 3); ++index)
        prefetch_objects(tasks_[next[index].task_index]);
      prefetch_callback(tasks_[next->task_index]);
    }
    Task task = std::move(tasks_[task_index]);
    free_task_indexes_.push_back(task_index);
    before_task();
    task();
  }
}

}  // namespace tidemark::net
