// A recovery merges the copies of nodes 2 and 3, and node 2 loses its disk before node 3 has fetched its records.
// Node 3's sealed vector then covers a committed write that only node 1 holds.
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

class InterruptedMergeTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    ScriptedCluster::SetUp();
    // An uncommitted entry makes the first recovery keep node 3's disk, which an empty disk's claim makes outdated.
    set_isolated(3, true);
    start_write(3, "uncommitted", "value", [](const Answer&) {});
    simulator_.run_for(50ms);
    get_node(3).crash_node(/*loses_power=*/false);
    Disk outdated_disk = get_node(3).copy_disk();
    set_isolated(3, false);
    cluster_.network.blocks_bulk_channel_to = NodeId{3};
    restart_with_empty_disk(3);
    ASSERT_EQ(write_value(1, "key", "value").outcome, replication::Outcome::kSuccess);
    simulator_.run_for(10s);  // Closed timestamps have ended, so node 2 has applied all entries of node 1.

    get_node(1).crash_node(/*loses_power=*/false);
    get_node(3).crash_node(/*loses_power=*/false);
    get_node(3).restore_disk(std::move(outdated_disk));
    get_node(3).start_node();
    simulator_.run_for(2s);
    const replication::proto::RecoveryPlan plan = plan_recovery(cluster_, kShardId).value();
    ASSERT_EQ(plan.kept_node_ids_size(), 2);
    ASSERT_NE(plan.fork_count(), 0);
    apply_plan(cluster_, plan);
    simulator_.run_for(1s);
    restart_with_empty_disk(2);
    cluster_.network.blocks_bulk_channel_to = NodeId{};
  }

  void restart_with_empty_disk(uint32_t node_id) {
    get_node(node_id).crash_node(/*loses_power=*/true);
    get_node(node_id).erase_disk();
    get_node(node_id).start_node();
    simulator_.run_for(2s);
  }

  void recover_shard() {
    if (const auto plan = plan_recovery(cluster_, kShardId)) apply_plan(cluster_, *plan);
    simulator_.run_for(20s);
  }

  void recover_with_node_1_and_expect_write() {
    get_node(1).start_node();
    simulator_.run_for(5s);
    recover_shard();
    check_convergence(cluster_);
    for (const uint32_t node_id : {1, 2, 3}) {
      EXPECT_EQ(read_value(node_id, "key", replication::ReadLevel::kStrong).value, "value") << "node " << node_id;
    }
  }
};

TEST_F(InterruptedMergeTest, NextRecoveryKeepsOutdatedCopy) { recover_with_node_1_and_expect_write(); }

TEST_F(InterruptedMergeTest, CopyThatMissesNextRecoveryIsNotDeleted) {
  recover_shard();
  recover_with_node_1_and_expect_write();
}

}  // namespace
}  // namespace tidemark::simulation
