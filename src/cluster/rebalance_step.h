#pragma once

#include <map>
#include <set>

#include "cluster/move_planner.h"

namespace tidemark::cluster {

// What the coordinator knows besides the record. It may be outdated, which costs time or moves but never data.
struct ClusterObservation {
  std::set<NodeId> down_ids;
  std::set<NodeId> expired_ids;  // Witnesses have confirmed their failure for the replacement delay.
  // The move_count under which a target reported that its replica of a shard votes.
  std::map<std::pair<ShardId, NodeId>, uint32_t> ready_moves;
  std::set<NodeId> stalled_ids;  // Live members whose disks accept no writes.
  std::map<NodeId, DiskUsage> disk_usages;
  std::map<NodeId, std::string> racks;  // Of the members whose configuration differed from the record.
  std::set<NodeId> unannounced_ids;     // See AnnouncementTracker.
};

// Makes every change to `record` that is due, and none in a settled cluster:
// - Members get their reported racks.
// - An expired member starts to leave, and a live spare of its region becomes active. This waits while the replicas of
//   the region's leaving members do not fit on their targets, and during an outage of the region: while more than a
//   tenth of its members (at least one) are down, and also more than a tenth of those outside any one rack.
// - Ready moves finish, and further ones start.
// - A leaving member without replicas or time service departs when its region has no running move. A live one also
//   waits until drivers know another live node of its region. It is deleted once it is down.
void apply_rebalance_step(ClusterRecord& record, const ClusterObservation& observation, const MoveLimits& limits);

}  // namespace tidemark::cluster
