#include "cluster/rebalance_step.h"

#include <absl/algorithm/container.h>

#include <optional>

#include "cluster/racks.h"

namespace tidemark::cluster {
namespace {

constexpr size_t kMembersPerToleratedFailure = 10;
// Below the revision step of every recovery.
constexpr uint64_t kMaxEpochLag = 50'000;

// No epoch exceeds the revision of its record. A revision that supersedes those that a recovery has lost therefore also
// supersedes their epochs, which a returning node spreads through its clock messages.
void supersede_lost_epochs(ClusterRecord& record) {
  if (record.time_servers().epoch() + kMaxEpochLag <= record.revision())
    record.mutable_time_servers()->set_epoch(record.revision());
}

// See apply_rebalance_step. `holder_ids` are the region's active and leaving members.
bool is_region_outage(const ClusterRecord& record, const std::vector<NodeId>& holder_ids, const LivenessView& is_live) {
  struct Counts {
    size_t member_count = 0;
    size_t down_count = 0;
  };
  std::map<std::string_view, Counts> rack_counts;
  for (const NodeId node_id : holder_ids) {
    Counts& counts = rack_counts[find_member(record, node_id)->rack()];
    ++counts.member_count;
    counts.down_count += is_live(node_id) ? 0 : 1;
  }
  const size_t down_count = absl::c_count_if(holder_ids, std::not_fn(is_live));
  if (down_count <= std::max<size_t>(1, holder_ids.size() / kMembersPerToleratedFailure)) return false;
  return absl::c_none_of(rack_counts, [&](const auto& entry) {
    const auto& [rack, counts] = entry;
    const size_t other_count = holder_ids.size() - counts.member_count;
    return !rack.empty() && other_count > 0 &&
           down_count - counts.down_count <= other_count / kMembersPerToleratedFailure;
  });
}

void replace_expired_members(ClusterRecord& record, RegionIndex region, const ClusterObservation& observation,
                             const LivenessView& is_live) {
  const std::vector<NodeId> active_ids = list_members(record, region, Member::ACTIVE);
  std::vector<NodeId> holder_ids = list_members(record, region, Member::LEAVING);
  holder_ids.insert(holder_ids.end(), active_ids.begin(), active_ids.end());
  if (is_region_outage(record, holder_ids, is_live)) return;
  for (const NodeId node_id : active_ids) {
    if (!observation.expired_ids.contains(node_id)) continue;
    const auto try_removal = [&](std::optional<NodeId> spare_id) {
      ClusterRecord changed_record = record;
      if (spare_id) set_member_state(changed_record, *spare_id, Member::ACTIVE);
      set_member_state(changed_record, node_id, Member::LEAVING);
      const std::vector<NodeId> leaving_ids = list_members(changed_record, region, Member::LEAVING);
      if (!check_target_space(changed_record, leaving_ids, is_live, observation.disk_usages).ok()) return false;
      record = std::move(changed_record);
      return true;
    };
    const bool is_replaced = absl::c_any_of(list_members(record, region, Member::SPARE), [&](NodeId spare_id) {
      return is_live(spare_id) && try_removal(spare_id);
    });
    if (!is_replaced && absl::c_any_of(active_ids, is_live)) try_removal(std::nullopt);
  }
}

// A driver that loses the last node that it knows in its region never learns of the others.
bool awaits_announcement(const ClusterRecord& record, const Member& member, const LivenessView& is_live,
                         const std::set<NodeId>& unannounced_ids) {
  std::vector<NodeId> successor_ids = list_members(record, member.region(), Member::ACTIVE);
  std::erase_if(successor_ids, std::not_fn(is_live));
  return is_live(NodeId{member.node_id()}) && !successor_ids.empty() &&
         absl::c_all_of(successor_ids, [&](NodeId node_id) { return unannounced_ids.contains(node_id); });
}

void remove_departed_members(ClusterRecord& record, const LivenessView& is_live,
                             const std::set<NodeId>& unannounced_ids) {
  const std::set<NodeId> required_ids = list_required_members(record);
  // The former target of a redirected move may hold one of the two copies of a write until that move has finished.
  const auto has_running_move = [assignments = list_assignments(record)](const Member& member) {
    return absl::c_any_of(assignments, [&](const auto& assignment) { return assignment.is_moving(member.region()); });
  };
  auto& members = *record.mutable_members();
  for (auto member = members.begin(); member != members.end();) {
    const NodeId node_id{member->node_id()};
    if (member->state() == Member::LEAVING && !required_ids.contains(node_id) && !has_running_move(*member) &&
        !awaits_announcement(record, *member, is_live, unannounced_ids)) {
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
  for (const auto& [node_id, rack] : observation.racks) set_member_rack(record, node_id, rack);
  for (const auto& [move, move_count] : observation.ready_moves) {
    finish_move(record, move.first, move.second, move_count);
  }
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    replace_expired_members(record, region, observation, is_live);
  }
  start_moves(record, is_live, limits, observation.stalled_ids);
  remove_departed_members(record, is_live, observation.unannounced_ids);
  supersede_lost_epochs(record);
}

}  // namespace tidemark::cluster
