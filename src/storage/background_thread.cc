#include "storage/background_thread.h"

#include <pthread.h>

#include <utility>

namespace tidemark::storage {

BackgroundThread::BackgroundThread(const std::string& name, Duration interval, Task periodic_task)
    : interval_(interval), periodic_task_(std::move(periodic_task)), thread_([this] { run_tasks(); }) {
  pthread_setname_np(thread_.native_handle(), name.c_str());
}

BackgroundThread::~BackgroundThread() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void BackgroundThread::post_task(Task task) {
  {
    const MutexLock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  changed_.notify_one();
}

bool BackgroundThread::sleep_for(Duration delay) {
  MutexLock lock(mutex_);
  return !changed_.wait_for(lock, delay, [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopping_; });
}

void BackgroundThread::run_tasks() {
  MonotonicTime deadline = std::chrono::steady_clock::now() + interval_;
  while (true) {
    Task task;
    {
      MutexLock lock(mutex_);
      changed_.wait_until(lock, deadline,
                          [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopping_ || !tasks_.empty(); });
      if (is_stopping_) return;
      if (!tasks_.empty()) {
        task = std::move(tasks_.front());
        tasks_.pop_front();
      }
    }
    if (task) task();
    if (std::chrono::steady_clock::now() >= deadline) {
      periodic_task_();
      deadline = std::chrono::steady_clock::now() + interval_;
    }
  }
}

}  // namespace tidemark::storage
