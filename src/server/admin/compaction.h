#pragma once

#include <absl/status/statusor.h>

#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

namespace tidemark::server {

// Rewrites this node's table files for the shards from request.first_shard on, as many as hold about 4 GiB. A request
// for shard 0 flushes first. Blocks. Returns InvalidArgument if first_shard is not a shard id.
absl::StatusOr<CompactReply> compact_shards(const NodeHandles& node, const CompactRequest& request);

}  // namespace tidemark::server
