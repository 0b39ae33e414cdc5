#include "replication/replica/displacement.h"

#include <absl/algorithm/container.h>

namespace tidemark::replication {
namespace {

bool is_peer_active(const ReplicaState& state, RegionIndex region) {
  return state.peers[region].phase == ReplicaPhase::kActive && state.can_reach_peer(region);
}

bool are_both_peers_active(const ReplicaState& state) {
  return absl::c_all_of(get_other_regions(state.context.region),
                        [&state](RegionIndex region) { return state.is_peer_voting(region); });
}

bool is_voting(const ReplicaState& outdated, RegionIndex region) {
  return is_peer_active(outdated, region) && outdated.peers[region].has_checked_mark;
}

}  // namespace

std::optional<std::string_view> find_displacement(const ReplicaState& state) {
  const HostContext& context = state.context;
  const RegionIndex region = context.region;
  const ShardAssignment& assignment = state.assignment;
  const Holder& own_holder = state.peers.get_own_holder();
  if (own_holder.disk_id != context.disk_evidence.get_disk_id()) return "the disk is an old copy";

  const Holder& holder = state.peers.get_holder(region);
  const bool has_successor = holder != own_holder;
  if (holder.is_evicted()) return "the other replicas have evicted this copy after a long absence";
  if (has_successor && (holder.is_vacant() || holder.move_count < own_holder.move_count))
    return "the shard was recovered without this copy";
  if (has_successor && holder.node_id == context.node_id) return "another disk of this node has replaced this copy";

  const uint32_t move_count = assignment.move_counts[region];
  const bool is_assignee = assignment.get_assignee(region) == context.node_id;
  if (own_holder.move_count < move_count) {
    if (is_assignee ? has_successor : !assignment.is_moving(region)) return "the replica has moved";
  } else if (has_successor && holder.move_count == move_count && (is_assignee || !assignment.is_moving(region))) {
    return "a recovery kept a copy on a node other than the assigned one";
  }
  return std::nullopt;
}

bool can_adopt_move(const ReplicaState& state) {
  const HostContext& context = state.context;
  const uint32_t move_count = state.assignment.move_counts[context.region];
  const auto has_no_claim = [&](RegionIndex region) { return state.peers[region].unclaimed_move_count == move_count; };
  return state.peers.get_own_holder().move_count < move_count &&
         state.assignment.get_assignee(context.region) == context.node_id &&
         state.lifecycle.get_phase() == ReplicaPhase::kActive && state.peers.is_own_holder_current() &&
         !context.is_disk_overloaded() && are_both_peers_active(state) &&
         absl::c_all_of(get_other_regions(context.region), has_no_claim);
}

bool is_covered_by(const ReplicaState& outdated, RegionIndex region) {
  return is_voting(outdated, region) && covers_vector(outdated.peers[region].applied, outdated.streams.get_committed());
}

Redundancy get_redundancy(const ReplicaState& outdated) {
  const RegionIndex own_region = outdated.context.region;
  size_t voting_count = 0;
  size_t covering_count = 0;
  // A vector also covers the entries that a recovery or a jump has skipped, and says nothing of a fork's records.
  const Holder& holder = outdated.peers.get_own_holder();
  const bool is_excluded = outdated.recoveries.excludes_entries(
      holder.generation, outdated.streams.get_committed(), outdated.streams.get_logged(),
      holder.disk_id != outdated.context.disk_evidence.get_disk_id());
  bool is_unique = false;
  bool has_intact_copy = false;
  Vector merged_counts{};
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (is_voting(outdated, region)) ++voting_count;
    if (!is_covered_by(outdated, region)) continue;
    ++covering_count;
    const Peer& peer = outdated.peers[region];
    has_intact_copy |= region == own_region || peer.is_intact;  // A successor has read the shard when it joined.
    raise_vector(merged_counts, peer.fork_counts);
    is_unique |=
        peer.has_skipped_own_entries || peer.fork_counts[own_region] < outdated.streams.get_fork_counts()[own_region];
  }
  if (is_excluded && voting_count >= 2) return Redundancy::kUnique;
  if (covering_count < 2) return Redundancy::kUnknown;
  is_unique |= outdated.recoveries.has_unmerged_copy(holder.generation, merged_counts);
  if (is_unique) return Redundancy::kUnique;
  return has_intact_copy ? Redundancy::kRedundant : Redundancy::kUnchecked;
}

}  // namespace tidemark::replication
