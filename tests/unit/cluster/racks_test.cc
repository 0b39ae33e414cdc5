#include "cluster/racks.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/time_server_set.h"
#include "support/cluster_records.h"

namespace tidemark::cluster {
namespace {

using testing::ElementsAre;

bool is_always_live(NodeId /*node_id*/) { return true; }

std::multiset<std::string> list_racks(const ClusterRecord& record, const std::vector<NodeId>& node_ids) {
  std::multiset<std::string> racks;
  for (const NodeId node_id : node_ids) {
    const Member& member = *find_member(record, node_id);
    if (member.region() == 0) racks.insert(member.rack());
  }
  return racks;
}

// Returns the number of epochs, or 10 if the servers do not settle.
int settle_time_servers(ClusterRecord& record, const LivenessView& is_live) {
  int epoch_count = 0;
  for (; epoch_count < 10; ++epoch_count) {
    const std::optional<TimeServerSet> servers = plan_time_servers(record, is_live, record.time_servers().epoch());
    if (!servers) break;
    *record.mutable_time_servers() = *servers;
  }
  return epoch_count;
}

TEST(RacksTest, NeighborsWithoutRacksAreTheNextMembersById) {
  ClusterRecord record = test::make_record(15);
  set_member_state(record, NodeId{4}, Member::SPARE);
  EXPECT_THAT(list_neighbors(record, NodeId{13}, 2), ElementsAre(NodeId{1}, NodeId{7}));
  EXPECT_THAT(list_neighbors(record, NodeId{4}, 2), ElementsAre(NodeId{7}, NodeId{10}));
  EXPECT_THAT(list_neighbors(test::make_record(3), NodeId{1}, 2), ElementsAre());
  EXPECT_THAT(list_neighbors(record, NodeId{99}, 2), ElementsAre());
}

TEST(RacksTest, NeighborsAreInOtherRacksAndEquallyLoaded) {
  for (const uint32_t rack_size : {10, 25, 50}) {
    const ClusterRecord record = test::make_record_with_racks(300, rack_size);
    std::map<NodeId, int> use_counts;
    for (const NodeId node_id : list_members(record, 0, Member::ACTIVE)) {
      const std::vector<NodeId> neighbor_ids = list_neighbors(record, node_id, 2);
      const std::multiset<std::string> racks = list_racks(record, neighbor_ids);
      ASSERT_EQ(racks.size(), 2);
      EXPECT_FALSE(racks.contains(find_member(record, node_id)->rack()));
      EXPECT_EQ(racks.count(*racks.begin()), rack_size == 50 ? 2 : 1);
      for (const NodeId neighbor_id : neighbor_ids) ++use_counts[neighbor_id];
    }
    EXPECT_THAT(use_counts, testing::Each(testing::Pair(testing::_, 2))) << "rack_size=" << rack_size;
  }
}

TEST(RacksTest, TimeServersSpreadOverRacksInOneChange) {
  ClusterRecord record = test::make_record_with_racks(90, 10);
  EXPECT_TRUE(is_spreading_change(record, is_always_live));
  EXPECT_FALSE(is_spreading_change(record, [](NodeId node_id) { return node_id != NodeId{1}; }));
  EXPECT_EQ(settle_time_servers(record, is_always_live), 3);
  EXPECT_THAT(list_racks(record, list_time_servers(record.time_servers())), ElementsAre("r0", "r1", "r2"));
}

TEST(RacksTest, SuccessorStaysInItsRackUnlessSeveralMembersHaveFailed) {
  ClusterRecord record = test::make_record_with_racks(90, 10);
  settle_time_servers(record, is_always_live);
  std::set<NodeId> down_ids = {list_time_servers(record.time_servers()).front()};
  const auto is_live = [&](NodeId node_id) { return !down_ids.contains(node_id); };
  EXPECT_THAT(list_racks(record, select_time_servers(record, is_live)), ElementsAre("r0", "r1", "r2"));
  down_ids.insert(NodeId{28});
  EXPECT_THAT(list_racks(record, select_time_servers(record, is_live)), ElementsAre("r1", "r1", "r2"));
}

TEST(RacksTest, TimeServersSettleForAnyRacksAndFailures) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    ClusterRecord record = test::make_record_with_racks(9 + random() % 30, 1);
    std::set<NodeId> down_ids;
    for (Member& member : *record.mutable_members()) {
      member.set_rack(std::string(random() % 5, 'r'));
      if (member.node_id() > 9 && random() % 3 == 0) down_ids.insert(NodeId{member.node_id()});
    }
    EXPECT_LE(settle_time_servers(record, [&](NodeId node_id) { return !down_ids.contains(node_id); }), 3) << seed;
  }
}

}  // namespace
}  // namespace tidemark::cluster
