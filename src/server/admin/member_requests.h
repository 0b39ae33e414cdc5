#pragma once

#include <absl/status/statusor.h>

#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

// The functions block, and are called on admin threads.
namespace tidemark::server {

// Derives the progress from this node's record and its view of the members' liveness.
RebalanceStatus collect_rebalance_status(const NodeHandles& node);

// Each changes the record as cluster/member_changes.h describes, and returns the status of the changed record.
absl::StatusOr<RebalanceStatus> handle_registration(const NodeHandles& node, const cluster::Member& member);
absl::StatusOr<RebalanceStatus> handle_member_change(const NodeHandles& node, const ChangeMembersRequest& request);

}  // namespace tidemark::server
