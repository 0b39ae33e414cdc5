#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

class ReplicaFairnessTest : public ScriptedCluster {
 protected:
  ReplicaFairnessTest()
      : ScriptedCluster({.replication = {.max_pending_bytes = size_t{512} << 10}, .log = {.max_delay = 200us}}) {}

  // Node 4 holds no replica.
  void start_table_write(uint64_t table_id, size_t value_bytes, std::map<Outcome, int>& outcome_counts) {
    coordination::NodeDatabase& database = *get_node(4).get_boot()->database;
    const clock::AssignedVersion assigned = database.assign_current_version().value();
    MutationBuilder builder({.table_id = table_id}, "key");
    builder.begin_row("");
    builder.set_cell(0, std::string(value_bytes, 'v'));
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    database.write_mutation(assigned, kShardId, std::move(mutation),
                            [&outcome_counts](const auto& result) { ++outcome_counts[result.outcome]; });
  }
};

TEST_F(ReplicaFairnessTest, TableThatFillsThePendingWindowCausesNoRefusalForAnother) {
  constexpr int kRoundCount = 50;
  std::map<Outcome, int> heavy_counts;
  std::map<Outcome, int> light_counts;
  for (int round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < 50; ++index) start_table_write(kFirstUserTableId, 10'000, heavy_counts);
    start_table_write(kFirstUserTableId + 1, 100, light_counts);
    simulator_.run_for(5ms);
  }
  simulator_.run_for(3s);
  EXPECT_GT(heavy_counts[Outcome::kOverloaded], 1000);
  EXPECT_EQ(light_counts[Outcome::kSuccess], kRoundCount);
}

}  // namespace
}  // namespace tidemark::simulation
