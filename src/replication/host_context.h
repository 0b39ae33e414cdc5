#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <string>

#include "base/byte_budget.h"
#include "base/delay_window.h"
#include "replication/coarse_clock.h"
#include "replication/compression.h"
#include "replication/coordinator/home_monitor.h"
#include "replication/coordinator/latency_estimate.h"
#include "replication/deferred_batch.h"
#include "replication/environment.h"
#include "replication/lazy_outbox.h"
#include "replication/lease/lease_demand.h"
#include "replication/local_commit.h"
#include "replication/messages.h"
#include "replication/relay_transport.h"
#include "replication/repair/transfer_window.h"
#include "replication/replica/log_writer.h"
#include "replication/replica/table_allowance.h"
#include "replication/retry_budget.h"
#include "replication/retry_gate.h"

namespace tidemark::replication {

class Replica;
class ReplicaState;
class WitnessClient;

// The latest acknowledgement with which a peer confirmed a pending entry.
struct DeliveryProgress {
  MonotonicTime send_time;  // Of that entry's latest transmission.
  MonotonicTime acknowledgement_time;
};

// A period in which all statuses of a move's source showed that it alone refuses writes.
struct OverloadPeriod {
  MonotonicTime start_time;
  MonotonicTime end_time;
};

struct StreamId {
  ShardId shard_id;
  RegionIndex stream;
};

// What all parts of one ShardHost share.
struct HostContext : Environment {
  explicit HostContext(Environment environment)
      : Environment(std::move(environment)),
        log_writer(scheduler, log, disk_evidence),
        next_id(scheduler.generate_random() >> 16) {}

  // Returns false if nothing was sent.
  template <typename Body>
  bool send_message(NodeId recipient_id, ShardId shard_id, MessageType type, const Body& body,
                    Channel channel = Channel::kLive) {
    if (is_stopped) return false;
    message_buffer.assign(1, static_cast<char>(type));
    encode_body(message_buffer, body);
    if (channel == Channel::kBulk) compress_message(message_buffer);
    if (channel == Channel::kLive) lazy_outbox.flush_messages(recipient_id);
    return relay_transport.send_message(
        {recipient_id, Protocol::kReplication, shard_id, channel, /*may_overtake=*/type == MessageType::kReadRequest},
        message_buffer);
  }

  // Sends a live message together with the next one to that node, or after `max_delay`.
  template <typename Body>
  void queue_message(NodeId recipient_id, ShardId shard_id, MessageType type, const Body& body, Duration max_delay) {
    if (is_stopped) return;
    message_buffer.assign(1, static_cast<char>(type));
    encode_body(message_buffer, body);
    lazy_outbox.queue_message(recipient_id, shard_id, message_buffer, max_delay);
  }

  [[nodiscard]] LinkStatus get_link_status(NodeId peer_id) {
    return peer_id == node_id ? LinkStatus{LinkState::kUp} : relay_transport.get_link_status(peer_id);
  }
  [[nodiscard]] bool is_reachable(NodeId peer_id) { return get_link_status(peer_id).state != LinkState::kDown; }

  [[nodiscard]] bool is_disk_overloaded() const { return log.is_overloaded() || store.is_overloaded(); }

  // The entries of a shard without a majority may fill the window, so an occasional write passes and can widen it.
  [[nodiscard]] bool is_pending_window_full() const {
    if (pending_bytes <= pending_window.get_limit_bytes()) return false;
    return pending_bytes > options.max_pending_bytes ||
           scheduler.get_time() - last_append_time < options.request_timeout;
  }

  // Returns null unless this loop has sent writes to `home_id` as a home replica.
  [[nodiscard]] HomeMonitor* find_home(NodeId home_id) {
    const auto found = homes.find(home_id);
    return found == homes.end() ? nullptr : &found->second;
  }

  // The limit of proto::CatchUpRequest::chunk_count. A scan holds up to three replies in memory.
  [[nodiscard]] uint32_t get_max_chunk_count() const {
    return std::clamp<size_t>(options.max_transfer_bytes / 3 / options.entry_reply_bytes, 1, 16);
  }

  // See TransferWindow::check_timeout.
  [[nodiscard]] bool is_transfer_lost(NodeId source_id, MonotonicTime send_time) {
    return transfer_windows[source_id].check_timeout(scheduler.get_time(), send_time,
                                                     get_link_status(source_id).round_trip);
  }

  // The more home replicas there are, the fewer requests wait for a failed one, and the more connections a hedge opens.
  [[nodiscard]] Duration get_min_hedge_delay() const {
    return options.min_hedge_delay * std::clamp<int64_t>(std::ssize(homes) / 2, 1, 6);
  }

  // Starts at a random value, so that a reply to an earlier boot matches no request.
  RequestId allocate_request_id() { return ++next_id; }

  // Stops all outgoing messages and reports that the disk is corrupt.
  void stop_for_lost_disk(const std::string& reason) {
    if (!std::exchange(is_stopped, true)) report_lost_disk(reason);
  }

  LogWriter log_writer;
  RequestId next_id;
  CoarseClock coarse_clock{*this};
  // A replica may be replaced before these run, so none refers to its object.
  DeferredBatch<StreamId> due_acknowledgements{scheduler};
  DeferredBatch<ShardId> due_confirmations{scheduler};
  DeferredBatch<ShardId> stream_progress{scheduler};
  DeferredBatch<LocalCommit> local_commits{scheduler};
  RelayTransport relay_transport{*this};
  LazyOutbox lazy_outbox{scheduler, relay_transport};
  std::string message_buffer;
  std::array<ReplicaState*, kShardCount> replicas{};   // Null unless this loop owns the shard.
  std::array<Replica*, kShardCount> replica_owners{};  // Of each element of `replicas`.
  std::array<ShardService*, kServiceCount> services{};
  // Passes a successful read to this loop's coordinator without copying its rows into a message.
  absl::AnyInvocable<void(const ReadReplyMessage&, std::string rows)> deliver_local_rows;
  IntentSource* intent_source = nullptr;
  const BarrierSource* barrier_source = nullptr;
  absl::node_hash_map<NodeId, HomeMonitor> homes;
  LatencyEstimate commit_latency;                                // From sending an entry to its first acknowledgement.
  absl::node_hash_map<NodeId, TransferWindow> transfer_windows;  // By source.
  absl::node_hash_map<NodeId, DeliveryProgress> delivery_progress;  // By peer.
  absl::node_hash_map<NodeId, OverloadPeriod> overload_periods;     // By source.
  RetryBudget retry_budget;
  RetryGate retry_gate;
  absl::node_hash_map<NodeId, MonotonicTime> retry_refusal_times;  // By home replica.
  LeaseDemand lease_demand;
  WitnessClient* witness_client = nullptr;
  // The store holds every revision floor that two replicas of each shard had applied at this cluster time.
  ClockMicros floor_sync_micros = 0;
  size_t pending_bytes = 0;
  // Limits pending_bytes to what commits before its timeout, however many coordinators send writes.
  DelayWindow pending_window{options.request_timeout / 2, options.max_pending_bytes, options.max_pending_bytes};
  TableAllowance table_allowance;
  MonotonicTime last_append_time;
  LatencyEstimate append_interval;
  MonotonicTime far_commit_time;  // When an entry last needed the farther peer for its commit.
  ByteBudget waiting_read_budget{options.max_waiting_read_bytes};
  size_t snapshot_count = 0;  // That this loop receives.
  size_t served_snapshot_count = 0;
  bool is_draining = false;
  bool is_stopped = false;
};

}  // namespace tidemark::replication
