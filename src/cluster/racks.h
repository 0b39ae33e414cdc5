#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_record.h"

// A rack is a set of members of one region that may fail together. The members without one count as one more rack.
// Racks affect only availability, so nodes may disagree about them.
namespace tidemark::cluster {

// Returns InvalidArgument unless `rack` is empty or has at most 64 letters, digits, '.', '-' and '_'.
absl::Status validate_rack(std::string_view rack);

// Does nothing if `node_id` is no member, or before format 5: release 0.5 would undo a selection by rack.
void set_member_rack(ClusterRecord& record, NodeId node_id, const std::string& rack);

// Reorders members of one region so that every prefix spans as many racks as possible: the first of each rack, then the
// second of each, and so on. Otherwise keeps their order.
std::vector<NodeId> spread_over_racks(const ClusterRecord& record, const std::vector<NodeId>& node_ids);

// Returns at most `max_count` other active members of the node's region: first those in other racks, spread over them,
// then those in its own. With racks of equal size, every active member is the neighbor of `max_count` others. Without
// racks, they are the next members by id. Empty if `node_id` is no member.
std::vector<NodeId> list_neighbors(const ClusterRecord& record, NodeId node_id, size_t max_count);

// The members in the node's rack, including itself. Empty if `node_id` is no member.
std::vector<NodeId> list_rack_members(const ClusterRecord& record, NodeId node_id);

}  // namespace tidemark::cluster
