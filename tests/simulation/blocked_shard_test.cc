// Shards without a quorum.
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"
#include "support/cluster_records.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

// Shard 0 is on nodes 1, 2 and 3, and kBusyShardId on nodes 1, 5 and 6. Any four nodes keep the clock.
class PinnedLogTest : public ScriptedCluster, public testing::WithParamInterface<bool> {
 protected:
  static constexpr ShardId kBusyShardId{1};
  static constexpr uint64_t kLogCapBytes = 256 << 10;

  PinnedLogTest()
      : ScriptedCluster(
            {.replication = {.log_cap_bytes = kLogCapBytes, .min_eviction_delay = 1h}, .log = {.max_delay = 200us}},
            /*node_count=*/6, /*shard_count=*/2) {}

  void SetUp() override {
    for (const auto& node : cluster_.nodes) node->get_disk().record = test::make_record(cluster_.nodes.size());
    ScriptedCluster::SetUp();
    for (const uint32_t node_id : {5, 6}) {
      cluster_.start_move(kBusyShardId, NodeId{node_id});
      check_convergence(cluster_);
    }
  }

  void write_to_busy_shard(Duration duration) {
    for (const Duration deadline = simulator_.get_time() + duration; simulator_.get_time() < deadline;) {
      start_write(
          1, "busy", std::string(10'000, 'x'), [](const Answer&) {}, kBusyShardId);
      simulator_.run_for(100ms);
    }
  }
};

// K105. The parameter restarts node 1 before the log grows.
TEST_P(PinnedLogTest, EntriesBeyondGapKeepNoOldLogAndSurviveRestart) {
  constexpr int kKeyCount = 20;
  cluster_.network.blocks_bulk_channel_to = NodeId{1};
  set_isolated(1, true);
  ASSERT_EQ(write_value(2, "missed", "value").outcome, Outcome::kSuccess);
  simulator_.run_for(1s);
  set_isolated(1, false);
  get_node(3).crash_node(/*loses_power=*/false);
  simulator_.run_for(3s);
  for (int index = 0; index < kKeyCount; ++index)
    ASSERT_EQ(write_value(2, std::to_string(index), "value").outcome, Outcome::kSuccess);
  simulator_.run_for(500ms);
  get_node(2).crash_node(/*loses_power=*/false);
  const replication::ReplicaStatus status = *get_node(1).find_replica_status(kShardId);
  ASSERT_LT(status.applied[1], status.visible[1]);
  cluster_.network.blocks_bulk_channel_to = NodeId{};
  if (GetParam()) {
    get_node(1).crash_node(/*loses_power=*/false);
    get_node(1).start_node();
  }

  const LogPosition outage_position = get_node(1).get_boot()->log->get_end_position();
  write_to_busy_shard(120s);
  const Log& log = *get_node(1).get_boot()->log;
  EXPECT_GT(log.get_end_position(), outage_position + 32 * kLogCapBytes);
  EXPECT_LT(log.get_end_position() - log.get_begin_position(), (log.get_end_position() - outage_position) / 2);

  // Only the copies in node 1's log can give nodes 2 and 3 the last writes.
  get_node(1).crash_node(/*loses_power=*/false);
  get_node(2).erase_disk();
  cluster_.start_nodes();
  check_convergence(cluster_);
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_EQ(read_value(3, std::to_string(index), ReadLevel::kStrong).value, "value");
  EXPECT_EQ(read_value(1, "missed", ReadLevel::kStrong).value, "value");
}

INSTANTIATE_TEST_SUITE_P(Restart, PinnedLogTest, testing::Bool());

// Nodes 1 and 2 start without their volumes, one after the other, and rebuild their replicas.
class MissingVolumesTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    ScriptedCluster::SetUp();
    ASSERT_EQ(write_value(1, "key", "old").outcome, Outcome::kSuccess);
    for (const uint32_t node_id : {1, 2}) {
      get_node(node_id).crash_node(/*loses_power=*/false);
      volumes_.push_back(get_node(node_id).copy_disk());
      get_node(node_id).erase_disk();
      get_node(node_id).start_node();
      check_convergence(cluster_);
    }
  }

  // Returns whether the shard then serves a strong read.
  bool restart_with_volumes() {
    for (const uint32_t node_id : {1, 2}) {
      get_node(node_id).crash_node(/*loses_power=*/false);
      get_node(node_id).restore_disk(std::move(volumes_[node_id - 1]));
    }
    set_isolated(3, false);
    cluster_.start_nodes();
    simulator_.run_for(30s);
    return read_value(3, "key", ReadLevel::kStrong).outcome == Outcome::kSuccess;
  }

 private:
  std::vector<Disk> volumes_;
};

TEST_F(MissingVolumesTest, ShardContinuesIfNoWriteIsMissing) {
  test::expect_open_bug("K1581", restart_with_volumes());
  apply_plan(cluster_, plan_recovery(cluster_, kShardId).value());
  check_convergence(cluster_);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kStrong).value, "old");
}

// The three remaining disks are as in the previous test, but none has the acknowledged write.
TEST_F(MissingVolumesTest, ShardWaitsIfTheReplacedDisksAcknowledgedWrite) {
  set_isolated(3, true);
  ASSERT_EQ(write_value(1, "key", "new").outcome, Outcome::kSuccess);
  EXPECT_FALSE(restart_with_volumes());
}

}  // namespace
}  // namespace tidemark::simulation
