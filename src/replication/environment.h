#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/log.h"
#include "base/replica_store.h"
#include "base/scheduler.h"
#include "base/transport.h"
#include "format/format_gate.h"
#include "model/explicit_timestamp.h"
#include "replication/disk_evidence.h"

namespace tidemark::replication {

// The node that holds a shard's replica in each region.
using Placement = std::array<NodeId, kReplicaCount>;

// Where the cluster record puts a shard's replicas. All arrays are indexed by region.
struct ShardAssignment {
  Placement placement{};
  // While a replica moves: the node that takes it over, else zero. `placement` names it once its replica is active.
  Placement incoming{};
  // Zero in the founding record, and raised whenever `incoming` is set to a node.
  std::array<uint32_t, kReplicaCount> move_counts{};

  bool operator==(const ShardAssignment&) const = default;

  [[nodiscard]] bool is_moving(RegionIndex region) const { return incoming[region] != NodeId{}; }

  // The only node that may claim the region's replica.
  [[nodiscard]] NodeId get_assignee(RegionIndex region) const {
    return is_moving(region) ? incoming[region] : placement[region];
  }
};

struct Options {
  Duration request_timeout = std::chrono::milliseconds(1800);
  Duration status_interval = std::chrono::milliseconds(500);
  // The shortest wait for the home replica's receipt before a write is also sent to the other replicas.
  Duration min_hedge_delay = std::chrono::milliseconds(4);
  // Origins refuse versions that are older than this.
  Duration closed_timestamp_lag = std::chrono::seconds(10);
  // By which the store's purging follows the purge horizon, because a mutation's cells can be this much older than it.
  Duration purge_delay = kMaxBackdating;
  // Origins refuse versions that are further ahead of their clock than this.
  Duration max_version_lead = std::chrono::seconds(1);
  // How long the target of a move waits for the outgoing replica before it copies the other two instead.
  Duration handover_timeout = std::chrono::seconds(5);
  // The most that the log and the backlogs together retain for lagging peers, which otherwise take a snapshot.
  uint64_t log_cap_bytes = uint64_t{16} << 30;
  // A replica is evicted only after this silence, however small log_cap_bytes is.
  Duration min_eviction_delay = std::chrono::seconds(20);
  // Per loop: bytes of entries that only their origin holds.
  size_t max_pending_bytes = size_t{40} << 20;
  // Per loop: bytes of reads that wait for their replica to reach a floor.
  size_t max_waiting_read_bytes = size_t{32} << 20;
  // Per loop: what catch-up and snapshots buffer, as source and as target. At least one chunk is always allowed.
  size_t max_transfer_bytes = size_t{60} << 20;
  // The size of a read during replay, and the granularity of the log index.
  size_t log_read_bytes = size_t{2} << 20;
  // The size of a snapshot message. Small, because a loop compresses,
  // encrypts and may import a whole one between live requests.
  size_t snapshot_chunk_bytes = size_t{256} << 10;
  // A joining replica commits the chunks that it has staged at this size, which is that of a table file.
  size_t max_staged_bytes = size_t{64} << 20;
  // The usual size of a reply from a backlog or a log scan. Preparing or receiving one occupies the loop.
  size_t entry_reply_bytes = size_t{256} << 10;
  // Per loop.
  size_t max_concurrent_snapshots = 8;
  // The rate at which each move copies the outgoing replica.
  uint64_t move_bytes_per_second = uint64_t{100} << 20;
};

// Tells origins how far their closed timestamps may advance while logged batches are unfinished.
class IntentSource {
 public:
  virtual ~IntentSource() = default;

  // Returns the highest closed timestamp that a pending `mutation` permits, or nullopt if it is not an intent.
  [[nodiscard]] virtual std::optional<ClockMicros> get_closure_limit(std::string_view mutation) const = 0;

  // Reports the highest closed timestamp in [first_micros, last_micros] that the intents applied before the call
  // permit, ignoring those that permit less than `first_micros`. May call `on_done` inside the call.
  virtual void find_closure_limit(ShardId shard_id, ClockMicros first_micros, ClockMicros last_micros,
                                  Callback<ClockMicros> on_done) = 0;
};

// Tells origins which writes the readers of a partition have excluded (docs/conditional-writes.md).
class BarrierSource {
 public:
  virtual ~BarrierSource() = default;

  // Returns nullopt if the well-formed `mutation` may be logged. Otherwise returns the barriers that the coordinator
  // can check and pass as `checked_barriers`, or an empty string if no check can make this origin accept the mutation.
  [[nodiscard]] virtual std::optional<std::string> find_barriers(ShardId shard_id, std::string_view mutation,
                                                                 std::string_view checked_barriers,
                                                                 ClockMicros inherited_micros) const = 0;
};

// Everything that replication on one event loop uses. The references must outlive the ShardHost.
struct Environment {
  NodeId node_id{};
  RegionIndex region = 0;
  Scheduler& scheduler;
  Transport& transport;
  Log& log;
  ReplicaStore& store;
  DiskEvidence& disk_evidence;
  // Reads the version clock; returns nullopt while it is not synchronized.
  std::function<std::optional<ClockMicros>()> read_clock;
  // Reports that the disk is corrupt. The host has stopped; the node must set its data aside and start empty.
  std::function<void(const std::string& reason)> report_lost_disk;
  // Reports that the disk is an old copy. The host has stopped; the node must restart on it under a new disk id.
  std::function<void(const std::string& reason)> report_old_disk;
  Options options;
  const format::FormatGate& format_gate = format::kOldestFormatGate;
  // `tidemark init` named this disk. Three empty replicas found a shard only if two of them are on such disks.
  bool is_founding_disk = true;
};

}  // namespace tidemark::replication
