// Schedules that show the open bugs of the version clock.
#include "support/open_bugs.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "clock_cluster.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedCount = 12;

void start_with_epoch(ClockCluster& cluster) {
  spdlog::set_level(spdlog::level::off);
  cluster.start_stopped_nodes();
  cluster.run_writes(12s, 1s);
  ASSERT_GT(cluster.get_schedule().epochs_size(), 0);
}

// Follows each acknowledged write at once by one of a client whose clock is behind.
size_t count_lost_lagging_writes(bool is_asymmetric) {
  size_t violation_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ClockCluster cluster(seed, {.has_wan_delay = true, .is_asymmetric = is_asymmetric, .has_epochs = true});
    start_with_epoch(cluster);
    for (Duration lag = 30ms; lag < 100ms; lag += 3ms) {
      for (size_t pair_index = 0; pair_index < 9; ++pair_index) {
        cluster.start_write(pair_index / 3,
                            [&, lag, pair_index] { cluster.start_stamped_write(pair_index % 3, lag, [] {}); });
        cluster.simulator.run_for(500ms);
      }
    }
    violation_count += cluster.results.order_violation_count;
  }
  return violation_count;
}

TEST(OpenClockBugTest, LaggingWriteBeatsAcknowledgedOneOnAsymmetricLinks) {
  ASSERT_EQ(count_lost_lagging_writes(/*is_asymmetric=*/false), 0);
  test::expect_open_bug("K1780", count_lost_lagging_writes(/*is_asymmetric=*/true) == 0);
}

// Pauses all nodes of the last region. Its clients' clocks stop with theirs.
size_t count_lost_writes_after_pause(bool stops_hardware_clocks) {
  constexpr size_t kNodeCount = 12;
  constexpr size_t kPausedIndex = kNodeCount - 1;
  size_t violation_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const Duration pause_duration = 20ms + static_cast<int64_t>(seed) * 20ms;
    ClockCluster cluster(seed, {.node_count = kNodeCount, .has_wan_delay = true, .has_epochs = true});
    start_with_epoch(cluster);
    const auto run_clients = [&](Duration duration, std::optional<Duration> lag) {
      for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
        cluster.start_stamped_write(0, 0s, [] {});
        if (lag) cluster.start_stamped_write(kPausedIndex, *lag, [] {});
        cluster.simulator.run_for(5ms);
      }
    };
    run_clients(1s, 0s);
    for (size_t index = 2; index < kNodeCount; index += kReplicaCount)
      cluster.pause_node(index, pause_duration, stops_hardware_clocks);
    run_clients(pause_duration + 1us, std::nullopt);
    run_clients(500ms, pause_duration);
    cluster.simulator.run_for(2s);
    violation_count += cluster.results.order_violation_count;
  }
  return violation_count;
}

TEST(OpenClockBugTest, WriteAfterSharedStopOfHardwareClocksBeatsAcknowledgedOne) {
  ASSERT_EQ(count_lost_writes_after_pause(/*stops_hardware_clocks=*/false), 0);
  test::expect_open_bug("K1722", count_lost_writes_after_pause(/*stops_hardware_clocks=*/true) == 0);
}

// Whether a request is accepted that was stamped just before all wall clocks stepped back, and delayed by that step.
bool accepts_request_delayed_by_step(Duration step) {
  ClockCluster cluster(1, {.has_epochs = true});
  start_with_epoch(cluster);
  const Duration stamp_time = cluster.simulator.get_time();
  cluster.simulator.run_for(8s);
  for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset = -step;
  while (cluster.simulator.get_time() < stamp_time + step) {
    for (size_t index = 0; index < cluster.machines.size(); ++index) cluster.send_timestamp(index, -step);
    cluster.run_writes(100ms);
  }
  return cluster.send_timestamp(0, stamp_time - cluster.simulator.get_time()) == TimestampVerdict::kAccepted;
}

TEST(OpenClockBugTest, RequestThatIsDelayedByALongStepIsRefused) {
  ASSERT_FALSE(accepts_request_delayed_by_step(50s));
  test::expect_open_bug("K1723", !accepts_request_delayed_by_step(2min));
}

// After a power loss of 10 s, the wall clocks of the first region are `wall_lag` behind.
void restart_after_power_loss(ClockCluster& cluster, Duration wall_lag) {
  for (size_t index = 0; index < cluster.machines.size(); ++index) {
    cluster.stop_node(index);
    if (index % kReplicaCount == 0) cluster.machines[index].wall_offset = -wall_lag;
  }
  cluster.simulator.run_for(10s);
  cluster.start_stopped_nodes();
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.is_ready(0); }, 10s));
}

Duration measure_lag_after_power_loss(Duration wall_lag) {
  ClockCluster cluster(1, {.has_epochs = true});
  start_with_epoch(cluster);
  restart_after_power_loss(cluster, wall_lag);
  return -cluster.get_clock_error(0);
}

TEST(OpenClockBugTest, ClusterTimeCountsOutageBesideOneLaggingWallClock) {
  ASSERT_LT(measure_lag_after_power_loss(/*wall_lag=*/0s), 1s);
  test::expect_open_bug("K1782", measure_lag_after_power_loss(/*wall_lag=*/28s) < 1s);
}

// The cluster time resumes behind, as above. A time server and another node have wrong wall clocks.
TEST(OpenClockBugTest, NodeThatPollsOnlyRelaysDoesNotBlameCorrectClient) {
  constexpr size_t kRelayedIndex = 58;
  ClockCluster cluster(1, {.node_count = 60, .has_epochs = true});
  start_with_epoch(cluster);
  restart_after_power_loss(cluster, /*wall_lag=*/28s);
  cluster.simulator.run_for(1s);
  cluster.machines[kRelayedIndex].wall_offset = 1h;
  cluster.start_node(kRelayedIndex);
  cluster.simulator.run_for(1s);
  ASSERT_TRUE(cluster.is_ready(kRelayedIndex));
  cluster.machines[1].wall_offset = 1h;
  ASSERT_EQ(cluster.send_timestamp(1, 0s), TimestampVerdict::kWallClockStep);
  test::expect_open_bug("K421", cluster.send_timestamp(kRelayedIndex, 0s) != TimestampVerdict::kTooNew);
}

}  // namespace
}  // namespace tidemark::clock
