// K133. One client writes one row through three nodes, which have no fault and never stall.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cql/types/wire.h"
#include "simulation/cql/catalog_changes.h"
#include "simulation/scenario.h"
#include "simulation/schedule_keeper.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

class BurstTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kWriteCount = 6000;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    cluster_.network.set_round_trips({200us, 200us, 200us});
    for (const auto& node : cluster_.nodes) node->format_gate.advance_format(format::kNewestFormat);
    cluster_.start_nodes();
    check_convergence(cluster_);
    create_catalog(workload_);
    simulator_.run_for(15s);  // Until the version lead has settled.
    ASSERT_EQ(workload_.activity_count, 0);
    ASSERT_TRUE(client_.is_connected_to_all());
    table_name_ = workload_.history.tables.front().get_qualified_name();
    while (!is_in_used_shard(cql::encode_number<int32_t>(key_))) ++key_;
  }

  const Call& start_call(int node_index, std::string text) {
    Call& call = calls_.emplace_back();
    call.request = {.statements = {{std::move(text)}}, .consistency = Consistency::kQuorum};
    ++running_count_;
    client_.start_call(call, client_.find_connection(static_cast<NodeId>(node_index + 1)),
                       [this] { --running_count_; });
    return call;
  }

  void wait_for_calls() {
    ASSERT_TRUE(simulator_.run_until([this] { return running_count_ == 0; }, 15s));
  }

  // Holds back the requests to node 1 for `stall_duration`, three times. The last write goes to node 3, and so
  // overtakes them. Returns the number of refusals.
  int run_burst(Duration stall_duration) {
    for (int value = 0; value < kWriteCount; ++value) {
      if (value % 2000 == 1900) client_.find_connection(NodeId{1})->stall_connection(stall_duration, true);
      start_call(value % 3, fmt::format("INSERT INTO {} (k, c, a) VALUES ({}, 0, {})", table_name_, key_, value));
      simulator_.run_for(simulator_.draw_duration(10us, 200us));
    }
    wait_for_calls();
    int refusal_count = 0;
    int last_acknowledged_value = -1;
    for (int value = 0; value < kWriteCount; ++value) {
      const Call& call = calls_[value];
      if (call.find_result() != nullptr) {
        last_acknowledged_value = value;
        continue;
      }
      ++refusal_count;
      EXPECT_THAT(call.describe_call(),
                  testing::ContainsRegex("WriteTimeout.*conflicts with a newer write.*not executed"));
    }
    const Call& read = start_call(0, fmt::format("SELECT a FROM {} WHERE k = {}", table_name_, key_));
    wait_for_calls();
    const std::vector<ResultRow> expected_rows{{{"a", {last_acknowledged_value}}}};
    EXPECT_TRUE(read.find_result() != nullptr && read.find_result()->rows == expected_rows) << read.describe_call();
    return refusal_count;
  }

 private:
  std::deque<Call> calls_;
  size_t running_count_ = 0;
  Simulator simulator_{GetParam()};
  Cluster cluster_{simulator_,
                   {.node_count = kReplicaCount, .shard_count = kUsedShardCount, .node = {.has_database = false}}};
  ScheduleKeeper schedule_keeper_{cluster_};
  ServerDirectory servers_{cluster_, /*is_authentication_enabled=*/false};
  Workload workload_{servers_, {}};
  Client& client_ = workload_.get_administrator();
  std::string table_name_;
  int key_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, BurstTest, testing::Values(1, 2, 3));

TEST_P(BurstTest, TimelyWritesAllSucceed) { EXPECT_EQ(run_burst(0ms), 0); }

TEST_P(BurstTest, WritesThatTheClientStallsAreAtWorstRefusedAsLate) { EXPECT_GT(run_burst(100ms), 0); }

}  // namespace
}  // namespace tidemark::simulation::application
