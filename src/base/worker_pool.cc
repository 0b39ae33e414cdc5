#include "base/worker_pool.h"

#include <pthread.h>

#include <utility>

#include "base/thread_options.h"

namespace tidemark {

void WorkerPool::post_task(Task task) {
  {
    const MutexLock lock(mutex_);
    if (is_stopping_) return;
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { run_tasks(); });
    }
  }
  task_available_.notify_one();
}

void WorkerPool::stop_threads() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  std::vector<std::thread> threads = std::exchange(threads_, {});
  const std::deque<Task> tasks = std::exchange(tasks_, {});
  lock.unlock();
  task_available_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

void WorkerPool::run_tasks() {
  ::pthread_setname_np(::pthread_self(), thread_name_.c_str());
  adopt_unreserved_cores();
  while (true) {
    MutexLock lock(mutex_);
    ++idle_thread_count_;
    task_available_.wait(lock,
                         [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace tidemark
