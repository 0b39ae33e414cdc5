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

// Each seed found a wrong answer that journal/simulation-findings.md describes.
TEST(SimulationTest, SeedsThatFoundWrongAnswersPass) {
  for (const uint64_t seed : {1418704585, 408474166}) {
    Simulator simulator(seed);
    EXPECT_NO_THROW(run_replication_scenario(simulator)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidemark::simulation
