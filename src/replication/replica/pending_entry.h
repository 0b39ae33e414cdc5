#pragma once

#include <bitset>
#include <string>

#include "replication/local_commit.h"
#include "replication/messages.h"

namespace tidemark::replication {

// Accounts for the bookkeeping of one pending entry in Options::max_pending_bytes.
inline constexpr size_t kPendingOverheadBytes = 256;

// An entry of a replica's own stream that is not committed yet.
struct PendingEntry {
  Sequence previous = 0;
  Sequence sequence = 0;
  ClockMicros closed_micros = 0;
  std::string mutation;
  Requester requester;
  LocalWriteIndex local_index = 0;  // Zero if the write arrived in a message.
  uint8_t attempt = 0;
  ReplyMode reply_mode{};
  bool is_unversioned = false;
  bool is_awaited = false;                    // A node in a peer's region waits until that peer has applied it.
  bool is_fenced = false;                     // A peer has met a drop fence.
  std::bitset<kReplicaCount> synced_regions;  // The replicas on which it is durable.
  ClockMicros peer_clock_micros = 0;
  MonotonicTime version_time;  // When the cluster time passes its version. Zero unless a RetryGate measures it.
  MonotonicTime send_time;
  MonotonicTime append_time;
  size_t append_pending_bytes = 0;  // HostContext::pending_bytes at append_time.

  [[nodiscard]] bool is_committed() const {
    const uint64_t bits = synced_regions.to_ulong();
    return (bits & (bits - 1)) != 0;  // At least two. count() calls a library function.
  }
};

}  // namespace tidemark::replication
