#pragma once

#include <array>
#include <optional>

#include "replication/replica_state.h"

namespace tidemark::replication {

// Answers a peer's request for the next chunk of this replica's store.
void serve_snapshot(ReplicaState& state, NodeId sender_id, const proto::SnapshotRequest& request);

// Merges a peer's store into this replica's, chunk by chunk, while both keep applying entries. The result contains
// everything that the source had applied at the first chunk. Merging is safe because no replica purges a tombstone
// that this replica has not flushed.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(ReplicaState& state) : state_(state), context_(state.context) {}

  // Starts the transfers that ReplicaState::needs_snapshot names, up to the loop's limit.
  void start_transfers();

  void handle_reply(proto::SnapshotReply reply);

  // Repeats a lost request, and abandons a transfer whose source is gone. Called periodically.
  void check_timeouts();

  // Called when a transfer stops counting towards the loop's limit.
  Task on_capacity;

 private:
  struct Transfer {
    Holder source_holder;
    RequestId request_id = 0;  // Zero while a chunk is being imported or the store flushed.
    MonotonicTime request_time;
    int timeout_count = 0;  // Of the current request.
    std::string cursor;
    std::optional<proto::ShardState> source_state;
  };

  void request_chunk(RegionIndex source);
  void import_chunk(RegionIndex source, proto::SnapshotReply reply);
  void finish_transfer(RegionIndex source);

  ReplicaState& state_;
  HostContext& context_;
  std::array<std::optional<Transfer>, kReplicaCount> transfers_;
};

}  // namespace tidemark::replication
