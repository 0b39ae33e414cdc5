#pragma once

#include <optional>
#include <vector>

#include "cluster/move_planner.h"

// How the set of time servers changes; journal/version-clock.md explains why this keeps the order of writes.
namespace tidemark::cluster {

// Returns the groups that must each supply a majority for bounds on the cluster time: two in a joint epoch, else one.
std::vector<std::vector<NodeId>> list_voting_groups(const TimeServerSet& servers);

// Returns the current and the next time servers in ascending order.
std::vector<NodeId> list_time_servers(const TimeServerSet& servers);

// Returns the time servers that the record should have: equally many active members of each region, at most three, so
// that any two regions hold a majority. Prefers live members, then different racks except those with several failed
// members, then members without a replica of the record's shard, which a replacement needs, then the current servers.
// Adds only live ones. Empty if a region has none.
std::vector<NodeId> select_time_servers(const ClusterRecord& record, const LivenessView& is_live);

// Returns the next epoch if one is due: it prepares the selected servers, makes them joint voters, or the only ones.
// `completed_epoch` is that of clock::ClockStatus.
std::optional<TimeServerSet> plan_time_servers(const ClusterRecord& record, const LivenessView& is_live,
                                               uint64_t completed_epoch);

// Whether a due epoch only starts a change to servers in better racks, and so may wait.
bool is_spreading_change(const ClusterRecord& record, const LivenessView& is_live);

// Whether each voting group has a live majority.
bool has_time_server_majority(const TimeServerSet& servers, const LivenessView& is_live);

// Makes live members the time servers, without a joint epoch. Safe only if no majority of the current ones ever runs
// again.
void force_time_servers(ClusterRecord& record, const LivenessView& is_live);

}  // namespace tidemark::cluster
