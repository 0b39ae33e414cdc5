#pragma once

#include <array>
#include <optional>

#include "replication/origin.h"
#include "replication/replica_state.h"

namespace tidemark::replication {

// Answers a request for the next chunk of this replica's store.
void serve_snapshot(ReplicaState& state, const Origin& origin, NodeId sender_id, const proto::SnapshotRequest& request);

// Merges another replica's store into this one's, chunk by chunk, while both keep applying entries. The result contains
// everything that the source had applied at the first chunk. Merging is safe because no replica purges a tombstone
// that this replica has not flushed.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(ReplicaState& state) : state_(state), context_(state.context) {}

  // Starts the transfers that ReplicaState::needs_snapshot names, up to the loop's limit.
  void start_transfers();

  void handle_reply(proto::SnapshotReply reply);

  // Repeats a lost request, and abandons a transfer that is no longer needed or whose source is gone. Called
  // periodically.
  void check_timeouts();

  [[nodiscard]] uint64_t get_received_bytes() const { return received_bytes_; }

  // Called with the source's region and its first reply, without the data, when a transfer is durable.
  Callback<RegionIndex, const proto::SnapshotReply&> on_complete;
  // Called when a transfer stops counting towards the loop's limit.
  Task on_capacity;

 private:
  struct Transfer {
    Holder source_holder;
    bool is_local_only = false;
    RequestId request_id = 0;  // Zero while a chunk is being imported or the store flushed.
    MonotonicTime request_time;
    int timeout_count = 0;  // Of the current request.
    std::string cursor;
    std::optional<proto::SnapshotReply> first_reply;
  };

  [[nodiscard]] bool is_source_usable(RegionIndex source) const;
  void request_chunk(RegionIndex source);
  void import_chunk(RegionIndex source, std::string data, std::string next_cursor);
  void finish_transfer(RegionIndex source);

  ReplicaState& state_;
  HostContext& context_;
  std::array<std::optional<Transfer>, kReplicaCount> transfers_;  // By source region.
  uint64_t received_bytes_ = 0;
};

}  // namespace tidemark::replication
