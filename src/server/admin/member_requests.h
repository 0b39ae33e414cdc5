#pragma once

#include <absl/status/statusor.h>

#include <set>

#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

// The functions block, and are called on admin threads.
namespace tidemark::server {

// Without a quorum, each occupies a thread until it times out.
inline constexpr size_t kMaxConcurrentRegistrations = 4;

// Derives the progress from this node's record and its view of the members' liveness.
RebalanceStatus collect_rebalance_status(const NodeHandles& node);

// Each changes the record as cluster/member_changes.h describes, and returns the status of the changed record.
// `registering_ids`, used on the first loop, names the nodes whose registration is in progress. A request that repeats
// one, or exceeds kMaxConcurrentRegistrations, records the applicant and fails at once with Unavailable.
absl::StatusOr<RebalanceStatus> handle_registration(const NodeHandles& node, const cluster::Member& member,
                                                    std::set<uint32_t>& registering_ids);
absl::StatusOr<RebalanceStatus> handle_member_change(const NodeHandles& node, const ChangeMembersRequest& request);
absl::StatusOr<RebalanceStatus> handle_region_rename(const NodeHandles& node, const RenameRegionRequest& request);

}  // namespace tidemark::server
