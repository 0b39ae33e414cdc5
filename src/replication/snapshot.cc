#include "replication/snapshot.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidemark::replication {
namespace {

constexpr Duration kChunkTimeout = std::chrono::seconds(2);
constexpr int kMaxTimeoutCount = 8;

}  // namespace

void serve_snapshot(ReplicaState& state, const Origin& origin, NodeId sender_id,
                    const proto::SnapshotRequest& request) {
  const RegionIndex region = state.context.region;
  if (!state.is_verified() || !covers_vector(state.get_applied(), make_vector(request.applied()))) {
    return;
  }
  // The target of a move is served once this replica knows of the move, and therefore holds back tombstone purging.
  if (request.move_count() > state.assignment.move_counts[region]) return;
  proto::SnapshotReply reply;
  reply.set_request_id(request.request_id());
  *reply.mutable_state() = state.capture_state();
  store_vector(state.get_logged(), reply.mutable_logged());
  reply.mutable_state()->clear_holders();
  store_holders(state.durable_holders, reply.mutable_state()->mutable_holders());
  if (state.is_superseded() && request.cursor().empty()) origin.export_pending(*reply.mutable_pending_entries());
  state.context.store.export_chunk(
      state.shard_id, request.cursor(), state.context.options.transfer_chunk_bytes,
      [&state, sender_id, is_local_only = request.is_local_only(),
       reply = std::move(reply)](absl::StatusOr<SnapshotChunk> chunk) mutable {
        if (absl::IsDataLoss(chunk.status())) return state.context.stop_for_lost_disk(chunk.status().ToString());
        if (!chunk.ok()) {
          return spdlog::warn("shard {}: export failed: {}", to_underlying(state.shard_id), chunk.status().ToString());
        }
        if (state.is_removing) return;
        reply.set_data(std::move(chunk->data));
        if (!is_local_only || !chunk->is_past_system_stores) reply.set_next_cursor(std::move(chunk->next_cursor));
        store_vector(state.get_visible(), reply.mutable_visible());
        state.context.send_message(sender_id, state.shard_id, MessageType::kSnapshotReply, reply, Channel::kBulk);
      });
}

void SnapshotReceiver::start_transfers() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    if (!state_.needs_snapshot[source] || transfers_[source]) continue;
    if (context_.snapshot_count >= context_.options.max_concurrent_snapshots) return;
    if (!is_source_usable(source)) continue;
    ++context_.snapshot_count;
    ++state_.snapshot_transfer_count;
    transfers_[source] = Transfer{state_.holders[source], source == context_.region && state_.needs_only_local_records};
    request_chunk(source);
  }
}

bool SnapshotReceiver::is_source_usable(RegionIndex source) const {
  return state_.peers[source].is_active && state_.can_reach_peer(source);
}

void SnapshotReceiver::request_chunk(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  // A repeated request keeps its id, so that a slow reply still counts.
  if (transfer.request_id == 0) transfer.request_id = context_.allocate_request_id();
  transfer.request_time = context_.scheduler.get_time();
  proto::SnapshotRequest request;
  request.set_request_id(transfer.request_id);
  request.set_cursor(transfer.cursor);
  request.set_is_local_only(transfer.is_local_only);
  if (source == context_.region) request.set_move_count(state_.own_holder.move_count);
  if (transfer.first_reply) *request.mutable_applied() = transfer.first_reply->state().applied();
  context_.send_message(transfer.source_holder.node_id, state_.shard_id, MessageType::kSnapshotRequest, request);
}

void SnapshotReceiver::handle_reply(proto::SnapshotReply reply) {
  const bool is_timely =
      std::any_of(transfers_.begin(), transfers_.end(), [&](const std::optional<Transfer>& transfer) {
        return transfer && transfer->request_id == reply.request_id() && transfer->timeout_count == 0;
      });
  context_.bulk_congestion.record_reply(context_.scheduler.get_time(), reply.data().size(), !is_timely);
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    std::optional<Transfer>& transfer = transfers_[source];
    if (!transfer || transfer->request_id == 0 || transfer->request_id != reply.request_id()) continue;
    if (state_.is_removing || make_holder(reply.state().own_holder()) != transfer->source_holder) return;
    transfer->request_id = 0;
    transfer->timeout_count = 0;
    std::string data = std::move(*reply.mutable_data());
    reply.clear_data();
    if (!transfer->first_reply) transfer->first_reply = reply;
    // The bound on what is visible must be durable before the data can be.
    proto::ShardState bound;
    *bound.mutable_visible() = reply.visible();
    state_.merge_state(bound);
    return state_.log_state([this, source, data = std::move(data), next_cursor = reply.next_cursor()]() mutable {
      import_chunk(source, std::move(data), std::move(next_cursor));
    });
  }
}

void SnapshotReceiver::import_chunk(RegionIndex source, std::string data, std::string next_cursor) {
  received_bytes_ += data.size();
  // Only the copy that precedes a handover is throttled: every other snapshot restores redundancy.
  const bool is_throttled = source == context_.region && state_.own_holder.generation == 0;
  const MonotonicTime next_request_time =
      transfers_[source]->request_time +
      (is_throttled ? Duration(std::nano::den * data.size() / context_.options.move_bytes_per_second) : Duration{});
  context_.store.import_chunk(
      state_.shard_id, std::move(data),
      [this, source, next_request_time, next_cursor = std::move(next_cursor)](const absl::Status& status) {
        if (!status.ok()) {
          spdlog::warn("shard {}: import failed: {}", to_underlying(state_.shard_id), status.ToString());
          transfers_[source]->request_id = context_.allocate_request_id();  // check_timeouts repeats the request.
          return;
        }
        transfers_[source]->cursor = next_cursor;
        if (!next_cursor.empty()) {
          const Duration delay = std::max(next_request_time - context_.scheduler.get_time(), Duration{});
          return context_.scheduler.schedule_task(delay, [this, source] { request_chunk(source); });
        }
        --context_.snapshot_count;
        context_.store.wait_for_flush(FlushUrgency::kImmediate, [this, source] { finish_transfer(source); });
        on_capacity();
      });
}

void SnapshotReceiver::finish_transfer(RegionIndex source) {
  const Transfer transfer = *std::exchange(transfers_[source], std::nullopt);
  --state_.snapshot_transfer_count;
  if (state_.is_removing) return;
  if (!transfer.is_local_only) {
    const proto::ShardState& source_state = transfer.first_reply->state();
    proto::ShardState received;
    *received.mutable_applied() = source_state.applied();
    *received.mutable_closed_micros() = source_state.closed_micros();
    *received.mutable_jumps() = source_state.jumps();
    Vector fork_counts{};
    fork_counts[source] = make_vector(source_state.fork_counts())[source];
    store_vector(fork_counts, received.mutable_fork_counts());
    state_.merge_state(received);
    state_.has_new_mutations = true;
    state_.log_state([] {});
  }
  state_.needs_snapshot[source] = false;
  on_complete(source, *transfer.first_reply);
}

void SnapshotReceiver::check_timeouts() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    std::optional<Transfer>& transfer = transfers_[source];
    if (!transfer || transfer->request_id == 0) continue;
    if (state_.needs_snapshot[source]) {
      const MonotonicTime now = context_.scheduler.get_time();
      if (now - transfer->request_time < kChunkTimeout) continue;
      if (context_.bulk_congestion.postpones_retry(now, transfer->request_time) && is_source_usable(source)) continue;
      if (++transfer->timeout_count < kMaxTimeoutCount && transfer->source_holder == state_.holders[source]) {
        request_chunk(source);
        continue;
      }
    }
    transfer.reset();
    --state_.snapshot_transfer_count;
    --context_.snapshot_count;
    state_.needs_snapshot[source] = false;  // Whoever needs the snapshot chooses a source again.
  }
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    if (!transfers_[source] && !is_source_usable(source)) state_.needs_snapshot[source] = false;
  }
}

}  // namespace tidemark::replication
