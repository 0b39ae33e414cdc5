#include "cluster/rebalance_step.h"

#include <absl/algorithm/container.h>

namespace tidemark::cluster {
namespace {

constexpr size_t kMembersPerToleratedFailure = 10;

void replace_expired_members(ClusterRecord& record, RegionIndex region, const std::set<NodeId>& expired_ids,
                             const LivenessView& is_live) {
  const std::vector<NodeId> active_ids = list_members(record, region, Member::ACTIVE);
  std::vector<NodeId> holder_ids = list_members(record, region, Member::LEAVING);
  holder_ids.insert(holder_ids.end(), active_ids.begin(), active_ids.end());
  const size_t down_count = absl::c_count_if(holder_ids, std::not_fn(is_live));
  if (down_count > std::max<size_t>(1, holder_ids.size() / kMembersPerToleratedFailure)) return;
  for (const NodeId node_id : active_ids) {
    if (!expired_ids.contains(node_id)) continue;
    const std::vector<NodeId> spare_ids = list_members(record, region, Member::SPARE);
    if (const auto spare = absl::c_find_if(spare_ids, is_live); spare != spare_ids.end()) {
      set_member_state(record, *spare, Member::ACTIVE);
    } else if (absl::c_none_of(active_ids, is_live)) {
      return;
    }
    set_member_state(record, node_id, Member::LEAVING);
  }
}

void remove_departed_members(ClusterRecord& record, const LivenessView& is_live) {
  const std::set<NodeId> required_ids = list_required_members(record);
  // The former target of a redirected move may hold one of the two copies of a write until that move has finished.
  const auto has_running_move = [assignments = list_assignments(record)](const Member& member) {
    return absl::c_any_of(assignments, [&](const auto& assignment) { return assignment.is_moving(member.region()); });
  };
  auto& members = *record.mutable_members();
  for (auto member = members.begin(); member != members.end();) {
    const NodeId node_id{member->node_id()};
    if (member->state() == Member::LEAVING && !required_ids.contains(node_id) && !has_running_move(*member)) {
      member->set_state(Member::DEPARTED);
    }
    if (member->state() == Member::DEPARTED && !is_live(node_id)) {
      record.add_removed_node_ids(member->node_id());
      member = members.erase(member);
    } else {
      ++member;
    }
  }
}

}  // namespace

void apply_rebalance_step(ClusterRecord& record, const ClusterObservation& observation, const MoveLimits& limits) {
  const LivenessView is_live = [&observation](NodeId node_id) { return !observation.down_ids.contains(node_id); };
  for (const auto& [move, move_count] : observation.ready_moves) {
    finish_move(record, move.first, move.second, move_count);
  }
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    replace_expired_members(record, region, observation.expired_ids, is_live);
  }
  start_moves(record, is_live, limits, observation.stalled_ids);
  remove_departed_members(record, is_live);
}

}  // namespace tidemark::cluster
