#include "net/peer/redundant_sender.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "net/peer/heartbeat.h"
#include "net/peer/queue_limit.h"
#include "net/peer/stream_merger.h"
#include "net/peer/tcp_loss_counter.h"
#include "net/timer_queue.h"

namespace tidemark::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOneWayDelay = 30ms;

// A sender and its receiver in virtual time. TCP is reliable and ordered, and carries 400 KB/s, as under 0.5% loss.
class SimulatedPath final : private Scheduler {
 public:
  explicit SimulatedPath(uint64_t seed) : random_(seed) { sender_.set_round_trip(2 * kOneWayDelay); }

  // Writes `size_bytes` and lets `interval` pass.
  void write_bytes(size_t size_bytes, Duration interval) {
    std::string bytes(size_bytes, static_cast<char>(random_()));
    bytes.back() = static_cast<char>(random_());
    written += bytes;
    write_times_.emplace_back(written.size(), now_);
    sender_.write_bytes(bytes, /*is_tcp_idle=*/tcp_idle_time_ <= now_);
    advance_time(interval);
  }

  void advance_time(Duration duration) {
    const MonotonicTime end_time = now_ + duration;
    while (timers_.get_next_deadline() <= end_time) timers_.run_due_timers(now_ = timers_.get_next_deadline());
    now_ = end_time;
  }

  RedundantSender& get_sender() { return sender_; }
  uint64_t generate_random() override { return random_(); }

  double loss_probability = 0;
  size_t max_piece_bytes = SIZE_MAX;  // Datagrams with larger pieces are dropped.
  Duration pause_period{};            // If nonzero, both sides run only at multiples of it.
  std::string written;
  std::string delivered;
  std::vector<Duration> latencies;
  uint64_t datagram_count = 0;
  uint64_t third_copy_count = 0;  // Datagrams with exactly three writes of 100 bytes.

 private:
  [[nodiscard]] MonotonicTime get_time() const override { return now_; }
  void schedule_task(Duration delay, Task task) override { timers_.add_timer(now_ + delay, std::move(task)); }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }

  void send_reliably(uint64_t offset, std::string_view bytes) {
    tcp_idle_time_ = std::max(tcp_idle_time_, now_) + static_cast<int64_t>(bytes.size()) * 2500ns;
    timers_.add_timer(tcp_idle_time_ + kOneWayDelay, [this, offset, bytes = std::string(bytes)] {
      EXPECT_LE(offset, merger_.get_delivered_offset());
      receive_piece(offset, bytes);
    });
  }

  uint64_t send_datagram(uint64_t offset, std::string_view bytes) {
    if (bytes.size() > max_piece_bytes) return ++datagram_count;
    third_copy_count += bytes.size() == 300 ? 1 : 0;
    send_packet([this, offset, bytes = std::string(bytes), number = ++datagram_count] {
      highest_number_ = std::max(highest_number_, number);
      receive_piece(offset, bytes);
      ++received_count_;
      const StreamFeedback feedback{merger_.get_delivered_offset(), received_count_,
                                    static_cast<uint32_t>(highest_number_ - received_count_)};
      send_packet([this, feedback] { sender_.handle_feedback(feedback); });
    });
    return datagram_count;
  }

  void send_packet(Task on_arrival) {
    if (std::bernoulli_distribution(loss_probability)(random_)) return;
    MonotonicTime time = now_ + kOneWayDelay + (loss_probability > 0 ? Duration(random_() % 1'000'000) : 0ms);
    if (pause_period > 0ms) time += pause_period - time.time_since_epoch() % pause_period;
    timers_.add_timer(time, std::move(on_arrival));
  }

  void receive_piece(uint64_t offset, std::string_view bytes) {
    merger_.add_piece(offset, bytes, [this](std::string_view contiguous_bytes) { delivered += contiguous_bytes; });
    for (; !write_times_.empty() && write_times_.front().first <= delivered.size(); write_times_.pop_front()) {
      latencies.push_back(now_ - write_times_.front().second);
    }
  }

  std::mt19937_64 random_;
  MonotonicTime now_{1h};
  TimerQueue timers_;
  MonotonicTime tcp_idle_time_;
  StreamMerger merger_;
  uint64_t highest_number_ = 0;
  uint32_t received_count_ = 0;
  std::deque<std::pair<size_t, MonotonicTime>> write_times_;
  RedundantSender sender_{*this, std::bind_front(&SimulatedPath::send_reliably, this),
                          std::bind_front(&SimulatedPath::send_datagram, this)};
};

TEST(RedundantSenderTest, DeliversEveryByteWhileLossAndWriteSizesChange) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SimulatedPath path(seed);
    for (int phase = 0; phase < 8; ++phase) {
      path.loss_probability = std::array{0.0, 0.005, 0.05, 0.5, 1.0}[path.generate_random() % 5];
      for (int index = 0; index < 150; ++index) {
        const size_t max_bytes = path.generate_random() % 100 == 0 ? 300'000 : 2000;
        path.write_bytes(1 + path.generate_random() % max_bytes, 1ms * (path.generate_random() % 12));
      }
    }
    path.advance_time(10min);
    ASSERT_TRUE(path.delivered == path.written) << "seed=" << seed;
  }
}

TEST(RedundantSenderTest, HidesLossAtRateThatTcpCannotCarry) {
  SimulatedPath path(1);
  path.loss_probability = 0.005;
  for (int index = 0; index < 20'000; ++index) path.write_bytes(1000, 1ms);
  std::sort(path.latencies.begin(), path.latencies.end());
  ASSERT_GT(path.latencies.size(), 19'900);
  EXPECT_LT(path.latencies[path.latencies.size() * 99 / 100], kOneWayDelay + 5ms);
}

// Each write that loses all its copies stalls 250 later ones.
TEST(RedundantSenderTest, RareLossDelaysFewWritesOfBusyStream) {
  SimulatedPath path(1);
  path.loss_probability = 0.005;
  for (int index = 0; index < 180'000; ++index) path.write_bytes(1000, 333us);
  const auto delayed_count = std::count_if(path.latencies.begin(), path.latencies.end(),
                                           [](Duration latency) { return latency > kOneWayDelay + 10ms; });
  EXPECT_GT(path.latencies.size(), 179'000);
  EXPECT_LT(delayed_count, 360);
}

TEST(RedundantSenderTest, SendsNoThirdCopyAtLowRateOrUnderHeavyLoss) {
  for (const auto& [loss_probability, interval] : {std::pair{0.002, 1900us}, {0.04, 333us}}) {
    // A second with unusually many losses enables third copies for the next one, so single runs vary widely.
    constexpr uint64_t kSeedCount = 20;
    uint64_t third_copy_count = 0;
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      SimulatedPath path(seed);
      path.loss_probability = loss_probability;
      for (int index = 0; index < 20'000; ++index) path.write_bytes(100, interval);
      third_copy_count += path.third_copy_count;
      EXPECT_LT(path.third_copy_count, 2000) << loss_probability << ", seed " << seed;
    }
    EXPECT_LT(third_copy_count / kSeedCount, 1000) << loss_probability;
  }
}

TEST(RedundantSenderTest, KeepsItsRateWhileBusyNodesDelayPackets) {
  SimulatedPath path(1);
  path.loss_probability = 0.005;
  path.pause_period = 70ms;
  for (int index = 0; index < 20'000; ++index) path.write_bytes(1000, 1ms);
  EXPECT_GT(path.latencies.size(), 19'500);
}

TEST(RedundantSenderTest, PathThatDropsLargeDatagramsIsAsFastAsTcp) {
  for (const size_t max_piece_bytes : {100, 500, 1100}) {
    SimulatedPath path(1);
    path.max_piece_bytes = max_piece_bytes;
    path.loss_probability = 0.005;
    for (int index = 0; index < 2000; ++index) path.write_bytes(index % 3 == 0 ? 2000 : 40, 10ms);
    ASSERT_GT(path.latencies.size(), 1990);
    EXPECT_LT(*std::max_element(path.latencies.begin(), path.latencies.end()), kOneWayDelay + 10ms);
  }
}

TEST(RedundantSenderTest, ReturnsToTcpWhenPathMtuShrinks) {
  SimulatedPath path(1);
  path.loss_probability = 0.01;
  for (int index = 0; index < 2000; ++index) path.write_bytes(2000, 10ms);
  path.max_piece_bytes = 1000;
  for (int index = 0; index < 500; ++index) path.write_bytes(2000, 10ms);
  ASSERT_GT(path.latencies.size(), 2490);
  EXPECT_LT(path.latencies.back(), kOneWayDelay + 10ms);
}

TEST(RedundantSenderTest, StopsSendingDatagramsWithoutLoss) {
  SimulatedPath path(1);
  path.loss_probability = 0.01;
  for (int index = 0; index < 2000; ++index) path.write_bytes(100, 1ms);
  path.loss_probability = 0;
  for (int index = 0; index < 21'000; ++index) path.write_bytes(100, 1ms);
  const uint64_t datagram_count = path.datagram_count;
  for (int index = 0; index < 100; ++index) path.write_bytes(100, 1ms);
  path.advance_time(1s);
  EXPECT_EQ(path.datagram_count, datagram_count);
  EXPECT_TRUE(path.delivered == path.written);
}

TEST(RedundantSenderTest, LargeWritesEndTheInitialCopiesAfterAsManyDatagramsAsSmallOnes) {
  SimulatedPath path(1);
  for (int index = 0; index < 2000; ++index) path.write_bytes(10 * kMaxDatagramPieceBytes - 1, 40ms);
  EXPECT_LE(path.datagram_count, 4000);
}

TEST(RedundantSenderTest, InfrequentWritesEndTheInitialCopiesEarlyAfterAsManyDatagrams) {
  SimulatedPath path(1);
  for (int index = 0; index < 250; ++index) path.write_bytes(100, 15ms);
  EXPECT_EQ(path.datagram_count, 2000);
  for (int index = 0; index < 250; ++index) path.write_bytes(100, 15ms);
  EXPECT_EQ(path.datagram_count, 2000);
}

// K802.
TEST(RedundantSenderTest, RarelyUsedStreamSendsNoEmptyDatagrams) {
  SimulatedPath path(1);
  for (int index = 0; index < 300; ++index) path.write_bytes(100, index % 2 == 0 ? 20ms : 400ms);
  EXPECT_LE(path.datagram_count, 300);
}

// K806.
TEST(RedundantSenderTest, DeferredDatagramsBeginWithALossOrAHighRate) {
  for (const bool has_loss : {false, true}) {
    SimulatedPath path(1);
    path.get_sender().defer_initial_datagrams();
    for (int index = 0; index < 1000; ++index) path.write_bytes(100, index % 4 == 0 ? 97ms : 1ms);
    EXPECT_EQ(path.datagram_count, 0);
    if (has_loss) path.get_sender().record_losses(1);
    for (int index = 0; index < 200; ++index) path.write_bytes(100, has_loss ? 25ms : 5ms);
    EXPECT_GT(path.datagram_count, 100);
    path.advance_time(1s);
    EXPECT_EQ(path.delivered, path.written);
  }
}

TEST(RedundantSenderTest, OneBurstOfLossDoesNotFillTheBudget) {
  SimulatedPath path(1);
  for (int index = 0; index < 7000; ++index) {
    path.loss_probability = index / 30 == 10 ? 1 : 0;
    path.write_bytes(100, 1ms);
  }
  const uint64_t datagram_count = path.datagram_count;
  for (int index = 0; index < 100; ++index) path.write_bytes(100, 1ms);
  EXPECT_GT(datagram_count, 4000);
  EXPECT_EQ(path.datagram_count, datagram_count);
}

TEST(TcpLossCounterTest, CountsOnlyRetransmissionsThatWereNoDuplicates) {
  TcpLossCounter counter;
  uint32_t loss_count = 0;
  for (const RetransmissionCounts counts : {RetransmissionCounts{1, 0}, {2, 0}, {2, 1}, {2, 2}, {2, 2}}) {
    loss_count += counter.count_new_losses(counts);
  }
  EXPECT_EQ(loss_count, 0);
  for (int tick = 0; tick < 5; ++tick) loss_count += counter.count_new_losses({5, 3});
  EXPECT_EQ(loss_count, 2);
}

TEST(QueueLimitTest, ShrinksWhileBacklogPersistsAndThenRecovers) {
  constexpr size_t kMebibyte = size_t{1} << 20;
  QueueLimit limit;
  ASSERT_TRUE(limit.admit_message(0, 20 * kMebibyte));
  for (const size_t queued_mebibytes : {20, 18, 16}) {
    EXPECT_TRUE(limit.admit_message(20 * kMebibyte, 0));
    limit.handle_tick(queued_mebibytes * kMebibyte);
  }
  EXPECT_FALSE(limit.admit_message(4 * kMebibyte, 0));
  EXPECT_TRUE(limit.admit_message(3 * kMebibyte, 0));
  for (int tick = 0; tick < 10; ++tick) limit.handle_tick(0);
  EXPECT_TRUE(limit.admit_message(63 * kMebibyte, 0));
  EXPECT_FALSE(limit.admit_message(64 * kMebibyte, 0));
}

TEST(HeartbeatTest, OneShortRoundTripMarksPathAsLocal) {
  for (const Duration shortest : {1ms, 60ms}) {
    Heartbeat heartbeat;
    for (const Duration sample : {Duration(80ms), shortest, Duration(70ms)}) {
      EXPECT_FALSE(heartbeat.is_wide_area());
      heartbeat.record_ping(MonotonicTime());
      heartbeat.record_pong(MonotonicTime(sample));
    }
    EXPECT_EQ(heartbeat.get_round_trip(), shortest);
    EXPECT_EQ(heartbeat.is_wide_area(), shortest == 60ms);
  }
}

TEST(HeartbeatTest, RarelyUsedConnectionIsRarelyPingedAndClosesAfterIdleTimeout) {
  constexpr int kTicksBetweenUses = 20s / Heartbeat::kTickInterval;
  Heartbeat heartbeat;
  int ping_count = 0;
  for (int tick = 0; tick < 20 * kTicksBetweenUses; ++tick) {
    const bool was_used = tick % kTicksBetweenUses == 0;
    const Heartbeat::Action action = heartbeat.handle_tick(was_used, /*idle_timeout=*/30s);
    ASSERT_NE(action, Heartbeat::Action::kCloseIdle);
    if (was_used) heartbeat.record_input();
    if (action != Heartbeat::Action::kSendPing) continue;
    ++ping_count;
    heartbeat.record_ping(MonotonicTime());
    heartbeat.record_pong(MonotonicTime(1ms));
  }
  EXPECT_EQ(ping_count, 3);
  EXPECT_EQ(heartbeat.handle_tick(/*was_used=*/false, /*idle_timeout=*/15s), Heartbeat::Action::kCloseIdle);
}

TEST(HeartbeatTest, CountsSilenceInTicksAndRecoversOnInput) {
  Heartbeat heartbeat;
  heartbeat.record_ping(MonotonicTime());
  for (int tick = 0; tick < 4; ++tick) {
    EXPECT_FALSE(heartbeat.is_silent());
    heartbeat.handle_tick(/*was_used=*/true, /*idle_timeout=*/15s);
  }
  EXPECT_TRUE(heartbeat.is_silent());
  heartbeat.record_input();
  EXPECT_FALSE(heartbeat.is_silent());
}

}  // namespace
}  // namespace tidemark::net
