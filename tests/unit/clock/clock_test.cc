#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>

#include "clock/relay_selector.h"
#include "clock_cluster.h"
#include "support/cluster_records.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

// In a large cluster, prefers the time servers and the first level of relays.
size_t draw_machine_index(ClockCluster& cluster) {
  const size_t count = cluster.machines.size();
  return cluster.simulator.draw_index(count > 12 && cluster.simulator.draw_chance(0.8) ? 12 : count);
}

void inject_fault(ClockCluster& cluster) {
  simulation::Simulator& simulator = cluster.simulator;
  const size_t index = draw_machine_index(cluster);
  ClockCluster::Machine& machine = cluster.machines[index];
  switch (simulator.draw_index(9)) {
    case 0:
      machine.wall_offset =
          simulator.draw_chance(0.5) ? simulator.draw_duration(-200ms, 200ms) : simulator.draw_duration(-1h, 1h);
      break;
    case 1:
      machine.is_isolated = !machine.is_isolated;
      break;
    case 2:
      cluster.stop_node(index);
      break;
    case 3:
      cluster.start_node(index);
      break;
    case 4:
      cluster.pause_node(index, simulator.draw_duration(1ms, 5s), /*stops_hardware_clock=*/false);
      break;
    case 5:  // A cold start of any subset.
      for (size_t other_index = 0; other_index < cluster.machines.size(); ++other_index) {
        if (simulator.draw_chance(0.8)) cluster.stop_node(other_index);
      }
      break;
    case 6:  // Only one disk is ever lost.
      cluster.stop_node(0);
      cluster.machines[0].stored_ceiling.clear();
      cluster.machines[0].last_reading = 0;
      break;
    case 7:  // Idle nodes switch to relayed bounds.
      simulator.run_for(11s);
      break;
    default:
      cluster.start_stopped_nodes();
      for (ClockCluster::Machine& other : cluster.machines) other.is_isolated = false;
  }
}

// Returns the number of P6 violations. Without a planted bug, also requires that the cluster recovers.
size_t run_faults(uint64_t seed, PlantedBug planted_bug, bool changes_servers = false, bool is_large = false) {
  constexpr size_t kLargeNodeCount = 54;  // Two levels of relays.
  constexpr std::array<size_t, 4> kNodeCounts = {3, 3, 6, 12};
  constexpr std::array<Duration, 3> kJitters = {20us, 5ms, 50ms};
  ClockCluster cluster(
      seed, {.node_count = is_large ? kLargeNodeCount : kNodeCounts[changes_servers ? 2 + seed % 2 : seed % 4],
             .has_wan_delay = seed / 4 % 2 == 0,
             .is_asymmetric = true,
             .max_jitter = kJitters[seed % 3],
             .planted_bug = planted_bug});
  cluster.start_stopped_nodes();
  cluster.run_writes(2s);
  for (int count = 0; count < 30; ++count) {
    inject_fault(cluster);
    if (changes_servers) cluster.toggle_membership(draw_machine_index(cluster));
    cluster.run_writes(cluster.simulator.draw_duration(10ms, 3s));
  }
  cluster.start_stopped_nodes();
  for (ClockCluster::Machine& machine : cluster.machines) machine.is_isolated = false;
  cluster.run_writes(5s);
  // A cold start waits for the operator if every region's wall clock is over 10 minutes ahead.
  for (size_t index = 0; index < cluster.machines.size(); ++index) {
    ClockSynchronizer& synchronizer = cluster.get_synchronizer(index);
    if (const auto jump = synchronizer.get_status().time_jump) {
      EXPECT_GT(std::chrono::microseconds(jump->wall_micros - jump->last_known_micros), 10min) << "seed " << seed;
      synchronizer.confirm_time(jump->wall_micros);
    }
  }
  cluster.run_writes(10s);
  if (planted_bug != PlantedBug::kNone) return cluster.results.order_violation_count;

  EXPECT_EQ(cluster.results.reading_violation_count, 0) << "seed " << seed;
  if (changes_servers) {
    cluster.run_writes(20s);
    EXPECT_GE(cluster.get_time_servers().epoch(), 3) << "seed " << seed;
    EXPECT_THAT(cluster.get_time_servers().next_node_ids(), testing::IsEmpty()) << "seed " << seed;
  }
  const size_t violation_count = cluster.results.order_violation_count;
  cluster.results = {};
  cluster.run_writes(3s);
  EXPECT_EQ(cluster.results.timeout_count, 0) << "seed " << seed;
  EXPECT_GT(cluster.results.acknowledgement_delays.size(), 100) << "seed " << seed;
  for (size_t index = 0; index < cluster.machines.size(); ++index) {
    EXPECT_TRUE(cluster.is_ready(index)) << "seed " << seed << " node " << index;
  }
  return violation_count + cluster.results.order_violation_count;
}

bool has_failing_seed(PlantedBug planted_bug) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    if (run_faults(seed, planted_bug) > 0) return true;
  }
  return false;
}

Duration get_delay_percentile(ClockCluster& cluster, size_t percent) {
  std::vector<Duration>& delays = cluster.results.acknowledgement_delays;
  std::sort(delays.begin(), delays.end());
  return delays.at((delays.size() - 1) * percent / 100);
}

void start_and_settle(ClockCluster& cluster) {
  cluster.start_stopped_nodes();
  cluster.run_writes(5s);
  cluster.results = {};
}

uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* variable = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return variable == nullptr ? default_value : std::stoull(variable);
}

// The environment variables select a longer run.
void check_seeds(uint64_t default_seed_count, bool changes_servers, bool is_large = false) {
  const uint64_t first_seed = read_variable("TIDEMARK_CLOCK_FIRST_SEED", 0);
  const uint64_t end_seed = first_seed + read_variable("TIDEMARK_CLOCK_SEED_COUNT", default_seed_count);
  for (uint64_t seed = first_seed; seed < end_seed; ++seed) {
    EXPECT_EQ(run_faults(seed, PlantedBug::kNone, changes_servers, is_large), 0) << "seed " << seed;
  }
}

TEST(ClockTest, OrdersWritesWhileTimeServersChange) { check_seeds(32, /*changes_servers=*/true); }

// Without the joint epoch, the new servers start from their own wall clocks while some nodes still hold old bounds.
TEST(ClockTest, CheckerDetectsMissingJointEpoch) {
  for (const PlantedBug planted_bug : {PlantedBug::kNone, PlantedBug::kNoJointEpoch}) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      ClockCluster cluster(seed, {.node_count = 18, .planted_bug = planted_bug});
      for (size_t index = 0; index < cluster.machines.size(); ++index) {
        cluster.start_node(index);
        cluster.simulator.run_for(11ms);  // So that the nodes do not poll at the same moments.
      }
      start_and_settle(cluster);
      for (size_t index = 0; index < 9; ++index) {
        cluster.machines[index + 9].wall_offset = 5min;
        cluster.toggle_membership(index);
      }
      cluster.run_writes(8s, 5ms);
      EXPECT_EQ(cluster.results.order_violation_count > 0, planted_bug != PlantedBug::kNone) << "seed " << seed;
    }
  }
}

// K1492. The delay models the handshakes that precede the first direct polls of a node that tracks a change.
TEST(ClockTest, SlowDirectPollsDuringAChangeDoNotWidenRelayedBounds) {
  constexpr size_t kTrackerIndex = 16;
  ClockCluster cluster(1, {.node_count = 30, .has_wan_delay = true});
  start_and_settle(cluster);
  cluster.machines[kTrackerIndex].outgoing_delay = 200ms;
  const uint64_t first_epoch = cluster.get_time_servers().epoch();
  cluster.toggle_membership(0);
  Duration max_uncertainty{};
  for (int step = 0; step < 160; ++step) {
    cluster.run_writes(50ms);
    max_uncertainty = std::max(max_uncertainty, cluster.get_clock(kTrackerIndex).get_uncertainty().value());
  }
  EXPECT_EQ(cluster.get_time_servers().epoch(), first_epoch + 3);
  EXPECT_LT(max_uncertainty / 1ms, 65);
  EXPECT_EQ(cluster.results.order_violation_count, 0);
}

TEST(ClockTest, ReplacingAllTimeServersCausesNoTimeout) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    ClockCluster cluster(seed,
                         {.node_count = 18, .has_wan_delay = seed % 2 == 0, .is_asymmetric = true, .max_jitter = 2ms});
    start_and_settle(cluster);
    for (size_t index = 0; index < 9; ++index) cluster.toggle_membership(index);
    cluster.run_writes(15s);
    for (size_t index = 0; index < 9; ++index) cluster.stop_node(index);
    cluster.run_writes(5s);
    EXPECT_THAT(cluster.get_time_servers().node_ids(), testing::ElementsAre(10, 11, 12, 13, 14, 15, 16, 17, 18));
    EXPECT_EQ(cluster.results.timeout_count + cluster.results.order_violation_count, 0) << "seed " << seed;
    EXPECT_TRUE(cluster.is_ready(9));
    EXPECT_LT(std::chrono::abs(cluster.get_clock_error(9)), 200ms);
  }
}

// Sends the timestamps of clients whose clocks are `client_offset` ahead. Returns how many were not accepted.
size_t run_clients(ClockCluster& cluster, Duration duration, Duration client_offset, Duration max_delay = {}) {
  simulation::Simulator& simulator = cluster.simulator;
  size_t refused_count = 0;
  for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
    cluster.run_writes(40ms);
    const size_t index = simulator.draw_index(cluster.machines.size());
    if (!cluster.is_running(index)) continue;
    const Duration delay = simulator.draw_chance(0.5) ? 0s : simulator.draw_duration({}, max_delay);
    refused_count += cluster.send_timestamp(index, client_offset - delay) != TimestampVerdict::kAccepted ? 1 : 0;
  }
  return refused_count;
}

void start_with_epoch(ClockCluster& cluster) {
  cluster.start_stopped_nodes();
  cluster.run_writes(8s);
  ASSERT_FALSE(cluster.get_schedule().epochs().empty());
}

void step_wall_clocks(ClockCluster& cluster, Duration step) {
  for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset += step;
}

// Returns the number of versions that are not in the order of their timestamps.
size_t run_epoch_faults(uint64_t seed, PlantedBug planted_bug) {
  constexpr std::array<size_t, 4> kNodeCounts = {3, 6, 12, 24};
  ClockCluster cluster(seed, {.node_count = kNodeCounts[seed % 4],
                              .has_wan_delay = seed / 4 % 2 == 0,
                              .max_jitter = 2ms,
                              .planted_bug = planted_bug,
                              .has_epochs = true});
  simulation::Simulator& simulator = cluster.simulator;
  start_with_epoch(cluster);
  Duration client_offset{};
  for (int count = 0; count < 15; ++count) {
    const Duration max_step = std::array<Duration, 4>{40ms, 1s, 10s, 5min}.at(simulator.draw_index(4));
    const Duration step = simulator.draw_duration(-max_step, max_step);
    if (simulator.draw_chance(0.4)) {
      step_wall_clocks(cluster, step);
      if (simulator.draw_chance(0.7)) client_offset += step;
    } else if (simulator.draw_chance(0.2)) {
      for (size_t index = 0; index < cluster.machines.size(); ++index)
        cluster.pause_node(index, std::min<Duration>(std::chrono::abs(step), 5s), /*stops_hardware_clock=*/true);
    } else {
      inject_fault(cluster);
    }
    const double miss_probability = simulator.draw_chance(0.5) ? 0 : 0.8;
    for (ClockCluster::Machine& machine : cluster.machines)
      machine.misses_records = simulator.draw_chance(miss_probability);
    const Duration client_lead = simulator.draw_chance(0.3) ? simulator.draw_duration({}, 1200ms) : 0s;
    run_clients(cluster, simulator.draw_duration(100ms, 9s), client_offset + client_lead, 8s);
  }
  return cluster.results.timestamp_violation_count;
}

TEST(ClockTest, VersionsFollowTimestampsUnderRandomFaults) {
  const uint64_t first_seed = read_variable("TIDEMARK_CLOCK_FIRST_SEED", 0);
  for (uint64_t seed = first_seed; seed < first_seed + read_variable("TIDEMARK_CLOCK_SEED_COUNT", 24); ++seed)
    EXPECT_EQ(run_epoch_faults(seed, PlantedBug::kNone), 0) << "seed " << seed;
}

// The proposer is cut off from the other nodes' polls, but reaches the record.
TEST(ClockTest, EpochIsCancelledUnlessMostTimeServersStoreIt) {
  for (const PlantedBug planted_bug : {PlantedBug::kNone, PlantedBug::kNoStoredProposal}) {
    ClockCluster cluster(1, {.planted_bug = planted_bug, .has_epochs = true});
    start_with_epoch(cluster);
    const int initial_count = cluster.get_schedule().epochs_size();
    cluster.machines[1].misses_records = cluster.machines[2].misses_records = true;
    step_wall_clocks(cluster, -500ms);
    run_clients(cluster, 12s, -500ms);
    const int agreed_count =
        cluster.get_schedule().epochs_size() - (cluster.get_schedule().deadline_micros() != 0 ? 1 : 0);
    EXPECT_EQ(agreed_count - initial_count, planted_bug == PlantedBug::kNone ? 0 : 1);
  }
}

TEST(ClockTest, ClientsResumeAfterAStepOfAllWallClocks) {
  for (const Duration step : std::array<Duration, 7>{8h, 20s, 3s, 300ms, -300ms, -20s, -8h}) {
    ClockCluster cluster(1, {.node_count = 12, .has_wan_delay = true, .has_epochs = true});
    start_with_epoch(cluster);
    run_clients(cluster, 1s, 0s);
    step_wall_clocks(cluster, step);
    const size_t refused_count = run_clients(cluster, step == -20s ? 30s : 10s, step);
    EXPECT_EQ(refused_count == 0, std::chrono::abs(step) < 1s) << step / 1ms;
    EXPECT_EQ(run_clients(cluster, 2s, step), 0) << step / 1ms;
    EXPECT_NEAR(cluster.get_schedule().epochs().rbegin()->wall_offset_micros(), -step / 1us, 10'000);
    EXPECT_EQ(cluster.results.timestamp_violation_count, 0) << step / 1ms;
  }
}

TEST(ClockTest, CorrectClientsOutlastWrongWallClocksOfAllServers) {
  for (const Duration step : std::array<Duration, 4>{1h, 3s, -3s, -1h}) {
    for (const bool is_idle : {false, true}) {
      ClockCluster cluster(1, {.has_epochs = true});
      start_with_epoch(cluster);
      step_wall_clocks(cluster, step);
      if (is_idle) {
        cluster.run_writes(10s);
        run_clients(cluster, 20s, 0s);
      }
      // The cluster time slews toward the wrong wall clocks by 70 ms.
      EXPECT_EQ(run_clients(cluster, 10min, 0s), 0) << step / 1ms;
      const int64_t offset_micros = cluster.get_schedule().epochs().rbegin()->wall_offset_micros();
      EXPECT_NEAR(offset_micros, cluster.get_clock_error(0) / 1us, 15'000) << step / 1ms;
      EXPECT_EQ(cluster.results.timestamp_violation_count, 0) << step / 1ms;
    }
  }
}

TEST(ClockTest, OrdersWritesUnderRandomFaults) { check_seeds(96, /*changes_servers=*/false); }

TEST(ClockTest, OrdersWritesThroughRelays) {
  for (const bool changes_servers : {false, true}) check_seeds(3, changes_servers, /*is_large=*/true);
}

TEST(ClockTest, CheckerDetectsMissingAcknowledgementDelay) {
  EXPECT_TRUE(has_failing_seed(PlantedBug::kNoAcknowledgementDelay));
}

TEST(ClockTest, CheckerDetectsMissingCeiling) { EXPECT_TRUE(has_failing_seed(PlantedBug::kNoCeiling)); }

TEST(ClockTest, ReplicaClocksExposeSuspendedMachine) {
  for (const auto& [planted_bug, omits_hardware_times] :
       {std::pair{PlantedBug::kNone, false}, {PlantedBug::kNone, true}, {PlantedBug::kNoReplicaClock, true}}) {
    size_t violation_count = 0;
    for (uint64_t seed = 0; seed < 12; ++seed) {
      ClockCluster cluster(seed, {.node_count = seed < 6 ? 3U : 12U,
                                  .has_wan_delay = seed % 2 == 0,
                                  .planted_bug = planted_bug,
                                  .omits_hardware_times = omits_hardware_times});
      start_and_settle(cluster);
      const size_t index = cluster.machines.size() - 1 - seed % 3;
      // What is sent to a suspended machine is lost, so nothing but the replicas' clocks warns it.
      cluster.machines[index].is_isolated = true;
      cluster.run_writes(300ms);
      cluster.pause_node(index, 10s, /*stops_hardware_clock=*/true);
      cluster.run_writes(9990ms, 5ms);
      cluster.machines[index].is_isolated = false;
      cluster.run_writes(10s, 5ms);
      violation_count += cluster.results.order_violation_count;
      EXPECT_TRUE(cluster.is_ready(index));
      EXPECT_LT(std::chrono::abs(cluster.get_clock_error(index)), 100ms);
    }
    EXPECT_EQ(violation_count > 0, planted_bug != PlantedBug::kNone) << violation_count;
  }
}

// A client writes, and on the acknowledgement writes again on a node whose clock has just stopped for `stop_duration`.
size_t count_violations_after_stop(Duration stop_duration, size_t first_index, size_t second_index,
                                   PlantedBug planted_bug) {
  ClockCluster cluster(stop_duration.count(), {.node_count = 12, .has_wan_delay = true, .planted_bug = planted_bug});
  cluster.start_stopped_nodes();
  cluster.run_writes(4s, 200ms);
  cluster.simulator.run_for(300ms);
  cluster.start_write(first_index, [&] {
    cluster.send_client_message(first_index, second_index, [&] {
      cluster.stop_hardware_clock(second_index, stop_duration);
      cluster.start_write(second_index);
    });
  });
  cluster.simulator.run_for(3s);
  bool has_recovered = false;
  cluster.start_write(second_index, [&] { has_recovered = true; });
  EXPECT_TRUE(cluster.simulator.run_until([&] { return has_recovered; }, 200ms));
  return cluster.results.order_violation_count;
}

TEST(ClockTest, ShortStopOfHardwareClockMisordersNoWrite) {
  for (const PlantedBug planted_bug : {PlantedBug::kNone, PlantedBug::kNoRecheck}) {
    std::string violations;
    for (Duration stop_duration = 45ms; stop_duration < 130ms; stop_duration += 10ms) {
      for (const auto& [first_index, second_index] : {std::pair{3, 0}, {0, 9}, {1, 10}, {2, 11}, {0, 11}}) {
        if (count_violations_after_stop(stop_duration, first_index, second_index, planted_bug) == 0) continue;
        violations += fmt::format("stop_ms={} nodes={},{}\n", stop_duration / 1ms, first_index, second_index);
      }
    }
    RecordProperty("violations", violations);
    EXPECT_EQ(violations.empty(), planted_bug == PlantedBug::kNone) << violations;
  }
}

// In virtual time, so the bounds do not depend on the machine that runs the test.
TEST(ClockTest, RoundTripHidesAcknowledgementDelay) {
  for (const size_t node_count : {3, 12}) {
    for (const bool has_wan_delay : {false, true}) {
      for (const Duration max_jitter : {Duration(20us), Duration(5ms)}) {
        ClockCluster cluster(1, {.node_count = node_count, .has_wan_delay = has_wan_delay, .max_jitter = max_jitter});
        start_and_settle(cluster);
        cluster.run_writes(60s);
        const std::string name =
            fmt::format("nodes={} wan={} jitter_us={}", node_count, has_wan_delay, max_jitter / 1us);
        RecordProperty(name,
                       fmt::format("p50_us={} p90_us={} p99_us={}", get_delay_percentile(cluster, 50) / 1us,
                                   get_delay_percentile(cluster, 90) / 1us, get_delay_percentile(cluster, 99) / 1us));
        EXPECT_LT(get_delay_percentile(cluster, 90), 300us) << name;
        EXPECT_EQ(cluster.results.timeout_count + cluster.results.recheck_count, 0) << name;
      }
    }
  }
}

TEST(ClockTest, IdleNodesRelayBoundsAtConstantCost) {
  std::vector<size_t> max_message_counts;
  for (const size_t node_count : {30, 300}) {
    ClockCluster cluster(1,
                         {.node_count = node_count, .has_wan_delay = true, .is_asymmetric = true, .max_jitter = 1ms});
    cluster.start_stopped_nodes();
    cluster.simulator.run_for(12s);
    for (ClockCluster::Machine& machine : cluster.machines) machine.sent_message_count = 0;
    cluster.simulator.run_for(5s);
    size_t& max_count = max_message_counts.emplace_back();
    for (const auto& machine : cluster.machines) max_count = std::max(max_count, machine.sent_message_count);

    // The children of a failed relay go back to the time servers before their bounds expire.
    cluster.stop_node(0);
    const auto is_any_unready = [&] {
      for (size_t index = 1; index < node_count; ++index) {
        if (!cluster.is_ready(index)) return true;
      }
      return false;
    };
    EXPECT_FALSE(cluster.simulator.run_until(is_any_unready, 3s));
    cluster.run_writes(1s, 100ms);
    EXPECT_GT(cluster.results.acknowledgement_delays.size(), node_count);
    EXPECT_EQ(cluster.results.order_violation_count + cluster.results.timeout_count, 0);
  }
  EXPECT_LT(max_message_counts[1], max_message_counts[0] * 3 / 2);
}

TEST(ClockTest, WritingNodesRelayBoundsAtConstantCost) {
  std::vector<size_t> max_message_counts;
  for (const size_t node_count : {30, 300}) {
    ClockCluster cluster(2, {.node_count = node_count, .has_wan_delay = true, .max_jitter = 100us});
    cluster.start_stopped_nodes();
    cluster.simulator.run_for(5s);
    for (ClockCluster::Machine& machine : cluster.machines) machine.sent_message_count = 0;
    cluster.run_writes(3s, 100ms);
    size_t& max_count = max_message_counts.emplace_back();
    for (const auto& machine : cluster.machines) max_count = std::max(max_count, machine.sent_message_count);
    EXPECT_LT(get_delay_percentile(cluster, 99), 2ms);
    EXPECT_EQ(cluster.results.order_violation_count + cluster.results.timeout_count, 0);
  }
  EXPECT_LT(max_message_counts[1], max_message_counts[0] * 3 / 2);
}

// K805.
TEST(ClockTest, ChangeOfTimeServersMakesFewNodesPollThem) {
  ClockCluster cluster(1, {.node_count = 150, .has_wan_delay = true});
  cluster.start_stopped_nodes();
  cluster.run_writes(5s, 1s);
  const uint64_t first_epoch = cluster.get_time_servers().epoch();
  size_t& sent_count = cluster.machines[149].sent_message_count;
  const size_t initial_count = sent_count;
  cluster.toggle_membership(0);
  cluster.run_writes(20s, 100ms);
  ASSERT_EQ(cluster.get_time_servers().epoch(), first_epoch + 3);
  EXPECT_LE(sent_count - initial_count, 110);  // Five polls of its parent per second.
}

TEST(ClockTest, RelayFailuresInterruptNoWrite) {
  // An inner relay, a root, two roots, and all time servers of the region.
  for (const std::vector<size_t>& indexes : {std::vector<size_t>{9}, {0}, {0, 3, 9}, {0, 3, 6}}) {
    ClockCluster cluster(3, {.node_count = 60, .has_wan_delay = true, .max_jitter = 1ms});
    start_and_settle(cluster);
    for (const size_t index : indexes) cluster.stop_node(index);
    for (int step = 0; step < 100; ++step) {
      cluster.run_writes(50ms);
      for (size_t index = 0; index < cluster.machines.size(); ++index) {
        ASSERT_TRUE(!cluster.is_running(index) || cluster.is_ready(index)) << "node " << index << " step " << step;
      }
    }
    EXPECT_EQ(cluster.results.order_violation_count + cluster.results.timeout_count, 0);
  }
}

// K830.
TEST(ClockTest, CommittedWritesOutlastAShortLossOfTheBounds) {
  ClockCluster cluster(3, {.node_count = 60, .has_wan_delay = true, .max_jitter = 1ms});
  start_and_settle(cluster);
  // All time servers and relays of one region fail, and its nodes need 1.6 s to connect to the other regions.
  for (size_t index = 0; index < 30; index += 3) cluster.stop_node(index);
  for (const bool is_connecting : {true, false}) {
    for (size_t index = 30; index < 60; index += 3) cluster.machines[index].loses_remote_polls = is_connecting;
    cluster.run_writes(is_connecting ? 1600ms : 4000ms);
  }
  EXPECT_EQ(cluster.results.order_violation_count, 0);
  EXPECT_EQ(cluster.results.timeout_count, 0);
}

TEST(ClockTest, SuspendedRelayDoesNotSetBackItsChildren) {
  constexpr size_t kRelayIndex = 9;
  constexpr size_t kChildIndex = 45;
  ClockCluster cluster(4, {.node_count = 60, .has_wan_delay = true});
  start_and_settle(cluster);
  cluster.pause_node(kRelayIndex, 500ms, /*stops_hardware_clock=*/true);
  for (int step = 0; step < 200; ++step) {
    cluster.run_writes(10ms);
    const auto get_bounds_now = [&](size_t index) {
      const VersionClock& clock = cluster.get_clock(index);
      return std::pair(clock.get_bounds().get_earliest(clock.get_hardware_time()),
                       clock.get_bounds().get_latest(clock.get_hardware_time()));
    };
    ASSERT_GE(get_bounds_now(kChildIndex).second, get_bounds_now(0).first) << "step " << step;
  }
  EXPECT_EQ(cluster.results.order_violation_count, 0);
}

TEST(ClockTest, RollingRestartCausesNoTimeoutAndRepeatsNoReading) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    ClockCluster cluster(seed, {.has_wan_delay = seed % 2 == 0, .is_asymmetric = true, .max_jitter = 2ms});
    start_and_settle(cluster);
    for (size_t count = 0; count < 12; ++count) {
      cluster.start_node(count % 3);
      cluster.run_writes(3s);
      ASSERT_TRUE(cluster.is_ready(count % 3)) << "seed " << seed;
    }
    EXPECT_EQ(cluster.results.timeout_count, 0) << "seed " << seed;
    EXPECT_EQ(cluster.results.reading_violation_count, 0) << "seed " << seed;
    EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 500ms) << "seed " << seed;
  }
}

// K331.
TEST(ClockTest, OverlappingRestartsKeepTheClusterTimeAtTheWallClocks) {
  for (Duration delay = 0ms; delay < 2s; delay += 300ms) {
    ClockCluster cluster(1, {});
    start_and_settle(cluster);
    for (const size_t index : {0, 1}) cluster.stop_node(index);
    cluster.start_stopped_nodes();
    cluster.run_writes(delay);
    cluster.stop_node(2);
    cluster.start_stopped_nodes();
    cluster.run_writes(4s);
    ASSERT_TRUE(cluster.is_ready(0));
    EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 5ms) << "delay_ms=" << delay / 1ms;
    EXPECT_EQ(cluster.results.order_violation_count, 0);
  }
}

// K1003.
TEST(ClockTest, OverlappingRestartsBesideALaggingWallClockDoNotAdvanceTheClusterTime) {
  for (Duration delay = 0ms; delay < 2s; delay += 300ms) {
    ClockCluster cluster(1, {});
    start_and_settle(cluster);
    cluster.machines[1].wall_offset = -5s;
    for (const size_t index : {0, 1}) cluster.stop_node(index);
    cluster.start_stopped_nodes();
    cluster.run_writes(delay);
    cluster.stop_node(2);
    cluster.start_stopped_nodes();
    cluster.run_writes(6s);
    ASSERT_TRUE(cluster.is_ready(0));
    EXPECT_LT(cluster.get_clock_error(0) / 1ms, 5) << "delay_ms=" << delay / 1ms;
    EXPECT_EQ(cluster.results.order_violation_count, 0);
  }
}

TEST(ClockTest, StartsAtMedianWallClockAndIgnoresLaterSteps) {
  ClockCluster cluster(1, {});
  cluster.machines[0].wall_offset = 1h;
  cluster.machines[1].wall_offset = -1h;
  start_and_settle(cluster);
  EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 2ms);
  for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset = 1h;
  cluster.run_writes(10s);
  EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 5ms);
}

TEST(ClockTest, SlewsTowardMedianWallClock) {
  ClockCluster cluster(2, {});
  start_and_settle(cluster);
  for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset = -20ms;
  cluster.machines[0].wall_offset = 1h;
  cluster.simulator.run_for(1h);
  EXPECT_LT(std::chrono::abs(cluster.get_clock_error(1) + 20ms), 2ms);
}

TEST(ClockTest, ColdStartWithOneRegionDownStaysAboveCeilings) {
  ClockCluster cluster(3, {.has_wan_delay = true});
  start_and_settle(cluster);
  for (size_t index = 0; index < 3; ++index) {
    cluster.stop_node(index);
    cluster.machines[index].wall_offset = -1h;
  }
  cluster.start_node(0);
  cluster.run_writes(10s);
  EXPECT_FALSE(cluster.get_clock(0).read_clock().has_value());
  cluster.start_node(2);
  cluster.run_writes(5s);
  EXPECT_TRUE(cluster.is_ready(0) && cluster.is_ready(2));
  EXPECT_GT(cluster.results.acknowledgement_delays.size(), 100);
  EXPECT_EQ(cluster.results.order_violation_count, 0);
  EXPECT_EQ(cluster.results.reading_violation_count, 0);
}

// Stops nine nodes for `outage`, and starts the first `started_count` in the order of their regions.
void restart_with_wrong_regions(ClockCluster& cluster, size_t wrong_region_count, size_t started_count,
                                Duration outage = 10s) {
  start_and_settle(cluster);
  for (size_t index = 0; index < 9; ++index) {
    cluster.stop_node(index);
    if (index % 3 < wrong_region_count) cluster.machines[index].wall_offset = 24h * 365;
  }
  cluster.simulator.run_for(outage);
  for (size_t count = 0; count < started_count; ++count) {
    cluster.start_node(count / 3 + count % 3 * 3);
    cluster.run_writes(3s);
  }
  cluster.run_writes(3s);
}

TEST(ClockTest, ColdStartIgnoresRegionsThatAreAhead) {
  for (const size_t wrong_region_count : {1, 2}) {
    ClockCluster cluster(6, {.node_count = 9, .has_wan_delay = true});
    restart_with_wrong_regions(cluster, wrong_region_count, 9);
    ASSERT_TRUE(cluster.is_ready(0));
    EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 1s);
  }
}

TEST(ClockTest, ColdStartWaitsUntilWrongWallClocksAreCorrected) {
  ClockCluster cluster(7, {.node_count = 9});
  restart_with_wrong_regions(cluster, 3, 9);
  EXPECT_FALSE(cluster.get_clock(0).read_clock().has_value());
  EXPECT_TRUE(cluster.get_synchronizer(0).get_status().time_jump.has_value());
  for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset = {};
  cluster.run_writes(3s);
  ASSERT_TRUE(cluster.is_ready(0));
  EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 1s);
}

TEST(ClockTest, LongOutageNeedsConfirmation) {
  for (const auto& [outage, started_count, needs_confirmation] :
       {std::tuple{5min, 6, false}, {60min, 6, true}, {60min, 9, true}, {48 * 60min, 9, true}}) {
    ClockCluster cluster(8, {.node_count = 9});
    restart_with_wrong_regions(cluster, 0, started_count, outage);
    const std::optional<TimeJump> jump = cluster.get_synchronizer(0).get_status().time_jump;
    ASSERT_EQ(jump.has_value(), needs_confirmation);
    EXPECT_NE(cluster.is_ready(1), needs_confirmation);
    if (jump) cluster.get_synchronizer(0).confirm_time(jump->wall_micros);
    cluster.run_writes(3s);
    ASSERT_TRUE(cluster.is_ready(1));
    EXPECT_LT(std::chrono::abs(cluster.get_clock_error(1)), 1s);
  }
}

TEST(ClockTest, ForcedTimeServersContinueAboveAcknowledgedVersions) {
  for (const size_t lost_count : {5, 9}) {
    ClockCluster cluster(9, {.node_count = 15, .has_wan_delay = true});
    start_and_settle(cluster);
    for (ClockCluster::Machine& machine : cluster.machines) machine.wall_offset = -1h;
    for (size_t index = 0; index < lost_count; ++index) cluster.stop_node(index);
    cluster.run_writes(10s);
    EXPECT_FALSE(cluster.is_ready(14));
    cluster.force_time_servers();
    cluster.run_writes(5s);
    EXPECT_TRUE(cluster.is_ready(14));
    EXPECT_EQ(cluster.results.order_violation_count + cluster.results.reading_violation_count, 0);
  }
}

TEST(ClockTest, FourFailedServersAreFoundWithinTwoSecondsAndInterruptNoNode) {
  ClockCluster cluster(10, {.node_count = 30, .has_wan_delay = true});
  start_and_settle(cluster);
  for (const size_t index : {0, 1, 3, 6}) cluster.stop_node(index);
  for (int step = 0; step < 80; ++step) {
    cluster.run_writes(50ms);
    for (size_t index = 0; index < cluster.machines.size(); ++index) {
      ASSERT_TRUE(!cluster.is_running(index) || cluster.get_clock(index).get_uncertainty()) << index << " " << step;
    }
    if (step * 50ms < 1900ms) continue;
    ASSERT_THAT(cluster.get_synchronizer(2).get_status().failed_server_ids,
                testing::ElementsAre(NodeId{1}, NodeId{2}, NodeId{4}, NodeId{7}));
  }
}

// K36
TEST(ClockTest, CandidatesThatFailWithTheirRegionsServersAreFoundTogether) {
  ClockCluster cluster(1, {.node_count = 39, .has_wan_delay = true});
  start_and_settle(cluster);
  std::set<NodeId> paused_ids;
  for (size_t index = 0; index < 30; index += kReplicaCount) {
    cluster.pause_node(index, 1min, /*stops_hardware_clock=*/false);
    paused_ids.insert(NodeId(index + 1));
  }
  cluster.run_writes(1800ms);
  EXPECT_EQ(cluster.get_synchronizer(1).get_status().failed_server_ids, paused_ids);
}

TEST(ClockTest, CandidatesArePolledUntilLiveOnesAreFound) {
  ClockCluster cluster(1, {.node_count = 135, .has_wan_delay = true});
  start_and_settle(cluster);
  std::set<NodeId> paused_ids;
  for (size_t index = 0; index < 120; index += kReplicaCount) {
    cluster.pause_node(index, 1min, /*stops_hardware_clock=*/false);
    paused_ids.insert(NodeId(index + 1));
  }
  cluster.run_writes(2400ms, 1s);
  EXPECT_EQ(cluster.get_synchronizer(1).get_status().failed_server_ids, paused_ids);
}

// K805.
TEST(RelaySelectorTest, FallbackWaitsLongerWhileParentAnswers) {
  const auto count_polls_until_fallback = [](bool does_parent_answer) {
    RelaySelector selector;
    selector.update_tree(test::make_record(150), NodeId{148});
    int poll_count = 0;
    for (; !selector.have_relays_failed() && poll_count < 100; ++poll_count) {
      const NodeId parent_id = selector.start_poll(/*lacks_direct_bounds=*/true).front();
      if (does_parent_answer) selector.record_reply(parent_id);
    }
    return poll_count;
  };
  EXPECT_EQ(count_polls_until_fallback(false), 4);
  EXPECT_EQ(count_polls_until_fallback(true), 16);
}

TEST(RelaySelectorTest, RelaysAreSpreadOverRacks) {
  const cluster::ClusterRecord record = test::make_record_with_racks(300, 20);
  std::map<std::string, int> child_counts;  // By the rack of the parent.
  for (const NodeId node_id : list_members(record, 0, cluster::Member::ACTIVE)) {
    RelaySelector selector;
    selector.update_tree(record, node_id);
    for (const NodeId parent_id : selector.start_poll(/*lacks_direct_bounds=*/false)) {
      if (to_underlying(parent_id) > 9) ++child_counts[find_member(record, parent_id)->rack()];
    }
  }
  EXPECT_EQ(child_counts.size(), 5);
  EXPECT_THAT(child_counts, testing::Each(testing::Pair(testing::_, testing::Le(24))));
}

TEST(ClockTest, IsolatedServerReportsNoFailedServer) {
  ClockCluster cluster(10, {.node_count = 30, .has_wan_delay = true});
  start_and_settle(cluster);
  cluster.machines[2].is_isolated = true;
  cluster.run_writes(5s);
  EXPECT_THAT(cluster.get_synchronizer(2).get_status().failed_server_ids, testing::IsEmpty());
}

TEST(ClockTest, ImmediateRestartAndShortPauseAreNoServerFailures) {
  ClockCluster cluster(10, {.node_count = 30, .has_wan_delay = true});
  start_and_settle(cluster);
  cluster.stop_node(0);
  cluster.start_node(0);
  cluster.pause_node(1, 800ms, /*stops_hardware_clock=*/false);
  for (int step = 0; step < 100; ++step) {
    cluster.run_writes(50ms);
    ASSERT_THAT(cluster.get_synchronizer(2).get_status().failed_server_ids, testing::IsEmpty()) << step;
  }
}

TEST(ClockTest, NodeThatMissedColdStartRepeatsNoReadingAfterRestart) {
  for (const bool loses_reading_limit : {false, true}) {
    ClockCluster cluster(5, {});
    start_and_settle(cluster);
    cluster.machines[0].is_isolated = true;
    for (const size_t index : {1, 2}) {
      cluster.stop_node(index);
      cluster.machines[index].wall_offset = -1h;
    }
    cluster.run_writes(20s);
    cluster.start_stopped_nodes();
    cluster.run_writes(5s);
    cluster.stop_node(0);
    if (loses_reading_limit) cluster.machines[0].stored_ceiling.resize(sizeof(ClockMicros));
    cluster.machines[0].is_isolated = false;
    cluster.start_node(0);
    cluster.run_writes(30s);
    EXPECT_EQ(cluster.results.reading_violation_count > 0, loses_reading_limit);
    EXPECT_TRUE(cluster.is_ready(0));
  }
}

TEST(ClockTest, IsolatedNodeWidensItsBoundsThenAssignsNoVersion) {
  ClockCluster cluster(4, {});
  start_and_settle(cluster);
  cluster.machines[0].is_isolated = true;
  cluster.run_writes(1s);
  EXPECT_GT(cluster.get_clock(0).get_uncertainty().value_or(0ms), 500us);
  cluster.run_writes(2s);
  EXPECT_FALSE(cluster.get_clock(0).get_uncertainty().has_value());
  EXPECT_LT(std::chrono::abs(cluster.get_clock_error(0)), 5ms);
}

TEST(VersionAssignerTest, OldRequestAwaitsSamplesAboveAWidthThatDependsOnTheUsualOne) {
  for (const auto& [usual_width, max_width] : {std::pair{0ms, 25ms}, {10ms, 55ms}, {60ms, 160ms}}) {
    constexpr ClockMicros kEarliestMicros = 5'000'000;
    const MonotonicTime now(1h);
    VersionClock clock([now] { return now; });
    VersionAssigner assigner(clock, NodeId{1}, 7, 0);
    const auto has_version = [&](Duration width) {
      clock.publish_bounds({now, now + 1s, kEarliestMicros, kEarliestMicros + width / 1us});
      return assigner.assign_version({now - 200ms, kEarliestMicros - 200'000, now}, 0).has_value();
    };
    ASSERT_TRUE(has_version(usual_width));
    EXPECT_TRUE(has_version(max_width)) << "usual_width_ms=" << usual_width / 1ms;
    EXPECT_FALSE(has_version(max_width + 1ms)) << "usual_width_ms=" << usual_width / 1ms;
  }
}

TEST(VersionAssignerTest, AssignsIncreasingVersionsWhenUpperBoundDecreases) {
  const MonotonicTime now(1s);
  VersionClock clock([now] { return now; });
  VersionAssigner assigner(clock, NodeId{1}, 7, 0);
  EXPECT_FALSE(assigner.assign_version().has_value());
  const auto assign_version = [](VersionAssigner& source) {
    return source.assign_version().value_or(AssignedVersion{}).version;
  };
  clock.publish_bounds({now, now + 1s, 5'000'000, 5'000'900});
  const Version first = assign_version(assigner);
  EXPECT_EQ(first.clock_micros, 5'000'900);
  for (VersionAssigner other :
       {VersionAssigner(clock, NodeId{2}, 7, 0), {clock, NodeId{1}, 8, 0}, {clock, NodeId{1}, 7, 1}}) {
    EXPECT_NE(assign_version(other), first);
  }
  clock.publish_bounds({now, now + 1s, 5'000'000, 5'000'100});
  EXPECT_GT(assign_version(assigner), first);
}

}  // namespace
}  // namespace tidemark::clock
