// Nodes that return after `tidemark recover` has continued without them.
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

class ReturningPairTest : public ScriptedCluster {
 protected:
  // Nodes 1 and 2 are nearer to each other than to node 3.
  void recover_on_node_3() {
    ASSERT_EQ(write_value(1, "key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(1s);
    for (const uint32_t node_id : {1, 2}) get_node(node_id).crash_node(/*loses_power=*/false);
    simulator_.run_for(3s);
    apply_plan(cluster_, plan_recovery(cluster_, kShardId).value());
    simulator_.run_for(5s);
  }

  bool does_returning_copy_vote() {
    cluster_.start_nodes();
    for (const Duration deadline = simulator_.get_time() + 10s; simulator_.get_time() < deadline;) {
      simulator_.run_next_event();
      if (cluster_.is_replica_active(kShardId, NodeId{1}) || cluster_.is_replica_active(kShardId, NodeId{2})) {
        const auto is_old = [this](uint32_t node_id) {
          return get_node(node_id).find_replica_status(kShardId)->is_founder;
        };
        return is_old(1) || is_old(2);
      }
    }
    return false;
  }
};

// K1164.
TEST_F(ReturningPairTest, WaitsForReachableSurvivor) {
  recover_on_node_3();
  EXPECT_FALSE(does_returning_copy_vote());
}

TEST_F(ReturningPairTest, DoesNotVoteWhileSurvivorIsCutOff) {
  recover_on_node_3();
  set_isolated(3, true);
  test::expect_open_bug("K1165", !does_returning_copy_vote());
}

class RecoveredImageTest : public ScriptedCluster {
 protected:
  static constexpr ShardId kOtherShardId{1};

  RecoveredImageTest() : ScriptedCluster({.log = {.max_delay = 200us}}, /*node_count=*/6, /*shard_count=*/2) {}

  void start_node(uint32_t node_id) {
    get_node(node_id).start_node();
    simulator_.run_for(10s);
  }
};

TEST_F(RecoveredImageTest, ReceivesReplicaOfShardThatWasNeverRecovered) {
  cluster_.start_move(kOtherShardId, NodeId{4});
  check_convergence(cluster_);
  get_node(1).crash_node(/*loses_power=*/false);
  Disk image = get_node(1).copy_disk();
  start_node(1);
  ASSERT_EQ(write_value(1, "lost", "value").outcome, Outcome::kSuccess);
  simulator_.run_for(1s);
  for (const uint32_t node_id : {1, 2, 3}) get_node(node_id).crash_node(/*loses_power=*/false);
  get_node(1).restore_disk(std::move(image));
  get_node(3).erase_disk();
  start_node(3);
  start_node(1);
  apply_plan(cluster_, plan_recovery(cluster_, kShardId).value());
  simulator_.run_for(5s);
  start_node(2);
  apply_plan(cluster_, plan_recovery(cluster_, kShardId, {{{2, "exported"}}, {2}}).value());
  check_convergence(cluster_);
  ASSERT_EQ(write_value(1, "later", "value").outcome, Outcome::kSuccess);
  ASSERT_EQ(lost_disk_count_, 0);

  cluster_.start_move(kOtherShardId, NodeId{1});
  check_convergence(cluster_);
  test::expect_open_bug("K1166", lost_disk_count_ == 0);
  EXPECT_EQ(read_value(1, "later", replication::ReadLevel::kStrong).value, "value");
}

}  // namespace
}  // namespace tidemark::simulation
