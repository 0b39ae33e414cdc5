// Two replicas close timestamps beside a third one that votes but cannot close, or that a recovery has left out.
#include <gmock/gmock.h>

#include <set>

#include "batch/intent.h"
#include "serial/instance_rows.h"
#include "simulation/counter_increase.h"
#include "simulation/recovery_operator.h"
#include "simulation/seal_workload.h"
#include "simulation/serial_cluster.h"
#include "simulation/slow_faults.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

constexpr uint64_t kUnlimitedBytes = UINT64_MAX / 2;

class TwoReplicaClosureTest : public SerialCluster {
 protected:
  explicit TwoReplicaClosureTest(Duration closed_timestamp_lag = 10s, size_t shard_count = 1)
      : SerialCluster({.replication = {.closed_timestamp_lag = closed_timestamp_lag}, .log = {.max_delay = 200us}},
                      /*node_count=*/6, shard_count) {}

  ClockMicros read_clock() { return get_node(4).get_boot()->clock.read_clock().value(); }

  // Returns zero unless the replica votes.
  ClockMicros get_closed_micros(uint32_t node_id) {
    const auto status = get_node(node_id).find_replica_status(kShardId);
    if (!status || status->phase != replication::ReplicaPhase::kActive) return 0;
    return std::max(status->closed_micros, status->provisional_closed_micros);
  }

  // Writes, and returns whether nodes 1 and 2 then close the present within `timeout`.
  bool close_present(Duration timeout) {
    const ClockMicros now_micros = read_clock();
    EXPECT_EQ(write_value(1, "other-key", "new").outcome, Outcome::kSuccess);
    return simulator_.run_until([&] { return std::min(get_closed_micros(1), get_closed_micros(2)) > now_micros; },
                                timeout);
  }

  void fill_disk(uint32_t node_id) {
    storage::MemoryFileSystem& files = get_node(node_id).get_files();
    files.set_capacity(files.get_used_bytes());
  }

  void recover_without_node_3() {
    get_node(3).crash_node(/*loses_power=*/false);
    get_node(2).crash_node(/*loses_power=*/true);
    get_node(2).erase_disk();
    get_node(2).start_node();
    simulator_.run_for(2s);
    for (const auto& [shard_id, assignment] : cluster_.assignments)
      apply_plan(cluster_, plan_recovery(cluster_, shard_id).value());
    ASSERT_TRUE(simulator_.run_until([this] { return cluster_.is_replica_active(kShardId, NodeId{2}); }, 30s));
    simulator_.run_for(3s);
  }

  static std::string make_insert(const std::string& key, ClockMicros version_micros) {
    MutationBuilder builder(kStore, key);
    builder.begin_row("");
    builder.set_cell(0, "new");
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {.clock_micros = version_micros});
    return mutation;
  }

  // No coordinator finishes the batch. The intents of the other `shard_ids` are never written.
  void send_intent(uint32_t node_id, ClockMicros version_micros, std::vector<ShardId> shard_ids = {kShardId}) {
    const replication::WriteRequest request =
        batch::make_intent_write({{.clock_micros = version_micros},
                                  std::move(shard_ids),
                                  {{kShardId, make_insert(fmt::format("part-{}", version_micros), version_micros)}}});
    send_write_request(get_node(node_id), kShardId, request.mutation, request.version_micros);
  }

  void call_acceptor(
      RegionIndex region, const serial::Request& request, Callback<bool> on_done = [](bool) {}) {
    get_node(4).get_boot()->host->call_replica(
        kShardId, {region, replication::ServiceId::kSerial, request.SerializeAsString(), 1s},
        [on_done = std::move(on_done)](const auto& reply) mutable { on_done(reply.ok()); });
  }

  // Reports the versions up to `max_micros` of the cells that the replica holds now.
  void read_versions(uint32_t node_id, ClockMicros max_micros, Callback<std::set<Version>> on_done) {
    get_node(node_id).get_boot()->store->read_rows(
        kShardId, encode_read_request({.store_name = kStore, .row_limit = UINT32_MAX, .byte_limit = 1 << 24}),
        [max_micros, on_done = std::move(on_done)](const absl::StatusOr<std::string>& rows) mutable {
          std::set<Version> versions;
          ReadResultReader result(rows.value());
          for (ResultRow row; result.read_row(row);) {
            RecordReader reader(row.cells);
            for (Cell cell; reader.read_cell(cell);) {
              if (cell.version.clock_micros <= max_micros) versions.insert(cell.version);
            }
          }
          EXPECT_EQ(result.get_resume_position(), "");
          on_done(std::move(versions));
        });
  }
};

// F37.
TEST_F(TwoReplicaClosureTest, FullDiskDoesNotStopClosedTimestamps) {
  simulator_.run_for(60s);
  fill_disk(3);
  ASSERT_TRUE(close_present(25s));
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(close_present(24s)) << "round=" << round;
  simulator_.run_for(60s);
  const CounterIncrease seals("stream_seals_total");
  simulator_.run_for(60s);
  EXPECT_EQ(seals.get_count(), 0) << "the shard is idle";

  get_node(3).get_files().set_capacity(kUnlimitedBytes);
  check_convergence(cluster_);
  EXPECT_EQ(write_value(3, "key", "new").outcome, Outcome::kSuccess);
  check_convergence(cluster_);
  check_digests(cluster_);
}

TEST_F(TwoReplicaClosureTest, HungDiskDoesNotStopClosedTimestamps) {
  slow_down_disk(cluster_, NodeId{3}, 10'000s);
  ASSERT_TRUE(close_present(50s));
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(close_present(24s)) << "round=" << round;
}

TEST_F(TwoReplicaClosureTest, HealthyShardSealsNothing) {
  const CounterIncrease seals("stream_seals_total");
  for (uint32_t index = 0; index < 60; ++index) {
    ASSERT_EQ(write_value(1 + index % 3, "key", "new").outcome, Outcome::kSuccess);
    simulator_.run_for(simulator_.draw_duration({}, index % 4 == 0 ? 60s : 8s));
  }
  EXPECT_EQ(seals.get_count(), 0);
}

// F38 and K976.
TEST_F(TwoReplicaClosureTest, ClosesProvisionallyAndStillMergesLeftOutCopy) {
  set_isolated(1, true);
  ASSERT_EQ(write_value(3, "key", "left out").outcome, Outcome::kSuccess);
  get_node(3).crash_node(/*loses_power=*/false);
  get_node(2).crash_node(/*loses_power=*/true);
  cluster_.network.unblock_all();
  const ClockMicros recovery_micros = read_clock();
  ASSERT_NO_FATAL_FAILURE(recover_without_node_3());
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(close_present(24s)) << "round=" << round;
  EXPECT_LT(get_node(1).find_replica_status(kShardId)->closed_micros, recovery_micros);
  ASSERT_EQ(read_value(1, "key", ReadLevel::kStrong).value, std::nullopt);

  get_node(3).start_node();
  simulator_.run_for(5s);
  apply_plan(cluster_, plan_recovery(cluster_, kShardId).value());
  ASSERT_TRUE(simulator_.run_until([&] { return get_closed_micros(1) < recovery_micros; }, 1s));
  check_convergence(cluster_);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kStrong).value, "left out");
}

TEST_F(TwoReplicaClosureTest, DelayedDecisionNeverTakesEffectBelowProvisionalTimestamp) {
  ASSERT_NO_FATAL_FAILURE(recover_without_node_3());
  const Version ballot{.clock_micros = read_clock()};
  serial::Request request;
  request.set_instance_key(serial::make_instance_key(kStore, "key"));
  request.mutable_accept()->set_ballot(serial::encode_version(ballot));
  request.mutable_accept()->set_decision(
      serial::make_decision(request.instance_key(), ballot, make_insert("key", ballot.clock_micros), {}));
  ASSERT_TRUE(close_present(24s));
  for (const RegionIndex region : {0, 1}) call_acceptor(region, request);
  simulator_.run_for(1s);
  std::optional<Outcome> outcome;
  start_conditional_write(1, [&](const serial::SerialResult& result) { outcome = result.outcome; });
  simulator_.run_for(5s);
  EXPECT_EQ(outcome, Outcome::kSuccess);
  std::optional<size_t> version_count;
  read_versions(1, ballot.clock_micros,
                [&](const std::set<Version>& versions) { version_count = versions.count(ballot); });
  simulator_.run_for(1s);
  EXPECT_EQ(version_count, 0);
}

TEST_F(TwoReplicaClosureTest, RecoveredShardAnswersProbeBehindPromise) {
  ASSERT_NO_FATAL_FAILURE(recover_without_node_3());
  int answer_count = 0;
  for (const Version& ballot : {Version{.clock_micros = read_clock()}, serial::kProbeBallot}) {
    serial::Request request;
    request.set_instance_key(serial::make_instance_key(kStore, "key"));
    request.mutable_prepare()->set_ballot(serial::encode_version(ballot));
    call_acceptor(0, request, [&](bool is_answered) { answer_count += is_answered ? 1 : 0; });
  }
  simulator_.run_for(2s);
  EXPECT_EQ(answer_count, 2);
}

class IncompleteBatchTest : public TwoReplicaClosureTest {
 protected:
  IncompleteBatchTest() : TwoReplicaClosureTest(10s, /*shard_count=*/2) {}
};

TEST_F(IncompleteBatchTest, HoldsProvisionalTimestamp) {
  ASSERT_NO_FATAL_FAILURE(recover_without_node_3());
  ASSERT_TRUE(close_present(24s));
  send_intent(1, read_clock(), {kShardId, ShardId{1}});
  simulator_.run_for(1s);
  test::expect_open_bug("K1520", close_present(120s));
}

// The parameter selects the third replica's fault, and the random schedule.
class ClosedPrefixTest : public TwoReplicaClosureTest, public testing::WithParamInterface<int> {
 protected:
  struct Sample {
    uint32_t node_id = 0;
    ClockMicros closed_micros = 0;
    std::set<Version> versions;
  };

  static constexpr Duration kLag = 2s;

  ClosedPrefixTest() : TwoReplicaClosureTest(kLag) {}

  // Each write has a cell of its own.
  void send_random_write(uint32_t origin_count) {
    const auto node_id = static_cast<uint32_t>(1 + simulator_.draw_index(origin_count));
    if (!get_node(node_id).is_responsive()) return;
    const ClockMicros version_micros = read_clock() - simulator_.draw_duration({}, kLag * 5 / 4) / 1us;
    switch (simulator_.draw_index(8)) {
      case 0:
        return send_intent(node_id, version_micros);
      case 1:
      case 2:
        return start_conditional_insert(4 + simulator_.draw_index(3));
      default:
        send_write_request(get_node(node_id), kShardId, make_insert(std::to_string(version_micros), version_micros),
                           version_micros);
    }
  }

  void start_conditional_insert(uint32_t node_id) {
    Boot& boot = *get_node(node_id).get_boot();
    const clock::AssignedVersion assigned = boot.database->assign_current_version().value();
    const std::string key = fmt::format("conditional-{}", assigned.version.clock_micros);
    ReadRequest read = make_row_read();
    read.partition_key = key;
    serial::SerialClient{get_region(NodeId{node_id}), boot.process, *boot.host, &pending_writes_[node_id]}.run_request(
        kShardId, {read, "", make_insert(key, 0), assigned.version},
        {assigned.version.clock_micros, assigned.arrival_micros}, [](const serial::SerialResult&) {});
  }

  // Returns the task that ends the fault.
  Task start_random_fault() {
    const auto node_id = static_cast<uint32_t>(1 + simulator_.draw_index(2));
    Node& node = get_node(node_id);
    switch (simulator_.draw_index(5)) {
      case 0:
        node.set_paused(true);
        return [&node] { node.set_paused(false); };
      case 1:
        node.crash_node(/*loses_power=*/false);
        return [&node] { node.start_node(); };
      case 2:
        slow_down_disk(cluster_, NodeId{node_id}, simulator_.draw_duration({}, 2 * kLag));
        return [this, node_id] { slow_down_disk(cluster_, NodeId{node_id}); };
      case 3:
        cluster_.network.drops_appends_from = NodeId{node_id};
        return [this] { cluster_.network.drops_appends_from = {}; };
      default:
        cluster_.network.set_blocked(NodeId{node_id}, NodeId{3 - node_id}, true);
        return [this] { cluster_.network.unblock_all(); };
    }
  }

  void run_workload(Duration duration, uint32_t origin_count) {
    for (const Duration end_time = simulator_.get_time() + duration; simulator_.get_time() < end_time;) {
      send_random_write(origin_count);
      simulator_.run_for(simulator_.draw_duration({}, 300ms));
      for (const uint32_t node_id : {1, 2}) {
        const ClockMicros closed_micros = get_closed_micros(node_id);
        if (closed_micros <= std::exchange(sampled_micros_[node_id], closed_micros)) continue;
        read_versions(node_id, closed_micros, [this, node_id, closed_micros](std::set<Version> versions) {
          samples_.push_back({node_id, closed_micros, std::move(versions)});
        });
      }
    }
  }

  std::vector<Sample> samples_;

 private:
  std::map<uint32_t, ClockMicros> sampled_micros_;            // By node id.
  std::map<uint32_t, serial::PendingWrites> pending_writes_;  // By node id.
};

TEST_P(ClosedPrefixTest, NoWriteTakesEffectBelowAClosedTimestamp) {
  for (int index = 0; index < GetParam(); ++index) simulator_.run_for(simulator_.draw_duration({}, 50ms));
  const bool is_left_out = GetParam() % 3 != 0;
  if (is_left_out) {
    ASSERT_NO_FATAL_FAILURE(recover_without_node_3());
  } else {
    fill_disk(3);
  }
  const ClockMicros start_micros = read_clock();
  for (int round = 0; round < 4; ++round) {
    run_workload(4 * kLag, 3);
    Task end_fault = start_random_fault();
    run_workload(simulator_.draw_duration({}, 3 * kLag), 3);
    end_fault();
  }
  run_workload(8 * kLag, 3);
  ASSERT_THAT(samples_,
              testing::Contains(testing::Field(&Sample::closed_micros, testing::Gt(start_micros + 32'000'000))));

  if (is_left_out) get_node(3).erase_disk();
  get_node(3).get_files().set_capacity(kUnlimitedBytes);
  cluster_.start_nodes();
  run_workload(4 * kLag, 3);
  simulator_.run_for(20s);
  check_convergence(cluster_);
  std::optional<std::set<Version>> final_versions;
  read_versions(3, UINT64_MAX, [&](std::set<Version> versions) { final_versions = std::move(versions); });
  ASSERT_TRUE(simulator_.run_until([&] { return final_versions.has_value(); }, 5s));
  for (const Sample& sample : samples_) {
    const std::set<Version> expected(final_versions->begin(), final_versions->lower_bound({sample.closed_micros + 1}));
    ASSERT_EQ(sample.versions.size(), expected.size())
        << "node_id=" << sample.node_id << " closed_micros=" << sample.closed_micros;
  }
}

INSTANTIATE_TEST_SUITE_P(All, ClosedPrefixTest, testing::Range(0, 60));

}  // namespace
}  // namespace tidemark::simulation
