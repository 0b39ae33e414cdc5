#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "base/check.h"
#include "base/scheduler.h"

namespace tidemark::test {

// A real-time event loop that the test's thread runs, for components that complete work on threads of their own.
class TaskQueue final : public Scheduler {
 public:
  [[nodiscard]] MonotonicTime get_time() const override { return std::chrono::steady_clock::now(); }
  uint64_t generate_random() override { return random_(); }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }

  // Thread-safe.
  void schedule_task(Duration delay, Task task) override {
    const std::lock_guard lock(mutex_);
    tasks_.emplace(get_time() + delay, std::move(task));
    task_added_.notify_one();
  }

  std::function<void(Task)> get_post_function() {
    return [this](Task task) { defer_task(std::move(task)); };
  }

  // Runs tasks until `is_done`, which is also polled while there are none. Aborts after two minutes.
  void run_until(const std::function<bool()>& is_done) {
    const MonotonicTime deadline = get_time() + std::chrono::minutes(2);
    while (!is_done()) {
      TIDEMARK_CHECK(get_time() < deadline, "run_until timed out");
      std::unique_lock lock(mutex_);
      const auto has_due_task = [this] { return !tasks_.empty() && tasks_.begin()->first <= get_time(); };
      if (!task_added_.wait_for(lock, std::chrono::milliseconds(1), has_due_task)) continue;
      Task task = std::move(tasks_.extract(tasks_.begin()).mapped());
      lock.unlock();
      task();
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable task_added_;
  std::multimap<MonotonicTime, Task> tasks_;
  std::mt19937_64 random_{1};
};

}  // namespace tidemark::test
