#pragma once

#include <array>
#include <functional>

#include "replication/host_context.h"

namespace tidemark::replication {

class Origin;

// Stores each replica's state with its data, and derives from the flushed states which part of the log is still needed
// and which tombstones may be purged.
class Checkpointer {
 public:
  Checkpointer(HostContext& context, std::function<const Origin&(ShardId)> get_origin)
      : context_(context), get_origin_(std::move(get_origin)) {}

  // Called periodically after recovery.
  void run_cycle();

 private:
  void store_checkpoints();
  // Repeats how far each stream has come until that is flushed, so that the replay notices the loss of its last
  // entries.
  void log_summaries();
  void release_log();
  // Appends the pending and unconfirmed entries of a replica without progress again, so that they keep no old log.
  void copy_uncommitted_entries(ReplicaState& replica);

  HostContext& context_;
  const std::function<const Origin&(ShardId)> get_origin_;
  // By shard: each entry before this position is flushed, or has a durable copy after it.
  std::array<LogPosition, kShardCount> copied_positions_{};
  LogPosition flushed_position_ = 0;  // The flushed checkpoints cover all state and local records before it.
  uint64_t cycle_count_ = 0;
  size_t unflushed_cycle_count_ = 0;
};

}  // namespace tidemark::replication
