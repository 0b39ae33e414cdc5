#pragma once

#include <absl/status/status.h>

#include <vector>

#include "cluster/cluster_record.h"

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

}  // namespace tidemark::cluster
