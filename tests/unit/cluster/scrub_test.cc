#include <gtest/gtest.h>

#include <deque>

#include "cluster/scrub/scrubber.h"
#include "model/mutation.h"
#include "simulation/simulator.h"
#include "support/memory_store.h"

namespace tidemark::cluster {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kShard{0};
constexpr StoreName kStore{.table_id = 1000, .generation = 1};

// Three replicas of one shard, whose mutations and vectors the test controls.
class ScrubTest : public testing::Test, public replication::ShardClient {
 protected:
  struct Replica {
    explicit Replica(ScrubTest& test)
        : store(test.process_),
          environment{test.process_,
                      test,
                      store,
                      [this](ShardId shard_id) { return shard_id == kShard ? std::optional(status) : std::nullopt; },
                      [] { return ClockMicros{1'000'000}; },
                      [this](const StoreName&) { return !is_quarantined; }},
          service(environment) {}

    storage::MemoryStore store;
    replication::ReplicaStatus status{.shard_id = kShard, .phase = replication::ReplicaPhase::kActive};
    bool is_quarantined = false;
    ScrubEnvironment environment;
    ScrubService service;
  };

  ScrubTest() {
    for (size_t region = 0; region < kReplicaCount; ++region) replicas_.emplace_back(*this);
  }

  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> /*on_done*/) override {
    FAIL() << "the scrub must not write through replication";
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> /*on_done*/) override {
    FAIL() << "the scrub must not read through replication";
  }

  void call_replica(ShardId shard_id, replication::CallRequest call,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    ScrubRequest request;
    ASSERT_TRUE(request.ParseFromString(call.payload));
    process_.schedule_task(1ms, [=, this, on_done = std::move(on_done)]() mutable {
      if (request.operation() == ScrubRequest::OPERATION_EXPORT && on_export_) on_export_();
      replicas_[call.replica].service.handle_request(
          shard_id, request, [this, call, on_done = std::move(on_done)](const ScrubReply& reply) mutable {
            on_done(replication::CallReply{compute_epoch(replicas_[call.replica].status.holders),
                                           reply.SerializeAsString()});
          });
    });
  }

  // Applies the entry `sequence` of stream 0, which writes or deletes the row `key`.
  void apply_entry(size_t region, uint64_t sequence, const std::string& key, bool is_delete = false) {
    MutationBuilder builder(kStore, key);
    builder.begin_row("");
    is_delete ? builder.delete_row() : builder.set_cell(AttributeId{1}, std::string(1000, 'v'));
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, Version{.clock_micros = sequence});
    replicas_[region].store.apply_mutation(kShard, mutation);
    replicas_[region].status.applied[0] = sequence;
  }

  // Every replica has applied all entries, but `region` has lost every tenth row.
  void write_rows_with_loss(size_t region, uint64_t row_count) {
    for (uint64_t sequence = 1; sequence <= row_count; ++sequence) {
      for (size_t other = 0; other < kReplicaCount; ++other) {
        if (other != region || sequence % 10 != 1) apply_entry(other, sequence, std::to_string(sequence));
      }
    }
  }

  RangeComparison compare_shard() {
    std::optional<RangeComparison> result;
    compare_range(replicas_[0].environment, kShard, {}, SIZE_MAX,
                  [&](RangeComparison value) { result = std::move(value); });
    EXPECT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 60s));
    return result.value_or(RangeComparison());
  }

  ScrubStatistics run_scrubber() {
    if (!scrubber_) scrubber_.emplace(replicas_[0].environment, 0, ScrubOptions{.pass_interval = 10s});
    simulator_.run_for(30s);
    return scrubber_->get_statistics();
  }

  simulation::Simulator simulator_{1};
  simulation::Process process_{simulator_};
  std::deque<Replica> replicas_;
  std::optional<Scrubber> scrubber_;
  std::function<void()> on_export_;
};

TEST_F(ScrubTest, ReportsLostRowsWhileOtherEntriesArrive) {
  write_rows_with_loss(2, 20);
  for (uint64_t step = 1; step < 200; ++step) {
    // The vectors are never equal.
    simulator_.schedule_event(step * 10ms, [=, this] { replicas_[step % 3].status.applied[1] = step; });
  }
  const RangeComparison comparison = compare_shard();
  EXPECT_EQ(comparison.verdict, Verdict::kDifferent);
  EXPECT_EQ(comparison.replies[1]->row_count(), 20);
  EXPECT_EQ(comparison.replies[2]->row_count(), 18);
}

TEST_F(ScrubTest, DoesNotCopyQuarantinedStore) {
  apply_entry(1, 1, "orphan");
  for (Replica& replica : replicas_) replica.status.applied[0] = 1;
  replicas_[1].is_quarantined = true;
  EXPECT_GT(run_scrubber().different_range_count, 0);
  const RangeComparison comparison = compare_shard();
  EXPECT_EQ(comparison.replies[0]->row_count() + comparison.replies[2]->row_count(), 0);
  EXPECT_EQ(comparison.replies[1]->row_count(), 1);
}

// K1162.
TEST_F(ScrubTest, DoesNotCopyFromReplicaThatIsUnawareOfItsEviction) {
  apply_entry(2, 1, "deleted and purged");
  replicas_[0].status.applied[0] = 2;
  replicas_[0].status.holders[2] = {.generation = 1, .disk_id = replication::kEvictedDiskId};
  ScrubRequest request;
  request.set_operation(ScrubRequest::OPERATION_REPAIR);
  request.set_source_region(2);
  ScrubReply reply;
  replicas_[0].service.handle_request(kShard, request, [&](ScrubReply result) { reply = std::move(result); });
  simulator_.run_for(1s);
  EXPECT_EQ(reply.error(), "the source knows other holders of the shard");
}

TEST_F(ScrubTest, LagIsNoDifference) {
  apply_entry(0, 1, "key");
  apply_entry(1, 1, "key");
  EXPECT_EQ(compare_shard().verdict, Verdict::kChanging);
  simulator_.schedule_event(200ms, [this] { apply_entry(2, 1, "key"); });
  EXPECT_EQ(compare_shard().verdict, Verdict::kEqual);
}

TEST_F(ScrubTest, InsertAndDeleteBetweenRoundsAreNoDifference) {
  apply_entry(0, 1, "key");
  simulator_.schedule_event(50ms, [this] {
    for (const size_t region : {1, 2}) {
      apply_entry(region, 1, "key");
      apply_entry(region, 2, "key", /*is_delete=*/true);
    }
  });
  simulator_.schedule_event(700ms, [this] { apply_entry(0, 2, "key", /*is_delete=*/true); });
  EXPECT_EQ(compare_shard().verdict, Verdict::kEqual);
}

TEST_F(ScrubTest, ReplicaThatReceivesSnapshotIsUnavailable) {
  replicas_[1].status.is_receiving_snapshot = true;
  const RangeComparison comparison = compare_shard();
  EXPECT_EQ(comparison.verdict, Verdict::kUnavailable);
  EXPECT_FALSE(comparison.replies[1].ok());
}

TEST_F(ScrubTest, RepairsLostRowsInSeveralRanges) {
  write_rows_with_loss(1, 6000);
  EXPECT_EQ(run_scrubber().different_range_count, 2);
  const RangeComparison comparison = compare_shard();
  EXPECT_EQ(comparison.verdict, Verdict::kEqual);
  EXPECT_EQ(comparison.replies[1]->row_count(), 6000);
}

TEST_F(ScrubTest, DoesNotRepairWhenPurgeHorizonAdvancesDuringExport) {
  write_rows_with_loss(1, 10);
  on_export_ = [this] { ++replicas_[1].status.purge_horizon; };
  EXPECT_GT(run_scrubber().different_range_count, 1);
  EXPECT_EQ(compare_shard().verdict, Verdict::kDifferent);
}

TEST_F(ScrubTest, DoesNotRepairReplicaThatLagsBehindSource) {
  write_rows_with_loss(1, 10);
  on_export_ = [this] {
    const uint64_t sequence = replicas_[0].status.applied[0] + 1;
    for (const size_t region : {0, 2}) apply_entry(region, sequence, "later");
  };
  EXPECT_EQ(run_scrubber().different_range_count, 1);
  EXPECT_EQ(compare_shard().replies[1]->row_count(), 9);
}

}  // namespace
}  // namespace tidemark::cluster
