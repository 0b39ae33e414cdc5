#include "server/admin/cluster_status.h"

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include "server/admin/status_page.h"
#include "server/status/applied_history.h"
#include "server/status/diagnosis.h"
#include "server/status/traffic.h"
#include "server/status/traffic_timeline.h"
#include "support/cluster_records.h"

namespace tidemark::server {
namespace {

using testing::HasSubstr;

// The reports of healthy nodes, which a test then changes.
struct Reports {
  explicit Reports(uint32_t node_count) : record(test::make_record(node_count)) {
    for (uint32_t node_id = 1; node_id <= node_count; ++node_id) {
      NodeReport& report = *reports.emplace_back(NodeReport{});
      report.set_node_id(node_id);
      report.set_release("0.1");
      report.set_newest_format(1);
      report.set_active_format(1);
      report.mutable_traffic()->set_request_count(1000);
      report.set_clock_uncertainty_micros(60'000);
    }
    for (int shard = 0; shard < record.shards_size(); ++shard) {
      for (const uint32_t node_id : record.shards(shard).node_ids()) {
        ReplicaReport& replica = *reports[node_id - 1]->add_replicas();
        replica.set_shard(shard);
        replica.set_is_voting(true);
      }
    }
  }

  void set_down(uint32_t node_id) { reports[node_id - 1] = absl::UnavailableError("no response"); }

  void cut_link(uint32_t observer_id, uint32_t other_id) {
    LinkReport& link = *reports[observer_id - 1]->add_links();
    link.set_node_id(other_id);
    link.set_is_down(true);
  }

  // Sets what the observer's replica of shard 0 knows of the other regions' replicas.
  void set_peer_lags(uint32_t observer_id, const std::vector<int32_t>& lags_millis) {
    reports[observer_id - 1]->mutable_replicas(0)->mutable_peer_lag_millis()->Assign(lags_millis.begin(),
                                                                                     lags_millis.end());
  }

  void set_upgraded(uint32_t node_id) {
    reports[node_id - 1]->set_newest_format(2);
    reports[node_id - 1]->set_is_rollback_possible(true);
  }

  [[nodiscard]] ClusterStatus get_status() const { return summarize_cluster(record, NodeId{1}, reports); }

  cluster::ClusterRecord record;
  std::vector<absl::StatusOr<NodeReport>> reports;
};

TEST(ClusterStatusTest, CountsToleratedFailures) {
  Reports cluster(9);
  EXPECT_EQ(cluster.get_status().tolerated_failure_count(), 1);
  cluster.set_down(1);
  EXPECT_EQ(cluster.get_status().tolerated_failure_count(), 0);
  EXPECT_EQ(cluster.get_status().degraded_shard_count(), 86);
  cluster.set_down(2);
  EXPECT_EQ(cluster.get_status().tolerated_failure_count(), -1);
  EXPECT_GT(cluster.get_status().unavailable_shard_count(), 0);
}

TEST(ClusterStatusTest, NodeCanStopOnlyIfItsShardsKeepTwoCurrentReplicas) {
  Reports cluster(9);
  cluster.set_down(1);
  EXPECT_TRUE(cluster.get_status().nodes(0).can_stop());
  EXPECT_TRUE(cluster.get_status().nodes(3).can_stop());
  EXPECT_THAT(cluster.get_status().nodes(1).stop_blocker(), HasSubstr("node 1, which is down"));

  Reports lagging(3);
  lagging.reports[2]->mutable_replicas(7)->set_lag_millis(60'000);
  EXPECT_THAT(lagging.get_status().nodes(0).stop_blocker(), HasSubstr("shard 7 also depends on node 3"));
  EXPECT_TRUE(lagging.get_status().nodes(2).can_stop());
}

TEST(ClusterStatusTest, NodeCannotStopIfTimeServersWouldLoseMajority) {
  Reports cluster(300);
  for (const uint32_t node_id : {1, 4, 7, 2}) cluster.set_down(node_id);
  const ClusterStatus status = cluster.get_status();
  for (const int node_id : {3, 5, 6, 8, 9}) EXPECT_FALSE(status.nodes(node_id - 1).can_stop());
  EXPECT_TRUE(status.nodes(9).can_stop());
}

TEST(ClusterStatusTest, FailingTimeServerCountsTowardNoMajority) {
  Reports cluster(3);
  cluster.reports[2]->set_is_time_service_failing(true);
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.health(), kDegraded);
  EXPECT_THAT(status.problems(), testing::ElementsAre(HasSubstr("Failing time server: node 3")));
  EXPECT_FALSE(status.nodes(1).can_stop());
  EXPECT_TRUE(status.nodes(2).can_stop());
}

TEST(ClusterStatusTest, DownLinkBetweenTimeServersDegradesCluster) {
  Reports cluster(6);
  cluster.reports[0]->add_silent_node_ids(4);
  EXPECT_EQ(cluster.get_status().health(), kDegraded);
  EXPECT_THAT(cluster.get_status().problems(), testing::ElementsAre(HasSubstr("nodes 1-4")));
}

TEST(ClusterStatusTest, IsolatedNodeDoesNotVote) {
  Reports cluster(3);
  cluster.reports[0]->add_silent_node_ids(2);
  cluster.reports[0]->add_silent_node_ids(3);
  cluster.reports[1]->add_silent_node_ids(1);
  cluster.reports[2]->add_silent_node_ids(1);
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.nodes(0).state(), kIsolatedState);
  EXPECT_EQ(status.nodes(1).state(), kServingState);
  EXPECT_EQ(status.degraded_shard_count(), kShardCount);
}

TEST(ClusterStatusTest, CutBetweenTwoRegionsMakesTheThirdIndispensable) {
  Reports cluster(3);
  cluster.cut_link(1, 2);
  cluster.reports[0]->add_links()->set_node_id(3);
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.health(), kDegraded);
  EXPECT_THAT(status.problems(), testing::ElementsAre(HasSubstr("nodes 1-2")));
  EXPECT_THAT(status.nodes(2).stop_blocker(), HasSubstr("nodes 1 and 2, which cannot reach each other"));
  EXPECT_TRUE(status.nodes(0).can_stop());
  cluster.set_down(3);
  EXPECT_EQ(cluster.get_status().unavailable_shard_count(), kShardCount);
}

TEST(ClusterStatusTest, ReplicaWithFullDiskCompletesNoQuorum) {
  Reports cluster(3);
  cluster.reports[0]->set_is_log_overloaded(true);
  EXPECT_EQ(cluster.get_status().health(), kDegraded);
  EXPECT_FALSE(cluster.get_status().nodes(1).can_stop());
}

TEST(ClusterStatusTest, FailuresSetTheHealthAndPermitStoppingOnlyTheirNode) {
  Reports cluster(3);
  for (const auto& [count, health] : {std::pair(10, kHealthy), {100, kDegraded}, {900, kUnavailable}}) {
    (*cluster.reports[1]->mutable_traffic()->mutable_failure_counts())["write_timeout"] = count;
    const ClusterStatus status = cluster.get_status();
    EXPECT_EQ(status.health(), health);
    EXPECT_EQ(status.nodes(0).can_stop(), status.health() == kHealthy);
    EXPECT_TRUE(status.nodes(1).can_stop());
  }
}

TEST(ClusterStatusTest, SlowDiskAndRefusedConnectionsDegradeTheHealth) {
  Reports cluster(9);
  TrafficCounts& traffic = *cluster.reports[4]->mutable_traffic();
  traffic.set_sync_count(10);
  traffic.set_sync_micros(5'000'000);
  EXPECT_THAT(cluster.get_status().summary(), HasSubstr("Degraded: node 5 has a slow disk, whose syncs take 500 ms"));
  traffic.clear_sync_micros();
  traffic.set_connection_refusal_count(1);
  EXPECT_THAT(cluster.get_status().summary(), HasSubstr("Degraded: node 5 refuses connections"));
}

// F44. Node 12 is no time server, and shares shard 3 with nodes 10 and 11.
TEST(ClusterStatusTest, NodeCannotStopBesideSlowDisk) {
  for (const bool is_idle : {false, true}) {
    Reports cluster(12);
    NodeReport& report = *cluster.reports[11];
    if (is_idle) {
      report.set_probe_sync_millis(1000);
    } else {
      report.mutable_traffic()->set_sync_count(5);
      report.mutable_traffic()->set_sync_micros(5'000'000);
    }
    const ClusterStatus status = cluster.get_status();
    EXPECT_THAT(status.summary(), HasSubstr("node 12 has a slow disk, whose syncs take 1000 ms. One more failure"));
    EXPECT_EQ(status.degraded_shard_count(), kShardCount / 4);
    EXPECT_THAT(status.nodes(9).stop_blocker(), HasSubstr("nodes 11 and 12, which are too slow"));
    EXPECT_TRUE(status.nodes(11).can_stop());
  }
}

// F44.
TEST(ClusterStatusTest, SlowLinkMakesTheThirdNodeIndispensable) {
  Reports cluster(3);
  LinkReport& link = *cluster.reports[2]->add_links();
  link.set_node_id(2);
  link.set_round_trip_micros(300'000);
  EXPECT_EQ(cluster.get_status().health(), kHealthy);
  link.set_round_trip_micros(1'400'000);
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.health(), kDegraded);
  EXPECT_THAT(status.problems(), testing::ElementsAre("Slow links: nodes 2-3 (1400 ms)"));
  EXPECT_FALSE(status.nodes(0).can_stop());
  EXPECT_TRUE(status.nodes(1).can_stop());
}

TEST(ClusterStatusTest, ProgressOfJoinKeepsItsTotalAndNamesTheNodeThatIsDown) {
  Reports cluster(6);
  const uint32_t source_id = 1;
  const uint32_t joining_id = 4;
  for (cluster::ShardPlacement& shard : *cluster.record.mutable_shards()) shard.set_node_ids(0, source_id);
  EXPECT_THAT(describe_rebalance(cluster.get_status()), HasSubstr("Rebalancing: 0 of 128 replicas"));
  cluster.set_down(joining_id);
  EXPECT_THAT(describe_rebalance(cluster.get_status()),
              testing::AllOf(HasSubstr("waits for node 4"), HasSubstr("0 of 128 replicas")));
}

TEST(ClusterStatusTest, HandoverIsHealthyUntilItTimesOutButPermitsNoStop) {
  Reports cluster(6);
  const uint32_t source_id = cluster.record.shards(0).node_ids(0);
  for (const uint32_t target_id : {5 - source_id, 0U, 0U}) {
    cluster.record.mutable_shards(0)->add_incoming_ids(target_id);
    cluster.record.mutable_shards(0)->add_move_counts(1);
  }
  NodeReport& source = *cluster.reports[source_id - 1];
  source.mutable_replicas(0)->set_is_voting(false);
  source.mutable_replicas(0)->set_is_moving(true);
  source.add_handed_over_shards(0);
  EXPECT_EQ(cluster.get_status().health(), kHealthy);
  EXPECT_THAT(cluster.get_status().nodes(cluster.record.shards(0).node_ids(1) - 1).stop_blocker(),
              HasSubstr("handover"));
  source.clear_handed_over_shards();
  EXPECT_EQ(cluster.get_status().health(), kDegraded);

  // K1584. A target that is cut off cannot take the vote.
  source.add_handed_over_shards(0);
  cluster.cut_link(5 - source_id, cluster.record.shards(0).node_ids(1));
  EXPECT_EQ(cluster.get_status().shards(0).voting_node_ids_size(), 2);
}

// K1742. Nodes 1 and 4 are in one region, and so share no shard.
TEST(ClusterStatusTest, CutBetweenACoordinatorAndAReplicaPermitsNoStopOfItsPeers) {
  Reports cluster(6);
  cluster.reports[0]->add_unreachable_node_ids(4);
  const ClusterStatus status = cluster.get_status();
  EXPECT_EQ(status.health(), kDegraded);
  EXPECT_THAT(status.problems(), testing::Contains(HasSubstr("nodes 1-4")));
  for (const NodeStatus& node : status.nodes()) {
    const bool shares_shard = absl::c_any_of(status.shards(), [&](const ShardStatus& shard) {
      return node.node_id() != 4 && shard.node_ids(0) == 4 && absl::c_linear_search(shard.node_ids(), node.node_id());
    });
    EXPECT_EQ(node.can_stop(), !shares_shard) << node.node_id() << ": " << node.stop_blocker();
  }
}

TEST(ClusterStatusTest, LagIgnoresTheOutdatedViewOfDisconnectedPeer) {
  Reports cluster(3);
  cluster.cut_link(1, 2);
  cluster.reports[0]->add_links()->set_node_id(3);
  cluster.set_peer_lags(1, {-1, 60'000, 0});
  cluster.set_peer_lags(3, {0, 2000, -1});
  EXPECT_EQ(cluster.get_status().nodes(1).lag_millis(), 2000);
}

TEST(AppliedHistoryTest, LagFallsAsPeerCatchesUpAfterLongOutage) {
  constexpr uint64_t kSecondCount = 100'000;
  AppliedHistory history;
  for (uint64_t second = 1; second <= kSecondCount; ++second)
    history.add_sample(MonotonicTime(std::chrono::seconds(second)), {7, second, 7});
  const MonotonicTime now{std::chrono::seconds(kSecondCount)};
  for (uint64_t sequence = 0; sequence <= kSecondCount; sequence += 1000) {
    const std::chrono::duration<double> lag = history.compute_lag(now, {7, sequence, 9});
    EXPECT_NEAR(lag.count(), static_cast<double>(kSecondCount - sequence), kSecondCount * 0.01);
  }
}

TEST(TrafficTimelineTest, SumsTheLoopsOfEachWindowAndForgetsOldOnes) {
  cql::TrafficSample sample{.request_count = 100, .failure_counts = {{"unavailable", 2}}};
  sample.latency_counts[1][0] = 98;
  sample.latency_counts[1][4] = 2;  // From 1 to 2 ms.
  TrafficTimeline timeline;
  MonotonicTime now;
  for (int second = 0; second < 1000; ++second) {
    now += std::chrono::seconds(1);
    for (int loop = 0; loop < 2; ++loop) timeline.add_sample(now, convert_sample(sample));
  }
  const Traffic traffic = summarize_traffic(timeline.get_latest_window(now));
  EXPECT_EQ(traffic.requests_per_second(), 200);
  EXPECT_EQ(traffic.failure_percent(), 2);
  EXPECT_NEAR(traffic.write_p99_millis(), 1.5, 0.01);
  EXPECT_FALSE(traffic.has_read_p99_millis());
  EXPECT_EQ(timeline.get_history(now).windows_size(), TrafficTimeline::kWindowCount);
  EXPECT_EQ(timeline.get_latest_window(now + 2 * kTrafficWindow).request_count(), 0);
}

TEST(ClusterStatusTest, FinalizationNeedsNewReleaseOnEveryNodeThatMayRun) {
  Reports cluster(3);
  EXPECT_FALSE(summarize_upgrade(cluster.get_status(), {}).can_finalize());
  cluster.set_upgraded(1);
  cluster.set_upgraded(2);
  EXPECT_TRUE(summarize_upgrade(cluster.get_status(), {}).is_rollback_possible());
  EXPECT_THAT(summarize_upgrade(cluster.get_status(), {3}).finalize_blocker(), HasSubstr("node 3 runs release 0.1"));
  cluster.set_down(3);
  EXPECT_THAT(summarize_upgrade(cluster.get_status(), {}).finalize_blocker(), HasSubstr("node 3 is down"));
  EXPECT_TRUE(summarize_upgrade(cluster.get_status(), {3}).can_finalize());
  cluster.reports[0]->set_is_rollback_possible(false);
  EXPECT_FALSE(summarize_upgrade(cluster.get_status(), {}).is_rollback_possible());
}

TEST(StatusPageTest, EscapesEveryString) {
  const std::string hostile = R"("'><script>alert(1)</script>&)";
  Reports cluster(300);
  cluster.record.set_cluster_name(hostile);
  cluster.record.set_region_names(1, hostile);
  cluster.reports[4]->set_release(hostile);
  cluster.reports[5]->set_unready_reason(hostile);
  cluster.reports[42] = absl::UnavailableError(hostile);
  (*cluster.reports[0]->mutable_traffic()->mutable_tenants())[hostile].set_request_count(1);
  ActivityReport activity;
  activity.add_hot_keys()->set_table(hostile);
  activity.add_slow_requests()->set_table(hostile);
  activity.add_slow_requests()->set_tenant(hostile);
  const std::string page = render_status_page(cluster.get_status(), {}, activity);
  EXPECT_THAT(page, testing::Not(HasSubstr("<script")));
  EXPECT_THAT(page, HasSubstr("<h1>&quot;&#39;&gt;&lt;script&gt;alert(1)&lt;/script&gt;&amp;</h1>"));
}

}  // namespace
}  // namespace tidemark::server
