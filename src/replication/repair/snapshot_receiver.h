#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

struct CompletedSnapshot {
  proto::SnapshotReply first_reply;  // Without its data.
  bool is_local_only = false;
  MonotonicTime start_time;  // The source has read every chunk after it.
};

// Merges another replica's store into this one's, chunk by chunk, while both keep applying entries. The result contains
// everything that the source had applied at the first chunk. Merging is safe because no replica purges a tombstone
// that this replica has not flushed.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(ReplicaState& state) : state_(state), context_(state.context) {}

  // Starts the transfers that the SnapshotDemand names, up to the loop's limit.
  void start_transfers();

  void handle_reply(proto::SnapshotReply reply);

  // Repeats a lost request, and abandons a transfer that is no longer needed or whose source is gone. Called
  // periodically.
  void check_timeouts();

  [[nodiscard]] uint64_t get_received_bytes() const { return received_bytes_; }

  // Called with the source's region when a transfer is durable.
  Callback<RegionIndex, const CompletedSnapshot&> on_complete;
  // Called when a transfer stops counting towards the loop's limit.
  Task on_capacity;

 private:
  struct Transfer {
    uint64_t id = 0;
    Holder source_holder;
    bool is_local_only = false;
    MonotonicTime start_time;
    std::optional<proto::SnapshotReply> first_reply;

    std::string cursor;                                   // Of the next chunk to import.
    std::map<std::string, proto::SnapshotReply> replies;  // By cursor. Received and not yet imported.
    RequestId request_id = 0;                             // Of the request for `cursor`.
    MonotonicTime request_time;
    std::optional<MonotonicTime> first_timeout_time;  // Of that request.

    bool is_busy = false;  // It waits for the store or the throttle.
    ImportId import_id = 0;
    size_t staged_bytes = 0;     // Of that import.
    bool is_committing = false;  // The previous import, while the next chunks are staged.
    bool awaits_commit = false;  // continue_transfer runs when that commit ends.
    std::string merged_cursor;   // All chunks before it are merged.
    absl::Status failure;        // Of a chunk after merged_cursor.
  };

  [[nodiscard]] bool is_needed(RegionIndex source) const;
  void request_chunks(RegionIndex source);
  void log_visible_bound(const proto::SnapshotReply& reply);
  void import_next_chunk(RegionIndex source);
  void continue_transfer(RegionIndex source);
  void start_commit(RegionIndex source);
  void rewind_transfer(RegionIndex source);
  void release_capacity(const Transfer& transfer);
  void finish_transfer(RegionIndex source);

  ReplicaState& state_;
  HostContext& context_;
  std::array<std::optional<Transfer>, kReplicaCount> transfers_;  // By source region.
  Vector logged_visible_{};
  Vector durable_visible_{};
  uint64_t received_bytes_ = 0;
};

}  // namespace tidemark::replication
