#include <gtest/gtest.h>

#include "cluster/time_server_set.h"
#include "model/mutation.h"
#include "simulation/driver.h"
#include "simulation/driver_scenario.h"
#include "simulation/membership_node.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

constexpr RegionIndex kSilentRegion = 0;

// Pauses all time servers of east, under writes of drivers that speculate. The parameter is the node count.
class SilentTimeServersTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct Write {
    RegionIndex region = 0;
    Call call;
    Duration latency = Duration::max();
  };

  void SetUp() override {
    record_.set_active_format(format::kNewestFormat);
    cluster_.assignments = make_assignments(record_, cluster_.options.shard_count);
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(format::kNewestFormat);
      node->get_disk().record = record_;
      node->get_disk().assignments = cluster_.assignments;
      node->boot_listeners.emplace_back(attach_scrub_service);
      node->boot_listeners.emplace_back([this](Node& booted) {
        booted.get_boot()->attachments.push_back(std::make_shared<MembershipNode>(
            cluster_, booted, cluster::RebalanceOptions{}, [](const cluster::ClusterRecord&) {}));
      });
    }
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      drivers_.emplace_back(
          cluster_, DriverOptions{.speculation_delay = 200ms, .max_attempt_count = 3, .timeout = 5s, .region = region});
    }
    cluster_.start_nodes();
    simulator_.run_for(20s);
  }

  // Each region's driver writes a new key every 5 ms.
  void run_writes(Duration duration) {
    const Duration end_time = simulator_.get_time() + duration;
    for (; simulator_.get_time() < end_time; simulator_.run_for(5ms)) {
      for (RegionIndex region = 0; region < kReplicaCount; ++region) {
        MutationBuilder builder({.table_id = kFirstUserTableId}, std::to_string(writes_.size()));
        builder.begin_row("");
        builder.set_cell(0, "value");
        Write& write = writes_.emplace_back(Write{region, {cluster_.draw_shard(), builder.finish_mutation()}});
        write.call.on_done = [this, &write] { write.latency = simulator_.get_time() - write.call.start_time; };
        drivers_[region].start_call(write.call, drivers_[region].draw_node());
      }
    }
  }

  Simulator simulator_{1};
  Cluster cluster_{simulator_, {.node_count = GetParam(), .shard_count = 30, .has_rebalancer = true}};
  cluster::ClusterRecord record_ = test::make_record(GetParam());
  std::deque<Driver> drivers_;
  std::deque<Write> writes_;
};

// K1490. The bounds of west and europe widen by 80 and 60 ms until the replacement, and no poll can narrow them.
TEST_P(SilentTimeServersTest, SpeculativeAttemptsDelayNoVersion) {
  run_writes(2s);
  for (const NodeId server_id : cluster::list_time_servers(record_.time_servers())) {
    if (get_region(server_id) == kSilentRegion) cluster_.get_node(server_id).set_paused(true);
  }
  run_writes(8s);
  simulator_.run_for(6s);

  size_t speculation_count = 0;
  Duration max_assignment_delay{};
  Duration max_latency{};
  for (const Write& write : writes_) {
    for (const Attempt& attempt : write.call.attempts)
      max_assignment_delay = std::max(max_assignment_delay, attempt.assignment_delay);
    if (write.region == kSilentRegion) continue;
    ASSERT_EQ(write.call.outcome, replication::Outcome::kSuccess);
    speculation_count += write.call.attempts.size() - 1;
    max_latency = std::max(max_latency, write.latency);
  }
  EXPECT_GT(speculation_count, 100);
  EXPECT_LT(max_assignment_delay / 1ms, 1);
  // A late write whose replica in east is paused takes two round trips between west and europe, with 5% of jitter.
  EXPECT_LT(max_latency / 1ms, 2 * 140 * 1.05 + 10);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, SilentTimeServersTest, testing::Values(15, 30));

}  // namespace
}  // namespace tidemark::simulation
