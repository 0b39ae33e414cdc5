#pragma once

#include <functional>

#include "replication/host_context.h"
#include "replication/replica/entry_copier.h"

namespace tidemark::replication {

// Stores each replica's state with its data, and derives from the flushed states which part of the log is still needed
// and which tombstones may be purged.
class Checkpointer {
 public:
  Checkpointer(HostContext& context, std::function<const Origin&(ShardId)> get_origin)
      : context_(context), entry_copier_(context, std::move(get_origin)) {}

  // Called periodically after recovery.
  void run_cycle();

 private:
  void store_checkpoints();
  // Repeats how far each stream has come until that is flushed, so that the replay notices the loss of its last
  // entries.
  void log_summaries();
  void release_log();

  HostContext& context_;
  EntryCopier entry_copier_;
  LogPosition flushed_position_ = 0;  // The flushed checkpoints cover all state and local records before it.
  uint64_t cycle_count_ = 0;
  size_t unflushed_cycle_count_ = 0;
};

}  // namespace tidemark::replication
