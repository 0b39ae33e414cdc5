#pragma once

#include "backup/backup.pb.h"
#include "server/admin/node_handles.h"

// The endpoints of `tidemark restore` (backup/backup.proto). Both block and are idempotent; after an error any part of
// the request may have taken effect. However long a request stalls, it undoes no later write or statement:
// the node chooses its version or start time first, and then confirms with a strong read that its phase still lasts.
namespace tidemark::server {

absl::StatusOr<backup::WriteReply> apply_schema_changes(const NodeHandles& node, const backup::ChangeRequest& request);

// Returns the cluster time at which a command sent a request with `deadline_micros`, or the present time if that is
// zero.
absl::StatusOr<ClockMicros> get_send_time(const NodeHandles& node, ClockMicros deadline_micros);

// Stamps `mutations` with `version` and writes them, repeating those that fail.
absl::Status write_until_deadline(const NodeHandles& node, ShardId shard_id, std::vector<std::string> mutations,
                                  const Version& version, ClockMicros deadline_micros);

// Writes the rows through the ordinary replication.
absl::StatusOr<backup::WriteReply> write_row_block(const NodeHandles& node, const backup::WriteRequest& request);

}  // namespace tidemark::server
