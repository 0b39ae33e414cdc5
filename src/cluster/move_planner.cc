#include "cluster/move_planner.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <map>
#include <optional>

#include "storage/log/log_options.h"

namespace tidemark::cluster {
namespace {

using replication::ShardAssignment;
using CountsByNode = std::map<NodeId, int>;

// With less free space, a node refuses writes.
constexpr auto kReservedBytes = static_cast<double>(storage::LogOptions{}.min_free_bytes);

bool is_any_region_moving(const ShardAssignment& assignment) { return assignment.incoming != replication::Placement{}; }

bool has_lower_count(const CountsByNode::value_type& left, const CountsByNode::value_type& right) {
  return left.second < right.second;
}

// For each of `node_ids`, the replicas that it has once the running moves have finished.
CountsByNode count_replicas(const ClusterRecord& record, RegionIndex region, const std::vector<NodeId>& node_ids) {
  CountsByNode counts;
  for (const NodeId node_id : node_ids) counts[node_id] = 0;
  for (const ShardAssignment& assignment : list_assignments(record)) {
    if (const auto found = counts.find(assignment.get_assignee(region)); found != counts.end()) ++found->second;
  }
  return counts;
}

CountsByNode count_target_replicas(const ClusterRecord& record, RegionIndex region, const LivenessView& is_live) {
  std::vector<NodeId> node_ids = list_members(record, region, Member::ACTIVE);
  std::erase_if(node_ids, std::not_fn(is_live));
  return count_replicas(record, region, node_ids);
}

void plan_region(const ClusterRecord& record, RegionIndex region, const LivenessView& is_live,
                 std::vector<PlannedMove>& moves) {
  CountsByNode counts = count_target_replicas(record, region, is_live);
  if (counts.empty()) return;
  const auto add_move = [&](NodeId source_id) {
    const auto target = absl::c_min_element(counts, has_lower_count);
    ++target->second;
    moves.push_back({region, source_id, target->first});
  };
  for (const auto& [source_id, count] : count_replicas(record, region, list_members(record, region, Member::LEAVING))) {
    for (int index = 0; index < count; ++index) add_move(source_id);
  }
  while (true) {
    const auto source = absl::c_max_element(counts, has_lower_count);
    if (source->second - absl::c_min_element(counts, has_lower_count)->second <= 1) return;
    --source->second;
    add_move(source->first);
  }
}

void assign_target(ShardPlacement& shard, RegionIndex region, NodeId target_id) {
  shard.mutable_incoming_ids()->Resize(kReplicaCount, 0);
  shard.mutable_move_counts()->Resize(kReplicaCount, 0);
  shard.set_incoming_ids(region, to_underlying(target_id));
  shard.set_move_counts(region, shard.move_counts(region) + 1);
}

void redirect_moves(ClusterRecord& record, RegionIndex region, const LivenessView& can_copy) {
  CountsByNode counts = count_target_replicas(record, region, can_copy);
  if (counts.empty()) return;
  for (int shard_index = 0; shard_index < record.shards_size(); ++shard_index) {
    const ShardAssignment assignment = get_assignment(record, static_cast<ShardId>(shard_index));
    const NodeId lost_id = assignment.incoming[region];
    if (!assignment.is_moving(region) || can_copy(lost_id)) continue;
    if (find_member(record, lost_id)->state() != Member::LEAVING) continue;
    // The outgoing node is the last choice, because it may have to discard its replica and rebuild it.
    const auto target = absl::c_min_element(counts, [&](const auto& left, const auto& right) {
      return std::pair(left.first == assignment.placement[region], left.second) <
             std::pair(right.first == assignment.placement[region], right.second);
    });
    ++target->second;
    assign_target(*record.mutable_shards(shard_index), region, target->first);
  }
}

// The order is pseudo-random for each target, so that it shares its shards with many peers.
std::optional<uint32_t> select_shard(const std::vector<ShardAssignment>& assignments, const PlannedMove& move,
                                     const LivenessView& is_live) {
  std::optional<std::pair<uint64_t, uint32_t>> best;
  for (uint32_t shard_index = 0; shard_index < assignments.size(); ++shard_index) {
    const ShardAssignment& assignment = assignments[shard_index];
    if (assignment.placement[move.region] != move.source_id || is_any_region_moving(assignment)) continue;
    if (!absl::c_all_of(assignment.placement, [&](NodeId id) { return id == move.source_id || is_live(id); })) continue;
    const std::pair candidate(XXH3_64bits_withSeed(&shard_index, sizeof(shard_index), to_underlying(move.target_id)),
                              shard_index);
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

// Returns the mean size of a replica, by the node that holds it. Shards are hash ranges of similar size, so the
// cluster's mean stands for a node that reports less or nothing. Large partitions raise the mean of their nodes.
std::map<NodeId, double> estimate_replica_bytes(const ClusterRecord& record,
                                                const std::map<NodeId, DiskUsage>& disk_usages) {
  std::map<NodeId, double> replica_counts;
  for (const ShardAssignment& assignment : list_assignments(record)) {
    for (const NodeId node_id : assignment.placement) ++replica_counts[node_id];
  }
  double store_bytes = 0;
  double replica_count = 0;
  for (const auto& [node_id, usage] : disk_usages) {
    store_bytes += usage.store_bytes;
    replica_count += replica_counts.contains(node_id) ? replica_counts.at(node_id) : 0;
  }
  std::map<NodeId, double> replica_bytes;
  for (const auto& [node_id, own_count] : replica_counts) {
    const double own_bytes = disk_usages.contains(node_id) ? disk_usages.at(node_id).store_bytes : 0;
    replica_bytes[node_id] = std::max(store_bytes / std::max(1.0, replica_count), own_bytes / own_count);
  }
  return replica_bytes;
}

}  // namespace

std::vector<PlannedMove> plan_moves(const ClusterRecord& record, const LivenessView& is_live) {
  std::vector<PlannedMove> moves;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) plan_region(record, region, is_live, moves);
  return moves;
}

absl::Status check_target_space(const ClusterRecord& record, const std::vector<NodeId>& leaving_ids,
                                const LivenessView& is_live, const std::map<NodeId, DiskUsage>& disk_usages) {
  std::map<NodeId, double> replica_bytes = estimate_replica_bytes(record, disk_usages);
  std::map<NodeId, double> received_bytes;
  for (const PlannedMove& move : plan_moves(record, is_live)) {
    if (absl::c_linear_search(leaving_ids, move.source_id))
      received_bytes[move.target_id] += replica_bytes[move.source_id];
  }
  // A running move may have copied nothing yet.
  for (const ShardAssignment& assignment : list_assignments(record)) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (const auto found = received_bytes.find(assignment.incoming[region]); found != received_bytes.end())
        found->second += replica_bytes[assignment.placement[region]];
    }
  }
  for (const auto& [node_id, required_bytes] : received_bytes) {
    const auto usage = disk_usages.find(node_id);
    if (usage == disk_usages.end() || required_bytes + kReservedBytes <= usage->second.free_bytes) continue;
    return absl::FailedPreconditionError(
        fmt::format("node {} would receive about {:.0f} bytes and must keep {:.0f} free, but has {:.0f} free; free "
                    "space there, or add a node first",
                    to_underlying(node_id), required_bytes, kReservedBytes, usage->second.free_bytes));
  }
  return absl::OkStatus();
}

void start_moves(ClusterRecord& record, const LivenessView& is_live, const MoveLimits& limits,
                 const std::set<NodeId>& stalled_ids) {
  const LivenessView can_copy = [&](NodeId node_id) { return is_live(node_id) && !stalled_ids.contains(node_id); };
  for (RegionIndex region = 0; region < kReplicaCount; ++region) redirect_moves(record, region, can_copy);
  std::vector<ShardAssignment> assignments = list_assignments(record);
  CountsByNode move_counts;
  for (const ShardAssignment& assignment : assignments) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (!assignment.is_moving(region) || !is_live(assignment.incoming[region])) continue;
      // The moves that have returned from a stalled node to their source must not delay those away from it.
      if (!stalled_ids.empty() && assignment.incoming[region] == assignment.placement[region]) continue;
      ++move_counts[assignment.placement[region]];
      ++move_counts[assignment.incoming[region]];
    }
  }
  std::vector<PlannedMove> moves = plan_moves(record, is_live);
  // The shards of a dead source have only two replicas, so they come first.
  absl::c_stable_partition(moves, [&](const PlannedMove& move) { return !is_live(move.source_id); });
  const bool is_one_removal = absl::c_all_of(moves, [&](const PlannedMove& move) {
    return move.source_id == moves.front().source_id && find_member(record, move.source_id)->state() == Member::LEAVING;
  });
  const int max_moves_per_node = is_one_removal ? limits.max_removal_moves_per_node : limits.max_moves_per_node;
  int remaining_start_count = (max_moves_per_node + 1) / 2;
  for (const PlannedMove& move : moves) {
    if (remaining_start_count == 0) return;
    if (move_counts[move.target_id] >= max_moves_per_node) continue;
    if (move_counts[move.source_id] >= max_moves_per_node && is_live(move.source_id)) continue;
    const std::optional<uint32_t> shard_index = select_shard(assignments, move, is_live);
    if (!shard_index) continue;
    assign_target(*record.mutable_shards(static_cast<int>(*shard_index)), move.region, move.target_id);
    assignments[*shard_index].incoming[move.region] = move.target_id;
    if (is_live(move.source_id)) --remaining_start_count;
    ++move_counts[move.source_id];
    ++move_counts[move.target_id];
  }
}

void finish_move(ClusterRecord& record, ShardId shard_id, NodeId target_id, uint32_t move_count) {
  const ShardAssignment assignment = get_assignment(record, shard_id);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (assignment.incoming[region] != target_id || assignment.move_counts[region] != move_count) continue;
    ShardPlacement& shard = *record.mutable_shards(to_underlying(shard_id));
    shard.set_node_ids(region, to_underlying(target_id));
    shard.set_incoming_ids(region, 0);
  }
}

size_t count_running_moves(const ClusterRecord& record) {
  return absl::c_count_if(list_assignments(record), is_any_region_moving);
}

}  // namespace tidemark::cluster
