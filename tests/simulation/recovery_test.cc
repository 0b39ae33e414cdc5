// Scripted recoveries, among them one for each fault that a random seed has found.
#include "simulation/acceptor_workload.h"
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;
using replication::ReplicaPhase;

class RecoveryTest : public ScriptedCluster {
 protected:
  RecoveryTest()
      : ScriptedCluster({.replication = {.request_timeout = 4s,
                                         .closed_timestamp_lag = 1s,
                                         .log_cap_bytes = 16 << 10,
                                         .log_read_bytes = 4 << 10,
                                         .snapshot_chunk_bytes = 4 << 10},
                         .log = {.max_delay = 200us}}) {}

  std::optional<ReplicaPhase> get_phase(uint32_t node_id) {
    const auto status = get_node(node_id).find_replica_status(kShardId);
    return status ? std::optional(status->phase) : std::nullopt;
  }

  void wait_for_phase(uint32_t node_id, ReplicaPhase phase) {
    for (int step = 0; step < 100'000 && get_phase(node_id) != phase; ++step) simulator_.run_for(100us);
    ASSERT_EQ(get_phase(node_id), phase);
  }

  void replace_disk(uint32_t node_id, std::optional<Disk> disk) {
    get_node(node_id).crash_node(true);
    disk ? get_node(node_id).restore_disk(*std::move(disk)) : get_node(node_id).erase_disk();
    get_node(node_id).start_node();
  }

  void expect_value_everywhere(const std::string& key, const std::optional<std::string>& value) {
    check_convergence(cluster_);
    simulator_.run_for(2s);
    for (uint32_t node_id = 1; node_id <= cluster_.nodes.size(); ++node_id) {
      const Answer answer = read_value(node_id, key, ReadLevel::kStrong);
      EXPECT_EQ(answer.outcome, Outcome::kSuccess) << "node " << node_id;
      EXPECT_EQ(answer.value, value) << "node " << node_id;
    }
  }

  AcceptorWorkload acceptor_workload_{cluster_};
};

TEST_F(RecoveryTest, RefusesWritesWithTwoReplicasDown) {
  get_node(2).crash_node(true);
  EXPECT_EQ(write_value(1, "key", "kept").outcome, Outcome::kSuccess);
  get_node(3).crash_node(true);
  simulator_.run_for(1s);
  EXPECT_EQ(write_value(1, "key", "refused").outcome, Outcome::kUnavailable);
  cluster_.start_nodes();
  expect_value_everywhere("key", "kept");
}

// Has the default log cap, which is far above the size of the disk.
using SmallDiskTest = ScriptedCluster;

TEST_F(SmallDiskTest, LogRetainedForDeadPeerDoesNotFillDisk) {
  constexpr uint64_t kCapacityBytes = 2 << 20;
  get_node(1).get_files().set_capacity(kCapacityBytes);
  get_node(3).crash_node(true);
  const std::string value(4000, 'v');
  for (size_t written_bytes = 0; written_bytes < 2 * kCapacityBytes; written_bytes += value.size()) {
    ASSERT_EQ(write_value(1, "key", value).outcome, Outcome::kSuccess) << "after " << written_bytes << " bytes";
  }
  cluster_.start_nodes();
  check_convergence(cluster_);
  EXPECT_EQ(read_value(3, "key", ReadLevel::kStrong).value, value);
}

TEST_F(RecoveryTest, ResentEntryIsLoggedOnce) {
  constexpr size_t kValueBytes = 100'000;
  get_node(3).crash_node(true);
  cluster_.network.set_blocked(NodeId{2}, NodeId{1}, true);  // Node 1 resends, because it hears no acknowledgement.
  const LogPosition start_position = get_node(2).get_boot()->log->get_end_position();
  start_write(4, "key", std::string(kValueBytes, 'x'), [](const Answer&) {});
  get_node(4).crash_node(true);  // The coordinator's retries would be new entries.
  simulator_.run_for(700ms);
  const LogPosition logged_bytes = get_node(2).get_boot()->log->get_end_position() - start_position;
  EXPECT_GT(logged_bytes, kValueBytes);
  EXPECT_LT(logged_bytes, 2 * kValueBytes);
}

TEST_F(RecoveryTest, EmptyDiskWaitsForBothPeers) {
  get_node(3).crash_node(false);
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  get_node(2).set_paused(true);
  replace_disk(1, std::nullopt);
  get_node(3).start_node();
  simulator_.run_for(20s);
  EXPECT_EQ(get_phase(1), ReplicaPhase::kJoining);
  EXPECT_NE(read_value(1, "key", ReadLevel::kLocal).outcome, Outcome::kSuccess);
  EXPECT_NE(write_value(3, "key", "other").outcome, Outcome::kSuccess);
  get_node(2).set_paused(false);
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, DeletedRowStaysDeletedAfterSnapshotPastLogCap) {
  ASSERT_EQ(write_value(1, "deleted", "value").outcome, Outcome::kSuccess);
  check_convergence(cluster_);
  get_node(3).crash_node(true);
  ASSERT_EQ(write_value(1, "deleted", std::nullopt).outcome, Outcome::kSuccess);
  for (int index = 0; index < 200; ++index) write_value(1, "filler", std::string(1000, 'x'));
  get_node(3).start_node();
  expect_value_everywhere("deleted", std::nullopt);
  EXPECT_GT(get_node(3).find_replica_status(kShardId)->snapshot_bytes, 0);
}

TEST_F(RecoveryTest, DetectsOldDiskThatLacksOnlyAcceptorState) {
  simulator_.run_for(10s);  // Closed timestamps have ended.
  Disk old_disk = get_node(1).copy_disk();
  std::optional<bool> is_stored;
  get_node(1).get_boot()->host->call_replica(kShardId, {0, replication::ServiceId::kCatalog, "7", 1s},
                                             [&](const auto& reply) { is_stored = reply.ok(); });
  simulator_.run_for(100ms);
  ASSERT_EQ(is_stored, true);
  replace_disk(1, std::move(old_disk));
  simulator_.run_for(1s);
  EXPECT_EQ(lost_disk_count_, 1);
}

TEST_F(RecoveryTest, FenceHoldsAfterItsOriginRestarts) {
  get_node(3).crash_node(true);
  std::optional<Outcome> outcome;
  get_node(1).get_boot()->host->write_mutation(kShardId, {make_fence_mutation(kStore)},
                                               [&](const auto& result) { outcome = result.outcome; });
  while (!outcome) simulator_.run_for(100us);
  ASSERT_EQ(outcome, Outcome::kSuccess);
  get_node(1).crash_node(true);
  get_node(1).start_node();
  get_node(2).crash_node(true);
  simulator_.run_for(1s);
  EXPECT_TRUE(get_node(1).get_boot()->store->is_store_fenced(kShardId, kStore));
}

TEST_F(RecoveryTest, PeerFencesWriteOfOriginThatMissedTheFence) {
  cluster_.network.set_blocked(NodeId{1}, NodeId{3}, true);
  std::optional<Outcome> outcome;
  get_node(1).get_boot()->host->write_mutation(kShardId, {make_fence_mutation(kStore)},
                                               [&](const auto& result) { outcome = result.outcome; });
  while (!outcome) simulator_.run_for(100us);
  ASSERT_EQ(outcome, Outcome::kSuccess);
  ASSERT_FALSE(get_node(3).get_boot()->store->is_store_fenced(kShardId, kStore));
  EXPECT_EQ(write_value(3, "key", "value").outcome, Outcome::kFenced);
}

TEST_F(RecoveryTest, SupersededReplicaDoesNotAcknowledgeFenceThatItsSuccessorInherits) {
  get_node(2).crash_node(true);
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(4, ReplicaPhase::kJoining);
  // Fences start every 5 ms during the move, so some are in flight at the handover.
  int acknowledged_count = 0;
  for (uint32_t generation = 1; generation <= 600; ++generation) {
    const StoreName store{.table_id = kFirstUserTableId, .generation = generation};
    get_node(1).get_boot()->host->write_mutation(
        kShardId, {make_fence_mutation(store)}, [&, store](const auto& result) {
          if (result.outcome != Outcome::kSuccess) return;
          ++acknowledged_count;
          const uint32_t holder_id = get_phase(1) == ReplicaPhase::kActive ? 1 : 4;
          EXPECT_TRUE(get_node(holder_id).get_boot()->store->is_store_fenced(kShardId, store) ||
                      get_phase(holder_id) != ReplicaPhase::kActive);
        });
    simulator_.run_for(5ms);
  }
  simulator_.run_for(3s);
  EXPECT_EQ(acknowledged_count, 600);
}

TEST_F(RecoveryTest, MoveCompletesWhenOutgoingReplicaHasGapPastLogCap) {
  set_isolated(1, true);
  for (int index = 0; index < 200; ++index) write_value(2, "key", std::string(1000, 'x'));
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(4, ReplicaPhase::kJoining);
  // Node 1 receives one live entry, and nothing of what it missed.
  cluster_.network.blocks_bulk_channel_to = NodeId{1};
  set_isolated(1, false);
  ASSERT_EQ(write_value(2, "key", "value").outcome, Outcome::kSuccess);
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, MoveCompletesWhileOnePeerRestartsAndOtherIsEmpty) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(1, ReplicaPhase::kSuperseded);
  replace_disk(2, std::nullopt);
  get_node(3).crash_node(false);
  get_node(3).start_node();
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, MoveCompletesWhenOriginCannotCommitWhatOutgoingReplicaHolds) {
  // Node 3 commits the first write alone. Node 1 holds only the second, which stays pending on node 2.
  cluster_.network.blocks_bulk_channel_to = NodeId{1};
  cluster_.network.set_blocked(NodeId{1}, NodeId{2}, true);
  cluster_.network.set_blocked(NodeId{2}, NodeId{1}, true);
  ASSERT_EQ(write_value(2, "key", "first").outcome, Outcome::kSuccess);
  cluster_.network.set_blocked(NodeId{2}, NodeId{1}, false);
  get_node(3).crash_node(true);
  ASSERT_EQ(write_value(5, "key", "value").outcome, Outcome::kSuccess);
  get_node(3).erase_disk();
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(1, ReplicaPhase::kSuperseded);
  cluster_.network.unblock_all();
  cluster_.start_nodes();
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, ReplacedReplicaIsIgnoredByProbesAndLearnsOfItsReplacement) {
  // Node 1 hears only from node 5, which has an old cluster record and no replica.
  get_node(5).is_record_frozen = true;
  for (const uint32_t peer_id : {2, 3, 4}) cluster_.network.set_blocked(NodeId{peer_id}, NodeId{1}, true);
  cluster_.network.set_blocked(NodeId{1}, NodeId{4}, true);
  get_node(1).is_record_frozen = true;
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(4, ReplicaPhase::kActive);
  simulator_.run_for(1s);
  ASSERT_EQ(get_phase(1), ReplicaPhase::kActive);
  // Nodes 3 and 4 commit a write that node 2 does not receive.
  for (const uint32_t peer_id : {3, 4}) cluster_.network.set_blocked(NodeId{peer_id}, NodeId{2}, true);
  ASSERT_EQ(write_value(3, "key", "value").outcome, Outcome::kSuccess);
  const Answer answer = read_value(5, "key", ReadLevel::kStrong);
  EXPECT_EQ(answer.outcome, Outcome::kSuccess);
  EXPECT_EQ(answer.value, "value");
  cluster_.network.unblock_all();
  wait_for_phase(1, ReplicaPhase::kSuperseded);
}

TEST_F(RecoveryTest, SnapshotDoesNotMakeItsReceiverWaitForLostPendingEntries) {
  get_node(3).crash_node(true);
  for (int index = 0; index < 200; ++index) write_value(1, "key", std::string(1000, 'x'));
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  // Node 1 restarts with an entry that no peer receives, while node 3 asks it for a snapshot.
  cluster_.network.drops_appends_from = NodeId{1};
  start_write(1, "pending", "lost", [](const Answer&) {});
  simulator_.run_for(10ms);
  get_node(1).crash_node(true);
  cluster_.start_nodes();
  simulator_.run_for(10s);
  cluster_.network.drops_appends_from = NodeId{};
  replace_disk(1, std::nullopt);
  simulator_.run_for(10s);
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, MoveCompletesWithPeerThatMissedThePreviousMove) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  get_node(2).crash_node(false);
  cluster_.start_move(kShardId, NodeId{4});
  ASSERT_TRUE(simulator_.run_until([this] { return !get_phase(1); }, 30s));
  replace_disk(3, std::nullopt);
  cluster_.start_move(kShardId, NodeId{1});
  simulator_.run_for(10s);
  get_node(2).start_node();
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, MoveCompletesToNodeWhoseCopyWasKeptByRecovery) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  // Node 1 misses the end of the move, so the recovery keeps its copy although the shard is assigned to node 4.
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(1, ReplicaPhase::kSuperseded);
  get_node(1).is_record_frozen = true;
  ASSERT_TRUE(simulator_.run_until([this] { return cluster_.is_fully_replicated(); }, 30s));
  get_node(4).crash_node(true);
  get_node(2).crash_node(true);
  get_node(2).start_node();
  simulator_.run_for(1s);
  const auto plan = plan_recovery(cluster_, kShardId);
  ASSERT_EQ(plan.value().holders(0).node_id(), 1);
  apply_plan(cluster_, plan.value(), /*loss_probability=*/0);
  wait_for_phase(1, ReplicaPhase::kActive);
  get_node(1).is_record_frozen = false;

  // The kept copy votes for as long as the shard needs it.
  wait_for_phase(2, ReplicaPhase::kActive);
  get_node(3).crash_node(false);
  simulator_.run_for(3s);
  cluster_.start_move(kShardId, NodeId{1});
  simulator_.run_for(5s);
  EXPECT_EQ(write_value(1, "key", "later").outcome, Outcome::kSuccess);

  get_node(3).start_node();
  EXPECT_TRUE(simulator_.run_until([this] { return cluster_.is_fully_replicated(); }, 30s));
  cluster_.start_nodes();
  expect_value_everywhere("key", "later");
}

// A recovery merges the copies of nodes 1, 2 and 3, while node 4 waits to replace node 1.
class MergeDuringMoveTest : public RecoveryTest {
 protected:
  void SetUp() override {
    RecoveryTest::SetUp();
    get_node(3).crash_node(true);
    for (int index = 0; index < 50; ++index) write_value(1, fmt::format("filler{}", index), std::string(1000, 'x'));
    ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
    simulator_.run_for(1s);
    // The first recovery excludes node 1, and node 2 misses its plan. Node 3 lacks entries of node 1, so the second
    // recovery merges that copy.
    get_node(1).crash_node(true);
    cluster_.network.blocks_bulk_channel_to = NodeId{3};
    get_node(3).start_node();
    simulator_.run_for(1s);
    const auto first_plan = plan_recovery(cluster_, kShardId);
    get_node(2).crash_node(true);
    apply_plan(cluster_, first_plan.value());
    simulator_.run_for(1s);
    cluster_.network.blocks_bulk_channel_to = NodeId{};
    cluster_.start_nodes();
    wait_for_phase(1, ReplicaPhase::kOutdated);
    cluster_.start_move(kShardId, NodeId{4});
    simulator_.run_for(10s);  // Exceeds handover_timeout.
    const auto merge_plan = plan_recovery(cluster_, kShardId);
    ASSERT_EQ(merge_plan.value().kept_node_ids_size(), 3);
    ASSERT_NE(merge_plan.value().fork_count(), 0);
    apply_plan(cluster_, merge_plan.value());
  }
};

TEST_F(MergeDuringMoveTest, KeptCopyDoesNotBecomeConflicting) { expect_value_everywhere("key", "value"); }

TEST_F(MergeDuringMoveTest, TargetWaitsForMergeThatExceedsHandoverTimeout) {
  cluster_.network.blocks_bulk_channel_to = NodeId{2};
  cut_link(1, 3);
  simulator_.run_for(12s);
  for (const auto& report : collect_reports(cluster_, kShardId)) {
    if (!report.is_joined()) continue;
    EXPECT_EQ(report.holders(0).node_id(), 1);
  }
  cluster_.network.blocks_bulk_channel_to = NodeId{};
  cluster_.network.unblock_all();
  expect_value_everywhere("key", "value");
}

TEST_F(MergeDuringMoveTest, TargetRebuildsIfKeptCopyStops) {
  get_node(1).crash_node(true);
  EXPECT_TRUE(simulator_.run_until([this] { return get_phase(4) == ReplicaPhase::kActive; }, 30s));
  simulator_.run_for(2s);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "value");
}

TEST_F(RecoveryTest, HandoverIsNotDurableWithoutPendingEntries) {
  // Node 3 applies entries that stay pending on node 1, because its acknowledgements are lost.
  get_node(2).crash_node(true);
  simulator_.run_for(1s);
  cluster_.network.set_blocked(NodeId{3}, NodeId{1}, true);
  ASSERT_EQ(write_value(4, "key", "value").outcome, Outcome::kSuccess);
  ASSERT_GT(get_node(1).find_replica_status(kShardId)->pending_entry_count, 0);
  // The target copies everything, and its log then fails while it waits for node 3's fence.
  cluster_.start_move(kShardId, NodeId{4});
  wait_for_phase(1, ReplicaPhase::kSuperseded);
  simulator_.run_for(20ms);
  get_node(4).get_files().fail_next_sync();
  simulator_.run_for(2s);
  ASSERT_EQ(get_phase(4), ReplicaPhase::kJoining);
  get_node(4).crash_node(false);
  cluster_.network.unblock_all();
  cluster_.start_nodes();
  expect_value_everywhere("key", "value");
}

TEST_F(RecoveryTest, DiskRestoredToMiddleOfRebuildDoesNotUndoDelete) {
  for (int index = 0; index < 20; ++index) write_value(2, fmt::format("filler{}", index), std::string(1000, 'x'));
  for (Duration copy_delay = 0ms; copy_delay < 800ms; copy_delay += 40ms) {
    ASSERT_EQ(write_value(2, "key", "value").outcome, Outcome::kSuccess);
    replace_disk(1, std::nullopt);
    simulator_.run_for(copy_delay);
    set_isolated(1, true);
    simulator_.run_for(3s);
    Disk copied_disk = get_node(1).copy_disk();
    // No peer sees later progress of that disk. Its successor flushes the tombstone, so all replicas purge it.
    replace_disk(1, std::nullopt);
    set_isolated(1, false);
    check_convergence(cluster_);
    ASSERT_EQ(write_value(2, "key", std::nullopt).outcome, Outcome::kSuccess);
    simulator_.run_for(20s);
    replace_disk(1, std::move(copied_disk));
    expect_value_everywhere("key", std::nullopt);
  }
}

TEST_F(RecoveryTest, JumpOverLostPendingEntryDoesNotSatisfyProbe) {
  Network& network = cluster_.network;
  // Node 4 acknowledges on the receipts of nodes 1 and 2. Neither entry reaches another replica.
  network.drops_appends_from = NodeId{2};
  network.blocks_bulk_channel_to = NodeId{3};
  for (const uint32_t peer_id : {2, 3}) network.set_blocked(NodeId{1}, NodeId{peer_id}, true);
  network.set_blocked(NodeId{4}, NodeId{3}, true);
  ASSERT_EQ(write_value(4, "key", "value").outcome, Outcome::kSuccess);
  // Its read probes nodes 1 and 3, and then waits on node 3 for the entry of node 1.
  network.set_blocked(NodeId{4}, NodeId{3}, false);
  network.set_blocked(NodeId{4}, NodeId{2}, true);
  std::optional<Answer> answer;
  start_read(4, "key", ReadLevel::kLocal, [&answer](const Answer& result) { answer = result; });
  simulator_.run_for(1s);
  network.set_blocked(NodeId{4}, NodeId{1}, true);
  for (const uint32_t peer_id : {2, 3}) network.set_blocked(NodeId{1}, NodeId{peer_id}, false);
  replace_disk(1, std::nullopt);
  wait_for_phase(1, ReplicaPhase::kActive);
  ASSERT_FALSE(answer.has_value());
  start_write(1, "jump", "value", [](const Answer&) {});
  ASSERT_TRUE(simulator_.run_until([&answer] { return answer.has_value(); }, 5s));
  EXPECT_TRUE(answer->outcome != Outcome::kSuccess || answer->value == "value");
  network.unblock_all();
  network.drops_appends_from = network.blocks_bulk_channel_to = NodeId{};
  expect_value_everywhere("key", "value");
}

class SingleSnapshotTest : public ScriptedCluster {
 protected:
  SingleSnapshotTest()
      : ScriptedCluster({.replication = {.max_concurrent_snapshots = 1}, .log = {.max_delay = 200us}}) {}
};

TEST_F(SingleSnapshotTest, UnansweredPrecopyDoesNotDelayRebuildBesideOverloadedSource) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  get_node(1).get_boot()->store->fail_reads(1000);
  cluster_.start_move(kShardId, NodeId{4});
  simulator_.run_for(1s);
  ASSERT_TRUE(get_node(4).find_replica_status(kShardId).value().is_receiving_snapshot);
  get_node(1).get_boot()->store->set_overloaded(true);
  // The rebuild starts after kOverloadedSourceTimeout, 10 s, which precedes the timeout of the precopy.
  simulator_.run_for(13s);
  EXPECT_EQ(get_node(4).find_replica_status(kShardId).value().phase, ReplicaPhase::kActive);
}

}  // namespace
}  // namespace tidemark::simulation
