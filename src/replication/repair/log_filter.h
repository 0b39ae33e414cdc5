#pragma once

#include <absl/functional/function_ref.h>

#include "replication/host_context.h"

namespace tidemark::replication {

// Selects, during one pass over this node's log, the entries of given ranges that may be sent to a peer.
class LogFilter {
 public:
  using Visitor = absl::FunctionRef<void(ShardId, const CatchUpEntry&)>;

  explicit LogFilter(HostContext& context) : context_(context) {}

  // This loop must own `shard_id`. A stream has at most one range.
  void add_range(ShardId shard_id, RegionIndex stream, SequenceRange range);

  // Calls `visit` for each selected entry of `chunk`. Returns false if the read failed; a damaged log stops the host.
  [[nodiscard]] bool visit_entries(const absl::StatusOr<LogChunk>& chunk, Visitor visit);

  // Whether the last entry of each range was visited. Earlier ones may still follow, if they were logged out of order.
  [[nodiscard]] bool is_complete() const { return open_range_count_ == 0; }

 private:
  struct Selection {
    SequenceRange range;
    bool has_last_entry = false;
  };

  bool visit_record(const ShardRecord& record, LogPosition position, Visitor visit);

  HostContext& context_;
  std::array<std::array<Selection, kReplicaCount>, kShardCount> selections_{};
  size_t open_range_count_ = 0;
};

}  // namespace tidemark::replication
