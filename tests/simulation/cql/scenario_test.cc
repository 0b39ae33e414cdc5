#include "simulation/cql/scenario.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace tidemark::simulation::application {
namespace {

// A violation is part of the run, and the other tests report it.
std::string record_run(uint64_t seed) {
  Simulator simulator(seed);
  std::string calls;
  try {
    calls = run_cql_scenario(simulator, {});
  } catch (const Violation& violation) {
    calls = violation.what();
  }
  return calls + std::to_string(simulator.generate_random());
}

TEST(CqlScenarioTest, SeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 20; ++seed) ASSERT_EQ(record_run(seed), record_run(seed)) << "seed=" << seed;
}

}  // namespace
}  // namespace tidemark::simulation::application
