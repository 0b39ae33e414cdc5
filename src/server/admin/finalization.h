#pragma once

#include <absl/status/statusor.h>

#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

// The functions block, and are called on admin threads.
namespace tidemark::server {

// Activates this binary's newest format in the whole cluster:
// 1. checks that every member runs a release that supports it, and changes nothing otherwise;
// 2. makes every member's manifest require it, so that older releases can neither open a disk nor connect to a member;
// 3. checks the members again, since one may have been replaced by an older release during step 2;
// 4. changes the cluster record by one compare-and-set, and waits until the members have followed.
// Idempotent: after a failure or a crash at any step, another call completes it.
absl::StatusOr<FinalizeReply> finalize_upgrade(const NodeHandles& node, const FinalizeRequest& request);

// Step 2 on one member.
absl::StatusOr<NodeReport> require_format(const NodeHandles& node, const RequireFormatRequest& request);

}  // namespace tidemark::server
