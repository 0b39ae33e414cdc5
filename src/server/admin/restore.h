#pragma once

#include "backup/backup.pb.h"
#include "server/admin/node_handles.h"

// The endpoints of `tidemark restore` (backup/backup.proto). Both block and are idempotent; after an error any part of
// the request may have taken effect. The request's deadline keeps a node that was paused from applying it after the
// restore has ended.
namespace tidemark::server {

absl::StatusOr<backup::WriteReply> apply_schema_changes(const NodeHandles& node, const backup::ChangeRequest& request);

// Writes the rows with fresh versions through the ordinary write path.
absl::StatusOr<backup::WriteReply> write_row_block(const NodeHandles& node, const backup::WriteRequest& request);

}  // namespace tidemark::server
