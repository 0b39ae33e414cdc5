#include <random>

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

// The bulk channel carries 400 KB/s, as loss-based TCP does on the lossy WAN, so one reply takes 5 s.
class SlowLinkTest : public ScriptedCluster {
 protected:
  static constexpr int kValueCount = 320;
  static constexpr size_t kValueBytes = 64 << 10;
  static constexpr Duration kTimePerByte = 2500ns;

  void write_incompressible_values() {
    std::mt19937 random(simulator_.draw_index(1000));
    std::string value(kValueBytes, '\0');
    for (int index = 0; index < kValueCount; ++index) {
      for (char& byte : value) byte = static_cast<char>(random());
      ASSERT_EQ(write_value(1, std::to_string(index), value).outcome, replication::Outcome::kSuccess);
    }
    cluster_.network.bulk_time_per_byte = kTimePerByte;
  }

  void expect_convergence() {
    const Duration timeout = 2 * kTimePerByte * kValueCount * kValueBytes;
    simulator_.run_for(timeout);
    EXPECT_EQ(cluster_.find_divergence(), "");
  }
};

TEST_F(SlowLinkTest, RepeatedRequestsDoNotStarveCatchUp) {
  set_isolated(3, true);
  write_incompressible_values();
  set_isolated(3, false);
  expect_convergence();
}

TEST_F(SlowLinkTest, RepeatedRequestsDoNotStarveRebuild) {
  write_incompressible_values();
  get_node(3).crash_node(true);
  get_node(3).erase_disk();
  get_node(3).start_node();
  expect_convergence();
}

}  // namespace
}  // namespace tidemark::simulation
