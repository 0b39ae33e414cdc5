#pragma once

#include <condition_variable>
#include <deque>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/scheduler.h"

namespace tidemark::storage {

// Runs blocking tasks in call order, and one periodic task, on a thread of its own. Thread-safe.
class BackgroundThread {
 public:
  // `name` has at most 15 characters.
  BackgroundThread(const std::string& name, Duration interval, Task periodic_task);
  BackgroundThread(const BackgroundThread&) = delete;
  BackgroundThread& operator=(const BackgroundThread&) = delete;

  // Waits for the running task and discards the others.
  ~BackgroundThread();

  void post_task(Task task);

  // For a running task: waits for `delay`. Returns false, early, if the destructor is waiting for that task.
  bool sleep_for(Duration delay);

 private:
  void run_tasks();

  const Duration interval_;
  Task periodic_task_;
  Mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::thread thread_;
};

}  // namespace tidemark::storage
