#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

using CatchUpTest = ScriptedCluster;

// Filling one reply takes longer than the requester waits, all its retries included.
TEST_F(CatchUpTest, ProgressesWhileTheSourcesReadTheirLogsSlowly) {
  set_isolated(3, true);
  for (int index = 0; index < 300; ++index) {
    ASSERT_EQ(write_value(1, std::to_string(index), std::string(8 << 10, 'x')).outcome, replication::Outcome::kSuccess);
  }
  for (const uint32_t node_id : {1, 2}) get_node(node_id).get_boot()->log->set_max_delay(4s);
  set_isolated(3, false);
  EXPECT_TRUE(simulator_.run_until([this] { return cluster_.find_divergence().empty(); }, 600s))
      << cluster_.find_divergence();
}

}  // namespace
}  // namespace tidemark::simulation
