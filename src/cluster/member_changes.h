#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "cluster/move_planner.h"

// The operator's changes to the members of a record. Each is idempotent and only states the goal; the Rebalancer moves
// the replicas. After an error, the record must be discarded.
namespace tidemark::cluster {

// Adds `member` as a spare. Returns FailedPrecondition if its id was removed, or is in use with another region or other
// addresses, and InvalidArgument as validate_record does.
absl::Status register_member(ClusterRecord& record, Member member);

// Makes the members `added_ids` active, which ends a removal in progress, and starts to remove the members
// `removed_ids`. Returns FailedPrecondition for an unknown id, or if a region would have no active member.
absl::Status change_members(ClusterRecord& record, const std::vector<NodeId>& added_ids,
                            const std::vector<NodeId>& removed_ids);

// Returns InvalidArgument if drivers would misread `name`. A record that already has such a name stays valid.
absl::Status check_region_name(const std::string& name);

// Gives a lost region the name under which its new members register. Returns FailedPrecondition if the record has
// neither name, or a member of the region is live, since its clients select their nodes by the name. Returns
// InvalidArgument if `new_name` is empty, reserved or names another region.
absl::Status rename_region(ClusterRecord& record, const std::string& old_name, const std::string& new_name,
                           const LivenessView& is_live);

}  // namespace tidemark::cluster
