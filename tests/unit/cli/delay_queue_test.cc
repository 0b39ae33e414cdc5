#include "cli/wan/delay_queue.h"

#include <gtest/gtest.h>

#include <array>

namespace tidemark::cli {
namespace {

using std::chrono_literals::operator""ms;

constexpr MonotonicTime kStart{1000ms};

std::string take_bytes(DelayQueue& queue, MonotonicTime now, size_t max_size_bytes = SIZE_MAX) {
  std::array<iovec, 1024> buffers{};
  std::string bytes;
  for (const iovec& buffer : std::span(buffers).first(queue.peek_arrived_bytes(now, buffers))) {
    bytes.append(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
  }
  bytes.resize(std::min(bytes.size(), max_size_bytes));
  queue.pop_bytes(bytes.size());
  return bytes;
}

// Returns a queue whose only segment was sent at kStart and lost exactly once.
DelayQueue create_queue_with_loss() {
  for (uint64_t seed = 0;; ++seed) {
    DelayQueue queue(seed);
    queue.push_bytes("lost", kStart, {.delay = 30ms, .loss_probability = 0.5});
    if (queue.get_next_arrival() == kStart + 150ms) return queue;
  }
}

TEST(DelayQueueTest, DeliversBytesAndEndOfStreamAfterDelay) {
  DelayQueue queue(1);
  queue.push_bytes("first", kStart, {.delay = 30ms});
  queue.push_bytes("second", kStart + 1ms, {.delay = 30ms});
  queue.push_bytes("", kStart + 2ms, {.delay = 30ms});

  EXPECT_EQ(take_bytes(queue, kStart + 29ms), "");
  EXPECT_EQ(take_bytes(queue, kStart + 30ms, 2), "fi");
  EXPECT_EQ(take_bytes(queue, kStart + 31ms), "rstsecond");
  EXPECT_FALSE(queue.has_ended(kStart + 31ms));
  EXPECT_TRUE(queue.has_ended(kStart + 32ms));
}

TEST(DelayQueueTest, LostSegmentBlocksLaterBytesUntilRetransmission) {
  DelayQueue queue = create_queue_with_loss();
  queue.push_bytes("1", kStart + 1ms, {.delay = 30ms});
  EXPECT_EQ(queue.get_next_arrival(), kStart + 1ms + 75ms + 30ms);

  queue.push_bytes("2", kStart + 2ms, {.delay = 30ms});
  queue.push_bytes("3", kStart + 3ms, {.delay = 30ms});
  EXPECT_EQ(take_bytes(queue, kStart + 92ms), "");
  EXPECT_EQ(take_bytes(queue, kStart + 93ms), "lost123");
}

TEST(DelayQueueTest, LosesSegmentsAtConfiguredRateAndPreservesStream) {
  constexpr int kMessageCount = 100'000;
  const LinkConditions conditions{.delay = 30ms, .jitter = 2ms, .loss_probability = 0.005};
  DelayQueue queue(1);
  int late_count = 0;
  for (int index = 0; index < kMessageCount; ++index) {
    const MonotonicTime send_time = kStart + index * 1000ms;
    const std::string message = std::to_string(index) + std::string(DelayQueue::kSegmentBytes, '.');
    queue.push_bytes(message, send_time, conditions);
    const std::string prefix = take_bytes(queue, send_time + 32ms);
    late_count += prefix == message ? 0 : 1;
    ASSERT_EQ(prefix + take_bytes(queue, send_time + 999ms), message);
  }
  // Each message has two segments.
  EXPECT_NEAR(late_count, 2 * 0.005 * kMessageCount, 120);
}

}  // namespace
}  // namespace tidemark::cli
