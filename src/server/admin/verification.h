#pragma once

#include <absl/status/statusor.h>

#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

// The steps of `tidemark verify`. They repair nothing, block, and are called on admin threads.
namespace tidemark::server {

// Compares the next range of a shard between its three replicas.
absl::StatusOr<VerifyReply> verify_range(const NodeHandles& node, const VerifyRangeRequest& request);

// Compares this node's lifecycle journal with its stores, and its stores with the catalog.
absl::StatusOr<VerifyReply> verify_local_stores(const NodeHandles& node);

// Runs verify_local_stores on the member that `request` names. A member that fails to do so is a finding.
absl::StatusOr<VerifyReply> verify_member_stores(const NodeHandles& node, const VerifyStoresRequest& request);

}  // namespace tidemark::server
