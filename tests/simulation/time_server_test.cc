#include <gmock/gmock.h>

#include "cluster/time_server_set.h"
#include "simulation/membership_node.h"
#include "simulation/scenario.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint32_t kNodeCount = 30;
constexpr RegionIndex kCutOffRegion = 2;
// The longest interval between two connection attempts of a link that is down.
constexpr Duration kMaxRedialDelay = milliseconds(2400);

// Runs the production gossip and ServerReplacer on every node.
class TimeServerTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit TimeServerTest(uint32_t node_count = kNodeCount) : node_count_(node_count) {}

  void SetUp() override {
    cluster_.assignments = make_assignments(record_, cluster_.options.shard_count);
    for (const auto& node : cluster_.nodes) {
      node->get_disk().record = record_;
      node->get_disk().assignments = cluster_.assignments;
      node->boot_listeners.emplace_back([this](Node& booted) {
        booted.get_boot()->attachments.push_back(std::make_shared<MembershipNode>(
            cluster_, booted, cluster::RebalanceOptions{}, [this](const cluster::ClusterRecord& record) {
              if (record.revision() > record_.revision()) record_ = record;
            }));
      });
    }
    cluster_.start_nodes();
    simulator_.run_for(seconds(20));
  }

  // Each pair of nodes changes at its own time, within `max_delay`.
  void set_region_cut_off(bool is_cut_off, Duration max_delay) {
    for (const auto& inside : cluster_.nodes) {
      for (const auto& outside : cluster_.nodes) {
        const NodeId inside_id = inside->get_id();
        const NodeId outside_id = outside->get_id();
        if (get_region(inside_id) != kCutOffRegion || get_region(outside_id) == kCutOffRegion) continue;
        simulator_.schedule_event(simulator_.draw_duration({}, max_delay), [=, this] {
          cluster_.network.set_blocked(inside_id, outside_id, is_cut_off);
          cluster_.network.set_blocked(outside_id, inside_id, is_cut_off);
        });
      }
    }
  }

  [[nodiscard]] std::vector<NodeId> list_servers() const { return cluster::list_time_servers(record_.time_servers()); }

  const uint32_t node_count_;
  Simulator simulator_{GetParam()};
  Cluster cluster_{simulator_, {.node_count = node_count_, .has_rebalancer = true}};
  cluster::ClusterRecord record_ = test::make_record(node_count_);  // The latest one that any node has stored.
};

TEST_P(TimeServerTest, HealedPartitionReplacesNoServerButALaterFailureDoes) {
  const std::vector<NodeId> server_ids = list_servers();
  set_region_cut_off(true, milliseconds(1));
  simulator_.run_for(seconds(30));
  const uint64_t epoch = record_.time_servers().epoch();
  set_region_cut_off(false, kMaxRedialDelay);
  simulator_.run_for(seconds(15));
  EXPECT_EQ(record_.time_servers().epoch(), epoch);
  ASSERT_EQ(list_servers(), server_ids);

  const NodeId failed_id = server_ids.back();
  cluster_.get_node(failed_id).crash_node(true);
  simulator_.run_for(seconds(10));
  EXPECT_THAT(list_servers(),
              testing::AllOf(testing::SizeIs(server_ids.size()), testing::Not(testing::Contains(failed_id))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TimeServerTest, testing::Range<uint64_t>(1, 13));

// With six members per region, the only successors of a region's three servers are their predecessors.
class RepeatedServerFailureTest : public TimeServerTest {
 protected:
  RepeatedServerFailureTest() : TimeServerTest(/*node_count=*/18) {}

  [[nodiscard]] std::vector<NodeId> list_region_servers() const {
    std::vector<NodeId> server_ids = list_servers();
    std::erase_if(server_ids, [](NodeId node_id) { return get_region(node_id) != kCutOffRegion; });
    return server_ids;
  }

  void set_nodes_isolated(const std::vector<NodeId>& node_ids, bool is_isolated) {
    for (const NodeId node_id : node_ids) {
      for (const auto& peer : cluster_.nodes) {
        if (peer->get_id() == node_id) continue;
        cluster_.network.set_blocked(node_id, peer->get_id(), is_isolated);
        cluster_.network.set_blocked(peer->get_id(), node_id, is_isolated);
      }
    }
  }

  // Returns the time until none of `node_ids` is a time server, or 20 s if one remains.
  Duration wait_for_replacement(const std::vector<NodeId>& node_ids) {
    constexpr Duration kCheckInterval = milliseconds(100);
    const auto is_server = [this](NodeId node_id) { return std::ranges::binary_search(list_servers(), node_id); };
    Duration elapsed_time{};
    for (; elapsed_time < seconds(20) && std::ranges::any_of(node_ids, is_server); elapsed_time += kCheckInterval) {
      simulator_.run_for(kCheckInterval);
    }
    return elapsed_time;
  }
};

// K1493.
TEST_P(RepeatedServerFailureTest, RecoveredServersReplaceTheirSuccessorsWithoutDelay) {
  const std::vector<NodeId> former_ids = list_region_servers();
  set_nodes_isolated(former_ids, true);
  ASSERT_LT(wait_for_replacement(former_ids), seconds(10));
  simulator_.run_for(seconds(1));
  set_nodes_isolated(former_ids, false);
  simulator_.run_for(seconds(8));

  const std::vector<NodeId> successor_ids = list_region_servers();
  set_nodes_isolated(successor_ids, true);
  EXPECT_LT(wait_for_replacement(successor_ids) / milliseconds(1), 8000);
  EXPECT_EQ(list_region_servers(), former_ids);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedServerFailureTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace tidemark::simulation
