// Writes beside stores whose write buffers one table has filled: K1545.
#include "simulation/scripted_cluster.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

class StoreBacklogTest : public ScriptedCluster {
 protected:
  StoreBacklogTest() : ScriptedCluster({.log = {.max_delay = 200us}}) {}

  void start_table_write(const StoreName& store_name, std::map<Outcome, size_t>& counts) {
    MutationBuilder builder(store_name, "key");
    builder.begin_row("");
    builder.set_cell(0, std::string(4000, 'v'));
    start_mutation(builder, counts);
  }

  void start_mutation(MutationBuilder& builder, std::map<Outcome, size_t>& counts) {
    coordination::NodeDatabase& database = *get_node(1).get_boot()->database;
    const clock::AssignedVersion assigned = database.assign_current_version().value();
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

// The mutation has 33 KB, and its rows take 10 MB of each store's reserve.
TEST_F(StoreBacklogTest, AllowanceCountsTheStoredSizeOfAWrite) {
  ASSERT_EQ(write_value(1, "key", "value").outcome, Outcome::kSuccess);
  for (const uint32_t node_id : {1, 2, 3}) get_node(node_id).get_boot()->store->set_backlogged(true);
  MutationBuilder builder(kStore, std::string(30'000, 'k'));
  for (int index = 100; index < 450; ++index) {
    builder.begin_row(std::to_string(index));
    builder.set_cell(0, "v");
  }
  std::map<Outcome, size_t> counts;
  start_mutation(builder, counts);
  simulator_.run_for(3s);
  ASSERT_EQ(counts[Outcome::kSuccess] + counts[Outcome::kOverloaded], 1U);
  test::expect_open_bug("K1550", counts[Outcome::kOverloaded] == 1);
}

}  // namespace
}  // namespace tidemark::simulation
