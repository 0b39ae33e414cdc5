// A write with a recent explicit timestamp has cells below the closed timestamp, so purging lags behind it.
#include <gtest/gtest.h>

#include "model/explicit_timestamp.h"
#include "simulation/scripted_cluster.h"
#include "simulation/seal_workload.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

// With the default lag, only a write that is delayed for seconds arrives after the horizon has passed such a tombstone.
class PurgeDelayTest : public ScriptedCluster {
 protected:
  PurgeDelayTest()
      : ScriptedCluster({.replication = {.closed_timestamp_lag = 1s},
                         .log = {.max_delay = 200us},
                         .store = {.lazy_flush_delay = 10ms}}) {}

  ClockMicros read_clock() { return get_node(1).get_boot()->clock.read_clock().value(); }
  size_t get_record_count(uint32_t node_id) { return get_node(node_id).get_boot()->store->get_record_count(); }

  void write_with_timestamp(ClockMicros timestamp_micros) {
    MutationBuilder builder(kStore, "key");
    builder.set_timestamp(timestamp_micros);
    builder.begin_row("");
    builder.set_cell(0, "backdated");
    std::string mutation = builder.finish_mutation();
    const ClockMicros version_micros = read_clock();
    ASSERT_LE(std::chrono::microseconds(version_micros - timestamp_micros), kMaxBackdating);
    stamp_mutation(mutation, {.clock_micros = version_micros});
    send_write_request(get_node(1), kShardId, mutation, version_micros);
    simulator_.run_for(500ms);
  }
};

TEST_F(PurgeDelayTest, TombstoneCoversOldestAcceptedTimestampAndIsPurgedAfterwards) {
  const size_t initial_record_count = get_record_count(1);
  const ClockMicros timestamp_micros = read_clock();
  simulator_.run_for(1ms);
  ASSERT_EQ(write_value(1, "key", std::nullopt).outcome, Outcome::kSuccess);
  const ClockMicros delete_micros = read_clock();
  simulator_.run_for(kMaxBackdating - 500ms);
  for (const uint32_t node_id : {1, 2, 3})
    ASSERT_GT(get_node(node_id).find_replica_status(kShardId)->purge_horizon, delete_micros) << "node " << node_id;

  write_with_timestamp(timestamp_micros);
  for (const uint32_t node_id : {1, 2, 3}) {
    const Answer answer = read_value(node_id, "key", replication::ReadLevel::kStrong);
    EXPECT_EQ(answer.outcome, Outcome::kSuccess) << "node " << node_id;
    EXPECT_EQ(answer.value, std::nullopt) << "node " << node_id;
  }

  simulator_.run_for(30s);
  for (const uint32_t node_id : {1, 2, 3}) EXPECT_EQ(get_record_count(node_id), initial_record_count);
}

}  // namespace
}  // namespace tidemark::simulation
