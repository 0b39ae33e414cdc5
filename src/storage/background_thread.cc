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
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void BackgroundThread::post_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  changed_.notify_one();
}

bool BackgroundThread::sleep_for(Duration delay) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, delay, [this] { return is_stopping_; });
}

void BackgroundThread::run_tasks() {
  MonotonicTime deadline = std::chrono::steady_clock::now() + interval_;
  while (true) {
    Task task;
    {
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, deadline, [this] { return is_stopping_ || !tasks_.empty(); });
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
