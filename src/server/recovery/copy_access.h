// Reads and rewrites this node's copy of a shard for `tidemark recover`, without a quorum.
#pragma once

#include <functional>

#include "replication/shard_host.h"
#include "server/admin/replica_recovery.pb.h"
#include "storage/store_handle.h"

namespace tidemark::server {

// The objects of the loop that owns the shard. The functions below block.
struct CopyAccess {
  replication::ShardHost& shard_host;
  storage::StoreHandle& store;
  // Runs an operation on that loop, and returns once it has called its argument.
  std::function<void(Callback<Task>)> run_operation;
};

// Returns what remains of damaged ranges, and fails on damage that the store has yet to record.
absl::StatusOr<CopyCatalog> read_copy_catalog(const CopyAccess& access, ShardId shard_id, bool includes_registers);

// Returns whether the caller should reply with the tasks that remain.
using DeadlineCheck = std::function<bool()>;

// These run the `tasks` of one loop until `is_expired`, and leave the remaining ones. They always make progress.
absl::Status scan_copies(const CopyAccess& access, CopyTasks& tasks, const DeadlineCheck& is_expired);
absl::Status rewrite_copies(const CopyAccess& access, CopyTasks& tasks, const DeadlineCheck& is_expired);

// Turns `step` into its reply.
absl::Status run_purge_check_step(const CopyAccess& access, PurgeCheckStep& step);

}  // namespace tidemark::server
