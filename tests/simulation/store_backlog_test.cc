// Writes beside stores whose write buffers one table has filled: K1545.
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

class StoreBacklogTest : public ScriptedCluster {
 protected:
  StoreBacklogTest() : ScriptedCluster({.log = {.max_delay = 200us}}) {}

  void start_table_write(const StoreName& store_name, std::map<Outcome, size_t>& counts) {
    coordination::NodeDatabase& database = *get_node(1).get_boot()->database;
    const clock::AssignedVersion assigned = database.assign_current_version().value();
    MutationBuilder builder(store_name, "key");
    builder.begin_row("");
    builder.set_cell(0, std::string(4000, 'v'));
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    database.write_mutation(assigned, kShardId, std::move(mutation),
                            [&counts](const replication::WriteResult& result) { ++counts[result.outcome]; });
  }
};

TEST_F(StoreBacklogTest, OriginsRefuseOnlyTheTableThatWritesMuch) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  for (const uint32_t node_id : {1, 2, 3}) get_node(node_id).get_boot()->store->set_backlogged(true);
  std::map<Outcome, size_t> heavy_counts;
  std::map<Outcome, size_t> light_counts;
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 100; ++index) start_table_write(kStore, heavy_counts);
    start_table_write({kStore.table_id + 1, kStore.generation}, light_counts);
    simulator_.run_for(100ms);
  }
  simulator_.run_for(3s);
  EXPECT_GT(heavy_counts[Outcome::kOverloaded], 500U);
  EXPECT_EQ(light_counts[Outcome::kSuccess], 10U);
}

}  // namespace
}  // namespace tidemark::simulation
