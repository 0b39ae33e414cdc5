#include <gmock/gmock.h>

#include "cli/roll/batch_planner.h"
#include "cli/roll/request_counts.h"
#include "server/admin/cluster_status.h"

namespace tidemark::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Node i is in region (i - 1) % 3, and the first nine are time servers.
server::ClusterStatus make_status(uint32_t node_count) {
  server::ClusterStatus status;
  for (uint32_t node_id = 1; node_id <= node_count; ++node_id) {
    server::NodeStatus& node = *status.add_nodes();
    node.set_node_id(node_id);
    node.set_region(std::to_string((node_id - 1) % 3));
    node.set_state(server::kServingState);
    node.set_membership("active");
    node.set_release("old");
    node.set_voting_replica_count(1);
    node.set_is_time_server(node_id <= 9);
    node.set_clock_uncertainty_micros(100);
    node.set_can_stop(true);
  }
  return status;
}

std::vector<uint32_t> plan_node_ids(const server::ClusterStatus& status, uint32_t max_region_percent) {
  const std::vector<server::NodeStatus> batch =
      plan_batch(status, "new", {.max_region_percent = max_region_percent}).value();
  std::vector<uint32_t> node_ids(batch.size());
  std::ranges::transform(batch, node_ids.begin(), &server::NodeStatus::node_id);
  return node_ids;
}

TEST(BatchPlannerTest, TakesShareOfOneRegionAndAtLeastOneNode) {
  EXPECT_THAT(plan_node_ids(make_status(36), 34), ElementsAre(1, 10, 13, 16));  // K803.
  EXPECT_THAT(plan_node_ids(make_status(3), 34), ElementsAre(1));
  EXPECT_THAT(plan_batch(make_status(3), "old", {}).value(), IsEmpty());
}

TEST(BatchPlannerTest, IgnoresClientFailuresOnlyOnRequestAndKeepsQuorums) {
  server::ClusterStatus status = make_status(3);
  for (server::NodeStatus& node : *status.mutable_nodes()) node.set_can_stop(false);
  status.mutable_nodes(1)->set_can_stop_despite_failures(true);
  EXPECT_TRUE(absl::IsUnavailable(plan_batch(status, "new", {}).status()));
  const auto batch = plan_batch(status, "new", {.is_rollback = true}).value();
  ASSERT_EQ(batch.size(), 1);
  EXPECT_EQ(batch.front().node_id(), status.nodes(1).node_id());
}

TEST(BatchPlannerTest, FinishesOneRackBeforeTheNext) {
  server::ClusterStatus status = make_status(18);
  for (server::NodeStatus& node : *status.mutable_nodes()) node.set_rack(std::to_string((node.node_id() - 1) / 3 % 2));
  status.mutable_nodes(0)->set_release("new");
  const BatchLimits limits{.max_region_percent = 100, .is_by_rack = true};
  std::vector<std::vector<uint32_t>> batches;
  for (int index = 0; index < 3; ++index) {
    const std::vector<server::NodeStatus> batch = plan_batch(status, "new", limits).value();
    std::vector<uint32_t>& node_ids = batches.emplace_back();
    for (const server::NodeStatus& node : batch) {
      node_ids.push_back(node.node_id());
      status.mutable_nodes(static_cast<int>(node.node_id()) - 1)->set_release("new");
    }
  }
  EXPECT_THAT(batches, ElementsAre(ElementsAre(7, 13), ElementsAre(4, 10, 16), ElementsAre(2, 8, 14)));
}

TEST(BatchPlannerTest, KeepsMajorityOfTimeServers) {
  server::ClusterStatus status = make_status(12);
  status.mutable_nodes(1)->clear_clock_uncertainty_micros();
  status.mutable_nodes(2)->clear_clock_uncertainty_micros();
  EXPECT_THAT(plan_node_ids(status, 100), ElementsAre(1, 4, 10));
}

TEST(BatchPlannerTest, RestartsNoRunningNodeThatCannotStop) {
  server::ClusterStatus status = make_status(3);
  for (server::NodeStatus& node : *status.mutable_nodes()) node.set_can_stop(false);
  EXPECT_TRUE(absl::IsUnavailable(plan_batch(status, "new", {}).status()));
}

// K800.
TEST(BatchPlannerTest, RestartsIsolatedNodesTogetherOnlyInRollback) {
  server::ClusterStatus status = make_status(3);
  for (server::NodeStatus& node : *status.mutable_nodes()) {
    node.set_state(server::kIsolatedState);
    node.set_voting_replica_count(0);
    node.clear_clock_uncertainty_micros();
    node.set_can_stop(false);
  }
  EXPECT_TRUE(absl::IsUnavailable(plan_batch(status, "new", {}).status()));
  EXPECT_EQ(plan_batch(status, "new", {.is_rollback = true}).value().size(), 3);
}

RequestCounts make_counts(int fast_count, int slow_count, int error_count) {
  const std::string bucket = "tidemark_request_duration_seconds_bucket{kind=\"write\",le=";
  const std::string total = std::to_string(fast_count + slow_count);
  return RequestCounts::parse_metrics(bucket + "\"0.064\"} " + std::to_string(fast_count) + "\n" + bucket +
                                      "\"0.256\"} " + total + "\n" + bucket + "\"+Inf\"} " + total +
                                      "\ntidemark_request_errors_total{error=\"a\"} " + std::to_string(error_count));
}

TEST(RegressionTest, ComparesErrorShareAndTailLatency) {
  const RequestCounts baseline = make_counts(1000, 0, 50);
  EXPECT_EQ(find_regression(baseline, make_counts(1995, 5, 110), {}), "");
  EXPECT_EQ(find_regression(baseline, make_counts(0, 4, 4), {}), "");
  EXPECT_THAT(find_regression(baseline, make_counts(1000, 0, 70), {}), HasSubstr("from 5.0% to 7.0%"));
  EXPECT_THAT(find_regression(baseline, make_counts(980, 20, 0), {}), HasSubstr("from 64 ms to 256 ms"));
}

}  // namespace
}  // namespace tidemark::cli
