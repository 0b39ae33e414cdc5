#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_record.h"

namespace tidemark::cluster {

// One node's advisory view of whether a member runs.
using LivenessView = std::function<bool(NodeId)>;

// The move of any one replica.
struct PlannedMove {
  RegionIndex region = 0;
  NodeId source_id{};
  NodeId target_id{};
};

// The number of moves in which one node may take part at a time.
struct MoveLimits {
  int max_moves_per_node = 0;
  // Applies instead while all planned moves leave one leaving member. The many handovers of a larger change would reach
  // the p99 of writes at that pace.
  int max_removal_moves_per_node = max_moves_per_node;
};

// Returns the fewest moves, beyond the running ones, after which no leaving member has a replica and the replica counts
// of each region's live, active members differ by at most one. Starting any of them leaves a plan that is one shorter.
std::vector<PlannedMove> plan_moves(const ClusterRecord& record, const LivenessView& is_live);

struct DiskUsage {
  double store_bytes = 0;
  double free_bytes = 0;
};

// Returns FailedPrecondition if the replicas of `leaving_ids` do not fit on the targets of their planned moves, beside
// those of running moves and the log's reserve. A target that is not in `disk_usages` is not checked.
absl::Status check_target_space(const ClusterRecord& record, const std::vector<NodeId>& leaving_ids,
                                const LivenessView& is_live, const std::map<NodeId, DiskUsage>& disk_usages);

// Redirects the moves whose target is leaving, and down or in `stalled_ids`. Starts planned moves while their live
// source and their target are each below the limit. A shard has at most one move, which starts only while the
// shard's other two replicas are live.
//
// A handover slows its shard's writes for about 0.2 s. To keep them below the p99, one call, of at most two per second,
// starts no more than half of the limit from live sources.
void start_moves(ClusterRecord& record, const LivenessView& is_live, const MoveLimits& limits,
                 const std::set<NodeId>& stalled_ids = {});

// Makes `target_id` the replica's node, if the shard's running move has that target and `move_count`.
void finish_move(ClusterRecord& record, ShardId shard_id, NodeId target_id, uint32_t move_count);

// Counts the running moves of all regions.
size_t count_running_moves(const ClusterRecord& record);

}  // namespace tidemark::cluster
