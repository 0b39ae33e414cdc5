#pragma once

#include <vector>

#include "cluster/move_planner.h"

// How the set of time servers changes; docs/clock.md explains why this keeps the order of writes.
namespace tidemark::cluster {

// Returns the groups that must each supply a majority for bounds on the cluster time: two in a joint epoch, else one.
std::vector<std::vector<NodeId>> list_voting_groups(const TimeServerSet& servers);

// Returns the current and the next time servers in ascending order.
std::vector<NodeId> list_time_servers(const TimeServerSet& servers);

// Returns the time servers that the record should have: equally many active members of each region, at most three, so
// that any two regions hold a majority. Keeps the current ones, and adds only live ones. Empty if a region has none.
std::vector<NodeId> select_time_servers(const ClusterRecord& record, const LivenessView& is_live);

// Starts the next epoch if one is due: prepares the selected servers, makes them joint voters, then the only ones.
// `completed_epoch` is ClockSynchronizer::get_completed_epoch.
void advance_time_servers(ClusterRecord& record, const LivenessView& is_live, uint64_t completed_epoch);

}  // namespace tidemark::cluster
