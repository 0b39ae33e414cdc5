#include "cluster/announcement_tracker.h"

#include <algorithm>
#include <utility>

namespace tidemark::cluster {

void AnnouncementTracker::observe_record(const ClusterRecord& record, const LivenessView& is_live, MonotonicTime now) {
  const bool is_first_record = !std::exchange(has_record_, true);
  std::erase_if(hidden_times_, [&](const auto& entry) { return find_member(record, entry.first) == nullptr; });
  const auto may_be_joining = [this](const Member& member) {
    return member.state() == Member::ACTIVE && !announced_ids_.contains(NodeId{member.node_id()});
  };
  std::set<NodeId> target_ids;
  if (std::ranges::any_of(record.members(), may_be_joining)) {
    for (const PlannedMove& move : plan_moves(record, is_live)) target_ids.insert(move.target_id);
    for (const ShardPlacement& shard : record.shards()) {
      for (const uint32_t node_id : shard.incoming_ids()) target_ids.insert(NodeId{node_id});
    }
  }
  for (const Member& member : record.members()) {
    const NodeId node_id{member.node_id()};
    if (announced_ids_.contains(node_id)) continue;
    MonotonicTime& hidden_time = hidden_times_.try_emplace(node_id, now).first->second;
    if (member.state() == Member::SPARE || target_ids.contains(node_id)) {
      hidden_time = now;
    } else if (is_first_record || now - hidden_time >= kDriverRefreshTime) {
      hidden_times_.erase(node_id);
      announced_ids_.insert(node_id);
    }
  }
}

std::set<NodeId> AnnouncementTracker::list_unannounced_members() const {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, hidden_time] : hidden_times_) node_ids.insert(node_id);
  return node_ids;
}

}  // namespace tidemark::cluster
