#include <gtest/gtest.h>

#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

TEST(SimulationTest, SeedDeterminesTheRun) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Simulator first(seed);
    Simulator second(seed);
    run_replication_scenario(first);
    run_replication_scenario(second);
    EXPECT_EQ(first.get_event_counts(), second.get_event_counts());
    EXPECT_EQ(first.generate_random(), second.generate_random());
  }
}

}  // namespace
}  // namespace tidemark::simulation
