// K133. One client writes one row through three nodes, which have no fault other than a pause.
#include "simulation/cql/scripted_calls.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

class BurstTest : public ScriptedCalls, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kWriteCount = 6000;

  BurstTest() : ScriptedCalls(GetParam()) {}

  void SetUp() override { start_cluster({200us, 200us, 200us}); }

  void start_insert(int value) {
    start_call(value % 3, fmt::format("INSERT INTO {} (k, c, a) VALUES ({}, 0, {})", table_name_, key_, value));
    simulator_.run_for(simulator_.draw_duration(10us, 200us));
  }

  // Returns -1 unless the read succeeds with one value.
  int read_final_value() {
    const Call& read = start_call(0, fmt::format("SELECT a FROM {} WHERE k = {}", table_name_, key_));
    wait_for_calls();
    for (int value = 0; value < kWriteCount && read.find_result() != nullptr; ++value) {
      if (read.find_result()->rows == std::vector<ResultRow>{{{"a", {value}}}}) return value;
    }
    ADD_FAILURE() << read.describe_call();
    return -1;
  }

  // Holds back the requests to node 1 for `stall_duration`, three times. The last write goes to node 3, and so
  // overtakes them. Returns the number of refusals.
  int run_burst(Duration stall_duration) {
    for (int value = 0; value < kWriteCount; ++value) {
      if (value % 2000 == 1900) client_.find_connection(NodeId{1})->stall_connection(stall_duration, true);
      start_insert(value);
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
    EXPECT_EQ(read_final_value(), last_acknowledged_value);
    return refusal_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, BurstTest, testing::Values(1, 2, 3));

TEST_P(BurstTest, TimelyWritesAllSucceed) { EXPECT_EQ(run_burst(0ms), 0); }

TEST_P(BurstTest, WritesThatTheClientStallsAreAtWorstRefusedAsLate) { EXPECT_GT(run_burst(100ms), 0); }

// A pause fails only the calls of its node. The last call goes to node 3, so the final value is certain.
TEST_P(BurstTest, PausedNodeFailsOnlyItsOwnWritesAndUndoesNone) {
  Node& paused_node = *cluster_.nodes[GetParam() % 2];
  for (int value = 0; value < kWriteCount; ++value) {
    if (value == kWriteCount / 2) {
      paused_node.set_paused(true);
      simulator_.schedule_event(700ms + GetParam() * 500ms, [&paused_node] { paused_node.set_paused(false); });
    }
    start_insert(value);
  }
  wait_for_calls();
  size_t failure_count = 0;
  for (const Call& call : calls_) {
    if (call.find_result() != nullptr) continue;
    ++failure_count;
    ASSERT_EQ(call.attempts.front().node_id, paused_node.get_id()) << call.describe_call();
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_EQ(read_final_value(), kWriteCount - 1);
}

}  // namespace
}  // namespace tidemark::simulation::application
