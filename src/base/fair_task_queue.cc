#include "base/fair_task_queue.h"

#include <absl/container/inlined_vector.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>

namespace tidemark {
namespace {

// The calling thread's number of blocking waits, less its CPU time in milliseconds.
double read_wait_balance() {
  rusage usage{};
  timespec cpu_time{};
  ::getrusage(RUSAGE_THREAD, &usage);
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);  // That of `usage` is only as exact as a scheduler tick.
  return static_cast<double>(usage.ru_nvcsw - 1000 * cpu_time.tv_sec) - static_cast<double>(cpu_time.tv_nsec) / 1e6;
}

}  // namespace

void FairTaskQueue::add_task(const std::string& owner_name, Task task) {
  MutexLock lock(mutex_);
  const Owners::iterator owner = owners_.try_emplace(owner_name).first;
  if (!has_room(owner->second)) return owner->second.waiting_tasks.push_back(std::move(task));
  ++owner->second.posted_count;
  lock.unlock();
  post_task(owner, std::move(task));
}

void FairTaskQueue::post_task(Owners::iterator owner, Task task) {
  post_task_([this, owner, task = std::move(task)]() mutable {
    const auto read_balance = [this] { return max_extra_count_ == 0 ? 0 : read_wait_balance(); };
    const double initial_balance = read_balance();
    task();
    finish_task(owner, std::min(read_balance() - initial_balance, 1.0));
  });
}

void FairTaskQueue::finish_task(Owners::iterator owner, double extra_count_change) {
  MutexLock lock(mutex_);
  Owner& state = owner->second;
  state.extra_count = std::clamp(state.extra_count + extra_count_change, 0.0, static_cast<double>(max_extra_count_));
  absl::InlinedVector<Task, 2> next_tasks;
  for (--state.posted_count; !state.waiting_tasks.empty() && has_room(state); ++state.posted_count) {
    next_tasks.push_back(std::move(state.waiting_tasks.front()));
    state.waiting_tasks.pop_front();
  }
  if (state.posted_count == 0) owners_.erase(owner);
  lock.unlock();
  for (Task& task : next_tasks) post_task(owner, std::move(task));
}

}  // namespace tidemark
