#include "replication/repair/gap_survey.h"

#include "replication/replica/replica_state.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using replication::RecordType;

// K159: release 0.4 logged a summary only for the shards that had changed, so two summaries prove no complete round.
class GapReplayTest : public ScriptedCluster {
 protected:
  // Replays a gap without an index, followed by two summaries of another shard.
  bool has_unindexed_gap_after_summaries(bool is_periodic) {
    Boot& boot = *get_node(1).get_boot();
    replication::HostContext context({.node_id = NodeId{1},
                                      .scheduler = boot.process,
                                      .transport = boot.transport,
                                      .log = *boot.log,
                                      .store = *boot.store,
                                      .disk_evidence = *boot.disk_evidence});
    replication::ReplicaState replica(context, kShardId, cluster_.assignments.at(kShardId));
    context.replicas[to_underlying(kShardId)] = &replica;
    replication::proto::ShardState state;
    state.set_is_periodic_summary(is_periodic);
    const std::string body = state.SerializeAsString();
    std::string summary;
    encode_value(summary, replication::ShardRecord{RecordType::kState, ShardId{1}, body});

    replication::GapSurvey survey(context);
    survey.add_chunk({.batches = {{300, summary}, {400, summary}},
                      .gaps = {{.start_position = 100, .end_position = 200, .boot_end_position = 500}}});
    survey.finish_survey();
    return replica.log_losses.has_unindexed_gap();
  }
};

TEST_F(GapReplayTest, SummariesOfRelease04DoNotCoverAGap) {
  EXPECT_TRUE(has_unindexed_gap_after_summaries(/*is_periodic=*/false));
}

TEST_F(GapReplayTest, PeriodicSummariesCoverAGap) {
  EXPECT_FALSE(has_unindexed_gap_after_summaries(/*is_periodic=*/true));
}

}  // namespace
}  // namespace tidemark::simulation
