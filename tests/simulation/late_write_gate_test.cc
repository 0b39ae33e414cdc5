#include "coordination/late_write_gate.h"

#include <gtest/gtest.h>

#include "model/mutation.h"
#include "simulation/simulator.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using coordination::LateWriteGate;
using replication::Outcome;

// Holds the reads, with which every search begins.
class StalledShardClient final : public replication::ShardClient {
 public:
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> /*on_done*/) override {
    ADD_FAILURE() << "a search must not write";
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> on_done) override {
    held_reads.push_back(std::move(on_done));
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> /*on_done*/) override {
    ADD_FAILURE() << "an abandoned search must fetch no chunk";
  }

  std::vector<Callback<replication::ReadResult>> held_reads;
};

// K1764
TEST(LateWriteGateTest, AbandonsRunningSearchAtItsTimeout) {
  Simulator simulator(/*seed=*/1);
  Process process(simulator);
  StalledShardClient shard_client;
  LateWriteGate gate(process, shard_client);
  MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
  builder.delete_partition();
  std::vector<Outcome> outcomes;
  gate.admit_write({}, {{ShardId{}, builder.finish_mutation()}}, /*queue_timeout=*/7s, /*timeout=*/8s,
                   /*is_redundant=*/false,
                   [&](const LateWriteGate::Admission& admission) { outcomes.push_back(admission.outcome); });
  simulator.run_for(7900ms);
  ASSERT_TRUE(outcomes.empty());
  simulator.run_for(200ms);
  EXPECT_EQ(outcomes, std::vector{Outcome::kTimeout});
  ASSERT_EQ(shard_client.held_reads.size(), 1);
  shard_client.held_reads.front()({Outcome::kSuccess});
  simulator.run_for(1s);
  EXPECT_EQ(outcomes.size(), 1);
}

}  // namespace
}  // namespace tidemark::simulation
