// K123. Hedges and resends must not multiply the work of a cluster that is only slow.
#include "replication/retry_budget.h"

#include "replication/messages.h"
#include "simulation/counter_increase.h"
#include "simulation/scripted_cluster.h"
#include "simulation/slow_faults.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::RetryBudget;

class RetryBudgetTest : public ScriptedCluster {
 protected:
  static constexpr size_t kWriteCount = 8000;
  // The initial budget, the share of the writes, and the smaller share of the time.
  static constexpr size_t kMaxRetryCount = RetryBudget::kMaxRetryCount + 2 * kWriteCount / RetryBudget::kWritesPerRetry;

  // Writes through node 4 at 2,000 per second.
  void send_writes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      start_write(4, fmt::format("key-{}", index), "value", [this](const Answer& answer) {
        if (answer.outcome == replication::Outcome::kSuccess) ++success_count_;
      });
      simulator_.run_for(500us);
    }
  }

  size_t success_count_ = 0;
  const CounterIncrease hedges_{"hedged_writes_total"};
  const CounterIncrease resends_{"resent_entries_total"};
};

TEST_F(RetryBudgetTest, BusyHomeReplicaCausesFewHedges) {
  starve_cpu(cluster_, NodeId{1}, 100ms);
  send_writes(kWriteCount);
  simulator_.run_for(2s);
  EXPECT_EQ(success_count_, kWriteCount);
  EXPECT_LE(hedges_.get_count(), 2 * kMaxRetryCount);
}

TEST_F(RetryBudgetTest, StallsOfBothPeersCauseFewResends) {
  for (size_t sent_count = 0; sent_count < kWriteCount; sent_count += 2000) {
    send_writes(1000);
    for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(true);
    send_writes(1000);
    for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(false);
  }
  simulator_.run_for(2s);
  EXPECT_EQ(success_count_, kWriteCount);
  EXPECT_LE(hedges_.get_count(), 2 * kMaxRetryCount);
  // One resend may overdraw the budget.
  EXPECT_LE(resends_.get_count(), 2 * (kMaxRetryCount + RetryBudget::kMaxRetryCount));
}

TEST_F(RetryBudgetTest, LatencyOfASecondCausesFewHedgesOnceItIsUsual) {
  for (const uint32_t node_id : {1, 2, 3}) starve_cpu(cluster_, NodeId{node_id}, 350ms);
  send_writes(kWriteCount);
  const CounterIncrease later_hedges("hedged_writes_total");
  send_writes(kWriteCount);
  EXPECT_GE(success_count_, kWriteCount);
  EXPECT_LE(later_hedges.get_count(), 2 * kMaxRetryCount);
}

TEST_F(RetryBudgetTest, StoppedHomeReplicaIsBypassedWithoutABudget) {
  starve_cpu(cluster_, NodeId{1}, 100ms);
  send_writes(kWriteCount / 2);
  starve_cpu(cluster_, NodeId{1});
  simulator_.run_for(100ms);
  get_node(1).set_paused(true);
  send_writes(kWriteCount / 2);
  simulator_.run_for(400ms);
  EXPECT_EQ(success_count_, kWriteCount);
}

// K801.
TEST_F(RetryBudgetTest, ReadInCutOffRegionIsRefusedAfterFewAttempts) {
  for (const uint32_t node_id : {1, 4}) set_isolated(node_id, true);
  read_value(1, "key", replication::ReadLevel::kRegional);
  simulator_.run_for(5s);
  const CounterIncrease hedged_reads("hedged_reads_total");
  const Answer answer = read_value(1, "key", replication::ReadLevel::kRegional);
  EXPECT_EQ(answer.outcome, replication::Outcome::kUnavailable);
  EXPECT_GE(answer.latency, 600ms);
  EXPECT_LE(hedged_reads.get_count(), 12);
}

class LargeRegionTest : public ScriptedCluster {
 protected:
  LargeRegionTest() : ScriptedCluster({}, /*node_count=*/72, /*shard_count=*/64, /*has_fixed_placement=*/false) {}
};

// K806.
TEST_F(LargeRegionTest, SlowSurvivorGetsFewRepeatedRequests) {
  constexpr size_t kRequestCount = 100;
  const replication::Placement placement = cluster_.assignments.at(kShardId).placement;
  get_node(to_underlying(placement[0])).set_paused(true);
  const auto send_requests = [&] {
    size_t success_count = 0;
    const auto count_success = [&success_count](const Answer& answer) {
      success_count += answer.outcome == replication::Outcome::kSuccess ? 1 : 0;
    };
    for (uint32_t index = 0; index < kRequestCount; ++index) {
      const uint32_t node_id = (to_underlying(placement[0]) + 2 + 3 * (index % 20)) % 72 + 1;
      start_write(node_id, fmt::format("key-{}", index), "value", count_success);
      start_read(node_id, "other key", replication::ReadLevel::kRegional, count_success);
      simulator_.run_for(10ms);
    }
    simulator_.run_for(2s);
    return success_count;
  };
  send_requests();
  starve_cpu(cluster_, placement[1], 200ms);
  const CounterIncrease hedged_writes("hedged_writes_total");
  EXPECT_EQ(send_requests(), 2 * kRequestCount);
  EXPECT_LE(hedged_writes.get_count(), 2 * kRequestCount);
  starve_cpu(cluster_, placement[1], 500ms);
  size_t read_message_count = 0;
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    using replication::MessageType;
    if (route.protocol != Protocol::kReplication || route.node_id != placement[1]) return;
    const auto type = static_cast<MessageType>(message.front());
    read_message_count += type == MessageType::kReadRequest || type == MessageType::kPartitionProbe ? 1 : 0;
  };
  send_requests();
  cluster_.network.edit_message = nullptr;
  EXPECT_EQ(read_message_count, kRequestCount);
}

}  // namespace
}  // namespace tidemark::simulation
