#include "base/vector_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <random>

namespace tidemark {
namespace {

TEST(VectorQueueTest, MatchesDequeUnderRandomOperations) {
  std::mt19937 random(1);
  VectorQueue<std::string> queue;
  std::deque<std::string> expected;
  for (int step = 0; step < 20'000; ++step) {
    const bool is_growing = step / 500 % 2 == 0;
    const auto index = static_cast<ptrdiff_t>(random() % std::max<size_t>(expected.size(), 1));
    const bool is_in_middle = random() % 8 == 0;
    if (expected.empty() || random() % 4 < (is_growing ? 3 : 1)) {
      expected.insert(is_in_middle ? expected.begin() + index : expected.end(), std::to_string(step));
      queue.insert(is_in_middle ? queue.begin() + index : queue.end(), std::to_string(step));
    } else if (is_in_middle) {
      expected.erase(expected.begin() + index);
      queue.erase(queue.begin() + index, queue.begin() + index + 1);
    } else {
      expected.pop_front();
      queue.pop_front();
    }
    ASSERT_EQ(queue.size(), expected.size());
    ASSERT_EQ(queue.empty(), expected.empty());
    ASSERT_TRUE(std::ranges::equal(queue, expected));
  }
}

TEST(VectorQueueTest, ReleasesRemovedElementAtOnce) {
  const auto value = std::make_shared<int>();
  VectorQueue<std::shared_ptr<int>> queue;
  for (int count = 0; count < 5; ++count) queue.push_back(value);
  queue.pop_front();
  EXPECT_EQ(value.use_count(), 5);
}

}  // namespace
}  // namespace tidemark
