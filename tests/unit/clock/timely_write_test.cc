// A timely write skips the conflict search, so its version alone must beat every acknowledged write (P6).
#include <gtest/gtest.h>

#include "clock_cluster.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

// Each pair is a write and, from the moment of its acknowledgement, one of a client whose clock is behind. Returns the
// number of acknowledged pairs.
size_t run_write_pairs(ClockCluster& cluster, Duration duration) {
  simulation::Simulator& simulator = cluster.simulator;
  const auto pair_count = std::make_shared<size_t>();
  const auto draw_node = [&cluster] {
    return cluster.simulator.draw_index(cluster.simulator.draw_chance(0.5) ? 3 : cluster.machines.size());
  };
  for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
    simulator.run_for(simulator.draw_duration({}, 10ms));
    const size_t first_index = draw_node();
    if (!cluster.is_running(first_index)) continue;
    cluster.start_stamped_write(first_index, 0s, [&cluster, draw_node, pair_count] {
      const size_t second_index = draw_node();
      if (!cluster.is_running(second_index)) return;
      const Duration lag = cluster.simulator.draw_duration({}, 200ms);
      cluster.start_stamped_write(second_index, lag, [pair_count] { ++*pair_count; });
    });
  }
  return *pair_count;
}

// Delays one direction of a node's links, and usually restarts the node, so that it has seen no other round trip.
void inject_one_way_delay(ClockCluster& cluster) {
  simulation::Simulator& simulator = cluster.simulator;
  const size_t index = simulator.draw_index(std::min<size_t>(cluster.machines.size(), 12));
  ClockCluster::Machine& machine = cluster.machines[index];
  (simulator.draw_chance(0.5) ? machine.incoming_delay : machine.outgoing_delay) = simulator.draw_duration({}, 250ms);
  if (simulator.draw_chance(0.7)) cluster.start_node(index);
}

TEST(TimelyWriteTest, BeatsAcknowledgedWritesUnderOneWayDelaysAndRestarts) {
  constexpr std::array<size_t, 4> kNodeCounts = {3, 6, 12, 30};
  constexpr std::array<std::array<int, 3>, 4> kRoundTripsMs = {{{60, 80, 140}, {0, 0, 0}, {2, 12, 12}, {60, 250, 250}}};
  for (uint64_t seed = 0; seed < 48; ++seed) {
    ClockCluster cluster(seed, {.node_count = kNodeCounts[seed % 4],
                                .has_wan_delay = true,
                                .max_jitter = 200us,
                                .has_epochs = true,
                                .round_trips_ms = kRoundTripsMs[seed / 4 % 4]});
    cluster.start_stopped_nodes();
    size_t pair_count = run_write_pairs(cluster, 12s);
    for (int count = 0; count < 4; ++count) {
      inject_one_way_delay(cluster);
      pair_count += run_write_pairs(cluster, 5s);
      for (ClockCluster::Machine& machine : cluster.machines) machine.incoming_delay = machine.outgoing_delay = {};
      pair_count += run_write_pairs(cluster, 2s);
    }
    EXPECT_GT(pair_count, 200) << "seed " << seed;
    EXPECT_GT(cluster.results.late_count, 200) << "seed " << seed;
    EXPECT_EQ(cluster.results.order_violation_count, 0) << "seed " << seed;
  }
}

// In virtual time. 60 nodes have two levels of relays.
TEST(TimelyWriteTest, TakesOneRoundTripAndCoversTheTimelyAge) {
  for (const size_t node_count : {3, 9, 60}) {
    ClockCluster cluster(1, {.node_count = node_count, .has_wan_delay = true, .max_jitter = 100us, .has_epochs = true});
    cluster.start_stopped_nodes();
    cluster.run_writes(12s, 200ms);
    ASSERT_EQ(cluster.get_schedule().link_floor_micros(), 20'000);
    for (size_t index = 0; index < node_count; ++index) {
      const Duration round_trip = index % kReplicaCount == 2 ? 80ms : 60ms;
      size_t acknowledged_count = 0;
      for (const Duration age : {Duration(0ms), kDefaultTimelyAge - 3ms})
        cluster.start_stamped_write(index, age, [&acknowledged_count] { ++acknowledged_count; });
      ASSERT_TRUE(cluster.simulator.run_until([&] { return acknowledged_count == 2; }, round_trip + 2ms))
          << node_count << " nodes, index " << index;
    }
  }
}

TEST(TimelyWriteTest, SlowWritesWaitForNoPoll) {
  for (const size_t node_count : {3, 9, 30}) {
    for (const bool has_wan_delay : {false, true}) {
      SCOPED_TRACE(testing::Message() << "node_count=" << node_count << " has_wan_delay=" << has_wan_delay);
      ClockCluster cluster(1, {.node_count = node_count, .has_wan_delay = has_wan_delay, .has_epochs = true});
      const auto count_idle_messages = [&cluster] {
        cluster.simulator.run_for(12s);
        cluster.machines[0].sent_message_count = 0;
        cluster.simulator.run_for(2s);
        return cluster.machines[0].sent_message_count;
      };
      cluster.start_stopped_nodes();
      cluster.run_writes(12s, 200ms);
      const size_t idle_message_count = count_idle_messages();
      for (ClockCluster::Machine& machine : cluster.machines) machine.write_delay = 100ms;
      cluster.run_writes(1s, 5ms);
      EXPECT_GT(cluster.results.recheck_count, 0);
      cluster.results = {};
      cluster.run_writes(2s, 5ms);
      EXPECT_GT(cluster.results.acknowledgement_delays.size(), 300 * node_count);
      EXPECT_EQ(cluster.results.recheck_count + cluster.results.timeout_count, 0);
      EXPECT_LE(count_idle_messages(), idle_message_count * 11 / 10);
    }
  }
}

// A replica's reading cannot reveal a stop that is shorter than the delay of the write. The clock of the slow node's
// client stops with that node's.
ClockCluster::Results run_stop_behind_slow_writes(uint64_t seed, bool has_wan_delay, Duration stop_duration) {
  constexpr std::array<size_t, 3> kNodeCounts = {3, 12, 30};
  ClockCluster cluster(seed, {.node_count = kNodeCounts[seed % 3], .has_wan_delay = has_wan_delay, .has_epochs = true});
  simulation::Simulator& simulator = cluster.simulator;
  cluster.start_stopped_nodes();
  cluster.run_writes(12s, 1s);
  const size_t index = 1 + simulator.draw_index(cluster.machines.size() - 1);
  cluster.machines[index].write_delay = 150ms;
  // `lag` is absent while the slow node is paused.
  const auto run_clients = [&](Duration duration, std::optional<Duration> lag) {
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      cluster.start_stamped_write(0, 0s, [] {});
      if (lag) cluster.start_stamped_write(index, *lag, [] {});
      simulator.run_for(5ms);
    }
  };
  run_clients(simulator.draw_duration(1s, 2s), 0s);
  cluster.pause_node(index, stop_duration, /*stops_hardware_clock=*/true);
  run_clients(stop_duration + 1us, std::nullopt);
  run_clients(500ms, stop_duration);
  simulator.run_for(2s);
  return cluster.results;
}

TEST(TimelyWriteTest, PollsRevealStopBehindSlowWrites) {
  size_t timeout_count = 0;
  for (uint64_t seed = 0; seed < 36; ++seed) {
    for (const Duration stop_duration : {20ms, 50ms, 110ms, 300ms}) {
      const ClockCluster::Results results = run_stop_behind_slow_writes(seed, seed % 2 == 0, stop_duration);
      EXPECT_EQ(results.order_violation_count, 0) << "seed=" << seed << " stop_ms=" << stop_duration / 1ms;
      timeout_count += results.timeout_count;
    }
  }
  EXPECT_GT(timeout_count, 0);
}

TEST(TimelyWriteTest, PollsRevealStopOfOneRoundTripBehindSlowWrites) {
  size_t violation_count = 0;
  for (uint64_t seed = 0; seed < 36; ++seed)
    violation_count += run_stop_behind_slow_writes(seed, /*has_wan_delay=*/true, 68ms).order_violation_count;
  EXPECT_EQ(violation_count, 0);
}

TEST(TimelyWriteTest, SuspensionOfTimeServerKeepsTheFloor) {
  ClockCluster cluster(1, {.has_wan_delay = true, .has_epochs = true});
  cluster.start_stopped_nodes();
  for (int count = 0; count < 20; ++count) {
    cluster.run_writes(cluster.simulator.draw_duration(2s, 3s), 200ms);
    cluster.pause_node(0, 300ms, /*stops_hardware_clock=*/true);
  }
  EXPECT_EQ(cluster.get_schedule().link_floor_micros(), 20'000);
}

std::optional<LinkPlan> plan_links(const std::vector<int>& round_trips_ms, std::optional<Duration> link_floor,
                                   Duration lead, std::optional<Duration> configured_floor = {}) {
  LinkTracker tracker({});
  for (uint32_t index = 0; index < round_trips_ms.size(); ++index) {
    ClockReply reply;
    LinkReport& report = *reply.mutable_link_report();
    report.set_nearest_round_trip_micros(round_trips_ms[index] * 1ms / 1us);
    report.set_timely_age_micros(kDefaultTimelyAge / 1us);
    if (configured_floor) report.set_link_floor_micros(*configured_floor / 1us);
    tracker.add_reply(NodeId{index + 1}, index, reply, {});
  }
  return tracker.plan_links(link_floor, lead, 3);
}

// K357. The third server may be the most distant one.
TEST(LinkTrackerTest, PlansNothingUntilAllServersHaveReported) { EXPECT_FALSE(plan_links({1, 1}, {}, 150ms)); }

TEST(LinkTrackerTest, OnlyTheOperatorRaisesTheFloor) {
  EXPECT_EQ(plan_links({60, 60, 80}, {}, 100ms).value().link_floor, 20ms);
  EXPECT_EQ(plan_links({32, 32, 80}, 20ms, 30ms).value().link_floor, 10ms);
  EXPECT_EQ(plan_links({60, 60, 80}, 4ms, 30ms).value().link_floor, 4ms);
  EXPECT_EQ(plan_links({60, 60, 80}, 4ms, 30ms, /*configured_floor=*/20ms).value().link_floor, 20ms);
  EXPECT_EQ(plan_links({60, 60, 80}, 20ms, 30ms, /*configured_floor=*/0ms).value().link_floor, 0ms);
}

TEST(LinkTrackerTest, LeadCoversTheMostRemoteRegion) {
  EXPECT_EQ(plan_links({60, 60, 80}, {}, 100ms).value().lead, 30ms);
  EXPECT_EQ(plan_links({60, 60, 250}, {}, 100ms).value().lead, 115ms);
  EXPECT_EQ(plan_links({60, 60, 80}, 0ms, 100ms).value().lead, 70ms);
  EXPECT_EQ(plan_links({0, 0, 0}, {}, 50ms).value().lead, 30ms);
}

}  // namespace
}  // namespace tidemark::clock
