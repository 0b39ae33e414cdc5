#pragma once

#include <condition_variable>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/scheduler.h"

namespace tidemark {

// Runs blocking or CPU-heavy tasks off the event loops, in arrival order. Threads start on demand. Thread-safe.
class WorkerPool {
 public:
  WorkerPool(std::string thread_name, size_t max_thread_count)
      : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count) {}
  ~WorkerPool() { stop_threads(); }

  // Callers bound the number of their queued tasks. A task returns its result with EventLoop::post_task.
  void post_task(Task task);

  // Waits for the running tasks. Queued and later tasks are destroyed without running.
  void stop_threads();

 private:
  void run_tasks();

  const std::string thread_name_;
  const size_t max_thread_count_;
  Mutex mutex_;
  std::condition_variable task_available_;
  std::deque<Task> tasks_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::thread> threads_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tidemark
