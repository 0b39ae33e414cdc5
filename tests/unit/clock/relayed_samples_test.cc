#include <gtest/gtest.h>

#include "clock/clock_samples.h"
#include "support/open_bugs.h"

namespace tidemark::clock {
namespace {

constexpr ClockMicros kTrueMicros = 1'000'000'000;
constexpr MonotonicTime kReplyTime{std::chrono::seconds(10)};

// Returns the 80 ms wide bounds of a relay whose time is `lag_micros` behind, in reply to a poll of `origin_time`.
ClockReply make_relayed_reply(MonotonicTime origin_time, ClockMicros lag_micros) {
  ClockReply reply;
  reply.mutable_request()->set_origin_time(origin_time.time_since_epoch().count());
  reply.set_time_micros(kTrueMicros - 40'000 - lag_micros);
  reply.set_step_micros(80'000);
  reply.set_lease_micros(1'500'000);
  return reply;
}

// Returns a child's upper bound after the reply to a poll that waited for `wait_time` in a relay whose clock stopped
// for `stop_micros`. Applies the filter of Synchronizer::add_relayed_reply.
ClockMicros compute_upper_bound(ClockMicros stop_micros, Duration wait_time) {
  ClockSamples samples;
  samples.add_reply(make_relayed_reply(kReplyTime, 0), kReplyTime);
  const ClockReply reply = make_relayed_reply(kReplyTime - wait_time, stop_micros);
  if (!samples.is_below_bounds(reply, kReplyTime)) samples.add_reply(reply, kReplyTime);
  return samples.get_bounds(kReplyTime, Duration::zero()).value().latest;
}

TEST(RelayedSamplesTest, StopOfRelayKeepsUpperBoundAboveTrueTime) {
  ASSERT_GE(compute_upper_bound(0, 80ms), kTrueMicros);
  ASSERT_GE(compute_upper_bound(150'000, 0ms), kTrueMicros);
  test::expect_open_bug("K1494", compute_upper_bound(150'000, 80ms) >= kTrueMicros);
}

}  // namespace
}  // namespace tidemark::clock
