#include "replication/deferred_batch.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

namespace tidemark::replication {
namespace {

class DeferredBatchTest : public testing::Test, protected Scheduler {
 protected:
  [[nodiscard]] MonotonicTime get_time() const override { return {}; }
  void schedule_task(Duration /*delay*/, Task /*task*/) override { FAIL() << "unexpected timer"; }
  void defer_task(Task task) override { tasks_.push_back(std::move(task)); }
  uint64_t generate_random() override { return 0; }

  void run_tasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  std::deque<Task> tasks_;
  DeferredBatch<int> batch_{*this};
};

TEST_F(DeferredBatchTest, HandlesFullGroupsWithOneTaskEach) {
  std::vector<size_t> group_sizes;
  batch_.handle_items = [&](std::span<const int> group) { group_sizes.push_back(group.size()); };
  for (int item = 0; item < 33; ++item) batch_.add_item(item);
  EXPECT_TRUE(group_sizes.empty());
  run_tasks();
  EXPECT_EQ(group_sizes, (std::vector<size_t>{16, 16, 1}));
}

TEST_F(DeferredBatchTest, HandlesEachItemOnceAndInOrderWhileTheHandlerAddsMore) {
  for (int first_count = 1; first_count < 70; ++first_count) {
    std::vector<int> handled_items;
    int added_count = 0;
    batch_.handle_items = [&](std::span<const int> group) {
      EXPECT_FALSE(group.empty());
      for (const int item : group) {
        handled_items.push_back(item);
        for (int count = 0; count < item % 3 && added_count < 200; ++count) batch_.add_item(added_count++);
      }
    };
    while (added_count < first_count) batch_.add_item(added_count++);
    run_tasks();
    std::vector<int> expected_items(added_count);
    std::iota(expected_items.begin(), expected_items.end(), 0);
    EXPECT_EQ(handled_items, expected_items) << "first_count=" << first_count;
  }
}

}  // namespace
}  // namespace tidemark::replication
