#pragma once

#include "backup/archive.pb.h"
#include "backup/backup.pb.h"
#include "server/admin/node_handles.h"

// The endpoints of `tidemark archive` (backup/archive.proto). Each blocks.
namespace tidemark::server {

absl::StatusOr<backup::ArchiveReadReply> read_closed_records(const NodeHandles& node,
                                                             const backup::ArchiveReadRequest& request);

// Makes replicas refuse the writes that were planned with an earlier revision of the keyspace, if it has a history.
// The reply has only the clock.
absl::StatusOr<backup::ArchiveReadReply> enforce_history(const NodeHandles& node,
                                                         const backup::KeyspaceGuard& keyspace);

}  // namespace tidemark::server
