#include "cluster/membership.h"

#include <gtest/gtest.h>

#include "format/release.h"
#include "simulation/network.h"
#include "support/cluster_records.h"

namespace tidemark::cluster {
namespace {

using namespace std::chrono_literals;

// Gossiping nodes on the reference WAN, with 2% of the messages lost.
class GossipCluster {
 public:
  struct Node {
    Node(GossipCluster& cluster, NodeId node_id, const ClusterRecord& record)
        : process(cluster.simulator),
          transport(cluster.network, node_id),
          membership({.node_id = node_id,
                      .scheduler = process,
                      .transport = transport,
                      .persist_record =
                          [this](std::string bytes, Task on_durable) {
                            stored_record = std::move(bytes);
                            process.schedule_task(5ms, std::move(on_durable));
                          },
                      .on_change = [&cluster] { ++cluster.change_count; },
                      .on_unsupported_format = [this](const absl::Status& status) { failure = status; },
                      .on_member_start = [this](NodeId id) { started_ids.insert(id); }},
                     record) {}

    simulation::Process process;
    simulation::NodeTransport transport;
    Membership membership;
    std::string stored_record;
    absl::Status failure;
    std::multiset<NodeId> started_ids;
  };

  // The nodes start in a scattered order within `start_duration`.
  explicit GossipCluster(uint32_t node_count, Duration start_duration = {})
      : record(test::make_record(node_count)), nodes(node_count) {
    network.faults.loss_probability = 0.02;
    for (size_t index = 0; index < node_count; ++index) {
      if (start_duration == Duration{}) {
        start_node(index);
        continue;
      }
      start_node(index * 7 % node_count);
      simulator.run_for(start_duration / node_count);
    }
    simulator.run_for(10s);
  }

  void start_node(size_t index) {
    nodes[index] = std::make_unique<Node>(*this, NodeId(index + 1), record);
    network.set_receiver(NodeId(index + 1), [this, index](NodeId sender_id, const Route&, const std::string& message) {
      received_bytes += message.size();
      contacts.emplace(std::minmax({sender_id, NodeId(index + 1)}));
      if (index == 0) first_node_contact_ids.insert(sender_id);
      nodes[index]->membership.handle_message(sender_id, message);
    });
    nodes[index]->membership.start_gossip();
  }

  void stop_node(size_t index) {
    network.set_receiver(NodeId(index + 1), nullptr);
    nodes[index].reset();
  }

  // Whether every running node knows exactly which nodes run.
  [[nodiscard]] bool is_liveness_exact() const {
    for (const auto& node : nodes) {
      for (size_t index = 0; node != nullptr && index < nodes.size(); ++index) {
        if (node->membership.is_live(NodeId(index + 1)) != (nodes[index] != nullptr)) return false;
      }
    }
    return true;
  }

  bool wait_for_exact_liveness(Duration timeout) {
    return simulator.run_until([this] { return is_liveness_exact(); }, timeout);
  }

  void cut_off_last_region() {
    for (uint32_t inside = 3; inside <= nodes.size(); inside += 3) {
      for (uint32_t outside = 1; outside <= nodes.size(); ++outside) {
        network.set_blocked(NodeId{inside}, NodeId{outside}, outside % 3 != 0);
        network.set_blocked(NodeId{outside}, NodeId{inside}, outside % 3 != 0);
      }
    }
  }

  simulation::Simulator simulator{1};
  simulation::Network network{simulator, /*has_wan_delay=*/true};
  const ClusterRecord record;
  std::vector<std::unique_ptr<Node>> nodes;
  size_t change_count = 0;
  size_t received_bytes = 0;
  std::set<NodeId> first_node_contact_ids;
  std::set<std::pair<NodeId, NodeId>> contacts;  // Each needs a connection.
};

TEST(MembershipTest, LossCausesNoFalseFailureAndTrafficPerNodeIsConstant) {
  std::vector<size_t> bytes_per_node;
  for (const uint32_t node_count : {30, 300}) {
    GossipCluster cluster(node_count);
    cluster.received_bytes = 0;
    cluster.simulator.run_for(120s);
    EXPECT_EQ(cluster.change_count, 0);
    bytes_per_node.push_back(cluster.received_bytes / node_count);
  }
  EXPECT_LT(bytes_per_node[1], bytes_per_node[0] * 3 / 2);
}

TEST(MembershipTest, EveryNodeDetectsFailureAndReturn) {
  for (const uint32_t node_count : {3, 9, 300}) {
    GossipCluster cluster(node_count);
    cluster.stop_node(1);
    EXPECT_TRUE(cluster.wait_for_exact_liveness(30s)) << node_count;
    cluster.start_node(1);
    EXPECT_TRUE(cluster.wait_for_exact_liveness(15s)) << node_count;
  }
}

TEST(MembershipTest, WitnessesConfirmOnlyFailureThatTheyObserve) {
  for (const uint32_t node_count : {3, 9, 30}) {
    GossipCluster cluster(node_count);
    Membership& coordinator = cluster.nodes[0]->membership;
    coordinator.set_polls_witnesses(true);
    cluster.network.set_blocked(NodeId{2}, NodeId{1}, true);
    cluster.simulator.run_for(120s);
    ASSERT_FALSE(coordinator.is_live(NodeId{2}));
    cluster.stop_node(1);
    const auto is_expired = [&] { return coordinator.get_confirmed_downtime(NodeId{2}) >= 60s; };
    EXPECT_FALSE(cluster.simulator.run_until(is_expired, 40s)) << node_count;
    EXPECT_TRUE(cluster.simulator.run_until(is_expired, 50s)) << node_count;
  }
}

TEST(MembershipTest, DetectsLossOfConsecutiveThirdOfNodes) {
  GossipCluster cluster(150);
  for (size_t index = 50; index < 100; ++index) cluster.stop_node(index);
  EXPECT_TRUE(cluster.wait_for_exact_liveness(90s));
  for (size_t index = 50; index < 100; ++index) cluster.start_node(index);
  EXPECT_TRUE(cluster.wait_for_exact_liveness(15s));
}

TEST(MembershipTest, RecoversAfterPartition) {
  GossipCluster cluster(30);
  cluster.cut_off_last_region();
  cluster.simulator.run_for(60s);
  EXPECT_FALSE(cluster.nodes[0]->membership.is_live(NodeId{30}));
  cluster.network.unblock_all();
  EXPECT_TRUE(cluster.wait_for_exact_liveness(15s));
}

// Each new contact costs a TLS handshake.
TEST(MembershipTest, HealedPartitionCausesFewNewContactsPerSecond) {
  GossipCluster cluster(300);
  cluster.cut_off_last_region();
  cluster.simulator.run_for(35s);
  EXPECT_FALSE(cluster.nodes[0]->membership.is_live(NodeId{150}));
  cluster.network.unblock_all();
  cluster.first_node_contact_ids.clear();
  for (int second = 0; second < 15; ++second) {
    const size_t previous_count = cluster.first_node_contact_ids.size();
    cluster.simulator.run_for(1s);
    EXPECT_LT(cluster.first_node_contact_ids.size() - previous_count, 45) << "second " << second;
  }
  EXPECT_TRUE(cluster.is_liveness_exact());
}

// K831.
TEST(MembershipTest, HealedPartitionConnectsFewPairs) {
  GossipCluster cluster(300);
  cluster.stop_node(149);
  cluster.simulator.run_for(60s);
  cluster.cut_off_last_region();
  cluster.simulator.run_for(60s);
  cluster.network.unblock_all();
  cluster.contacts.clear();
  for (int step = 0; step < 150; ++step) {
    cluster.simulator.run_for(100ms);
    for (const auto& node : cluster.nodes) ASSERT_TRUE(node == nullptr || !node->membership.is_live(NodeId{150}));
  }
  EXPECT_TRUE(cluster.is_liveness_exact());
  EXPECT_LT(cluster.contacts.size(), 10'000);
}

TEST(MembershipTest, RestartedMemberDoesNotShowItsRegionAsLive) {
  GossipCluster cluster(150);
  cluster.simulator.run_for(60s);
  for (size_t index = 2; index < 150; index += 3) cluster.stop_node(index);
  ASSERT_TRUE(cluster.wait_for_exact_liveness(90s));
  cluster.start_node(2);
  for (int step = 0; step < 300; ++step) {
    cluster.simulator.run_for(100ms);
    for (size_t index = 0; index < 150; index += 3) ASSERT_FALSE(cluster.nodes[index]->membership.is_live(NodeId{150}));
  }
}

TEST(MembershipTest, ContactsOfColdStartGrowLinearly) {
  for (const uint32_t node_count : {150, 300, 600}) {
    const GossipCluster cluster(node_count, node_count * 50ms);
    EXPECT_TRUE(cluster.is_liveness_exact()) << node_count;
    EXPECT_LT(cluster.contacts.size(), 8 * node_count);
  }
}

TEST(MembershipTest, EveryNodeDetectsMemberThatNeverStarts) {
  GossipCluster cluster(300);
  for (size_t index = 0; index < 300; ++index) cluster.stop_node(index);
  for (size_t index = 1; index < 300; ++index) cluster.start_node(index);
  EXPECT_TRUE(cluster.wait_for_exact_liveness(60s));
}

TEST(MembershipTest, SimultaneousStartNoticesReachEveryNodeOnce) {
  GossipCluster cluster(90);
  cluster.network.faults.loss_probability = 0;
  std::multiset<NodeId> expected_ids;
  for (size_t index = 0; index < 90; ++index) {
    cluster.nodes[index]->membership.announce_start();
    expected_ids.insert(NodeId(index + 1));
  }
  cluster.simulator.run_for(5s);
  for (const auto& node : cluster.nodes) ASSERT_EQ(node->started_ids, expected_ids);
}

TEST(MembershipTest, SpreadsAndPersistsNewestRecord) {
  GossipCluster cluster(300);
  ClusterRecord record = cluster.record;
  record.set_revision(3);
  cluster.nodes[17]->membership.adopt_record(record);
  ClusterRecord older = cluster.record;
  older.set_revision(2);
  cluster.nodes[200]->membership.adopt_record(older);
  cluster.simulator.run_for(5s);
  for (const auto& node : cluster.nodes) {
    ASSERT_EQ(node->membership.get_record().revision(), 3);
    ASSERT_EQ(node->stored_record, record.SerializeAsString());
  }
}

TEST(MembershipTest, ReportsUnsupportedFormatWithoutPersistingIt) {
  GossipCluster cluster(3);
  GossipMessage gossip;
  gossip.set_cluster_id(cluster.record.cluster_id());
  *gossip.mutable_record() = cluster.record;
  gossip.mutable_record()->set_revision(2);
  gossip.mutable_record()->set_active_format(format::kNewestFormat + 1);
  cluster.nodes[0]->membership.handle_message(NodeId{2}, gossip.SerializeAsString());
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.nodes[0]->failure));
  EXPECT_EQ(cluster.nodes[0]->stored_record, "");
}

}  // namespace
}  // namespace tidemark::cluster
