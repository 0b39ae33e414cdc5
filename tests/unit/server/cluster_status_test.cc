#include "server/admin/cluster_status.h"

#include <gmock/gmock.h>

#include "server/admin/status_page.h"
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
  ActivityReport activity;
  activity.add_hot_keys()->set_table(hostile);
  activity.add_slow_requests()->set_table(hostile);
  activity.add_slow_requests()->set_tenant(hostile);
  const std::string page = render_status_page(cluster.get_status(), activity);
  EXPECT_THAT(page, testing::Not(HasSubstr("<script")));
  EXPECT_THAT(page, HasSubstr("<h1>&quot;&#39;&gt;&lt;script&gt;alert(1)&lt;/script&gt;&amp;</h1>"));
}

}  // namespace
}  // namespace tidemark::server
