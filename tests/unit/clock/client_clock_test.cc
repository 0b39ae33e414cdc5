#include "clock/client_clock.h"

#include <gtest/gtest.h>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kWallMicros = 1'800'000'000'000'000;

class ClientClockTest : public testing::Test {
 protected:
  [[nodiscard]] int64_t read_timestamp() const { return kWallMicros + (now_.time_since_epoch() + error_) / 1us; }
  RequestStart send_request(Duration idle_time = 10ms, Duration delay = 0ms) {
    now_ += idle_time;
    const int64_t timestamp = read_timestamp();
    now_ += delay;
    return clock_.estimate_start(timestamp, now_);
  }
  // A late one is refused.
  RequestStart send_conflicting_write(Duration idle_time) {
    RequestStart start = send_request(idle_time);
    if (start.late_writes) *start.late_writes = {start.late_writes->count + 1, start.late_writes->refused_count + 1};
    return start;
  }
  size_t count_late_requests() {
    size_t count = 0;
    while (count < 100 && !send_conflicting_write(kRecalibrationInterval).is_certain()) ++count;
    return count;
  }

  MonotonicTime now_;
  Duration error_{};
  Duration wall_clock_error_{};
  ClientClock clock_{now_, [this] {
                       const Duration timestamp = kWallMicros * 1us + now_.time_since_epoch();
                       return ClientClock::References{{{now_, timestamp + wall_clock_error_}, {now_, timestamp}}};
                     }};
};

TEST_F(ClientClockTest, AcceptsClockThatIsAnHourBehind) {
  error_ = -1h;
  EXPECT_EQ(count_late_requests(), 0);
}

TEST_F(ClientClockTest, DatesDelayedFirstRequestByTheWallClock) {
  const RequestStart start = send_request(1s, 3s);
  EXPECT_GE(start.time, now_ - 3s);
  EXPECT_LE(start.time, now_ - 3s + 5ms);
}

TEST_F(ClientClockTest, DatesFirstRequestThatIsOlderThanTheConnection) {
  const MonotonicTime stamp_time = now_ - 100ms;
  const int64_t timestamp = read_timestamp() - 100'000;
  EXPECT_LE(clock_.estimate_start(timestamp, now_ += 10ms).time, stamp_time + 5ms);
  EXPECT_TRUE(clock_.is_probably_behind());
  send_request();
  EXPECT_FALSE(clock_.is_probably_behind());
}

TEST_F(ClientClockTest, DatesFirstRequestAlthoughTheWallClockIsWrong) {
  for (const Duration error : std::initializer_list<Duration>{-1h, -2s, 200ms, 1h}) {
    wall_clock_error_ = error;
    const int64_t timestamp = read_timestamp();
    EXPECT_EQ(ClientClock(clock_).estimate_start(timestamp, now_).time, now_);
    now_ += 3s;
    EXPECT_LE(ClientClock(clock_).estimate_start(timestamp, now_).time, now_ - 3s + 5ms);
  }
}

TEST_F(ClientClockTest, ConfirmsDelayByLaterTimelyRequest) {
  send_request();
  const RequestStart start = send_request(1s, 300ms);
  EXPECT_FALSE(start.is_certain());
  send_request();
  EXPECT_TRUE(start.is_certain());
}

TEST_F(ClientClockTest, RecalibratesAfterBackwardStepWithoutConfirmingIt) {
  send_request();
  error_ -= 2s;
  const RequestStart start = send_request();
  EXPECT_EQ(count_late_requests(), kRecalibrationCount - 1);
  send_request();
  EXPECT_FALSE(start.is_certain());
  error_ -= 1h;
  EXPECT_EQ(count_late_requests(), kQuickRecalibrationCount);
}

TEST_F(ClientClockTest, DatesResendAfterGrowingDelaysWereTakenForASlowClock) {
  send_request(1s, 100ms);
  send_request(1s, 200ms);
  send_request(1s, 200ms);
  now_ += 300ms;
  EXPECT_LE(clock_.estimate_start(read_timestamp() - 5'000'000, now_).time, now_ - 4s);
}

TEST_F(ClientClockTest, DatesTimelyRequestByItsSuccessorUnlessTheClockStepped) {
  send_request();
  send_request();
  const int64_t timestamp = read_timestamp();
  now_ += 40ms;
  EXPECT_EQ(clock_.estimate_start(timestamp, now_, read_timestamp()).time, now_ - 39ms);
  EXPECT_EQ(clock_.estimate_start(timestamp, now_, read_timestamp() + 10'000).time, now_);
}

TEST_F(ClientClockTest, DatesTheRequestThatCompletesRecalibration) {
  error_ = -100ms;
  for (size_t count = 0; count < kQuickRecalibrationCount; ++count) send_conflicting_write(1s);
  const RequestStart start = send_request(1s, 5s);
  EXPECT_LT(start.time, now_ - 4s);
  EXPECT_EQ(count_late_requests(), 0);
}

TEST_F(ClientClockTest, FollowsDriftOfOnePercent) {
  for (int count = 0; count < 1000; ++count) {
    error_ -= 1ms;
    const RequestStart start = send_request(100ms);
    ASSERT_EQ(start.time, now_);
  }
}

TEST_F(ClientClockTest, DatesQueuedBurstWithoutRecalibrating) {
  send_request();
  const MonotonicTime stamp_time = now_;
  const int64_t timestamp = read_timestamp();
  now_ += 5s;
  const RequestStart first = clock_.estimate_start(timestamp + 100, now_);
  for (int64_t index = 2; index < 1000; ++index) {
    const RequestStart start = clock_.estimate_start(timestamp + 100 * index, now_ += 10us);
    ASSERT_TRUE(start.is_certain() || index < 30);
    ASSERT_LE(start.time, stamp_time + index * 100us + 5ms);
  }
  EXPECT_TRUE(first.is_certain());
}

TEST_F(ClientClockTest, QueuedBurstDoesNotVouchForClockThatWasNeverTimely) {
  error_ = -300ms;
  now_ += 2s;
  const int64_t timestamp = read_timestamp();
  now_ += 100ms;
  for (int64_t index = 0; index < 100; ++index)
    ASSERT_FALSE(clock_.estimate_start(timestamp + 1000 * index, now_).is_certain());
}

TEST_F(ClientClockTest, DistrustsAndThenIgnoresMonotonicGeneratorAfterStep) {
  send_request();
  int64_t timestamp = read_timestamp();
  RequestStart start;
  for (int count = 0; count < 20'000; ++count) {
    start = clock_.estimate_start(timestamp += 1 + count % 20, now_ += 1ms);
    ASSERT_TRUE(start.time == now_ || !start.is_certain());
  }
  EXPECT_EQ(start.time, now_);
}

TEST_F(ClientClockTest, VaryingDelaysDoNotRecalibrateNewConnection) {
  for (int64_t index = 0; index < 12; ++index) {
    const Duration delay = 100ms + index % 3 * 20ms;
    const RequestStart start = send_request(kRecalibrationInterval, delay);
    ASSERT_LE(start.time, now_ - delay + 5ms);
  }
}

TEST_F(ClientClockTest, DoesNotAdoptTheDelayOfSpeculativeAttempts) {
  for (int count = 0; count < 5000; ++count) {
    const RequestStart start = send_request(1s, 100ms);
    ASSERT_LE(start.time, now_ - 90ms);
  }
}

TEST_F(ClientClockTest, RecalibratesClientThatRarelySendsARequest) {
  send_request();
  error_ = -1h;
  for (size_t count = 0; count < kQuickRecalibrationCount; ++count) send_request(10min);
  EXPECT_TRUE(send_request(10min).is_certain());
}

TEST_F(ClientClockTest, DoesNotFollowGrowingQueue) {
  for (size_t count = 0; count < kRecalibrationCount; ++count) send_request(kRecalibrationInterval);
  for (Duration delay = 0ms; delay < 120ms; delay += 2ms) send_request(0ms, delay);
  EXPECT_FALSE(send_request(0ms, 120ms).is_certain());
}

TEST_F(ClientClockTest, DatesResendOnConnectionThatWasIdleForHours) {
  for (int count = 0; count < 2; ++count) {
    const RequestStart start = send_request(5h, 100ms);
    EXPECT_LE(start.time, now_ - 95ms);
    send_request();
  }
}

TEST_F(ClientClockTest, ResendFromBeforeAStepDoesNotConfirmADelay) {
  send_request();
  error_ -= 1h;
  for (size_t count = 0; count <= kQuickRecalibrationCount; ++count) send_request(10ms, 550ms);
  const int64_t resent_timestamp = read_timestamp();
  error_ -= 2s;
  const RequestStart start = send_request();
  clock_.estimate_start(resent_timestamp, now_ += 540ms);
  EXPECT_FALSE(start.is_certain());
}

TEST_F(ClientClockTest, ResendsAfterForwardStepDoNotConfirmADelay) {
  for (size_t count = 0; count <= kRecalibrationCount; ++count) send_request(kRecalibrationInterval);
  error_ += 1h;
  const int64_t resent_timestamp = read_timestamp();
  clock_.estimate_start(resent_timestamp, now_ += 900ms);
  error_ -= 2s;
  const RequestStart start = send_request(30ms);
  clock_.estimate_start(resent_timestamp + 600'000, now_ += 570ms);
  EXPECT_FALSE(start.is_certain());
}

TEST_F(ClientClockTest, ConfirmsDelaysAgainLongAfterForwardStep) {
  send_request();
  error_ += 1h;
  for (size_t count = 0; count < kRecalibrationCount; ++count) send_request(kRecalibrationInterval);
  const RequestStart start = send_request(10ms, 300ms);
  send_request();
  EXPECT_TRUE(start.is_certain());
}

TEST_F(ClientClockTest, ReplacesWrongReferenceWhenARequestAgreesWithTheOther) {
  wall_clock_error_ = 530ms;
  const RequestStart resend = send_request(10ms, 263ms);
  EXPECT_TRUE(resend.is_ambiguous);
  const RequestStart start = send_request();
  EXPECT_EQ(start.time, now_);
  EXPECT_FALSE(resend.is_certain());
  EXPECT_FALSE(send_request(10ms, 263ms).is_ambiguous);
}

TEST_F(ClientClockTest, UsesClusterTimeThatWasUnknownAtTheFirstRequest) {
  Duration cluster_error = 177ms;
  ClientClock clock(now_, [&] {
    const Duration timestamp = read_timestamp() * 1us;
    return ClientClock::References{{{now_, timestamp + 177ms}, {now_, timestamp + cluster_error}}};
  });
  EXPECT_FALSE(clock.estimate_start(read_timestamp(), now_).is_certain());
  cluster_error = 0ms;
  now_ += 100ms;
  EXPECT_EQ(clock.estimate_start(read_timestamp(), now_).time, now_);
}

TEST_F(ClientClockTest, DiscardsDelayOfFirstRequestOnceTheClusterTimeIsKnown) {
  Duration cluster_error = -1h;
  ClientClock clock(now_, [&] {
    const Duration timestamp = read_timestamp() * 1us;
    return ClientClock::References{{{now_, timestamp - 1h}, {now_, timestamp + cluster_error}}};
  });
  const int64_t timestamp = read_timestamp();
  clock.estimate_start(timestamp, now_ += 4s);
  cluster_error = 0ms;
  now_ += 2s;
  EXPECT_LE(clock.estimate_start(timestamp + 1'000'000, now_).time, now_ - 5s + 5ms);
}

TEST_F(ClientClockTest, IgnoresReferenceThatAnEarlierRequestContradicts) {
  wall_clock_error_ = -400ms;
  EXPECT_FALSE(send_request(10ms, 200ms).is_ambiguous);
  const RequestStart start = send_request(10ms, 400ms);
  EXPECT_LE(start.time, now_ - 395ms);
}

TEST_F(ClientClockTest, BurstAfterBackwardStepIsNotTakenForAQueue) {
  for (const Duration idle_time : {0ms, 300ms}) {
    error_ = 0ms;
    for (int count = 0; count < 100; ++count) send_request(100us);
    now_ += idle_time;
    error_ = -200ms;
    const int64_t timestamp = read_timestamp();
    now_ += 400ms;
    for (int64_t index = 0; index < 4000; ++index) {
      ASSERT_FALSE(clock_.estimate_start(timestamp + 100 * index, now_).is_certain());
    }
  }
}

TEST_F(ClientClockTest, StoppedGeneratorWithManyConnectionsIsNotTakenForAQueue) {
  for (const Duration interval : {1ms, 20ms}) {
    for (int count = 0; count < 100; ++count) send_request(100us);
    int64_t timestamp = read_timestamp();
    for (int count = 0; count < 200; ++count) {
      const RequestStart start = clock_.estimate_start(timestamp += 100, now_ += interval);
      ASSERT_TRUE(start.time == now_ || !start.is_certain());
    }
  }
}

TEST_F(ClientClockTest, IgnoresTimestampsThatAreNoClockReadings) {
  send_request();
  for (const int64_t timestamp : {INT64_MIN, int64_t{1}, INT64_MAX}) {
    EXPECT_EQ(clock_.estimate_start(timestamp, now_).time, now_);
  }
  EXPECT_EQ(count_late_requests(), 0);
}

}  // namespace
}  // namespace tidemark::clock
