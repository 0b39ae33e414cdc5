// The write path of format 3, in virtual time. The simulated network adds up to 5% of jitter.
#include "simulation/scripted_cluster.h"
#include "simulation/slow_faults.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

class ParallelWriteTest : public ScriptedCluster {
 protected:
  ParallelWriteTest() = default;
  using ScriptedCluster::ScriptedCluster;

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->get_disk().record = test::make_record(cluster_.nodes.size());  // The clock needs neighbors too.
    }
    ScriptedCluster::SetUp();
    for (const uint32_t node_id : {1, 2, 3, 4, 5, 6}) {
      ASSERT_EQ(write_value(node_id, "key", "old").outcome, Outcome::kSuccess);
      ASSERT_EQ(read_value(node_id, "key", ReadLevel::kLocal).value, "old");
    }
  }

  // Writes through each node every 5 ms for 2 s, and returns the highest latency of `node_id`.
  Duration measure_worst_write(uint32_t node_id) {
    std::map<uint32_t, Duration> worst_latencies;
    for (int index = 0; index < 400; ++index) {
      for (const uint32_t writer_id : {1, 2, 3, 4, 5, 6}) {
        start_write(writer_id, "key", "value", [&, writer_id](const Answer& answer) {
          EXPECT_EQ(answer.outcome, Outcome::kSuccess)
              << "node " << writer_id << " at " << simulator_.get_time() / 1ms << " ms, after " << answer.latency / 1ms;
          worst_latencies[writer_id] = std::max(worst_latencies[writer_id], answer.latency);
        });
      }
      simulator_.run_for(5ms);
    }
    simulator_.run_for(2s);
    RecordProperty(fmt::format("write_us_{}", node_id), static_cast<int>(worst_latencies[node_id] / 1us));
    return worst_latencies[node_id];
  }

  // Reads `key` through `node_id` every 5 ms, while all running nodes write "key". Returns the highest latency.
  Duration measure_worst_read(uint32_t node_id, const std::string& key, ReadLevel level) {
    Duration worst_latency{};
    for (int index = 0; index < 400; ++index) {
      for (const uint32_t writer_id : {4, 5, 6}) start_write(writer_id, "key", "value", [](const Answer&) {});
      start_read(node_id, key, level, [&](const Answer& answer) {
        EXPECT_EQ(answer.outcome, Outcome::kSuccess);
        worst_latency = std::max(worst_latency, answer.latency);
      });
      simulator_.run_for(5ms);
    }
    simulator_.run_for(2s);
    RecordProperty(fmt::format("read_us_{}_{}", key, to_underlying(level)), static_cast<int>(worst_latency / 1us));
    return worst_latency;
  }

  // Node 1 sends the write and crashes before its own sync. Only `recipient_ids` receive the entry.
  void lose_tail(const std::vector<uint32_t>& recipient_ids) {
    for (const uint32_t peer_id : {2, 3}) {
      cluster_.network.set_blocked(NodeId{1}, NodeId{peer_id}, std::ranges::count(recipient_ids, peer_id) == 0);
    }
    start_write(1, "key", "new", [](const Answer&) {});
    simulator_.run_for(1ms);
    get_node(1).crash_node(false);
    simulator_.run_for(100ms);
    cluster_.network.unblock_all();
  }

  void expect_value_everywhere(const std::string& value) {
    check_convergence(cluster_);
    simulator_.run_for(2s);
    for (const uint32_t node_id : {1, 2, 3}) EXPECT_EQ(read_value(node_id, "key", ReadLevel::kLocal).value, value);
  }
};

// An acknowledgement covers all earlier entries, so a peer must not send one across a gap.
TEST_F(ParallelWriteTest, EntryAfterALostOneCommitsNeither) {
  size_t dropped_count = 0;
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    if (route.node_id == NodeId{1} || message.find("lost-key") == std::string::npos) return;
    message.clear();
    ++dropped_count;
  };
  std::vector<Outcome> outcomes;
  for (const char* key : {"lost-key", "next-key"})
    start_write(1, key, "new", [&](const Answer& answer) { outcomes.push_back(answer.outcome); });
  simulator_.run_for(180ms);  // Longer than a round trip to each peer.
  EXPECT_GE(dropped_count, 2);
  EXPECT_TRUE(outcomes.empty());

  cluster_.network.edit_message = nullptr;
  simulator_.run_for(1500ms);
  EXPECT_EQ(outcomes, std::vector(2, Outcome::kSuccess));
}

TEST_F(ParallelWriteTest, WriteWaitsForOneSync) {
  for (const uint32_t node_id : {1, 2, 3}) slow_down_disk(cluster_, NodeId{node_id}, 1ms);
  for (const auto& [node_id, round_trip] : {std::pair{1, 60ms}, {2, 60ms}, {3, 80ms}, {4, 60ms}}) {
    EXPECT_LT(measure_worst_write(node_id), round_trip * 1.05 + 3ms) << "node " << node_id;
  }
}

TEST_F(ParallelWriteTest, SlowDiskDelaysNoWrite) {
  slow_down_disk(cluster_, NodeId{1}, 400ms);
  for (const auto& [node_id, round_trip] : {std::pair{1, 80ms}, {2, 140ms}, {3, 140ms}, {4, 80ms}}) {
    EXPECT_LT(measure_worst_write(node_id), round_trip * 1.05 + 5ms) << "node " << node_id;
  }
}

TEST_F(ParallelWriteTest, StarvedOrJitteryPeerDelaysNoWrite) {
  starve_cpu(cluster_, NodeId{2}, 100ms);
  EXPECT_LT(measure_worst_write(1), 80ms * 1.05 + 5ms);
  starve_cpu(cluster_, NodeId{2});
  cluster_.network.set_jitter(NodeId{2}, 50ms);
  EXPECT_LT(measure_worst_write(4), 80ms * 1.05 + 5ms);
}

TEST_F(ParallelWriteTest, SlowDiskDelaysNoLocalRead) {
  slow_down_disk(cluster_, NodeId{1}, 400ms);
  EXPECT_LT(measure_worst_read(4, "key", ReadLevel::kRegional), 4ms);
  EXPECT_LT(measure_worst_read(4, "cold", ReadLevel::kStrong), 60ms * 1.1);
}

TEST_F(ParallelWriteTest, ReadWithoutHomeReplicaTakesOneRoundTrip) {
  get_node(1).set_paused(true);
  for (const ReadLevel level : {ReadLevel::kRegional, ReadLevel::kLocal, ReadLevel::kStrong}) {
    EXPECT_LT(measure_worst_read(4, "cold", level), 80ms * 1.05 + 5ms);
  }
  // The nearest replica also waits for its clock to pass the versions.
  EXPECT_LT(measure_worst_read(4, "key", ReadLevel::kLocal), 60ms + 40ms);
  // Its pending writes must first travel between the two remote replicas and back.
  EXPECT_LT(measure_worst_read(4, "key", ReadLevel::kRegional), (60ms + 140ms) * 1.1);
}

TEST_F(ParallelWriteTest, NodeWithoutWanLinksForwardsThroughNeighborUntilTheyReturn) {
  // Only a node that has held a replica is known as a neighbor.
  cluster_.start_move(kShardId, NodeId{4});
  check_convergence(cluster_);
  simulator_.run_for(5s);
  set_isolated(4, true);
  EXPECT_LT(measure_worst_write(4), 60ms + 355ms);  // The first second may cost as much as one lease.
  EXPECT_LT(measure_worst_write(4), 60ms * 1.1);
  EXPECT_LT(measure_worst_read(4, "key", ReadLevel::kRegional), 4ms);
  // The link to Europe returns first.
  cluster_.network.set_blocked(NodeId{4}, NodeId{3}, false);
  cluster_.network.set_blocked(NodeId{3}, NodeId{4}, false);
  EXPECT_LT(measure_worst_write(4), 80ms * 1.1);
  set_isolated(4, false);
  simulator_.run_for(2s);
  get_node(1).crash_node(false);
  EXPECT_LT(write_value(4, "key", "value").latency, 80ms * 1.1);  // The clock now depends on Europe.
}

class RackForwardingTest : public ParallelWriteTest {
 protected:
  RackForwardingTest() : ParallelWriteTest({.log = {.max_delay = 200us}}, /*node_count=*/9) {}
};

TEST_F(RackForwardingTest, RackWithoutWanLinksForwardsThroughAnotherRack) {
  for (const uint32_t node_id : {4, 7}) {
    cluster_.start_move(kShardId, NodeId{node_id});
    check_convergence(cluster_);
  }
  get_node(7).get_boot()->host->set_rack_members({NodeId{1}, NodeId{7}});
  for (int round = 0; round < 8; ++round) {
    simulator_.run_for(5s);
    for (const uint32_t node_id : {1, 7}) set_isolated(node_id, true);
    const Answer answer = read_value(7, "key", ReadLevel::kStrong);
    EXPECT_EQ(answer.value, "old");
    EXPECT_LT(answer.latency, 600ms) << "a neighbor has timed out in round " << round;
    for (const uint32_t node_id : {1, 7}) set_isolated(node_id, false);
  }
}

TEST_F(ParallelWriteTest, RelayDeliversEachRequestAtMostOnceWhileLinksFailAndReturn) {
  cluster_.start_move(kShardId, NodeId{4});
  check_convergence(cluster_);
  struct CountingService : replication::ShardService {
    void handle_call(replication::LocalReplica& /*replica*/, NodeId /*caller_id*/, std::string_view payload,
                     Callback<std::string> reply) override {
      EXPECT_TRUE(payloads.emplace(payload).second) << "duplicate of request " << payload;
      reply({});
    }
    std::set<std::string> payloads;
  } service;
  get_node(2).get_boot()->host->register_service(replication::ServiceId::kCatalog, service);
  constexpr int kRequestCount = 2400;
  for (int index = 0; index < kRequestCount; ++index) {
    set_isolated(4, index % 600 >= 300);
    start_write(4, "key", "value", [](const Answer&) {});
    get_node(4).get_boot()->host->call_replica(
        kShardId, {1, replication::ServiceId::kCatalog, std::to_string(index), 1s}, [](const auto&) {});
    simulator_.run_for(5ms);
  }
  EXPECT_GT(service.payloads.size(), kRequestCount * 3 / 4) << "half of the requests need the relay";
}

TEST_F(ParallelWriteTest, RestartedCoordinatorReadsWithoutProbingOtherRegions) {
  ASSERT_EQ(write_value(2, "key", "new").outcome, Outcome::kSuccess);
  ASSERT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "new");
  get_node(4).crash_node(false);
  get_node(4).start_node();
  simulator_.run_for(1s);
  const Answer answer = read_value(4, "key", ReadLevel::kLocal);
  EXPECT_EQ(answer.value, "new");
  EXPECT_LT(answer.latency, 1ms);
}

TEST_F(ParallelWriteTest, OriginRecoversAcknowledgedTailFromEitherPeer) {
  slow_down_disk(cluster_, NodeId{1}, 1000s);
  ASSERT_EQ(write_value(1, "key", "new").outcome, Outcome::kSuccess);
  get_node(1).get_files().crash_after(0);
  get_node(1).crash_node(false);
  get_node(2).crash_node(false);
  get_node(1).start_node();
  simulator_.run_for(6s);
  EXPECT_EQ(write_value(1, "other", "value").outcome, Outcome::kSuccess);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kLocal).value, "new");
  get_node(2).start_node();
  expect_value_everywhere("new");
}

TEST_F(ParallelWriteTest, EntryOfOnePeerIsInvisibleUntilTheOtherHasCopiedIt) {
  lose_tail({2});
  EXPECT_EQ(read_value(2, "key", ReadLevel::kLocal).value, "old");
  simulator_.run_for(2s);
  EXPECT_EQ(read_value(2, "key", ReadLevel::kLocal).value, "new");
  get_node(1).start_node();
  expect_value_everywhere("new");
}

TEST_F(ParallelWriteTest, EntryThatOriginHasSkippedNeverAppears) {
  lose_tail({2});
  get_node(2).set_paused(true);
  get_node(1).start_node();
  simulator_.run_for(6s);
  ASSERT_EQ(write_value(1, "other", "value").outcome, Outcome::kSuccess);
  get_node(2).set_paused(false);
  expect_value_everywhere("old");
}

TEST_F(ParallelWriteTest, FencedPeerRefusesOffer) {
  lose_tail({2});
  for (const uint32_t peer_id : {1, 3}) cluster_.network.set_blocked(NodeId{2}, NodeId{peer_id}, true);
  // Node 1 recovers its tail from node 3 and logs the jump, which reaches no peer.
  cluster_.network.drops_appends_from = NodeId{1};
  get_node(1).start_node();
  simulator_.run_for(6s);
  cluster_.network.unblock_all();
  simulator_.run_for(3s);
  EXPECT_EQ(read_value(3, "key", ReadLevel::kLocal).value, "old");
  cluster_.network.drops_appends_from = {};
  expect_value_everywhere("old");
}

// No message carries the disk's position after the sync, so no peer can tell that the copy is old.
TEST_F(ParallelWriteTest, OriginOnUnrecognizedOldDiskTakesTailFromBothPeers) {
  simulator_.run_for(60s);
  Disk copy = get_node(1).copy_disk();
  cluster_.network.set_blocked(NodeId{1}, NodeId{3}, true);
  cluster_.network.blocks_bulk_channel_to = NodeId{3};
  start_write(1, "key", "new", [](const Answer& answer) { EXPECT_EQ(answer.outcome, Outcome::kSuccess); });
  simulator_.run_for(90ms);
  get_node(1).crash_node(true);
  get_node(1).restore_disk(std::move(copy));
  cluster_.network.unblock_all();
  get_node(1).start_node();
  simulator_.run_for(8s);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kStrong).value, "new");
  EXPECT_EQ(get_node(2).get_boot()->host->get_copy_reports().at(0).fork_counts(1), 0);
}

TEST_F(ParallelWriteTest, RebuiltOriginTakesUnconfirmedEntry) {
  cluster_.network.set_blocked(NodeId{2}, NodeId{3}, true);
  lose_tail({2});
  cluster_.network.set_blocked(NodeId{2}, NodeId{3}, true);
  get_node(1).erase_disk();
  get_node(1).start_node();
  simulator_.run_for(8s);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kLocal).value, "new");
}

}  // namespace
}  // namespace tidemark::simulation
