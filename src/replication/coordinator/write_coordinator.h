#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>

#include "replication/coordinator/coordinated_shard.h"
#include "replication/coordinator/finished_hedges.h"
#include "replication/coordinator/request_table.h"
#include "replication/lease/lease_wait.h"

namespace tidemark::replication {

// The coordinator's side of a write. It sends the write to the home replica and succeeds on the first proof of a
// commit, from the origin or from its peer. If the home replica is down or sends no receipt in time, it sends the write
// to both other replicas and succeeds on two receipts, which takes one WAN round trip instead of two. A home replica
// that falls silent is suspected: the writes that it holds, and all later ones, are hedged at once. A durable write
// that the home replica has not applied waits for the end of that replica's read lease.
class WriteCoordinator {
 public:
  WriteCoordinator(HostContext& context, CoordinatedShards& shards);

  void start_write(ShardId shard_id, WriteRequest request, Callback<WriteResult> on_done);
  void handle_reply(NodeId sender_id, const WriteReplyMessage& reply);
  void handle_revocation_reply(const GrantRevocationReplyMessage& reply);
  void report_open_writes(NodeId sender_id, ShardId shard_id, const OpenWritesQueryMessage& query);

 private:
  // The shortest wait before a write that a replica may have logged is sent again.
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(200);

  struct Write {
    ShardId shard_id{};
    WriteRequest request;
    Callback<WriteResult> on_done;  // Null once the write has succeeded without is_in_floor.
    MonotonicTime start_time;
    MonotonicTime timer_time;
    HomeMonitor* home = nullptr;  // Null unless hedging early pays.
    uint8_t attempt_count = 0;
    uint64_t open_attempts = 0;                  // One bit for each attempt that was sent and not refused.
    std::array<bool, kReplicaCount> is_tried{};  // In the current round.
    bool is_local_attempt_open = false;
    bool is_overloaded = false;
    bool is_hedged = false;  // An attempt was sent to another region.
    LateCheck late_check = LateCheck::kUnknown;
    std::optional<std::string> barriers;  // Of the refusals with WriteState::kBelowBarrier, concatenated.
    int round_count = 0;
    std::array<std::optional<uint64_t>, kReplicaCount> receipt_epochs;
    std::array<Vector, kReplicaCount> receipt_terms{};
    Vector receipt_sequences{};
    std::optional<uint64_t> quorum_epoch;  // Of two receipts.
    ClockMicros replica_clock_micros = 0;
    ClockMicros ballot_micros = 0;  // The highest of the replies.
    std::shared_ptr<const std::string> contended_mutation;
    std::optional<MonotonicTime> durable_time;  // When two replicas were known to hold it.
    bool is_in_floor = false;                   // The floor covers it.
    LeaseWait lease_wait;
    // Of the first attempt's entry. A peer may discard its copy unless the other has one too, so they count only
    // together.
    std::optional<WriteReplyMessage> first_copy;
  };

  // A Write with one open attempt, at this loop's own replica.
  struct LocalWrite {
    LocalWrite(RequestId id, ShardId shard_id, WriteRequest&& request, Callback<WriteResult>&& on_done)
        : on_done(std::move(on_done)), id(id), shard_id(shard_id), request(std::move(request)) {}

    Callback<WriteResult> on_done;
    RequestId id;
    ShardId shard_id;
    bool is_open = true;                      // False once it has finished or become a Write.
    std::optional<MonotonicTime> start_time;  // When the replica received it.
    WriteRequest request;
  };

  // In local_writes.cc.
  [[nodiscard]] bool is_local_write(ShardId shard_id, const WriteRequest& request) const;
  void start_local_write(ShardId shard_id, WriteRequest&& request, Callback<WriteResult>&& on_done);
  void send_local_writes(std::span<const LocalWriteIndex> indexes);
  void finish_local_writes(std::span<const LocalCommit> commits);
  // Returns null unless it is open.
  LocalWrite* find_local_write(LocalWriteIndex index);
  LocalWrite take_local_write(LocalWrite& write);
  // Replaces the LocalWrite with that id by a Write, if it is open.
  void convert_local_write(RequestId id);
  void convert_slow_local_writes();

  // For WriteRequest::is_check, in late_write_checks.cc.
  void start_check(RequestId id, Write& write);
  bool send_check(RequestId id, Write& write, RegionIndex region);
  void check_remote_replicas(RequestId id, Write& write, size_t max_count);
  void handle_check_reply(RequestId id, Write& write, const WriteReplyMessage& reply);
  void handle_check_timer(RequestId id, Write& write);

  bool send_attempt(RequestId id, Write& write, RegionIndex region);
  void send_to_remote_replicas(RequestId id, Write& write, size_t max_count);
  // Whether the write may be sent again although no replica has refused it.
  bool try_take_retry(const Write& write);
  void suspect_home(HomeMonitor& home);
  void handle_home_receipt(RequestId id, Write& write);
  [[nodiscard]] ReplyMode select_reply_mode(const Write& write, NodeId replica_id, RegionIndex region);
  void handle_commit(RequestId id, Write& write, const WriteReplyMessage& reply);
  void handle_copy(RequestId id, Write& write, const WriteReplyMessage& reply);
  void handle_receipt(RequestId id, Write& write, const WriteReplyMessage& reply);
  void handle_refusal(RequestId id, Write& write, const WriteReplyMessage& reply);
  void handle_timer(RequestId id, Write& write);
  // `send_time` is that of the latest attempt, by default the present.
  void wait_for_replies(RequestId id, Write& write, std::optional<MonotonicTime> send_time = {});
  void record_write_latency(Duration latency);
  void acknowledge_durable_write(RequestId id, Write& write);
  // Revokes the home replica's grants and leases once that is due. Returns when to call again.
  MonotonicTime shorten_lease_wait(RequestId id, Write& write, MonotonicTime end_time);
  // Returns the callback for the result, or null if it has been taken.
  Callback<WriteResult> take_callback(RequestId id, Write& write);
  void finish_write(RequestId id, Write& write, Outcome outcome);
  [[nodiscard]] std::optional<Duration> find_hedge_delay(const CoordinatedShard& shard);
  [[nodiscard]] Duration get_retry_delay(const CoordinatedShard& shard);

  HostContext& context_;
  CoordinatedShards& shards_;
  RequestTable<Write> writes_;
  std::deque<LocalWrite> local_writes_;  // By ascending id. The first one is open.
  LocalWriteIndex first_local_index_ = 1;
  DeferredBatch<LocalWriteIndex> unsent_local_writes_{context_.scheduler};
  Timer local_write_timer_{context_.scheduler, [this] { convert_slow_local_writes(); }};
  const RequestId boot_id_ = context_.allocate_request_id();  // Precedes the ids of this process's writes.
  absl::flat_hash_map<ShardId, FinishedHedges> finished_hedges_;
  RecentLatency receipt_latency_;
  LatencyEstimate write_latency_;
  LatencyEstimate uncapped_write_latency_;
};

}  // namespace tidemark::replication
