#include "clock/translation_tracker.h"

#include <gtest/gtest.h>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

ClockReply make_reply(MonotonicTime request_time, Duration wall_offset) {
  constexpr ClockMicros kWallMicros = 1'800'000'000'000'000;
  ClockReply reply;
  reply.mutable_request()->set_origin_time(request_time.time_since_epoch().count());
  reply.set_wall_micros(kWallMicros);
  reply.set_time_micros(kWallMicros + wall_offset / 1us);
  return reply;
}

TEST(TranslationTrackerTest, IgnoresSlowLinksAndOffsetsFromBeforeAJump) {
  TranslationTracker tracker;
  MonotonicTime now(1h);
  for (const uint32_t node_id : {1, 2, 3}) tracker.add_direct_reply(NodeId{node_id}, make_reply(now - 60ms, 0s), now);
  EXPECT_EQ(tracker.update_translation(true).lead, 100ms);
  EXPECT_EQ(tracker.update_translation(true).wall_offset, 0s);
  now += 5s;
  tracker.add_direct_reply(NodeId{1}, make_reply(now - 500ms, 600ms), now);
  EXPECT_EQ(tracker.update_translation(true).lead, 100ms);
  EXPECT_GT(tracker.update_translation(true).wall_offset, 590ms);
}

TEST(TranslationTrackerTest, KeepsWallOffsetThatTheAnswersDoNotContradict) {
  TranslationTracker tracker;
  const MonotonicTime now(1h);
  tracker.add_direct_reply(NodeId{1}, make_reply(now - 1ms, 2s), now);
  tracker.add_direct_reply(NodeId{2}, make_reply(now - 1ms, 1h), now);
  EXPECT_EQ(tracker.measure_wall_offset(2s), 2s);
  tracker.add_direct_reply(NodeId{3}, make_reply(now - 1ms, 1h), now);
  EXPECT_EQ(tracker.measure_wall_offset(2s), 1h);
}

}  // namespace
}  // namespace tidemark::clock
