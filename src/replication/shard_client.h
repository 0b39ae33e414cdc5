#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/scheduler.h"
#include "replication/vector.h"
#include "replication/write_result.h"

namespace tidemark::replication {

// A write whose mutation has no revision guards checks them again, unless it is durable this soon after their check.
inline constexpr Duration kMaxUnguardedTime = std::chrono::milliseconds(500);

struct WriteRequest {
  std::string mutation;
  // The clock reading in the mutation's version. Zero for mutations of unpurged stores and for drop fences, whose
  // versions are not clock readings; those are exempt from closed timestamps, and kSuccess for them also means that
  // two replicas have applied them.
  ClockMicros version_micros = 0;
  // The version may be of any age, if it is above the origin's closed timestamp. No barrier refuses it.
  bool is_batch_part = false;
  // If nonzero, the request only checks a late write, and nothing is logged. It succeeds if an earlier attempt commits
  // at the home replica, and no other write of its cells has an equal or higher timestamp there. Otherwise see
  // WriteResult::late_check, which considers the versions up to this one. Requires format 5.
  ClockMicros max_visible_micros = 0;
  std::string checked_barriers;  // The concatenated WriteResult::barriers that do not conflict with the mutation.
  bool is_retry = false;         // Of a check. It ends with kOverloaded if the home replica's RetryGate refuses it.
  // Of a check, which then only waits at the remote replicas. It succeeds once one has applied a successor, which the
  // node's read floor then covers; see SuccessorWatches. Requires format 6.
  bool awaits_successor = false;

  [[nodiscard]] bool is_check() const { return max_visible_micros != 0; }
};

enum class ReadLevel : uint8_t {
  kLocal,   // From the nearest replica that covers this node's read floor.
  kStrong,  // Sees every write that was acknowledged before the call.
  // As kLocal, and sees every write that a node of this region acknowledged before the call.
  kRegional,
  // As kLocal, but never probes, so it needs no other region. It may miss what this node returned before a restart,
  // or acknowledged on two receipts.
  kUnprobed,
  // For an empty request. Always succeeds, once the region's kRegional reads cover this node's read
  // floor. A write needs it before its acknowledgement if it has left out a change because of what it read (P10).
  kPublishing,
};

struct ReadResult {
  Outcome outcome = Outcome::kTimeout;
  std::string rows;     // The result of ReplicaStore::read_rows.
  NodeId replica_id{};  // On success: the node that served the read.
  RegionIndex replica_region = 0;
};

// Selects the ShardService on the replica. The values are part of the wire format.
enum class ServiceId : uint8_t { kPaxos = 0, kCatalog = 1, kScrub = 2, kBatch = 3, kSerial = 4, kQuota = 5 };
inline constexpr size_t kServiceCount = 6;

struct CallRequest {
  RegionIndex replica = 0;
  ServiceId service_id{};
  std::string payload;
  Duration timeout{};
};

// The only error of a call that proves that the service has not handled it.
inline absl::Status make_unsent_call_error() { return absl::UnavailableError("the replica is unreachable"); }

struct CallReply {
  // Changes whenever a replica of the shard is replaced. Replies form a quorum only if their epochs are equal.
  uint64_t epoch = 0;
  std::string payload;
};

// The coordinator's interface to all shards, bound to one event loop. Each callback runs exactly once, on that loop,
// possibly inside the call.
class ShardClient {
 public:
  virtual ~ShardClient() = default;

  // Succeeds once the mutation is durable on two replicas. Later reads through this node see it.
  virtual void write_mutation(ShardId shard_id, WriteRequest request, Callback<WriteResult> on_done) = 0;

  virtual void read_rows(ShardId shard_id, ReadLevel level, std::string request, Callback<ReadResult> on_done) = 0;

  // As a read at ReadLevel::kUnprobed, from a replica that has applied the entries up to `positions`. A client that
  // only decorates writes need not support it.
  virtual void read_after_entries(ShardId /*shard_id*/, const Vector& /*positions*/, std::string /*request*/,  // NOLINT
                                  Callback<ReadResult> on_done) {
    on_done({Outcome::kUnavailable});
  }

  // Sends one request to one replica's service, which may receive it more than once. Fails with Unavailable if the
  // replica is unreachable or does not vote yet, and with DeadlineExceeded after request.timeout.
  virtual void call_replica(ShardId shard_id, CallRequest request, Callback<absl::StatusOr<CallReply>> on_done) = 0;
};

// What a service may do on the replica that received a call. Valid for the lifetime of the ShardHost.
class LocalReplica {
 public:
  virtual ~LocalReplica() = default;

  [[nodiscard]] virtual ShardId get_shard_id() const = 0;

  // Logs `mutation` on this replica only, applies it, then calls `on_done`, unless the replica is being removed.
  // Snapshots include it, so a rebuilt replica holds the merge of both other replicas' local records, and an intact one
  // may receive them too.
  virtual void write_local(std::string mutation, Task on_done) = 0;

  // This replica has applied every write with a version up to the result that will ever take effect.
  [[nodiscard]] virtual ClockMicros get_closed_micros() const = 0;

  // Makes this replica's closed timestamp pass the present, as it does after a write.
  virtual void request_closed_timestamp() = 0;

  // Returns the ids of the tables in which this replica holds a version above `max_micros`, or nullopt if that time is
  // too old or precedes a restart or snapshot.
  [[nodiscard]] virtual std::optional<std::vector<uint64_t>> list_tables_written_after(
      ClockMicros max_micros) const = 0;

  // Returns an upper bound on the versions that this replica holds in the partitions with that PartitionHash.
  [[nodiscard]] virtual ClockMicros get_max_version_micros(uint32_t /*partition_hash*/) const { return UINT64_MAX; }

  // Records durably that a barrier at `version_micros` may exist, then calls `on_done` as write_local does. From now
  // on, the BarrierSource judges each write up to that version.
  virtual void log_barrier(ClockMicros /*version_micros*/, Task /*on_done*/) {}

  // An upper bound on the barriers that preceded this process or this replica. Its origin refuses all lower writes.
  [[nodiscard]] virtual ClockMicros get_inherited_barrier_micros() const { return 0; }

  // Returns a sequence of this replica's own stream. No write to the partitions with those PartitionHashes that the
  // stream has accepted so far takes effect as a later entry. Returns nullopt while the stream recovers its tail.
  [[nodiscard]] virtual std::optional<Sequence> find_stream_position(
      std::span<const uint32_t> /*partition_hashes*/) const {
    return std::nullopt;
  }

  // Whether that region's replica has recently reported that it votes.
  [[nodiscard]] virtual bool is_peer_voting(RegionIndex /*region*/) const { return true; }
  [[nodiscard]] virtual Duration get_round_trip(RegionIndex /*region*/) const { return {}; }

  // See Sealer::seal_stream. Drops `on_done` if the replica is removed.
  virtual void seal_stream(RegionIndex /*region*/, ClockMicros /*version_micros*/,
                           Callback<std::optional<Sequence>> on_done) {
    on_done(std::nullopt);
  }

  // Reads this replica's store, without a read floor.
  virtual void read_local(std::string_view request, Callback<absl::StatusOr<std::string>> on_done) = 0;
};

// Handles calls on the loop that owns the shard, while the replica votes.
class ShardService {
 public:
  virtual ~ShardService() = default;

  // `payload` is valid only during the call. Destroying `reply` without calling it lets the caller time out.
  virtual void handle_call(LocalReplica& replica, NodeId caller_id, std::string_view payload,
                           Callback<std::string> reply) = 0;
};

}  // namespace tidemark::replication
