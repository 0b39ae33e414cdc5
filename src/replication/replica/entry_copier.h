#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "replication/host_context.h"
#include "replication/repair/log_filter.h"
#include "replication/replica/sequence_set.h"

namespace tidemark::replication {

class Origin;

// Appends again what no checkpoint covers of a replica without progress, so that it keeps no old log: its pending and
// unconfirmed entries, and the committed ones beyond a gap. Only the log holds the latter, so one pass over it serves
// all replicas of the loop.
class EntryCopier {
 public:
  // A replica, and a log position at or before all of its entries that no flushed checkpoint covers.
  struct Candidate {
    ShardId shard_id{};
    LogPosition position = 0;
  };

  EntryCopier(HostContext& context, std::function<const Origin&(ShardId)> get_origin)
      : context_(context), get_origin_(std::move(get_origin)) {}

  // Starts to copy the entries of `candidates`, unless a pass is running. The log should begin at `cap_position`.
  void start_pass(const std::vector<Candidate>& candidates, LogPosition cap_position);

  // Each entry of the shard before this position is flushed, or has a durable copy after it.
  [[nodiscard]] LogPosition get_copied_position(ShardId shard_id) const {
    return copied_positions_[to_underlying(shard_id)];
  }

 private:
  struct Copy {
    Vector committed{};                              // At the start of the pass.
    std::array<SequenceSet, kReplicaCount> covered;  // By stream: the flushed prefix and the copied entries.
    LogPosition replica_start = 0;                   // Changes when the replica is removed.
  };
  struct Pass {
    explicit Pass(HostContext& context) : filter(context) {}

    LogFilter filter;
    std::map<ShardId, Copy> copies;
    LogPosition read_position = UINT64_MAX;
    LogPosition start_position = 0;  // Precedes the copies.
    LogPosition end_position = 0;    // Of the log at the start of the pass.
  };

  void add_replica(const ReplicaState& replica, LogPosition position);
  void read_log();
  void handle_chunk(const absl::StatusOr<LogChunk>& chunk);
  void append_copy(RecordType type, ReplicaState& replica, const Entry& entry);
  void finish_pass();
  // Null if the replica has been removed or has committed an entry since the start of the pass.
  [[nodiscard]] ReplicaState* find_unchanged_replica(ShardId shard_id, const Copy& copy) const;
  // As find_unchanged_replica, but also null if a committed entry is neither flushed nor copied.
  [[nodiscard]] ReplicaState* find_covered_replica(ShardId shard_id, const Copy& copy) const;

  HostContext& context_;
  const std::function<const Origin&(ShardId)> get_origin_;
  std::unique_ptr<Pass> pass_;
  std::array<LogPosition, kShardCount> copied_positions_{};
  std::map<ShardId, Vector> previous_commits_;  // Of the candidates of the previous call of start_pass.
  // No pass reads the log until the cap reaches this position, so that copies do not cause further copies.
  LogPosition next_read_position_ = 0;
};

}  // namespace tidemark::replication
