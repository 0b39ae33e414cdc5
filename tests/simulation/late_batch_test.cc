#include "model/revision_floor.h"
#include "simulation/driver_scenario.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Effect;
using replication::Outcome;
using replication::ReadLevel;
using replication::WriteResult;

// K269. A caller acknowledges a fenced batch that is committed, so such a batch must have passed its search.
class LateBatchTest : public ScriptedCluster {
 protected:
  static constexpr Duration kMaxFenceDelay = 1s;
  static constexpr Duration kFenceDelayStep = 25ms;

  void SetUp() override {
    for (const auto& node : cluster_.nodes) node->boot_listeners.emplace_back(attach_scrub_service);
    ScriptedCluster::SetUp();
  }

  // Starts a batch that is 500 ms old.
  void start_late_batch(const std::string& key, bool keeps_history, std::optional<WriteResult>& result) {
    Boot& boot = *get_node(4).get_boot();
    const MonotonicTime now = boot.database->get_hardware_time();
    clock::RequestStart start = boot.database->read_clock_reference().date_arrival(now - 500ms);
    start.arrival_time = now;
    const clock::AssignedVersion assigned = boot.database->assign_version(start, 0).value();
    std::vector<batch::Part> parts;
    for (const std::string& part_key : {key, "other " + key}) {
      MutationBuilder builder(kStore, part_key);
      if (keeps_history) builder.keep_history(/*keyspace_id=*/1000, /*retention_seconds=*/60);
      builder.begin_row("");
      builder.set_cell(0, "second");
      batch::Part& part = parts.emplace_back(batch::Part{kShardId, builder.finish_mutation()});
      stamp_mutation(part.mutation, assigned.version);
      append_revision_guard(part.revision_guards, kStore, {kStore.table_id, revision_});
    }
    boot.database->write_batch(assigned, std::move(parts), [&result](const WriteResult& value) { result = value; });
  }

  // Sends such a batch, and `fence_delay` later a schema change that makes its revision stale.
  WriteResult send_fenced_batch(const std::string& key, Duration fence_delay) {
    std::optional<WriteResult> result;
    start_late_batch(key, /*keeps_history=*/false, result);
    simulator_.run_for(fence_delay);
    get_node(4).get_boot()->host->write_mutation(
        kShardId, {make_floor_mutation({kStore.table_id, ++revision_})},
        [](const WriteResult& floor) { EXPECT_EQ(floor.outcome, Outcome::kSuccess); });
    simulator_.run_for(3s);
    return result.value();
  }

  uint64_t revision_ = 1;
};

// K785.
TEST_F(LateBatchTest, SupersededPartIsOmittedOnlyWithoutHistory) {
  for (const bool keeps_history : {false, true}) {
    const std::string key = keeps_history ? "kept" : "plain";
    ASSERT_EQ(write_value(4, key, "first").outcome, Outcome::kSuccess);
    std::optional<WriteResult> result;
    start_late_batch(key, keeps_history, result);
    simulator_.run_for(100ms);
    ASSERT_EQ(write_value(5, key, "successor").outcome, Outcome::kSuccess);
    simulator_.run_for(3s);
    EXPECT_EQ(result.value().outcome, keeps_history ? Outcome::kTimeout : Outcome::kSuccess);
    EXPECT_EQ(read_value(4, "other " + key, ReadLevel::kStrong).value.has_value(), !keeps_history);
  }
}

TEST_F(LateBatchTest, FencedBatchWithConflictHasNoEffect) {
  for (Duration delay{}; delay < kMaxFenceDelay; delay += kFenceDelayStep) {
    const std::string key = std::to_string(delay / 1ms);
    ASSERT_EQ(write_value(4, key, "first").outcome, Outcome::kSuccess);
    EXPECT_EQ(send_fenced_batch(key, delay).effect, Effect::kNone) << key;
    EXPECT_EQ(read_value(4, key, ReadLevel::kStrong).value, "first") << key;
    EXPECT_EQ(read_value(4, "other " + key, ReadLevel::kStrong).value, std::nullopt) << key;
  }
}

TEST_F(LateBatchTest, FencedBatchWithoutConflictCanBeCommitted) {
  size_t fenced_commit_count = 0;
  for (Duration delay{}; delay < kMaxFenceDelay; delay += kFenceDelayStep) {
    const std::string key = std::to_string(delay / 1ms);
    const WriteResult result = send_fenced_batch(key, delay);
    if (result.outcome != Outcome::kFenced || result.effect != Effect::kCommitted) continue;
    ++fenced_commit_count;
    EXPECT_EQ(read_value(4, key, ReadLevel::kStrong).value, "second") << key;
  }
  EXPECT_GT(fenced_commit_count, 0U);
}

}  // namespace
}  // namespace tidemark::simulation
