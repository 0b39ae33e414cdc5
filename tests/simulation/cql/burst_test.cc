// K133. One client writes one row through three nodes, which have no fault and never stall.
#include "simulation/cql/scripted_calls.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

class BurstTest : public ScriptedCalls, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kWriteCount = 6000;

  BurstTest() : ScriptedCalls(GetParam()) {}

  void SetUp() override { start_cluster({200us, 200us, 200us}); }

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
};

INSTANTIATE_TEST_SUITE_P(Seeds, BurstTest, testing::Values(1, 2, 3));

TEST_P(BurstTest, TimelyWritesAllSucceed) { EXPECT_EQ(run_burst(0ms), 0); }

TEST_P(BurstTest, WritesThatTheClientStallsAreAtWorstRefusedAsLate) { EXPECT_GT(run_burst(100ms), 0); }

}  // namespace
}  // namespace tidemark::simulation::application
