// Two replicas seal the stream of node 3, the replica in europe.
#include <gmock/gmock.h>

#include "simulation/log_damage.h"
#include "simulation/scripted_cluster.h"
#include "simulation/seal_workload.h"
#include "simulation/slow_faults.h"
#include "support/cluster_records.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;
using replication::Sequence;

constexpr RegionIndex kEurope = 2;

class SealTest : public ScriptedCluster {
 protected:
  SealTest() : ScriptedCluster({.log = {.max_delay = 200us}, .store = {.lazy_flush_delay = 10s}}) {}

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->format_gate.advance_format(format::kNewestFormat);
    }
    ScriptedCluster::SetUp();
    for (const uint32_t node_id : {1, 2, 3}) ASSERT_EQ(write_value(node_id, "key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(1s);
  }

  ClockMicros read_clock() { return get_node(4).get_boot()->clock.read_clock().value(); }

  // Only the origin on `node_id` receives the write, and no coordinator repeats it.
  void send_to_origin(uint32_t node_id, const std::string& key, ClockMicros version_micros) {
    MutationBuilder builder(kStore, key);
    builder.begin_row("");
    builder.set_cell(0, "new");
    send_write_request(get_node(node_id), kShardId, builder.finish_mutation(), version_micros);
  }

  void start_seal(uint32_t node_id) {
    position_.reset();
    seal_stream(get_node(node_id), kShardId, kEurope, read_clock(),
                [this](std::optional<Sequence> position) { position_ = position; });
  }

  // Returns the time that the seal has taken.
  Duration seal_europe(uint32_t node_id) {
    const Duration start_time = simulator_.get_time();
    start_seal(node_id);
    while (!position_ && simulator_.get_time() < start_time + 2s) simulator_.run_next_event();
    EXPECT_TRUE(position_.has_value());
    return simulator_.get_time() - start_time;
  }

  void isolate_europe_with_pending_write() {
    set_isolated(3, true);
    send_to_origin(3, "pending-key", read_clock());
    simulator_.run_for(50ms);
    ASSERT_EQ(get_node(3).find_replica_status(kShardId)->pending_entry_count, 1);
  }

  // Gives each origin in `regions` a pending entry, and requests its seal every 100 ms. Returns how many succeed.
  size_t count_seals(const std::vector<RegionIndex>& regions) {
    for (const RegionIndex region : regions) {
      const uint32_t node_id = region + 1;
      set_isolated(node_id, true);
      send_to_origin(node_id, "pending-key", read_clock());
    }
    simulator_.run_for(50ms);
    cluster_.network.unblock_all();
    const auto seal_count = std::make_shared<size_t>(0);
    for (Duration elapsed{}; elapsed < 30s; elapsed += 100ms) {
      for (const RegionIndex region : regions) {
        seal_stream(get_node(1), kShardId, region, read_clock(),
                    [seal_count](std::optional<Sequence> position) { *seal_count += position ? 1 : 0; });
      }
      simulator_.run_for(100ms);
    }
    return *seal_count;
  }

  void expect_value(const std::vector<uint32_t>& node_ids, const std::string& key,
                    const std::optional<std::string>& expected_value) {
    for (const uint32_t node_id : node_ids) {
      const Answer answer = read_value(node_id, key, ReadLevel::kStrong);
      EXPECT_EQ(answer.outcome, Outcome::kSuccess) << "node " << node_id;
      EXPECT_EQ(answer.value, expected_value) << key << " on node " << node_id;
    }
  }

  // The origin in europe commits a write, although only the replicas on `node_ids` may run.
  void expect_working_origin(const std::vector<uint32_t>& node_ids) {
    const std::string key = std::to_string(read_clock());
    send_to_origin(3, key, read_clock());
    simulator_.run_for(300ms);
    expect_value(node_ids, key, "new");
    EXPECT_EQ(get_node(3).find_replica_status(kShardId)->pending_entry_count, 0);
  }

  void heal_and_expect_value(const std::string& key, const std::optional<std::string>& expected_value) {
    cluster_.network.unblock_all();
    cluster_.start_nodes();
    simulator_.run_for(5s);
    check_convergence(cluster_);
    expect_value({1, 2, 3}, key, expected_value);
    expect_working_origin({1, 2, 3});
    check_digests(cluster_);
  }

  std::optional<Sequence> position_;
};

TEST_F(SealTest, VoidsEntryThatOnlyOriginHolds) {
  isolate_europe_with_pending_write();
  EXPECT_LT(seal_europe(1), 130ms) << "the round trip between nodes 1 and 2 is 60 ms";
  EXPECT_EQ(position_, get_node(1).find_replica_status(kShardId)->applied[kEurope]);
  heal_and_expect_value("pending-key", std::nullopt);
}

TEST_F(SealTest, AnswersLaterRequestsAtOnceWhileOriginIsAbsent) {
  get_node(3).crash_node(/*loses_power=*/false);
  seal_europe(1);
  for (int index = 0; index < 100; ++index) {
    simulator_.run_for(20ms);
    EXPECT_LT(seal_europe(1), 1ms) << "index=" << index;
  }
}

TEST_F(SealTest, CommitsEntryThatOnePeerHoldsUnconfirmed) {
  slow_down_disk(cluster_, NodeId{3}, 60s);
  set_isolated(3, true);
  cluster_.network.set_blocked(NodeId{3}, NodeId{2}, false);
  send_to_origin(3, "unconfirmed-key", read_clock());
  simulator_.run_for(100ms);
  get_node(3).crash_node(/*loses_power=*/true);
  EXPECT_LT(seal_europe(1), 200ms);
  simulator_.run_for(100ms);
  expect_value({1, 2}, "unconfirmed-key", "new");
  heal_and_expect_value("unconfirmed-key", "new");
}

TEST_F(SealTest, OriginRefusesSealedVersionsAfterItsReturn) {
  const ClockMicros version_micros = read_clock();
  seal_europe(1);
  simulator_.run_for(1s);
  send_to_origin(3, "late-key", version_micros);
  heal_and_expect_value("late-key", std::nullopt);
}

TEST_F(SealTest, CoordinatorRepeatsVoidedWriteThroughAnotherOrigin) {
  set_isolated(3, true);
  std::optional<Outcome> outcome;
  start_write(3, "repeated-key", "new", [&](const Answer& answer) { outcome = answer.outcome; });
  seal_europe(1);
  cluster_.network.unblock_all();
  simulator_.run_for(2s);
  EXPECT_EQ(outcome, Outcome::kSuccess);
  heal_and_expect_value("repeated-key", "new");
}

TEST_F(SealTest, RebuildOfPeerTakesNoVoidedEntry) {
  isolate_europe_with_pending_write();
  seal_europe(1);
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  get_node(1).start_node();
  // The origin reaches the new replica, but cannot learn of the seal.
  cluster_.network.unblock_all();
  for (const uint32_t node_id : {2, 4, 5, 6}) cut_link(3, node_id);
  simulator_.run_for(5s);
  heal_and_expect_value("pending-key", std::nullopt);
}

TEST_F(SealTest, TargetOfMoveVoidsInheritedEntry) {
  isolate_europe_with_pending_write();
  seal_europe(1);
  cluster_.start_move(kShardId, NodeId{6});
  simulator_.run_for(10s);
  ASSERT_TRUE(cluster_.is_replica_active(kShardId, NodeId{6}));
  expect_value({1, 2, 6}, "pending-key", std::nullopt);
}

TEST_F(SealTest, TargetOfMoveKeepsEntryOfLaterTerm) {
  seal_europe(1);
  simulator_.run_for(1s);
  expect_working_origin({1, 2, 3});
  // Only node 2 receives the entry, and nobody hears of that.
  set_isolated(2, true);
  cluster_.network.set_blocked(NodeId{3}, NodeId{2}, false);
  cluster_.network.set_blocked(NodeId{3}, NodeId{1}, true);
  send_to_origin(3, "committed-key", read_clock());
  cluster_.network.drops_appends_from = NodeId{3};
  simulator_.run_for(100ms);
  cluster_.network.set_blocked(NodeId{3}, NodeId{1}, false);
  get_node(2).crash_node(/*loses_power=*/false);
  cluster_.start_move(kShardId, NodeId{6});
  simulator_.run_for(10s);
  expect_value({1, 6}, "committed-key", "new");
}

TEST_F(SealTest, ReportsNoSealOnOneVote) {
  isolate_europe_with_pending_write();
  start_seal(1);
  simulator_.run_for(20ms);
  send_to_origin(2, "key", read_clock());  // Node 2 cannot accept before it hears of a second copy.
  simulator_.run_for(25ms);
  for (const uint32_t node_id : {2, 4, 5}) cluster_.network.set_blocked(NodeId{1}, NodeId{node_id}, true);
  simulator_.run_for(100ms);
  get_node(1).crash_node(/*loses_power=*/false);
  get_node(2).crash_node(/*loses_power=*/false);  // Abandons the attempt.
  get_node(2).start_node();
  cluster_.network.unblock_all();
  simulator_.run_for(3s);
  EXPECT_EQ(position_, std::nullopt);
  heal_and_expect_value("pending-key", "new");
}

TEST_F(SealTest, VoidedEntryStaysVoidIfItsRecordIsDamaged) {
  isolate_europe_with_pending_write();
  Disk earlier_disk = get_node(3).copy_disk();
  const LogPosition start_position = get_node(3).get_boot()->log->get_end_position();
  seal_europe(1);
  cluster_.network.unblock_all();
  const auto has_jumped = [this] { return get_node(1).find_replica_status(kShardId)->applied[kEurope] > position_; };
  ASSERT_TRUE(simulator_.run_until(has_jumped, 2s));
  const LogPosition end_position = get_node(3).get_boot()->log->get_end_position();
  for (int index = 0; index < 3; ++index) ASSERT_EQ(write_value(1, "key", "new").outcome, Outcome::kSuccess);
  get_node(3).crash_node(/*loses_power=*/false);
  get_node(3).get_disk().store = std::move(earlier_disk.store);  // A crash may also keep the latest checkpoint.
  const std::string& directory = cluster_.options.node.log.directory;
  for (const LogBatch& batch : read_intact_batches(get_node(3), directory)) {
    if (batch.position >= start_position && batch.position < end_position)
      damage_batch(get_node(3), directory, batch.position, DamageKind::kFlippedByte);
  }
  heal_and_expect_value("pending-key", std::nullopt);
}

// The control of K1704.
TEST_F(SealTest, OverlappingSealsOfOneOriginEnd) {
  EXPECT_GT(count_seals({kEurope}), 0);
  check_convergence(cluster_);
}

// The acceptance of each attempt awaits a second copy of the other origin's entry, which the other's fence refuses.
TEST_F(SealTest, OverlappingSealsOfTwoOriginsEnd) {
  test::expect_open_bug("K1704", count_seals({1, kEurope}) > 0);
  check_convergence(cluster_);
}

// K1703. The parameter tells whether damage takes the log up to the voided entry, with the record of the rebuild's end.
class RebuiltOriginSealTest : public SealTest, public testing::WithParamInterface<bool> {};

TEST_P(RebuiltOriginSealTest, VoidedEntryStaysVoidAfterRestart) {
  Node& node = get_node(3);
  node.crash_node(/*loses_power=*/true);
  node.erase_disk();
  node.start_node();
  check_convergence(cluster_);
  simulator_.run_for(2s);
  Process offline_process(simulator_);
  auto flushed_store = node.get_boot()->store->clone_after_crash(offline_process, /*is_flushing=*/false);
  const LogPosition entry_position = node.get_boot()->log->get_end_position();
  isolate_europe_with_pending_write();
  seal_europe(1);
  cluster_.network.unblock_all();
  ASSERT_TRUE(simulator_.run_until([&] { return node.find_replica_status(kShardId)->pending_entry_count == 0; }, 2s));
  simulator_.run_for(10ms);
  node.crash_node(/*loses_power=*/false);
  node.get_disk().store = std::move(flushed_store);
  const std::string& directory = cluster_.options.node.log.directory;
  for (const LogBatch& batch : read_intact_batches(node, directory)) {
    if (GetParam() && batch.position < entry_position)
      damage_batch(node, directory, batch.position, DamageKind::kFlippedByte);
  }
  node.start_node();
  simulator_.run_for(5s);
  const Answer answer = read_value(3, "pending-key", ReadLevel::kStrong);
  ASSERT_EQ(answer.outcome, Outcome::kSuccess);
  EXPECT_EQ(answer.value, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Damage, RebuiltOriginSealTest, testing::Bool());

// The parameters are the peer that stops for good, and the milliseconds from the request to that.
class InterruptedSealTest : public SealTest, public testing::WithParamInterface<std::tuple<uint32_t, int>> {};

TEST_P(InterruptedSealTest, OriginContinuesWithOtherPeer) {
  const auto [stopped_id, delay_millis] = GetParam();
  isolate_europe_with_pending_write();
  start_seal(1);
  simulator_.run_for(std::chrono::milliseconds(delay_millis));
  get_node(stopped_id).crash_node(/*loses_power=*/false);
  cluster_.network.unblock_all();
  simulator_.run_for(3s);
  const uint32_t survivor_id = 3 - stopped_id;
  expect_working_origin({survivor_id, 3});
  const std::optional<std::string> value = read_value(3, "pending-key", ReadLevel::kStrong).value;
  if (position_) {
    EXPECT_EQ(value, std::nullopt);
  }
  heal_and_expect_value("pending-key", value);
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedSealTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(0, 15, 45, 75, 105, 135)));

// Node 6 writes through nodes 3 and 1. The parameter says whether node 1 logs the write before its fence.
class ReceiptSealTest : public SealTest, public testing::WithParamInterface<bool> {};

TEST_P(ReceiptSealTest, AcknowledgedWriteSurvivesLostDisk) {
  const bool is_logged_before_fence = GetParam();
  set_isolated(3, true);
  cut_link(6, 2);
  cut_link(6, 4);
  cut_link(6, 5);
  cluster_.network.drops_appends_from = NodeId{1};
  if (!is_logged_before_fence) seal_europe(1);
  std::optional<Outcome> outcome;
  start_write(6, "hedged-key", "new", [&](const Answer& answer) { outcome = answer.outcome; });
  simulator_.run_for(400ms);
  if (is_logged_before_fence) start_seal(1);
  simulator_.run_for(2s);
  if (is_logged_before_fence) {
    EXPECT_EQ(outcome, Outcome::kSuccess);
  }
  get_node(1).crash_node(/*loses_power=*/true);
  get_node(1).erase_disk();
  cluster_.network.drops_appends_from = {};
  heal_and_expect_value("hedged-key", outcome == Outcome::kSuccess ? std::optional("new") : std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Orders, ReceiptSealTest, testing::Bool());

}  // namespace
}  // namespace tidemark::simulation
