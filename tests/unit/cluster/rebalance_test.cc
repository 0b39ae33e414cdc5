#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include "cluster/announcement_tracker.h"
#include "cluster/member_changes.h"
#include "cluster/rebalance_step.h"
#include "cluster/time_server_set.h"
#include "support/cluster_records.h"

namespace tidemark::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kMaxMovesPerNode = 4;

std::vector<NodeId> make_id_range(uint32_t first_id, uint32_t last_id) {
  std::vector<NodeId> node_ids;
  for (uint32_t node_id = first_id; node_id <= last_id; ++node_id) node_ids.push_back(NodeId{node_id});
  return node_ids;
}

// A record whose moves finish after one step unless their target is down.
class RebalanceTest : public testing::Test {
 protected:
  void create_cluster(uint32_t founder_count, uint32_t spare_count) {
    record_ = test::make_record(founder_count);
    for (const Member& member : test::make_members(founder_count + spare_count)) {
      ASSERT_TRUE(register_member(record_, member).ok());
    }
  }

  void expire_nodes(const std::set<NodeId>& node_ids) { observation_.down_ids = observation_.expired_ids = node_ids; }

  // Returns false if the record did not change.
  bool run_step() {
    const std::string previous_bytes = record_.SerializeAsString();
    const auto is_live = [this](NodeId node_id) { return !observation_.down_ids.contains(node_id); };
    if (const auto servers = plan_time_servers(record_, is_live, record_.time_servers().epoch())) {
      *record_.mutable_time_servers() = *servers;
    }
    apply_rebalance_step(record_, observation_, {kMaxMovesPerNode});
    EXPECT_EQ(validate_record(record_), absl::OkStatus());
    observation_.ready_moves.clear();
    std::map<NodeId, int> move_counts;
    for (size_t index = 0; index < kShardCount; ++index) {
      const auto assignment = get_assignment(record_, static_cast<ShardId>(index));
      EXPECT_GE(absl::c_count(assignment.incoming, NodeId{}), 2);
      for (RegionIndex region = 0; region < kReplicaCount; ++region) {
        if (!assignment.is_moving(region) || observation_.down_ids.contains(assignment.incoming[region])) continue;
        observation_.ready_moves[{static_cast<ShardId>(index), assignment.incoming[region]}] =
            assignment.move_counts[region];
        if (!observation_.down_ids.empty()) continue;
        EXPECT_LE(++move_counts[assignment.placement[region]], kMaxMovesPerNode);
        EXPECT_LE(++move_counts[assignment.incoming[region]], kMaxMovesPerNode);
      }
    }
    return record_.SerializeAsString() != previous_bytes;
  }

  // Returns the number of moves. Departed members go down.
  size_t settle_cluster() {
    size_t move_count = 0;
    for (int step_count = 0; run_step(); ++step_count) {
      if (step_count == 1000) throw std::runtime_error("the record does not settle");
      move_count += observation_.ready_moves.size();
      for (const Member& member : record_.members()) {
        if (member.state() == Member::DEPARTED) observation_.down_ids.insert(NodeId{member.node_id()});
      }
    }
    return move_count;
  }

  // Returns the distinct numbers of replicas on active members.
  [[nodiscard]] std::set<int> list_replica_counts() const {
    std::set<int> counts;
    for (const Member& member : record_.members()) {
      if (member.state() != Member::ACTIVE) continue;
      counts.insert(static_cast<int>(absl::c_count_if(record_.shards(), [&](const ShardPlacement& shard) {
        return absl::c_linear_search(shard.node_ids(), member.node_id());
      })));
    }
    return counts;
  }

  ClusterRecord record_;
  ClusterObservation observation_;
};

// K1741. Each region has a node with all of the data, and an empty one.
TEST_F(RebalanceTest, ReplacementNeedsSpaceForTheStoreOfItsSource) {
  constexpr double kStoreBytes = 100e9;
  create_cluster(6, 1);
  ASSERT_EQ(change_members(record_, {NodeId{7}}, {NodeId{1}}), absl::OkStatus());
  const auto check_space = [this](double free_bytes) {
    std::map<NodeId, DiskUsage> usages{{NodeId{7}, {0, free_bytes}}};
    for (uint32_t id = 1; id <= 6; ++id) usages[NodeId{id}] = {id <= 3 ? kStoreBytes : 0, 10 * kStoreBytes};
    return check_target_space(
        record_, {NodeId{1}}, [](NodeId /*node_id*/) { return true; }, usages);
  };
  EXPECT_THAT(std::string(check_space(0.6 * kStoreBytes).message()), HasSubstr("node 7 would receive"));
  EXPECT_EQ(check_space(1.1 * kStoreBytes), absl::OkStatus());
}

// F65.
TEST_F(RebalanceTest, LastKnownNodeOfARegionStaysUntilDriversKnowItsSuccessor) {
  for (const uint32_t founder_count : {3, 6}) {
    create_cluster(founder_count, 1);
    observation_ = {};
    AnnouncementTracker tracker;
    MonotonicTime now;
    MonotonicTime last_move_time;
    const auto is_live = [](NodeId /*node_id*/) { return true; };
    tracker.observe_record(record_, is_live, now);
    ASSERT_TRUE(change_members(record_, {NodeId{founder_count + 1}}, {NodeId{1}}).ok());
    for (; find_member(record_, NodeId{1})->state() != Member::DEPARTED; now += std::chrono::seconds(1)) {
      ASSERT_LT(now, MonotonicTime(std::chrono::minutes(10)));
      if (count_running_moves(record_) > 0) last_move_time = now;
      tracker.observe_record(record_, is_live, now);
      observation_.unannounced_ids = tracker.list_unannounced_members();
      run_step();
    }
    EXPECT_EQ(now - last_move_time > AnnouncementTracker::kDriverRefreshTime, founder_count == 3);
  }
}

TEST_F(RebalanceTest, GrowsAndShrinksWithFewestMoves) {
  create_cluster(9, 9);
  EXPECT_FALSE(run_step());
  ASSERT_TRUE(change_members(record_, make_id_range(10, 18), {}).ok());
  // Of each region's 256 replicas, the three founders keep 43 each.
  EXPECT_EQ(settle_cluster(), 3 * 127);
  EXPECT_THAT(list_replica_counts(), ElementsAre(42, 43));
  ASSERT_TRUE(change_members(record_, {}, make_id_range(1, 9)).ok());
  EXPECT_EQ(settle_cluster(), 3 * 129);
  EXPECT_THAT(list_replica_counts(), ElementsAre(85, 86));
  EXPECT_EQ(record_.members_size(), 9);
  EXPECT_EQ(make_node_ids(record_.time_servers().node_ids()), make_id_range(10, 18));
}

TEST_F(RebalanceTest, GrowsToThreeHundredNodes) {
  create_cluster(30, 270);
  ASSERT_TRUE(change_members(record_, make_id_range(31, 300), {}).ok());
  EXPECT_EQ(settle_cluster(), 3 * (256 - 10 * 3));
  EXPECT_THAT(list_replica_counts(), ElementsAre(2, 3));
}

TEST_F(RebalanceTest, SpareTakesOnlyReplicasOfExpiredMember) {
  create_cluster(9, 3);
  observation_.down_ids = {NodeId{2}};
  EXPECT_FALSE(run_step());
  expire_nodes({NodeId{2}});
  EXPECT_LE(settle_cluster(), 86);
  EXPECT_THAT(list_members(record_, 1, Member::ACTIVE), ElementsAre(NodeId{5}, NodeId{8}, NodeId{11}));
  EXPECT_THAT(std::string(register_member(record_, test::make_members(2).back()).message()), HasSubstr("was removed"));
  EXPECT_FALSE(change_members(record_, {NodeId{2}}, {}).ok());
}

TEST_F(RebalanceTest, OutageStartsNoCopy) {
  create_cluster(9, 3);
  expire_nodes({NodeId{1}, NodeId{4}});
  EXPECT_FALSE(run_step());
  create_cluster(3, 0);
  expire_nodes({NodeId{1}});
  EXPECT_FALSE(run_step());
}

// The members of the first region at these positions.
std::set<NodeId> make_east_ids(uint32_t first_position, uint32_t count) {
  std::set<NodeId> node_ids;
  for (uint32_t index = 0; index < count; ++index) node_ids.insert(NodeId{3 * (first_position + index) + 1});
  return node_ids;
}

TEST_F(RebalanceTest, LostRackIsReplaced) {
  record_ = test::make_record_with_racks(300, 20);
  std::set<NodeId> lost_ids = make_east_ids(0, 20);
  lost_ids.merge(make_east_ids(50, 8));
  expire_nodes(lost_ids);
  settle_cluster();
  EXPECT_EQ(list_members(record_, 0, Member::ACTIVE).size(), 72);
  for (const NodeId node_id : lost_ids) EXPECT_EQ(find_member(record_, node_id), nullptr);
}

TEST_F(RebalanceTest, OutageBeyondOneRackStartsNoCopy) {
  for (const auto& [rack_size, lost_count] : {std::pair(20, 29), {50, 100}, {100, 100}, {100, 11}}) {
    record_ = test::make_record_with_racks(300, rack_size);
    expire_nodes(make_east_ids(0, lost_count));
    EXPECT_EQ(settle_cluster(), 0) << "rack_size=" << rack_size << " lost_count=" << lost_count;
    EXPECT_EQ(list_members(record_, 0, Member::ACTIVE).size(), 100);
  }
}

TEST_F(RebalanceTest, LostRackIsReplacedOnlyAsFarAsItsReplicasFitTogether) {
  record_ = test::make_record_with_racks(24, 4);
  expire_nodes(make_east_ids(0, 4));
  // Each member has 32 replicas of one byte, so a removal adds 8 bytes to each of the four others.
  constexpr double kReservedBytes = 256 << 20;
  for (const NodeId node_id : make_east_ids(4, 4)) observation_.disk_usages[node_id] = {32, kReservedBytes + 20};
  for (int step_count = 0; step_count < 3; ++step_count) {
    apply_rebalance_step(record_, observation_, {.max_moves_per_node = 4});
    EXPECT_EQ(list_members(record_, 0, Member::LEAVING).size(), 2) << "step_count=" << step_count;
  }
}

TEST_F(RebalanceTest, ReportedRackIsRecordedFromFormat5) {
  create_cluster(3, 0);
  observation_.racks = {{NodeId{2}, "r7"}, {NodeId{99}, "r8"}};
  EXPECT_FALSE(run_step());
  record_.set_active_format(format::kFormat5);
  EXPECT_TRUE(run_step());
  EXPECT_EQ(find_member(record_, NodeId{2})->rack(), "r7");
}

TEST_F(RebalanceTest, ReplicaStaysWhileAnotherOfItsShardIsDown) {
  create_cluster(3, 1);
  observation_.down_ids = {NodeId{2}};
  ASSERT_TRUE(change_members(record_, {NodeId{4}}, {NodeId{1}}).ok());
  EXPECT_EQ(settle_cluster(), 0);
  EXPECT_EQ(find_member(record_, NodeId{1})->state(), Member::LEAVING);
}

TEST_F(RebalanceTest, RedirectsMoveOnlyAfterTargetIsRemoved) {
  create_cluster(3, 1);
  ASSERT_TRUE(change_members(record_, {NodeId{4}}, {}).ok());
  observation_.down_ids = {NodeId{4}};
  start_moves(record_, [](NodeId) { return true; }, {kMaxMovesPerNode});
  ASSERT_EQ(count_running_moves(record_), kMaxMovesPerNode / 2);
  EXPECT_FALSE(run_step());
  ASSERT_TRUE(change_members(record_, {}, {NodeId{4}}).ok());
  ASSERT_TRUE(run_step());
  EXPECT_NE(find_member(record_, NodeId{4}), nullptr) << "it may hold writes until the moves have finished";
  ASSERT_EQ(observation_.ready_moves.size(), kMaxMovesPerNode / 2);
  const auto [shard_id, target_id] = observation_.ready_moves.begin()->first;
  finish_move(record_, shard_id, target_id, /*move_count=*/0);
  EXPECT_EQ(count_running_moves(record_), kMaxMovesPerNode / 2) << "the report describes the replica before the move";
  settle_cluster();
  EXPECT_THAT(record_.removed_node_ids(), ElementsAre(4));
}

TEST(TimeServerSetTest, OneChangeAlsoReplacesServerThatFailsDuringItsPreparation) {
  ClusterRecord record = test::make_record(30);
  std::set<NodeId> failed_ids;
  const auto is_live = [&](NodeId node_id) { return !failed_ids.contains(node_id); };
  for (const int index : {0, 1}) {
    failed_ids.insert(NodeId{record.time_servers().node_ids(index)});
    *record.mutable_time_servers() = plan_time_servers(record, is_live, record.time_servers().epoch()).value();
  }
  EXPECT_FALSE(record.time_servers().is_joint());
  EXPECT_THAT(make_node_ids(record.time_servers().next_node_ids()),
              ::testing::AllOf(::testing::SizeIs(9), ::testing::Each(::testing::Truly(is_live))));
}

}  // namespace
}  // namespace tidemark::cluster
