// Outages of journal/bugs.md that are open, and that depend on timing in a real cluster.
#include "support/open_bugs.h"

#include "simulation/damage_scenario.h"
#include "simulation/log_damage.h"
#include "simulation/recovery_operator.h"
#include "simulation/scripted_cluster.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;
using replication::ReplicaPhase;

// Below the size of every log record, seals included.
constexpr size_t kDamageStrideBytes = 16;

class OpenBugTest : public ScriptedCluster {
 protected:
  OpenBugTest() : ScriptedCluster(make_node_options()) {}

  // One segment holds the whole log, so that its positions are contiguous.
  static NodeOptions make_node_options() {
    NodeOptions options{.log = {.max_delay = 200us}};
    options.log.log.min_segment_bytes = options.log.log.max_segment_bytes = size_t{4} << 20;
    return options;
  }

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(format::kNewestFormat);
      node->get_disk().record = test::make_record(cluster_.nodes.size());
    }
    ScriptedCluster::SetUp();
    ASSERT_EQ(write_value(1, "key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(200ms);
  }

  bool is_replica_active(uint32_t node_id) {
    const auto status = get_node(node_id).find_replica_status(kShardId);
    return status && status->phase == ReplicaPhase::kActive;
  }

  // Damages the stopped node's log from the entry of `first_key` to that of `last_key`.
  void damage_entries(uint32_t node_id, const std::string& first_key, const std::string& last_key) {
    const Node& node = get_node(node_id);
    const std::string& directory = cluster_.options.node.log.directory;
    const std::vector<LogBatch> batches = read_intact_batches(node, directory);
    const auto find_position = [&](const std::string& key) {
      const auto has_key = [&](const LogBatch& batch) { return batch.data.find(key) != std::string::npos; };
      return batches.at(std::ranges::find_if(batches, has_key) - batches.begin()).position;
    };
    const LogPosition last_position = find_position(last_key);
    for (LogPosition position = find_position(first_key); position <= last_position; position += kDamageStrideBytes)
      damage_batch(node, directory, position, DamageKind::kFlippedByte);
  }

  // Europe's replica moves between nodes 3 and 6. With `has_crashes`, west's crashes at various times of the move.
  size_t count_failed_reads_during_moves(bool has_crashes) {
    cluster_.network.set_round_trips({200ms, 200ms, 200ms});
    simulator_.run_for(15s);
    size_t failure_count = 0;
    uint32_t target_id = 3;
    for (Duration delay{}; delay <= 2s; delay += 200ms) {
      target_id = target_id == 3 ? 6 : 3;
      cluster_.start_move(kShardId, NodeId{target_id});
      if (has_crashes) simulator_.schedule_event(delay, [this] { get_node(2).crash_node(/*loses_power=*/false); });
      for (Duration elapsed{}; elapsed < 5s; elapsed += 100ms) {
        start_read(4, "key", ReadLevel::kStrong,
                   [&](const Answer& answer) { failure_count += answer.outcome == Outcome::kSuccess ? 0 : 1; });
        simulator_.run_for(100ms);
      }
      if (has_crashes) get_node(2).start_node();
      check_convergence(cluster_);
      simulator_.run_for(10s);
    }
    return failure_count;
  }
};

TEST_F(OpenBugTest, ConsecutiveDamagedRecordsInTwoLogsAreRepaired) {
  constexpr int kKeyCount = 12;
  const auto make_key = [](int index) { return fmt::format("key-{:02}", index); };
  for (int index = 0; index < kKeyCount; ++index)
    ASSERT_EQ(write_value(1, make_key(index), "value").outcome, Outcome::kSuccess);
  simulator_.run_for(100ms);
  for (const uint32_t node_id : {1, 2, 3}) get_node(node_id).crash_node(/*loses_power=*/false);
  damage_entries(1, make_key(6), make_key(8));
  damage_entries(2, make_key(1), make_key(3));
  for (const uint32_t node_id : {1, 2, 3}) get_node(node_id).start_node();
  simulator_.run_for(30s);
  test::expect_open_bug("K245", is_replica_active(1) && is_replica_active(2));

  apply_plan(cluster_, plan_recovery(cluster_, kShardId).value());
  check_convergence(cluster_);
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_EQ(read_value(1, make_key(index), ReadLevel::kStrong).value, "value");
}

// The control of K1705.
TEST_F(OpenBugTest, MoveWithoutCrashFailsNoRead) {
  EXPECT_EQ(count_failed_reads_during_moves(/*has_crashes=*/false), 0);
}

TEST_F(OpenBugTest, CrashBesideMoveFailsNoRead) {
  test::expect_open_bug("K1705", count_failed_reads_during_moves(/*has_crashes=*/true) == 0);
}

// A change of the schedule can also end this failure. In that case, find another seed or script it.
TEST(OpenSeedTest, ReadSeesWriteWhoseReceiptWasDamaged) {
  Simulator simulator(/*seed=*/868);
  bool is_stale = false;
  try {
    run_seal_damage_scenario(simulator);
  } catch (const Violation& violation) {
    is_stale = std::string_view(violation.what()).starts_with("cell 3 shows write 423");
    EXPECT_TRUE(is_stale) << violation.what();
  }
  test::expect_open_bug("K1796", !is_stale);
}

}  // namespace
}  // namespace tidemark::simulation
