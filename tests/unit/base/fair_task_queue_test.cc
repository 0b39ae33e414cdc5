#include "base/fair_task_queue.h"

#include <gtest/gtest.h>

#include <ctime>
#include <thread>

namespace tidemark {
namespace {

class FairTaskQueueTest : public testing::Test {
 protected:
  void run_tasks(int count) {
    for (; count > 0; --count) {
      Task task = std::move(posted_tasks_.front());
      posted_tasks_.pop_front();
      task();
    }
  }

  static void wait_briefly() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }
  static void compute_briefly() {
    for (const std::clock_t start = std::clock(); std::clock() - start < CLOCKS_PER_SEC / 200;) {
    }
  }

  std::deque<Task> posted_tasks_;
  FairTaskQueue queue_{[this](Task task) { posted_tasks_.push_back(std::move(task)); }, 2, 6};
};

TEST_F(FairTaskQueueTest, TaskOfAnotherOwnerPassesABacklog) {
  for (int index = 0; index < 100; ++index) queue_.add_task("heavy", [] {});
  bool has_run = false;
  queue_.add_task("light", [&] { has_run = true; });
  run_tasks(3);
  EXPECT_TRUE(has_run);
}

TEST_F(FairTaskQueueTest, OwnerHasExtraThreadsOnlyWhileItsTasksWait) {
  for (int index = 0; index < 50; ++index) queue_.add_task("owner", wait_briefly);
  for (int index = 0; index < 50; ++index) queue_.add_task("owner", compute_briefly);
  size_t max_posted_count = 0;
  for (int index = 0; index < 50; ++index) {
    run_tasks(1);
    max_posted_count = std::max(max_posted_count, posted_tasks_.size());
  }
  EXPECT_EQ(max_posted_count, 8);
  run_tasks(20);
  EXPECT_EQ(posted_tasks_.size(), 2);
}

}  // namespace
}  // namespace tidemark
