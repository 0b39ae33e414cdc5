#include <gtest/gtest.h>

#include "clock_cluster.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

// Returns by how much any other node's upper bound falls after a stop of the first relay below east's time servers.
Duration measure_fall_of_upper_bounds(uint64_t seed, Duration stop_duration, bool omits_hardware_times) {
  constexpr size_t kRelayIndex = 9;
  ClockCluster cluster(seed, {.node_count = 60,
                              .has_wan_delay = true,
                              .max_jitter = 100us,
                              .has_epochs = true,
                              .omits_hardware_times = omits_hardware_times});
  simulation::Simulator& simulator = cluster.simulator;
  cluster.start_stopped_nodes();
  cluster.run_writes(simulator.draw_duration(12s, 13s), 1s);
  const auto get_upper_bound_lead = [&](size_t index) {
    const VersionClock& clock = cluster.get_clock(index);
    EXPECT_TRUE(clock.get_uncertainty()) << "index=" << index;
    return static_cast<int64_t>(clock.get_bounds().get_latest(clock.get_hardware_time())) * 1us - simulator.get_time();
  };
  std::map<size_t, Duration> initial_leads;
  for (size_t index = 0; index < cluster.machines.size(); index += kReplicaCount) {
    if (index != kRelayIndex) initial_leads[index] = get_upper_bound_lead(index);
  }
  cluster.pause_node(kRelayIndex, stop_duration, /*stops_hardware_clock=*/true);
  Duration max_fall{};
  for (const Duration end_time = simulator.get_time() + 5s; simulator.get_time() < end_time; simulator.run_for(5ms)) {
    for (const auto& [index, lead] : initial_leads) max_fall = std::max(max_fall, lead - get_upper_bound_lead(index));
  }
  return max_fall;
}

// K1494. A late write takes a conflicting one above max_visible_micros, which derives from the bound, for a successor.
TEST(RelayedSamplesTest, StopOfRelayKeepsUpperBoundAboveTrueTime) {
  for (const Duration stop_duration : {10ms, 40ms, 150ms, 250ms}) {
    Duration max_undetected_fall{};
    for (uint64_t seed = 0; seed < 6; ++seed) {
      EXPECT_LT(measure_fall_of_upper_bounds(seed, stop_duration, /*omits_hardware_times=*/false), 2ms)
          << "seed=" << seed << " stop_ms=" << stop_duration / 1ms;
      max_undetected_fall = std::max(max_undetected_fall,
                                     measure_fall_of_upper_bounds(seed, stop_duration, /*omits_hardware_times=*/true));
    }
    EXPECT_GT(max_undetected_fall, 5ms) << "stop_ms=" << stop_duration / 1ms;
  }
}

}  // namespace
}  // namespace tidemark::clock
