#pragma once

#include <vector>

#include "backup/wall_offsets.h"
#include "cli/recover/problem.h"
#include "replication/recovery.pb.h"

namespace tidemark::cli {

// A shard that has no quorum, or whose copies conflict.
struct BlockedShard {
  std::vector<replication::proto::CopyReport> copies;
  replication::proto::RecoveryPlan plan;
  std::vector<uint32_t> waiting_node_ids;  // Those of plan.absent_node_ids that run, but report no copy.
};

// Says what each copy holds and what may be lost. Shards in the same situation share rows of the table.
// The times are converted to wall clock times.
Problem describe_blocked_shards(std::vector<BlockedShard> shards, const backup::WallOffsets& wall_offsets = {});

// Says why the copies of each node stay frozen, and names the steps that end that.
Problem describe_frozen_copies(const std::vector<BlockedShard>& shards);

}  // namespace tidemark::cli
