// Two replicas close timestamps and purge while the third replica is absent.
#include <gmock/gmock.h>

#include "batch/intent.h"
#include "replication/messages.h"
#include "simulation/recovery_operator.h"
#include "simulation/repair_services.h"
#include "simulation/seal_workload.h"
#include "simulation/serial_cluster.h"
#include "simulation/slow_faults.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

constexpr RegionIndex kEurope = 2;
constexpr size_t kLogCapBytes = 1 << 20;

class AbsentReplicaTest : public SerialCluster {
 protected:
  explicit AbsentReplicaTest(size_t shard_count = 1)
      : SerialCluster({.replication = {.log_cap_bytes = kLogCapBytes}, .log = {.max_delay = 200us}}, /*node_count=*/6,
                      shard_count) {}

  ClockMicros read_clock() { return get_node(4).get_boot()->clock.read_clock().value(); }
  replication::ReplicaStatus get_status(uint32_t node_id) {
    return get_node(node_id).find_replica_status(kShardId).value();
  }

  bool wait_until_closed(const std::vector<uint32_t>& node_ids, ClockMicros version_micros) {
    const auto is_closed = [&](uint32_t node_id) { return get_status(node_id).closed_micros > version_micros; };
    return simulator_.run_until([&] { return std::ranges::all_of(node_ids, is_closed); }, 35s);
  }

  // Returns a time after the delete.
  ClockMicros delete_key_without_europe() {
    EXPECT_EQ(write_value(3, "key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(1s);
    get_node(3).crash_node(/*loses_power=*/false);
    EXPECT_EQ(write_value(1, "key", std::nullopt).outcome, Outcome::kSuccess);
    simulator_.run_for(2s);
    return read_clock();
  }

  static std::string make_part() {
    MutationBuilder builder(kStore, "part-key");
    builder.begin_row("");
    builder.set_cell(0, "new");
    return builder.finish_mutation();
  }

  // Only the origin on `node_id` receives the intent of a batch with one part, and no coordinator finishes it.
  void send_intent(uint32_t node_id) {
    batch::Intent intent{{.clock_micros = read_clock()}, {kShardId}, {{kShardId, make_part()}}};
    stamp_mutation(intent.parts.front().mutation, intent.version);
    const replication::WriteRequest request = batch::make_intent_write(intent);
    send_write_request(get_node(node_id), kShardId, request.mutation, request.version_micros);
    simulator_.run_for(50ms);
    ASSERT_EQ(get_status(node_id).pending_entry_count, 1);
  }

  void pass_log_cap() {
    for (int index = 0; index < 12; ++index)
      ASSERT_EQ(write_value(1, "filler", std::string(kLogCapBytes / 10, 'x')).outcome, Outcome::kSuccess);
  }

  void evict_source_of_unannounced_move() {
    ASSERT_EQ(write_value(3, "key", "old").outcome, Outcome::kSuccess);
    get_node(6).crash_node(/*loses_power=*/false);
    cluster_.start_move(kShardId, NodeId{6});
    cluster_.start_move(kShardId, NodeId{3});
    const Duration deadline = simulator_.get_time() + 20s;
    while (get_status(3).move_count == 0 && simulator_.get_time() < deadline) simulator_.run_next_event();
    ASSERT_EQ(get_status(3).move_count, 2);
    set_isolated(3, true);
    ASSERT_EQ(write_value(1, "key", std::nullopt).outcome, Outcome::kSuccess);
    simulator_.run_for(2s);
    pass_log_cap();
    simulator_.run_for(40s);
    ASSERT_TRUE(get_status(1).holders[kEurope].is_evicted());
    ASSERT_EQ(get_status(1).holders[kEurope].move_count, 0);
  }

  void expect_deleted_key_after_return() {
    cluster_.network.unblock_all();
    cluster_.start_nodes();
    simulator_.run_for(5s);
    check_convergence(cluster_);
    for (const uint32_t node_id : {1, 2, 3}) {
      const Answer answer = read_value(node_id, "key", ReadLevel::kStrong);
      EXPECT_EQ(answer.outcome, Outcome::kSuccess) << "node " << node_id;
      EXPECT_EQ(answer.value, std::nullopt) << "node " << node_id;
    }
    check_digests(cluster_);
  }
};

TEST_F(AbsentReplicaTest, ClosesButKeepsTombstonesBelowLogCap) {
  const ClockMicros delete_micros = delete_key_without_europe();
  EXPECT_TRUE(wait_until_closed({1, 2}, delete_micros));
  simulator_.run_for(60s);
  EXPECT_LT(get_status(1).purge_horizon, delete_micros);
  // The absent replica still counts for a rebuild.
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  expect_deleted_key_after_return();
  EXPECT_TRUE(get_status(3).is_founder);
}

// K24.
TEST_F(AbsentReplicaTest, StrongReadSucceedsAfterSecondCrashOfOrigin) {
  ASSERT_EQ(write_value(1, "key", "old").outcome, Outcome::kSuccess);
  simulator_.run_for(200ms);
  // Only node 3 receives an entry that its origin never syncs.
  slow_down_disk(cluster_, NodeId{1}, 60s);
  set_isolated(2, true);
  start_write(1, "key", "unconfirmed", [](const Answer&) {});
  simulator_.run_for(1ms);
  get_node(1).crash_node(/*loses_power=*/false);
  simulator_.run_for(100ms);
  cluster_.network.unblock_all();
  set_isolated(3, true);
  simulator_.run_for(1s);  // The origin does not wait for a peer whose link is down.

  // The origin fences its stream at node 2, and crashes before it has replicated its jump.
  get_node(1).start_node();
  ASSERT_TRUE(simulator_.run_until([&] { return cluster_.is_replica_active(kShardId, NodeId{1}); }, 20s));
  get_node(1).crash_node(/*loses_power=*/false);
  simulator_.run_for(1s);
  cluster_.network.unblock_all();
  ASSERT_GT(get_status(3).logged[0], get_status(2).logged[0]);
  simulator_.run_for(10s);
  ASSERT_EQ(write_value(2, "key", "new").outcome, Outcome::kSuccess);
  ASSERT_EQ(read_value(2, "other-key", ReadLevel::kStrong).outcome, Outcome::kSuccess);
  EXPECT_EQ(read_value(2, "key", ReadLevel::kStrong).value, "new");

  get_node(1).start_node();
  check_convergence(cluster_);
  EXPECT_EQ(read_value(2, "key", ReadLevel::kStrong).value, "new");
}

TEST_F(AbsentReplicaTest, IdleShardStopsSealing) {
  delete_key_without_europe();
  simulator_.run_for(60s);
  const LogPosition position = get_node(1).get_boot()->log->get_end_position();
  simulator_.run_for(60s);
  EXPECT_EQ(get_node(1).get_boot()->log->get_end_position(), position);
}

TEST_F(AbsentReplicaTest, ReturningOriginRefusesClosedBatchPart) {
  const ClockMicros version_micros = read_clock();
  ASSERT_TRUE(wait_until_closed({1, 2}, delete_key_without_europe()));
  get_node(3).start_node();
  for (int index = 0; index < 300; ++index) {
    send_write_request(get_node(3), kShardId, make_part(), version_micros, /*is_batch_part=*/true);
    simulator_.run_for(10ms);
  }
  expect_deleted_key_after_return();
  EXPECT_EQ(read_value(3, "part-key", ReadLevel::kStrong).value, std::nullopt);
}

TEST_F(AbsentReplicaTest, OriginAcceptsBatchPartBelowItsTerm) {
  const ClockMicros version_micros = read_clock();
  bool is_sealed = false;
  seal_stream(get_node(1), kShardId, kEurope, version_micros, [&](auto position) { is_sealed = position.has_value(); });
  simulator_.run_for(1s);
  ASSERT_TRUE(is_sealed);
  send_write_request(get_node(3), kShardId, make_part(), version_micros, /*is_batch_part=*/true);
  simulator_.run_for(1s);
  EXPECT_EQ(read_value(1, "part-key", ReadLevel::kStrong).value, "new");
}

TEST_F(AbsentReplicaTest, IntentThatOnlyAbsentOriginHoldsNeverTakesEffect) {
  set_isolated(3, true);
  send_intent(3);
  ASSERT_EQ(write_value(1, "other-key", "new").outcome, Outcome::kSuccess);
  ASSERT_TRUE(wait_until_closed({1, 2}, read_clock()));
  cluster_.network.unblock_all();
  ASSERT_EQ(write_value(1, "other-key", "new").outcome, Outcome::kSuccess);
  EXPECT_TRUE(wait_until_closed({1, 2, 3}, read_clock()));
  EXPECT_EQ(read_value(3, "part-key", ReadLevel::kStrong).value, std::nullopt);
}

TEST_F(AbsentReplicaTest, PendingIntentOfPresentOriginHoldsClosedTimestamps) {
  cluster_.network.drops_appends_from = NodeId{1};
  const ClockMicros version_micros = read_clock();
  send_intent(1);
  ASSERT_EQ(write_value(2, "other-key", "new").outcome, Outcome::kSuccess);
  // Longer than two closing steps, and shorter than the peers wait for a stalled origin.
  simulator_.run_for(22s);
  for (const uint32_t node_id : {1, 2, 3}) EXPECT_LE(get_status(node_id).closed_micros, version_micros);
  cluster_.network.drops_appends_from = {};
  simulator_.run_for(35s);
  EXPECT_EQ(read_value(3, "part-key", ReadLevel::kStrong).value, "new");
}

TEST_F(AbsentReplicaTest, PendingIntentOfStalledOriginNeverTakesEffect) {
  cluster_.network.drops_appends_from = NodeId{1};
  send_intent(1);
  const ClockMicros version_micros = read_clock();
  ASSERT_EQ(write_value(2, "other-key", "new").outcome, Outcome::kSuccess);
  simulator_.run_for(25s);
  ASSERT_TRUE(wait_until_closed({2, 3}, version_micros));
  cluster_.network.drops_appends_from = {};
  simulator_.run_for(35s);
  check_convergence(cluster_);
  EXPECT_EQ(read_value(3, "part-key", ReadLevel::kStrong).value, std::nullopt);
  const auto intents =
      get_copy_access(simulator_, get_node(1)).await_result<absl::StatusOr<std::string>>([&](auto on_done) {
        get_node(1).get_boot()->store->read_rows(
            kShardId, encode_read_request(batch::make_intent_scan(0, read_clock())), std::move(on_done));
      });
  EXPECT_THAT(batch::decode_intents(kShardId, intents.value()), testing::Optional(testing::IsEmpty()));
}

// The parameter is the milliseconds from the replication of the intents to the crash of their origin.
class LateIntentTest : public AbsentReplicaTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr ShardId kBusyShardId{1};

  LateIntentTest() : AbsentReplicaTest(/*shard_count=*/2) {}

  size_t count_pending_entries() {
    return get_status(1).pending_entry_count + get_node(1).find_replica_status(kBusyShardId)->pending_entry_count;
  }

  bool has_part(ShardId shard_id) {
    std::optional<replication::ReadResult> result;
    get_node(2).get_boot()->database->read_rows(
        shard_id, ReadLevel::kStrong, encode_read_request({.store_name = kStore, .partition_key = "part-key"}),
        [&result](const replication::ReadResult& value) { result = value; });
    simulator_.run_until([&result] { return result.has_value(); }, 5s);
    EXPECT_EQ(result.value().outcome, Outcome::kSuccess);
    ResultRow row;
    return ReadResultReader(result->rows).read_row(row);
  }
};

// K41.
TEST_P(LateIntentTest, BatchIsCompletedWithoutItsOrigin) {
  cluster_.network.drops_appends_from = NodeId{1};
  const Version version{.clock_micros = read_clock()};
  std::string part = make_part();
  stamp_mutation(part, version);
  for (const ShardId shard_id : {kShardId, kBusyShardId}) {
    const auto request = batch::make_intent_write({version, {kShardId, kBusyShardId}, {{shard_id, part}}});
    send_write_request(get_node(1), shard_id, request.mutation, request.version_micros);
  }
  // These writes give the other two origins a reason to close kBusyShardId past the batch.
  for (int index = 0; index < 22; ++index) {
    MutationBuilder builder(kStore, "other-key");
    builder.delete_partition();
    send_write_request(get_node(2), kBusyShardId, builder.finish_mutation(), read_clock());
    simulator_.run_for(1s);
  }
  ASSERT_GE(count_pending_entries(), 2);
  ASSERT_FALSE(has_part(kShardId) || has_part(kBusyShardId));
  cluster_.network.drops_appends_from = {};
  ASSERT_TRUE(simulator_.run_until([this] { return count_pending_entries() == 0; }, 10s));
  simulator_.run_for(std::chrono::milliseconds(GetParam()));
  get_node(1).crash_node(/*loses_power=*/false);
  simulator_.run_for(35s);
  EXPECT_TRUE(has_part(kShardId));
  EXPECT_TRUE(has_part(kBusyShardId));
}

INSTANTIATE_TEST_SUITE_P(All, LateIntentTest, testing::Range(0, 2000, 100));

TEST_F(AbsentReplicaTest, PurgesPastLogCapAndRebuildsReturningReplica) {
  const ClockMicros delete_micros = delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  for (const uint32_t node_id : {1, 2}) EXPECT_GT(get_status(node_id).purge_horizon, delete_micros);
  // The two replicas restart without the evicted one.
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).start_node();
  simulator_.run_for(10s);
  EXPECT_EQ(write_value(2, "filler", "new").outcome, Outcome::kSuccess);
  get_node(3).start_node();
  for (int index = 0; index < 50; ++index) EXPECT_EQ(read_value(6, "key", ReadLevel::kLocal).value, std::nullopt);
  expect_deleted_key_after_return();
  EXPECT_FALSE(get_status(3).is_founder);
}

TEST_F(AbsentReplicaTest, EvictedCopyIsKeptButNotMergedAfterSecondLoss) {
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  cluster_.start_nodes();
  simulator_.run_for(20s);
  EXPECT_EQ(get_status(3).phase, replication::ReplicaPhase::kOutdated);
  const auto plan = plan_recovery(cluster_, kShardId);
  ASSERT_TRUE(plan.has_value());
  EXPECT_THAT(plan->kept_node_ids(), testing::ElementsAre(2));
  apply_plan(cluster_, *plan);
  expect_deleted_key_after_return();
}

TEST_F(AbsentReplicaTest, PurgesOnlyOnceBothHaveStoredEviction) {
  const ClockMicros delete_micros = delete_key_without_europe();
  ASSERT_TRUE(wait_until_closed({1, 2}, delete_micros));
  simulator_.run_for(20s);
  pass_log_cap();
  const auto has_evicted = [this](uint32_t node_id) { return get_status(node_id).holders[kEurope].is_evicted(); };
  const Duration deadline = simulator_.get_time() + 40s;
  while (!has_evicted(1) && !has_evicted(2) && simulator_.get_time() < deadline) simulator_.run_next_event();
  ASSERT_NE(has_evicted(1), has_evicted(2));
  const uint32_t first_id = has_evicted(1) ? 1 : 2;
  get_node(3 - first_id).crash_node(/*loses_power=*/false);
  simulator_.run_for(10s);
  EXPECT_LT(get_status(first_id).purge_horizon, delete_micros);
  expect_deleted_key_after_return();
}

// F10.
TEST_F(AbsentReplicaTest, EvictionCoversUnannouncedMove) {
  ASSERT_NO_FATAL_FAILURE(evict_source_of_unannounced_move());
  expect_deleted_key_after_return();
  EXPECT_FALSE(get_status(3).is_founder);
}

class UnfinalizedAbsentReplicaTest : public AbsentReplicaTest {
  [[nodiscard]] format::FormatVersion get_format() const override { return format::kFormat5; }
};

// K1252. Release 0.6 adopts any holder of a higher rank, also in place of its eviction.
TEST_F(UnfinalizedAbsentReplicaTest, EvictedSourceNeverAnnouncesHolderThatOutranksEviction) {
  ASSERT_NO_FATAL_FAILURE(evict_source_of_unannounced_move());
  const replication::Holder eviction = get_status(1).holders[kEurope];
  size_t status_count = 0;
  size_t outranking_count = 0;
  cluster_.network.edit_message = [&](const Route& route, const std::string& message) {
    if (route.protocol != Protocol::kReplication ||
        static_cast<replication::MessageType>(message.front()) != replication::MessageType::kStatus)
      return;
    replication::proto::Status status;
    ASSERT_TRUE(status.ParseFromString(message.substr(1)));
    if (status.region() != kEurope) return;
    const replication::Holder holder = replication::make_holders(status.holders())[kEurope];
    ++status_count;
    if (holder.generation < eviction.generation && holder.get_rank() > eviction.get_rank()) ++outranking_count;
  };
  expect_deleted_key_after_return();
  cluster_.network.edit_message = nullptr;
  EXPECT_GT(status_count, 0);
  EXPECT_EQ(outranking_count, 0);
}

// K1160.
TEST_F(AbsentReplicaTest, RecoveryKeepsNoEvictedCopyBehindClaimOfMove) {
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  cluster_.start_move(kShardId, NodeId{6});
  const auto has_claim = [this] { return get_status(2).holders[kEurope].node_id == NodeId{6}; };
  ASSERT_TRUE(simulator_.run_until(has_claim, 20s));
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  cluster_.start_nodes();
  simulator_.run_for(20s);
  const auto plan = plan_recovery(cluster_, kShardId);
  ASSERT_TRUE(plan.has_value());
  EXPECT_THAT(plan->kept_node_ids(), testing::ElementsAre(2));
  apply_plan(cluster_, *plan);
  expect_deleted_key_after_return();
}

// F45.
TEST_F(AbsentReplicaTest, VoidedEntryDoesNotFreezeEvictedCopy) {
  set_isolated(3, true);
  send_intent(3);
  get_node(3).crash_node(/*loses_power=*/false);
  simulator_.run_for(2s);
  pass_log_cap();
  simulator_.run_for(40s);
  ASSERT_TRUE(get_status(2).holders[kEurope].is_evicted());
  get_node(1).crash_node(/*loses_power=*/true);
  cluster_.network.unblock_all();
  get_node(3).start_node();
  simulator_.run_for(10s);
  const auto plan = plan_recovery(cluster_, kShardId);
  ASSERT_TRUE(plan.has_value());
  EXPECT_THAT(plan->frozen_copies(), testing::IsEmpty());
  apply_plan(cluster_, *plan);
  simulator_.run_for(20s);
  EXPECT_EQ(write_value(2, "key", "new").outcome, Outcome::kSuccess);
  EXPECT_EQ(read_value(3, "part-key", ReadLevel::kStrong).value, std::nullopt);
}

// K1583. Node 3 has not learned of its eviction when node 2 offers the last entry of node 1.
TEST_F(AbsentReplicaTest, EvictedReplicaIsOfferedNoEntry) {
  set_isolated(3, true);
  simulator_.run_for(2s);
  pass_log_cap();
  simulator_.run_for(40s);
  ASSERT_TRUE(get_status(2).holders[kEurope].is_evicted());
  start_write(1, "key", "unconfirmed", [](const Answer&) {});
  simulator_.run_for(10us);
  while (get_status(1).pending_entry_count == 0) simulator_.run_next_event();
  simulator_.run_for(50us);
  get_node(1).crash_node(/*loses_power=*/true);
  simulator_.run_for(2s);
  ASSERT_GT(get_status(2).logged[0], get_status(2).applied[0]);
  int offer_count = 0;
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    const bool is_offer = route.protocol == Protocol::kReplication &&
                          static_cast<replication::MessageType>(message.front()) == replication::MessageType::kOffer;
    offer_count += is_offer && route.node_id == NodeId{3} ? 1 : 0;
  };
  set_isolated(3, false);
  simulator_.run_for(5s);
  EXPECT_EQ(offer_count, 0);
}

class DamagedPeersTest : public AbsentReplicaTest {
 protected:
  void damage_row(uint32_t node_id, const std::string& key) {
    const auto is_readable = [&] {
      bool is_ok = false;
      get_node(node_id).get_boot()->store->read_rows(kShardId,
                                                     encode_read_request({.store_name = kStore, .partition_key = key}),
                                                     [&](const auto& rows) { is_ok = rows.ok(); });
      simulator_.run_for(1ms);
      return is_ok;
    };
    const storage::KeyRange bounds = storage::get_store_range(kShardId, kStore);
    for (int attempt = 0; attempt < 100 && is_readable(); ++attempt) {
      get_node(node_id).get_boot()->store->lose_block(kShardId, 1, [&](const storage::KeyRange& range) {
        return range.start >= bounds.start && range.start < bounds.end;
      });
    }
    ASSERT_FALSE(is_readable());
  }

  void damage_whole_shard(uint32_t node_id) {
    for (int attempt = 0; attempt < 200; ++attempt)
      get_node(node_id).get_boot()->store->lose_block(kShardId, 100, [](const auto&) { return true; });
  }

  void write_raw_mutation(std::string mutation) {
    const ClockMicros version_micros = read_clock();
    stamp_mutation(mutation, {.clock_micros = version_micros});
    send_write_request(get_node(1), kShardId, mutation, version_micros);
    simulator_.run_for(1s);
  }

  size_t count_records(uint32_t node_id, const StoreName& store_name) {
    const storage::KeyRange range = storage::get_store_range(kShardId, store_name);
    std::optional<size_t> record_count;
    get_node(node_id).get_boot()->store->export_chunk(
        kShardId,
        {.cursor = storage::encode_record_cursor({.key = range.start}),
         .max_bytes = kLogCapBytes,
         .end_cursor = storage::encode_record_cursor({.key = range.end}),
         .permits_damage = true},
        [&](const auto& chunk) { record_count = storage::decode_chunk(kShardId, chunk.value().data).value().size(); });
    simulator_.run_until([&] { return record_count.has_value(); }, 1s);
    return record_count.value();
  }

  // Drops a store with one row while node 3 is absent, and damages the whole shard on the other nodes.
  void damage_peers_after_drop() {
    MutationBuilder builder(kDroppedStore, "key");
    builder.begin_row("");
    builder.set_cell(0, "value");
    write_raw_mutation(builder.finish_mutation());
    ASSERT_EQ(count_records(3, kDroppedStore), 1);
    delete_key_without_europe();
    write_raw_mutation(make_fence_mutation(kDroppedStore));
    pass_log_cap();
    simulator_.run_for(40s);
    for (const uint32_t node_id : {1, 2}) damage_whole_shard(node_id);
  }

  void accept_loss_beside_evicted_copy() {
    get_node(3).start_node();
    simulator_.run_for(10s);
    ASSERT_EQ(get_status(3).phase, replication::ReplicaPhase::kOutdated);
    repair_services_.accept_loss(30s);
    check_repair(cluster_);
    check_digests(cluster_);
  }

  static constexpr StoreName kDroppedStore{kStore.table_id + 1, kStore.generation, kStore.format};

  RepairServices repair_services_{cluster_};
};

// F11.
TEST_F(DamagedPeersTest, EvictedCopyIsKeptAndSuppliesRowsThatBothPeersHaveLost) {
  ASSERT_EQ(write_value(1, "cold-key", "value").outcome, Outcome::kSuccess);
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  for (const uint32_t node_id : {1, 2}) damage_row(node_id, "cold-key");
  get_node(3).start_node();
  simulator_.run_for(30s);
  EXPECT_EQ(get_status(3).phase, replication::ReplicaPhase::kOutdated);
  EXPECT_NE(read_value(1, "cold-key", ReadLevel::kStrong).outcome, Outcome::kSuccess);

  repair_services_.accept_loss(30s);
  check_repair(cluster_);
  check_digests(cluster_);
  EXPECT_EQ(read_value(3, "cold-key", ReadLevel::kStrong).value, "value");
}

class RacingRepairTest : public DamagedPeersTest, public testing::WithParamInterface<int> {};

// K1589. The damage may uncover the deleted row, whose tombstone only node 3 still has. Node 2 is slow, so node 1 may
// merge and purge that tombstone, and node 3 delete its copy, before node 2 has merged it.
TEST_P(RacingRepairTest, PeersAgreeAfterAcceptedLoss) {
  ASSERT_EQ(write_value(1, "cold-key", "value").outcome, Outcome::kSuccess);
  ASSERT_EQ(write_value(1, "cold-key", std::nullopt).outcome, Outcome::kSuccess);
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s + GetParam() * 130ms);
  for (const uint32_t node_id : {1, 2}) damage_row(node_id, "cold-key");
  get_node(3).start_node();
  cluster_.network.set_jitter(NodeId{2}, 400ms);
  simulator_.run_for(10s);
  repair_services_.accept_loss(30s);
  simulator_.run_for(15s);
  cluster_.network.set_jitter(NodeId{2}, {});
  check_repair(cluster_);
  check_digests(cluster_);
}

INSTANTIATE_TEST_SUITE_P(Delays, RacingRepairTest, testing::Range(0, 30));

// K1250. The import store is the last system store, so its damaged range can extend into the user stores.
TEST_F(DamagedPeersTest, EvictedCopySuppliesNoSystemRecords) {
  for (const StoreName& store_name : {kDescriptorStore, kImportStore}) {
    MutationBuilder builder(store_name, "record");
    builder.begin_row("");
    builder.set_cell(0, "old");
    write_raw_mutation(builder.finish_mutation());
    ASSERT_EQ(count_records(3, store_name), 1);
  }
  ASSERT_EQ(write_value(1, "cold-key", "value").outcome, Outcome::kSuccess);
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  for (const uint32_t node_id : {1, 2}) damage_whole_shard(node_id);
  ASSERT_NO_FATAL_FAILURE(accept_loss_beside_evicted_copy());
  EXPECT_EQ(count_records(1, kDescriptorStore), 0);
  EXPECT_EQ(count_records(1, kImportStore), 0);
  EXPECT_EQ(read_value(1, "cold-key", ReadLevel::kStrong).value, "value");
}

// K1251.
TEST_F(DamagedPeersTest, EvictedCopySuppliesNoRowsOfDroppedStore) {
  ASSERT_NO_FATAL_FAILURE(damage_peers_after_drop());
  // Damage takes the fence at random, and can also uncover the peer's own dropped row.
  const auto has_fence_or_row = [&](uint32_t node_id) {
    return get_node(node_id).get_boot()->store->is_store_fenced(kShardId, kDroppedStore) ||
           count_records(node_id, kDroppedStore) > 0;
  };
  for (const uint32_t node_id : {1, 2}) {
    for (int attempt = 0; attempt < 100 && has_fence_or_row(node_id); ++attempt) damage_whole_shard(node_id);
    ASSERT_FALSE(has_fence_or_row(node_id));
  }
  ASSERT_NO_FATAL_FAILURE(accept_loss_beside_evicted_copy());
  EXPECT_EQ(count_records(1, kDroppedStore), 0);
}

TEST_F(DamagedPeersTest, AcceptedLossRemovesUncoveredRowsOfDroppedStore) {
  ASSERT_NO_FATAL_FAILURE(damage_peers_after_drop());
  const auto has_only_row = [&](uint32_t node_id) {
    return !get_node(node_id).get_boot()->store->is_store_fenced(kShardId, kDroppedStore) &&
           count_records(node_id, kDroppedStore) > 0;
  };
  for (const uint32_t node_id : {1, 2}) {
    for (int attempt = 0; attempt < 100 && !has_only_row(node_id); ++attempt) damage_whole_shard(node_id);
    ASSERT_TRUE(has_only_row(node_id));
  }
  ASSERT_NO_FATAL_FAILURE(accept_loss_beside_evicted_copy());
  test::expect_open_bug("K1251", count_records(1, kDroppedStore) == 0);
}

// K1168. No repair runs, and node 1 is the nearer source.
TEST_F(AbsentReplicaTest, RebuildTurnsToIntactSource) {
  delete_key_without_europe();
  pass_log_cap();
  simulator_.run_for(40s);
  get_node(1).get_boot()->store->lose_block(kShardId, 1, [](const auto&) { return true; });
  ASSERT_NE(get_damaged_ranges(get_node(1)), nullptr);
  get_node(3).start_node();
  const Duration start_time = simulator_.get_time();
  EXPECT_TRUE(simulator_.run_until([this] { return cluster_.is_fully_replicated(); }, 30s));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 10'000);
}

class ManyShardsTest : public ScriptedCluster {
 protected:
  static constexpr size_t kReplicatedShardCount = 128;

  ManyShardsTest()
      : ScriptedCluster({.log = {.max_delay = 200us}, .store = {.export_delay = 20ms}}, kReplicaCount,
                        kReplicatedShardCount) {}
};

// K1253. The peers check more shards than they can read at once.
TEST_F(ManyShardsTest, OutdatedCopiesOfManyShardsAreDeletedWithoutDelay) {
  Disk old_disk = get_node(3).copy_disk();
  ASSERT_EQ(write_value(3, "key", "value").outcome, Outcome::kSuccess);
  simulator_.run_for(1s);
  get_node(3).crash_node(/*loses_power=*/true);
  get_node(3).restore_disk(std::move(old_disk));
  get_node(3).start_node();
  const auto count_outdated_copies = [this] {
    size_t copy_count = 0;
    for (size_t shard = 0; shard < kReplicatedShardCount; ++shard) {
      const auto status = get_node(3).find_replica_status(static_cast<ShardId>(shard));
      if (status && status->phase == replication::ReplicaPhase::kOutdated) ++copy_count;
    }
    return copy_count;
  };
  ASSERT_TRUE(simulator_.run_until([&] { return count_outdated_copies() > 0; }, 10s));
  simulator_.run_for(2s);
  EXPECT_EQ(count_outdated_copies(), 0);
}

// The parameter is the milliseconds from the start of a conditional write on node 3 to the isolation of that node.
class AbsentAcceptorTest : public AbsentReplicaTest, public testing::WithParamInterface<int> {};

TEST_P(AbsentAcceptorTest, DecisionTakesEffectBeforeItsVersionClosesOrNever) {
  start_conditional_write(3, [](const serial::SerialResult&) {});
  simulator_.run_for(std::chrono::milliseconds(GetParam()));
  set_isolated(3, true);
  ASSERT_EQ(write_value(1, "other-key", "new").outcome, Outcome::kSuccess);
  ASSERT_TRUE(wait_until_closed({1, 2}, read_clock() + 1'000'000));
  const std::optional<std::string> value = read_value(1, "key", ReadLevel::kStrong).value;
  cluster_.network.unblock_all();
  ASSERT_EQ(write_value(1, "other-key", "new").outcome, Outcome::kSuccess);
  EXPECT_TRUE(wait_until_closed({1, 2, 3}, read_clock()));
  EXPECT_EQ(read_value(3, "key", ReadLevel::kStrong).value, value);
  std::optional<Outcome> outcome;
  start_conditional_write(3, [&](const serial::SerialResult& result) { outcome = result.outcome; });
  simulator_.run_for(3s);
  EXPECT_EQ(outcome, Outcome::kSuccess);
}

INSTANTIATE_TEST_SUITE_P(Steps, AbsentAcceptorTest, testing::Range(0, 480, 30));

}  // namespace
}  // namespace tidemark::simulation
