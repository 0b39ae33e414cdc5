#include "replication/snapshot.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidemark::replication {
namespace {

constexpr Duration kChunkTimeout = std::chrono::seconds(2);
constexpr int kMaxTimeoutCount = 8;

}  // namespace

void serve_snapshot(ReplicaState& state, NodeId sender_id, const proto::SnapshotRequest& request) {
  if (!state.is_active() || !covers_vector(state.get_applied(), make_vector(request.applied()))) return;
  proto::SnapshotReply reply;
  reply.set_request_id(request.request_id());
  *reply.mutable_state() = state.capture_state();
  state.context.store.export_chunk(
      state.shard_id, request.cursor(), state.context.options.transfer_chunk_bytes,
      [&state, sender_id, reply = std::move(reply)](absl::StatusOr<SnapshotChunk> chunk) mutable {
        if (absl::IsDataLoss(chunk.status())) return state.context.stop_for_lost_disk(chunk.status().ToString());
        if (!chunk.ok()) {
          return spdlog::warn("shard {}: export failed: {}", to_underlying(state.shard_id), chunk.status().ToString());
        }
        reply.set_data(std::move(chunk->data));
        reply.set_next_cursor(std::move(chunk->next_cursor));
        store_vector(state.get_visible(), reply.mutable_visible());
        state.context.send_message(sender_id, state.shard_id, MessageType::kSnapshotReply, reply, Channel::kBulk);
      });
}

void SnapshotReceiver::start_transfers() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    if (!state_.needs_snapshot[source] || transfers_[source]) continue;
    if (context_.snapshot_count >= context_.options.max_concurrent_snapshots) return;
    if (!state_.peers[source].is_active || !context_.is_reachable(state_.holders[source].node_id)) continue;
    ++context_.snapshot_count;
    transfers_[source] = Transfer{.source_holder = state_.holders[source]};
    request_chunk(source);
  }
}

void SnapshotReceiver::request_chunk(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  // A repeated request keeps its id, so that a slow reply still counts.
  if (transfer.request_id == 0) transfer.request_id = context_.allocate_request_id();
  transfer.request_time = context_.scheduler.get_time();
  proto::SnapshotRequest request;
  request.set_request_id(transfer.request_id);
  request.set_cursor(transfer.cursor);
  if (transfer.source_state) *request.mutable_applied() = transfer.source_state->applied();
  context_.send_message(transfer.source_holder.node_id, state_.shard_id, MessageType::kSnapshotRequest, request);
}

void SnapshotReceiver::handle_reply(proto::SnapshotReply reply) {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    std::optional<Transfer>& transfer = transfers_[source];
    if (!transfer || transfer->request_id == 0 || transfer->request_id != reply.request_id()) continue;
    transfer->request_id = 0;
    transfer->timeout_count = 0;
    if (!transfer->source_state) transfer->source_state = reply.state();
    // The bound on what is visible must be durable before the data can be.
    proto::ShardState bound;
    *bound.mutable_visible() = reply.visible();
    state_.merge_state(bound);
    return state_.log_state(
        [this, source, reply = std::move(reply)]() mutable { import_chunk(source, std::move(reply)); });
  }
}

void SnapshotReceiver::import_chunk(RegionIndex source, proto::SnapshotReply reply) {
  context_.store.import_chunk(
      state_.shard_id, std::move(*reply.mutable_data()),
      [this, source, next_cursor = reply.next_cursor()](const absl::Status& status) {
        if (!status.ok()) {
          spdlog::warn("shard {}: import failed: {}", to_underlying(state_.shard_id), status.ToString());
          transfers_[source]->request_id = context_.allocate_request_id();  // check_timeouts repeats the request.
          return;
        }
        transfers_[source]->cursor = next_cursor;
        if (!next_cursor.empty()) return request_chunk(source);
        --context_.snapshot_count;
        context_.store.wait_for_flush(FlushUrgency::kImmediate, [this, source] { finish_transfer(source); });
        on_capacity();
      });
}

void SnapshotReceiver::finish_transfer(RegionIndex source) {
  const Transfer transfer = *std::exchange(transfers_[source], std::nullopt);
  proto::ShardState received;
  *received.mutable_applied() = transfer.source_state->applied();
  *received.mutable_closed_micros() = transfer.source_state->closed_micros();
  Vector fork_counts{};
  fork_counts[source] = make_vector(transfer.source_state->fork_counts())[source];
  store_vector(fork_counts, received.mutable_fork_counts());
  state_.merge_state(received);
  state_.has_new_mutations = true;
  state_.needs_snapshot[source] = false;
  state_.log_state([] {});
}

void SnapshotReceiver::check_timeouts() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    std::optional<Transfer>& transfer = transfers_[source];
    if (!transfer || transfer->request_id == 0) continue;
    if (context_.scheduler.get_time() - transfer->request_time < kChunkTimeout) continue;
    if (++transfer->timeout_count < kMaxTimeoutCount && transfer->source_holder == state_.holders[source]) {
      request_chunk(source);
    } else {
      transfer.reset();
      --context_.snapshot_count;
      // Unless the replica is joining, catch-up chooses a source again.
      if (state_.is_joined) state_.needs_snapshot[source] = false;
    }
  }
}

}  // namespace tidemark::replication
