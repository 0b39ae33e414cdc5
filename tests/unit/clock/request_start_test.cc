#include "clock/request_start.h"

#include <gtest/gtest.h>

#include "clock/epoch_planner.h"
#include "clock/version_clock.h"
#include "support/open_bugs.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kNowMicros = 1'800'000'000'000'000;

// The bounds have no width, and this node's wall clock is the cluster time.
ClockReference make_reference(const TimestampSchedule& schedule, int64_t now_micros = kNowMicros) {
  return {.time = MonotonicTime(1h),
          .earliest = now_micros * 1us,
          .latest = now_micros * 1us,
          .are_bounds_current = true,
          .schedule = schedule,
          .node_wall_time = now_micros * 1us};
}

TimestampVerdict get_verdict(const ClockReference& reference, Duration lead) {
  return reference.date_timestamp(reference.latest / 1us + lead / 1us, reference.time).verdict;
}

// Returns the proposal that follows a first epoch with a lead of 100 ms.
cluster::TimestampSchedule propose_translation(const TimestampTranslation& measured) {
  EpochEvidence evidence{.latest_micros = kNowMicros, .measured = measured};
  evidence.schedule.add_epochs()->set_lead_micros(100'000);
  EpochPlanner planner;
  EXPECT_FALSE(planner.plan_schedule(evidence, MonotonicTime(1h), {}));
  return planner.plan_schedule(evidence, MonotonicTime(1h + 2s), {}).value_or(evidence.schedule);
}

TEST(RequestStartTest, AcceptsOnlyTimestampsWithinTheLimits) {
  ClockReference reference = make_reference(make_measured_schedule({}));
  EXPECT_EQ(get_verdict(reference, 1s), TimestampVerdict::kAccepted);
  EXPECT_EQ(get_verdict(reference, 1s + 1us), TimestampVerdict::kTooNew);
  EXPECT_EQ(get_verdict(reference, -7s), TimestampVerdict::kAccepted);
  EXPECT_EQ(get_verdict(reference, -7s - 1us), TimestampVerdict::kTooOld);
  EXPECT_EQ(reference.date_timestamp(INT64_MIN, reference.time).verdict, TimestampVerdict::kTooOld);
  EXPECT_EQ(reference.date_timestamp(INT64_MAX, reference.time).verdict, TimestampVerdict::kTooNew);
  reference.are_bounds_current = false;
  EXPECT_EQ(get_verdict(reference, 0s), TimestampVerdict::kUndecided);
}

// K1121.
TEST(RequestStartTest, RequestWithoutTimestampFollowsTheRampOfALowerLead) {
  TimestampSchedule schedule = convert_schedule(propose_translation({.lead = 30ms}));
  schedule.proposed_count = 0;
  MonotonicTime now(1h);
  VersionClock clock([&now] { return now; });
  VersionAssigner assigner(clock, NodeId{1}, 1, 0);
  clock.publish_schedule(schedule);
  for (int64_t offset_micros = -50'000; offset_micros < 200'000; offset_micros += 10'000, now += 10ms) {
    const int64_t micros = schedule.epochs[1].first_timestamp_micros + offset_micros;
    clock.publish_bounds({now, now + 1s, static_cast<ClockMicros>(micros), static_cast<ClockMicros>(micros)});
    const ClockReference reference = clock.read_reference();
    EXPECT_EQ(assigner.assign_version(reference.date_arrival(now), 0).value().version.clock_micros,
              reference.date_timestamp(micros, now).start.version_half_micros / 2)
        << "offset_micros=" << offset_micros;
  }
}

TEST(RequestStartTest, LowerLeadKeepsEveryTimestampAndItsOrder) {
  TimestampSchedule schedule = convert_schedule(propose_translation({.lead = 30ms}));
  ASSERT_EQ(schedule.epoch_count, 2);
  const int64_t boundary_micros = schedule.epochs[1].first_timestamp_micros;
  EXPECT_EQ(get_verdict(make_reference(schedule, boundary_micros), -1us), TimestampVerdict::kAccepted);
  EXPECT_EQ(get_verdict(make_reference(schedule, boundary_micros), 0us), TimestampVerdict::kUndecided);

  schedule.proposed_count = 0;
  const ClockReference reference = make_reference(schedule, boundary_micros);
  const int64_t end_micros = boundary_micros + 150'000;
  uint64_t half_micros = 0;
  for (int64_t timestamp_micros = boundary_micros - 10; timestamp_micros <= end_micros; ++timestamp_micros) {
    const uint64_t next_half_micros =
        reference.date_timestamp(timestamp_micros, reference.time).start.version_half_micros;
    ASSERT_GT(next_half_micros, half_micros) << timestamp_micros - boundary_micros;
    half_micros = next_half_micros;
  }
  EXPECT_EQ(half_micros, 2 * (end_micros + 30'000));
}

// K1491.
TEST(RequestStartTest, RampDoesNotReduceTheMaxTimestampLead) {
  for (const TimestampTranslation& next :
       {TimestampTranslation{.lead = 30ms}, {.wall_offset = -500ms, .lead = 100ms}}) {
    TimestampSchedule schedule = convert_schedule(propose_translation(next));
    schedule.proposed_count = 0;
    const TimestampEpoch& epoch = schedule.epochs[1];
    ASSERT_GT(epoch.ramp_micros, 0);
    for (int64_t offset_micros = 0; offset_micros <= 2 * epoch.ramp_micros; offset_micros += 10'000) {
      const int64_t start_micros = epoch.first_timestamp_micros + offset_micros + epoch.wall_offset_micros;
      const ClockReference reference = make_reference(schedule, start_micros - kMaxTimestampLead / 1us);
      const Duration max_lead = kMaxTimestampLead - next.wall_offset;
      EXPECT_EQ(get_verdict(reference, max_lead), TimestampVerdict::kAccepted) << "offset_micros=" << offset_micros;
      EXPECT_EQ(get_verdict(reference, max_lead + 1us), TimestampVerdict::kTooNew) << "offset_micros=" << offset_micros;
    }
  }
}

TEST(RequestStartTest, AdvancedVersionNeverExceedsThatOfTheLaterTimestamp) {
  TimestampSchedule schedule = convert_schedule(propose_translation({.lead = 30ms}));
  schedule.proposed_count = 0;
  const int64_t boundary_micros = schedule.epochs[1].first_timestamp_micros;
  const ClockReference reference = make_reference(schedule, boundary_micros);
  const auto get_version = [&](Duration offset) {
    return reference.date_timestamp(boundary_micros + offset / 1us, reference.time).start.version_half_micros / 2;
  };
  for (Duration offset = -300ms; offset <= 200ms; offset += 1001us) {
    const ClockMicros advanced_micros = advance_version(schedule, get_version(offset), 200ms);
    EXPECT_LE(advanced_micros, get_version(offset + 200ms) + 1) << offset / 1us;
    const bool meets_ramp = offset > -200ms && offset < 140ms;
    EXPECT_GE(advanced_micros, get_version(offset) + (meets_ramp ? 130ms : 200ms) / 1us) << offset / 1us;
  }
}

// K421. The cluster time has restarted 2 s behind, and this node's wall clock is wrong too.
TEST(RequestStartTest, TimestampOfTheTimeServersWallClockIsNotBlamedOnTheClient) {
  ClockReference reference = make_reference(make_measured_schedule({}));
  ASSERT_EQ(get_verdict(reference, 2s), TimestampVerdict::kTooNew);
  reference.measured_wall_offsets = {-2s, 30s};
  EXPECT_EQ(get_verdict(reference, 2s), TimestampVerdict::kWallClockStep);
  EXPECT_EQ(get_verdict(reference, 4s), TimestampVerdict::kTooNew);
}

// Deciding the epoch takes two writes of the cluster record, of 4 s each.
TEST(RequestStartTest, SlowDecisionOfALowerLeadRefusesNoTimestamp) {
  const TimestampSchedule schedule = convert_schedule(propose_translation({.lead = 30ms}));
  ASSERT_EQ(schedule.proposed_count, 1);
  ASSERT_EQ(get_verdict(make_reference(schedule), 0s), TimestampVerdict::kAccepted);
  test::expect_open_bug(
      "K630", get_verdict(make_reference(schedule, kNowMicros + 8s / 1us), 0s) == TimestampVerdict::kAccepted);
}

TEST(RequestStartTest, TimestampsThatAStepHasSkippedStayRefused) {
  TimestampSchedule schedule = convert_schedule(propose_translation({.wall_offset = -3s, .lead = 100ms}));
  schedule.proposed_count = 0;
  ClockReference reference = make_reference(schedule, schedule.epochs[1].previous_end_micros);
  reference.node_wall_time += 3s;
  EXPECT_EQ(get_verdict(reference, -1us), TimestampVerdict::kAccepted);
  EXPECT_EQ(get_verdict(reference, 0us), TimestampVerdict::kWallClockStep);
  EXPECT_EQ(get_verdict(reference, 3s - 1us), TimestampVerdict::kWallClockStep);
  EXPECT_EQ(get_verdict(reference, 3s), TimestampVerdict::kAccepted);
}

}  // namespace
}  // namespace tidemark::clock
