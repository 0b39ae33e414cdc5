// K123. A speculative attempt that costs more than the first one lets an overload sustain itself.
#include "replication/retry_budget.h"
#include "simulation/counter_increase.h"
#include "simulation/driver_scenario.h"
#include "simulation/scripted_cluster.h"
#include "simulation/slow_faults.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

class RepeatedAttemptTest : public ScriptedCluster {
 protected:
  // A driver's request, of which all attempts have one timestamp.
  struct Call {
    clock::RequestStart start;
    std::string mutation;
  };
  using PendingOutcome = std::shared_ptr<std::optional<Outcome>>;

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(format::kNewestFormat);
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->boot_listeners.emplace_back(attach_scrub_service);
    }
    ScriptedCluster::SetUp();
    // Starts the run of node 1's stream, and outlasts the bound on its untracked versions.
    ASSERT_EQ(write_value(1, "other-key", "value").outcome, Outcome::kSuccess);
    simulator_.run_for(3s);
  }

  coordination::NodeDatabase& get_database(uint32_t node_id) { return *get_node(node_id).get_boot()->database; }

  Call make_call(const std::function<void(MutationBuilder&)>& add_changes, std::string_view clustering_key = "") {
    const coordination::NodeDatabase& database = get_database(1);
    clock::RequestStart start = database.read_clock_reference().date_arrival(database.get_hardware_time());
    start.version_half_micros = 2 * (start.micros + 100'000);
    MutationBuilder builder(kStore, "key");
    builder.begin_row(clustering_key);
    add_changes(builder);
    return {start, builder.finish_mutation()};
  }

  Call make_update(std::string_view value, AttributeId attribute_id = 0, std::string_view clustering_key = "") {
    return make_call([&](MutationBuilder& builder) { builder.set_cell(attribute_id, value); }, clustering_key);
  }

  PendingOutcome send_attempt(uint32_t node_id, Call call) { return receive_attempt(node_id, std::move(call))(); }

  // Returns the function that continues the attempt after its wait in the coordinator.
  std::function<PendingOutcome()> receive_attempt(uint32_t node_id, Call call) {
    coordination::NodeDatabase& database = get_database(node_id);
    const Duration age = get_database(1).get_hardware_time() - call.start.time;
    call.start.arrival_time = database.get_hardware_time();
    call.start.time = call.start.arrival_time - age;
    const clock::AssignedVersion assigned = database.assign_version(call.start, 0).value();
    stamp_mutation(call.mutation, assigned.version);
    return [&database, assigned, mutation = std::move(call.mutation)] {
      auto outcome = std::make_shared<std::optional<Outcome>>();
      database.write_mutation(assigned, kShardId, mutation,
                              [outcome](const replication::WriteResult& result) { *outcome = result.outcome; });
      return outcome;
    };
  }

  Outcome run_attempt(uint32_t node_id, const Call& call) {
    const PendingOutcome outcome = send_attempt(node_id, call);
    simulator_.run_until([&] { return outcome->has_value(); }, 5s);
    return outcome->value();
  }

  uint64_t count_logged_entries() {
    const auto logged = get_node(1).find_replica_status(kShardId).value().logged;
    return logged[0] + logged[1] + logged[2];
  }

  const CounterIncrease joins_{"joined_writes_total"};
  const CounterIncrease late_writes_{"late_writes_total"};
};

TEST_F(RepeatedAttemptTest, RepeatedAttemptJoinsTheFirstOne) {
  const uint64_t initial_count = count_logged_entries();
  const Call call = make_update("new");
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  // It needs no message to another region.
  set_isolated(4, true);
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(1, call), Outcome::kSuccess);
  EXPECT_EQ(count_logged_entries(), initial_count + 1);
  EXPECT_EQ(late_writes_.get_count(), 0U);
  EXPECT_EQ(joins_.get_count(), 2U);
}

TEST_F(RepeatedAttemptTest, SucceedsOnlyOnceTheFirstAttemptHasCommitted) {
  const uint64_t initial_count = count_logged_entries();
  const Call call = make_update("new");
  for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(true);
  const PendingOutcome first = send_attempt(1, call);
  simulator_.run_for(100ms);
  const PendingOutcome second = send_attempt(4, call);
  simulator_.run_for(140ms);
  EXPECT_EQ(*second, std::nullopt);
  for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(false);
  simulator_.run_for(1s);
  EXPECT_EQ(*first, Outcome::kSuccess);
  EXPECT_EQ(*second, Outcome::kSuccess);
  EXPECT_EQ(count_logged_entries(), initial_count + 1);
  EXPECT_EQ(joins_.get_count(), 1U);
}

TEST_F(RepeatedAttemptTest, JoinsBesideWritesOfOtherColumnsAndRows) {
  const Call call = make_update("new");
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  ASSERT_EQ(run_attempt(2, make_update("other column", 1)), Outcome::kSuccess);
  ASSERT_EQ(run_attempt(1, make_update("other row", 0, "row")), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
  EXPECT_EQ(joins_.get_count(), 1U);
}

// The last request may be a new call of a client whose clock has stepped back, which must not lose silently (P6).
TEST_F(RepeatedAttemptTest, IsLateAfterAnotherWriteOfItsCells) {
  const Call call = make_update("first");
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  ASSERT_EQ(run_attempt(2, make_update("second")), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kTimeout);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "second");
}

TEST_F(RepeatedAttemptTest, IsLateAfterAnotherWriteWithItsTimestamp) {
  const Call call = make_update("first");
  Call tie = make_update("second");
  tie.start = call.start;
  send_attempt(1, call);
  ASSERT_EQ(run_attempt(1, tie), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kTimeout);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "second");
}

TEST_F(RepeatedAttemptTest, IsLateAfterADeleteOfItsPartition) {
  const Call call = make_update("first");
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  ASSERT_EQ(run_attempt(3, make_call(&MutationBuilder::delete_partition, "row")), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kTimeout);
}

TEST_F(RepeatedAttemptTest, ListAdditionIsNeverJoined) {
  const Call call = make_call([](MutationBuilder& builder) { builder.append_list_element(0, "element"); });
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  run_attempt(4, call);
  EXPECT_EQ(joins_.get_count(), 0U);
  EXPECT_EQ(late_writes_.get_count(), 1U);
}

TEST_F(RepeatedAttemptTest, IsWrittenIfTheFirstAttemptWasLost) {
  const Call call = make_update("new");
  simulator_.run_for(200ms);
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
  EXPECT_EQ(read_value(2, "key", ReadLevel::kStrong).value, "new");
  EXPECT_EQ(joins_.get_count(), 0U);
}

using LateWriteCheckTest = RepeatedAttemptTest;

TEST_F(LateWriteCheckTest, UncontestedWriteNeedsNoSearch) {
  const Call call = make_update("new");
  ASSERT_EQ(run_attempt(2, make_update("other column", 1)), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
  EXPECT_EQ(read_value(2, "key", ReadLevel::kStrong).value, "new");
  EXPECT_EQ(late_writes_.get_count(), 0U);
}

TEST_F(LateWriteCheckTest, NeedsNoSearchWithoutTheHomeReplica) {
  const Call call = make_update("new");
  get_node(1).set_paused(true);
  simulator_.run_for(200ms);
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
  EXPECT_EQ(late_writes_.get_count(), 0U);
}

TEST_F(LateWriteCheckTest, WriteThatFollowsItsArrivalNeedsNoSearch) {
  const Call call = make_update("late");
  simulator_.run_for(200ms);
  const PendingOutcome late = send_attempt(4, call);
  EXPECT_EQ(run_attempt(2, make_update("successor")), Outcome::kSuccess);
  simulator_.run_for(1s);
  EXPECT_EQ(*late, Outcome::kSuccess);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "successor");
  EXPECT_EQ(late_writes_.get_count(), 0U);
}

TEST_F(LateWriteCheckTest, FindsAConflictThatTheHomeReplicaLacks) {
  const Call call = make_update("late");
  set_isolated(1, true);
  ASSERT_EQ(run_attempt(2, make_update("acknowledged")), Outcome::kSuccess);
  EXPECT_EQ(run_attempt(4, call), Outcome::kTimeout);
}

class SearchQueueTest : public RepeatedAttemptTest {
 protected:
  static constexpr size_t kWriteCount = 3000;

  // Sends the first attempts of `count` calls that are 300 ms old to node 4.
  std::vector<PendingOutcome> send_late_writes(size_t count, const StoreName& store_name = kStore) {
    std::vector<PendingOutcome> outcomes;
    for (size_t index = 0; index < count; ++index) {
      MutationBuilder builder(store_name, fmt::format("key-{}", index));
      builder.begin_row("");
      builder.set_cell(0, large_value_);
      outcomes.push_back(send_attempt(4, {old_call_.start, builder.finish_mutation()}));
    }
    return outcomes;
  }

  void SetUp() override {
    RepeatedAttemptTest::SetUp();
    old_call_ = make_update("value");
    simulator_.run_for(300ms);
  }

  static size_t count_outcomes(const std::vector<PendingOutcome>& outcomes, Outcome expected) {
    return std::ranges::count_if(outcomes, [expected](const PendingOutcome& outcome) { return *outcome == expected; });
  }

  const std::string large_value_ = std::string(5000, 'v');  // Too large for a check without a search.
  Call old_call_;
  const CounterIncrease searches_{"conflict_searches_total"};
};

TEST_F(SearchQueueTest, IdleNodeExecutesABurstOfLateWrites) {
  const std::vector<PendingOutcome> outcomes = send_late_writes(kWriteCount);
  simulator_.run_for(2s);
  EXPECT_EQ(count_outcomes(outcomes, Outcome::kSuccess), kWriteCount);
}

TEST_F(SearchQueueTest, BusyNodeShedsLateWritesWithoutEffect) {
  starve_cpu(cluster_, NodeId{4}, 50ms);
  const std::vector<PendingOutcome> outcomes = send_late_writes(kWriteCount);
  simulator_.run_for(8s);
  const size_t success_count = count_outcomes(outcomes, Outcome::kSuccess);
  EXPECT_LT(searches_.get_count(), kWriteCount / 2);
  EXPECT_EQ(success_count, searches_.get_count());
  EXPECT_EQ(count_outcomes(outcomes, Outcome::kOverloaded), kWriteCount - success_count);
  EXPECT_EQ(read_value(2, "key-0", ReadLevel::kStrong).value, large_value_);
  EXPECT_EQ(read_value(2, fmt::format("key-{}", kWriteCount - 1), ReadLevel::kStrong).value, std::nullopt);
}

TEST_F(SearchQueueTest, BacklogOfRetriesEndsSoonAfterTheirArrival) {
  starve_cpu(cluster_, NodeId{4}, 50ms);
  old_call_.start.is_retry = true;
  const std::vector<PendingOutcome> outcomes = send_late_writes(kWriteCount);
  simulator_.run_for(2s);
  EXPECT_EQ(count_outcomes(outcomes, Outcome::kSuccess) + count_outcomes(outcomes, Outcome::kOverloaded), kWriteCount);
}

// K1450.
TEST_F(SearchQueueTest, RetriesExpireBehindTheFirstAttemptsOfTheirTable) {
  starve_cpu(cluster_, NodeId{4}, 50ms);
  send_late_writes(kWriteCount);
  old_call_.start.is_retry = true;
  const std::vector<PendingOutcome> retries = send_late_writes(100);
  simulator_.run_for(2s);
  EXPECT_EQ(count_outcomes(retries, Outcome::kOverloaded), retries.size());
}

// K804.
TEST_F(SearchQueueTest, IsSheddingFromFirstExpiredSearchUntilQueueIsEmpty) {
  starve_cpu(cluster_, NodeId{4}, 50ms);
  send_late_writes(kWriteCount);
  old_call_.start.is_retry = true;
  send_late_writes(kWriteCount, {.table_id = kStore.table_id + 1});
  simulator_.run_for(500ms);
  EXPECT_FALSE(get_database(4).is_shedding_late_writes());
  simulator_.run_for(1500ms);
  EXPECT_TRUE(get_database(4).is_shedding_late_writes());
  simulator_.run_for(6s);
  EXPECT_FALSE(get_database(4).is_shedding_late_writes());
}

TEST_F(SearchQueueTest, LateWritesOfOneTableDoNotDisplaceThoseOfAnother) {
  starve_cpu(cluster_, NodeId{4}, 50ms);
  send_late_writes(kWriteCount);
  const std::vector<PendingOutcome> outcomes = send_late_writes(10, {.table_id = kStore.table_id + 1});
  simulator_.run_for(8s);
  EXPECT_EQ(count_outcomes(outcomes, Outcome::kSuccess), outcomes.size());
}

TEST_F(SearchQueueTest, RepeatedAttemptsOfAnOverwrittenWriteGetFewSearches) {
  const Call call = make_update("first");
  ASSERT_EQ(run_attempt(1, call), Outcome::kSuccess);
  ASSERT_EQ(run_attempt(2, make_update("second")), Outcome::kSuccess);
  for (size_t index = 0; index < kWriteCount; ++index) send_attempt(4, call);
  simulator_.run_for(10s);
  EXPECT_LT(searches_.get_count(), kWriteCount / 4);
}

class RetryGateTest : public RepeatedAttemptTest {
 protected:
  static constexpr size_t kCallCount = 900;

  // Sends first attempts to the home replica, which commit after `commit_delay`, and returns their retries. They spend
  // `queue_delay` of that in their coordinator.
  std::vector<Call> run_first_attempts(Duration commit_delay, Duration queue_delay = {}) {
    std::vector<Call> calls;
    std::vector<std::function<PendingOutcome()>> attempts;
    for (size_t index = 0; index < kCallCount; ++index) {
      attempts.push_back(receive_attempt(1, calls.emplace_back(make_update("value", 0, fmt::format("row-{}", index)))));
      calls.back().start.is_retry = true;
      simulator_.run_for(10us);
    }
    simulator_.run_for(queue_delay);
    for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(true);
    for (const auto& continue_attempt : attempts) continue_attempt();
    simulator_.run_for(commit_delay - queue_delay);
    for (const uint32_t node_id : {2, 3}) get_node(node_id).set_paused(false);
    simulator_.run_for(std::max<Duration>(300ms - commit_delay, 100ms));
    return calls;
  }

  std::map<Outcome, size_t> run_retries(const std::vector<Call>& calls) {
    std::vector<PendingOutcome> outcomes;
    for (const Call& call : calls) outcomes.push_back(send_attempt(4, call));
    simulator_.run_until([&] { return std::ranges::all_of(outcomes, &std::optional<Outcome>::has_value); }, 5s);
    std::map<Outcome, size_t> counts;
    for (const PendingOutcome& outcome : outcomes) ++counts[outcome->value()];
    return counts;
  }
};

TEST_F(RetryGateTest, AllRetriesPassWhileWritesAreFast) {
  EXPECT_EQ(run_retries(run_first_attempts(0ms))[Outcome::kSuccess], kCallCount);
}

// K1541
TEST_F(RetryGateTest, AllRetriesPassWhileOnlyTheReplicationIsSlow) {
  EXPECT_EQ(run_retries(run_first_attempts(400ms))[Outcome::kSuccess], kCallCount);
}

TEST_F(RetryGateTest, OnlyABudgetOfRetriesPassesWhileTheUsualWriteTakesAsLong) {
  const std::vector<Call> calls = run_first_attempts(400ms, 150ms);
  const uint64_t initial_count = count_logged_entries();
  std::map<Outcome, size_t> counts = run_retries(calls);
  EXPECT_NEAR(counts[Outcome::kSuccess], replication::RetryBudget::kMaxRetryCount, 2);
  EXPECT_EQ(counts[Outcome::kSuccess] + counts[Outcome::kOverloaded], kCallCount);
  EXPECT_EQ(count_logged_entries(), initial_count);
  EXPECT_EQ(late_writes_.get_count(), 0U);

  // The coordinator refuses the next ones without a message.
  const PendingOutcome outcome = send_attempt(4, calls.back());
  EXPECT_EQ(*outcome, Outcome::kOverloaded);

  simulator_.run_for(1s);
  EXPECT_EQ(run_attempt(4, calls.back()), Outcome::kSuccess);
}

TEST_F(RetryGateTest, LateFirstAttemptPassesWhileRetriesAreRefused) {
  const std::vector<Call> calls = run_first_attempts(400ms, 150ms);
  ASSERT_GT(run_retries(calls)[Outcome::kOverloaded], 0U);
  Call call = make_update("value", 0, "other-row");
  call.start = calls.back().start;
  call.start.is_retry = false;
  EXPECT_EQ(run_attempt(4, call), Outcome::kSuccess);
}

}  // namespace
}  // namespace tidemark::simulation
