// K1703: log damage takes every record that shows the join of the replica in europe, but not its pending entry.
#include "simulation/log_damage.h"
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"
#include "simulation/seal_workload.h"
#include "support/cluster_records.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;
using replication::Sequence;

constexpr RegionIndex kEurope = 2;

class LostJoinCluster : public ScriptedCluster {
 protected:
  LostJoinCluster() : ScriptedCluster({.log = {.max_delay = 200us}, .store = {.lazy_flush_delay = 60s}}) {}

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->format_gate.advance_format(format::kNewestFormat);
    }
    ScriptedCluster::SetUp();
  }

  ClockMicros read_clock() { return get_node(4).get_boot()->clock.read_clock().value(); }

  void isolate_with_pending_write(uint32_t node_id) {
    Node& node = get_node(node_id);
    set_isolated(node_id, true);
    MutationBuilder builder(kStore, "pending-key");
    builder.begin_row("");
    builder.set_cell(0, "new");
    entry_position_ = node.get_boot()->log->get_end_position();
    send_write_request(node, kShardId, builder.finish_mutation(), read_clock());
    simulator_.run_for(10ms);
    entry_end_position_ = node.get_boot()->log->get_end_position();
    ASSERT_EQ(node.find_replica_status(kShardId)->pending_entry_count, 1);
  }

  void seal_europe() {
    seal_stream(get_node(1), kShardId, kEurope, read_clock(),
                [this](std::optional<Sequence> sequence) { final_sequence_ = sequence; });
    ASSERT_TRUE(simulator_.run_until([this] { return final_sequence_.has_value(); }, 2s));
  }

  // Node 3 logs the write as a replica, without a pending entry of its own.
  void write_through_east(const std::string& key) {
    ASSERT_EQ(write_value(1, key, "new").outcome, Outcome::kSuccess);
    ASSERT_EQ(write_value(1, "last-key", "new").outcome, Outcome::kSuccess);
    for (const LogBatch& batch : read_intact_batches(get_node(3), cluster_.options.node.log.directory)) {
      if (batch.data.find(key) == std::string::npos) continue;
      entry_position_ = batch.position;
      entry_end_position_ = batch.position + 1;
    }
    ASSERT_NE(entry_end_position_, 0);
  }

  // Spares the pending entry, and the last batch, so that the damage cannot pass for a torn write.
  void crash_with_damaged_log(Node& node) {
    auto flushed_store = node.get_boot()->store->clone_after_crash(offline_process_, /*is_flushing=*/false);
    node.crash_node(/*loses_power=*/false);
    node.get_disk().store = std::move(flushed_store);
    const std::string& directory = cluster_.options.node.log.directory;
    const std::vector<LogBatch> batches = read_intact_batches(node, directory);
    for (const LogBatch& batch : batches) {
      if (batch.position < entry_position_ || (batch.position >= entry_end_position_ && &batch != &batches.back()))
        damage_batch(node, directory, batch.position, DamageKind::kFlippedByte);
    }
  }

  Process offline_process_{simulator_};

 private:
  std::optional<Sequence> final_sequence_;
  LogPosition entry_position_ = 0;
  LogPosition entry_end_position_ = 0;
};

// The parameters are whether node 3 is rebuilt or a founder, and whether it voids the entry before its crash.
class LostJoinTest : public LostJoinCluster, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void SetUp() override {
    LostJoinCluster::SetUp();
    const auto [is_rebuilt, is_voided_before_crash] = GetParam();
    Node& node = get_node(3);
    if (is_rebuilt) {
      node.crash_node(/*loses_power=*/true);
      node.erase_disk();
      node.start_node();
      check_convergence(cluster_);
      simulator_.run_for(2s);
    }
    ASSERT_EQ(write_value(3, "acknowledged-key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(200ms);
    ASSERT_NO_FATAL_FAILURE(isolate_with_pending_write(3));
    ASSERT_NO_FATAL_FAILURE(seal_europe());
    if (is_voided_before_crash) {
      cluster_.network.unblock_all();
      ASSERT_TRUE(
          simulator_.run_until([&] { return node.find_replica_status(kShardId)->pending_entry_count == 0; }, 2s));
      simulator_.run_for(500ms);
      ASSERT_EQ(write_value(3, "other-key", "old").outcome, Outcome::kSuccess);
    }
    crash_with_damaged_log(node);
    cluster_.network.unblock_all();
  }

  void expect_only_acknowledged_write() {
    simulator_.run_for(5s);
    check_convergence(cluster_);
    for (const uint32_t node_id : {1, 2, 3}) {
      const Answer answer = read_value(node_id, "pending-key", ReadLevel::kStrong);
      EXPECT_EQ(answer.outcome, Outcome::kSuccess) << "node_id=" << node_id;
      EXPECT_EQ(answer.value, std::nullopt) << "node_id=" << node_id;
      EXPECT_EQ(read_value(node_id, "acknowledged-key", ReadLevel::kStrong).value, "old") << "node_id=" << node_id;
    }
    check_digests(cluster_);
  }
};

TEST_P(LostJoinTest, VoidedEntryStaysVoid) {
  get_node(3).start_node();
  expect_only_acknowledged_write();
  get_node(3).crash_node(/*loses_power=*/true);
  get_node(3).start_node();
  expect_only_acknowledged_write();
}

TEST_P(LostJoinTest, EntryStaysPendingWhilePeersAreDown) {
  for (const uint32_t node_id : {1, 2}) get_node(node_id).crash_node(/*loses_power=*/false);
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    get_node(3).start_node();
    simulator_.run_for(90s);
    EXPECT_GE(get_node(3).find_replica_status(kShardId)->pending_entry_count, 1) << "boot_index=" << boot_index;
    get_node(3).crash_node(/*loses_power=*/false);
  }
  cluster_.start_nodes();
  expect_only_acknowledged_write();
}

INSTANTIATE_TEST_SUITE_P(Damage, LostJoinTest, testing::Combine(testing::Bool(), testing::Bool()));

// The parameter says whether damage takes the join.
class LostJoinRecoveryTest : public LostJoinCluster, public testing::WithParamInterface<bool> {};

TEST_P(LostJoinRecoveryTest, ReplicasAgreeAfterLossOfThePeerWithTheWrite) {
  Node& node = get_node(3);
  node.crash_node(/*loses_power=*/true);
  node.erase_disk();
  node.start_node();
  auto empty_store = node.get_boot()->store->clone_after_crash(offline_process_, /*is_flushing=*/false);
  check_convergence(cluster_);
  simulator_.run_for(2s);
  get_node(2).crash_node(/*loses_power=*/false);
  ASSERT_NO_FATAL_FAILURE(write_through_east("unshared-key"));
  GetParam() ? crash_with_damaged_log(node) : node.crash_node(/*loses_power=*/false);
  node.get_disk().store = std::move(empty_store);  // No checkpoint has the claim.
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  cluster_.start_nodes();
  simulator_.run_for(6s);
  ASSERT_EQ(node.find_replica_status(kShardId)->pending_entry_count, 0);
  if (const auto plan = plan_recovery(cluster_, kShardId)) apply_plan(cluster_, *plan);
  simulator_.run_for(30s);
  const Answer west = read_value(2, "unshared-key", ReadLevel::kStrong);
  const Answer europe = read_value(3, "unshared-key", ReadLevel::kStrong);
  ASSERT_EQ(west.outcome, Outcome::kSuccess);
  ASSERT_EQ(europe.outcome, Outcome::kSuccess);
  if (GetParam()) return test::expect_open_bug("K1797", west.value == europe.value);
  EXPECT_EQ(west.value, "new");
  EXPECT_EQ(europe.value, "new");
}

INSTANTIATE_TEST_SUITE_P(Damage, LostJoinRecoveryTest, testing::Bool());

using LostHandoverTest = LostJoinCluster;

TEST_F(LostHandoverTest, VoidedEntryStaysVoid) {
  cluster_.start_move(kShardId, NodeId{6});
  ASSERT_TRUE(simulator_.run_until([this] { return cluster_.is_replica_active(kShardId, NodeId{6}); }, 10s));
  ASSERT_NO_FATAL_FAILURE(isolate_with_pending_write(6));
  crash_with_damaged_log(get_node(6));
  ASSERT_TRUE(cluster_.assignments.at(kShardId).is_moving(kEurope));
  simulator_.run_for(100ms);
  ASSERT_NO_FATAL_FAILURE(seal_europe());
  cluster_.network.unblock_all();
  get_node(6).start_node();
  simulator_.run_for(10s);
  const Answer answer = read_value(6, "pending-key", ReadLevel::kStrong);
  ASSERT_EQ(answer.outcome, Outcome::kSuccess);
  test::expect_open_bug("K1800", answer.value == std::nullopt);
}

}  // namespace
}  // namespace tidemark::simulation
