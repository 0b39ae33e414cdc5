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

}  // namespace
}  // namespace tidemark::clock
