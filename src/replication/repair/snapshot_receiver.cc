#include "replication/repair/snapshot_receiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidemark::replication {
namespace {

// A snapshot of the local records usually has one small chunk, so only the round trip limits their rate.
constexpr size_t kLocalSnapshotFactor = 8;

// Whether abandoning a transfer would only lose its progress: `state` reaches no source, and no other replica of the
// loop could use the transfer's capacity.
bool is_waiting_for_links(const ReplicaState& state) {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    const auto needs_capacity = [source](const ReplicaState* other) {
      return other != nullptr && other->snapshot_demand.is_requested(source) &&
             !other->snapshot_demand.has_transfer() && other->can_copy_from(source);
    };
    if (state.can_reach_peer(source) || std::ranges::any_of(state.context.replicas, needs_capacity)) return false;
  }
  return true;
}

// Only a catch-up can choose its source.
bool can_change_source(const ReplicaState& state, RegionIndex source) {
  return state.lifecycle.is_joined() && !state.has_unmerged_fork(source) &&
         state.snapshot_demand.get_scope(source) == SnapshotScope::kAllRecords;
}

// Makes the loop's queued catch-ups choose again, since each would hold its capacity until the same timeout.
void redirect_queued_requests(HostContext& context, RegionIndex source, NodeId source_id) {
  for (ReplicaState* state : context.replicas) {
    if (state == nullptr || state->snapshot_demand.has_transfer() || state->snapshot_demand.has_failure()) continue;
    if (!can_change_source(*state, source) || state->peers.get_holder(source).node_id != source_id) continue;
    if (state->snapshot_demand.has_failed(source)) continue;  // It has no other source.
    state->snapshot_demand.avoid_source(source);
    state->snapshot_demand.clear_request(source);
  }
}

// Abandoning a catch-up or a rebuild loses at most as much progress as the timeout.
Duration get_abandon_timeout(const ReplicaState& state, RegionIndex source, Duration progress_duration) {
  const bool is_rebuild = !state.lifecycle.is_joined() && source != state.context.region &&
                          state.snapshot_demand.get_scope(source) == SnapshotScope::kAllRecords;
  if (!(is_rebuild || can_change_source(state, source)) || state.snapshot_demand.has_failure())
    return kSnapshotAbandonTimeout;
  return std::clamp(progress_duration, kFirstSnapshotAbandonTimeout, kSnapshotAbandonTimeout);
}

}  // namespace

void SnapshotReceiver::start_transfers() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    if (!state_.snapshot_demand.is_requested(source) || transfers_[source]) continue;
    const bool is_local_only = state_.snapshot_demand.get_scope(source) == SnapshotScope::kLocalRecords;
    const size_t max_count = context_.options.max_concurrent_snapshots * (is_local_only ? kLocalSnapshotFactor : 1);
    if (context_.snapshot_count >= max_count || !state_.can_copy_from(source)) continue;
    context_.transfer_windows[state_.peers.get_holder(source).node_id].begin_snapshot();
    ++context_.snapshot_count;
    state_.snapshot_demand.begin_transfer();
    transfers_[source] = Transfer{.id = context_.allocate_request_id(),
                                  .source_holder = state_.peers.get_holder(source),
                                  .is_local_only = is_local_only,
                                  .start_time = context_.scheduler.get_time(),
                                  .request_id = context_.allocate_request_id(),
                                  .import_id = context_.allocate_request_id()};
    request_chunks(source);
  }
}

// Staged chunks are for a replica that has not joined.
bool SnapshotReceiver::is_needed(RegionIndex source) const {
  const Transfer& transfer = *transfers_[source];
  return state_.snapshot_demand.is_requested(source) &&
         (!state_.lifecycle.is_joined() || (transfer.staged_bytes == 0 && !transfer.is_committing));
}

void SnapshotReceiver::request_chunks(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  transfer.request_time = context_.scheduler.get_time();
  const TransferWindow& window = context_.transfer_windows[transfer.source_holder.node_id];
  proto::SnapshotRequest request;
  request.set_request_id(transfer.request_id);
  request.set_transfer_id(transfer.id);
  request.set_cursor(transfer.cursor);
  request.set_is_repeated(transfer.first_timeout_time.has_value());
  request.set_window_bytes(
      std::min(window.get_limit_bytes(transfer.request_time, context_.options.snapshot_chunk_bytes) /
                   window.get_snapshot_count(),
               context_.options.max_transfer_bytes / context_.snapshot_count) +
      1);
  request.set_is_local_only(transfer.is_local_only);
  if (source == context_.region) request.set_move_count(state_.peers.get_own_holder().move_count);
  if (transfer.first_reply) *request.mutable_applied() = transfer.first_reply->state().applied();
  context_.send_message(transfer.source_holder.node_id, state_.shard_id, MessageType::kSnapshotRequest, request);
}

void SnapshotReceiver::handle_reply(proto::SnapshotReply reply) {
  auto* const found = std::find_if(transfers_.begin(), transfers_.end(), [&](const std::optional<Transfer>& transfer) {
    return transfer && transfer->id == reply.transfer_id();
  });
  if (found == transfers_.end()) return;
  context_.transfer_windows[(*found)->source_holder.node_id].record_reply(context_.scheduler.get_time(),
                                                                          (*found)->request_time);
  if (reply.cursor() < (*found)->cursor || state_.lifecycle.is_removing() ||
      make_holder(reply.state().own_holder()) != (*found)->source_holder)
    return;
  log_visible_bound(reply);
  std::string cursor = reply.cursor();
  (*found)->replies.try_emplace(std::move(cursor), std::move(reply));
  import_next_chunk(static_cast<RegionIndex>(found - transfers_.begin()));
}

// The bound on what is visible must be durable before the data can be.
void SnapshotReceiver::log_visible_bound(const proto::SnapshotReply& reply) {
  if (covers_vector(logged_visible_, make_vector(reply.visible()))) return;
  proto::ShardState bound;
  *bound.mutable_visible() = reply.visible();
  state_.streams.merge_state(bound);
  logged_visible_ = state_.streams.get_visible();
  state_.log_state([this, visible = logged_visible_] {
    durable_visible_ = visible;
    for (RegionIndex source = 0; source < kReplicaCount; ++source) {
      if (transfers_[source]) import_next_chunk(source);
    }
  });
}

void SnapshotReceiver::import_next_chunk(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  if (transfer.is_busy || !is_needed(source)) return;
  transfer.replies.erase(transfer.replies.begin(), transfer.replies.lower_bound(transfer.cursor));
  const auto found = transfer.replies.find(transfer.cursor);
  if (found == transfer.replies.end() || !covers_vector(durable_visible_, make_vector(found->second.visible()))) return;
  proto::SnapshotReply reply = std::move(transfer.replies.extract(found).mapped());
  std::string data = std::move(*reply.mutable_data());
  reply.clear_data();
  if (!transfer.first_reply) transfer.first_reply = reply;
  // A source that restarted may have answered a repeated first request with less than its earlier boot had applied.
  if (!covers_vector(make_vector(reply.state().applied()), make_vector(transfer.first_reply->state().applied())))
    return;

  const MonotonicTime now = context_.scheduler.get_time();
  transfer.is_busy = true;
  transfer.first_timeout_time.reset();
  context_.transfer_windows[transfer.source_holder.node_id].record_import(now, data.size());
  received_bytes_ += data.size();
  // Only the copy that precedes a handover is throttled: every other snapshot restores redundancy.
  const bool is_throttled = source == context_.region && state_.peers.get_own_holder().generation == 0;
  const MonotonicTime resume_time =
      now +
      (is_throttled ? Duration(std::nano::den * data.size() / context_.options.move_bytes_per_second) : Duration{});
  auto on_imported = [this, source, resume_time, next_cursor = reply.next_cursor()](const absl::Status& status) {
    transfers_[source]->failure.Update(status);
    transfers_[source]->cursor = next_cursor;
    transfers_[source]->request_id = context_.allocate_request_id();
    const Duration delay = resume_time - context_.scheduler.get_time();
    if (delay <= Duration{}) return continue_transfer(source);
    context_.scheduler.schedule_task(delay, [this, source] { continue_transfer(source); });
  };
  // A shard that fits into one chunk does not justify a file of its own.
  if (state_.lifecycle.is_joined() || transfer.is_local_only || transfer.cursor.empty()) {
    return context_.store.import_chunk(state_.shard_id, std::move(data), std::move(on_imported));
  }
  transfer.staged_bytes += data.size();
  context_.store.stage_chunk(state_.shard_id, transfer.import_id, std::move(data), std::move(on_imported));
}

void SnapshotReceiver::continue_transfer(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  const bool is_commit_due = transfer.cursor.empty() || transfer.staged_bytes >= context_.options.max_staged_bytes;
  transfer.awaits_commit = transfer.is_committing && (is_commit_due || !transfer.failure.ok());
  if (transfer.awaits_commit) return;
  if (!transfer.failure.ok()) return rewind_transfer(source);
  if (is_commit_due && transfer.staged_bytes > 0) {
    start_commit(source);
    return continue_transfer(source);
  }
  if (transfer.staged_bytes == 0 && !transfer.is_committing) transfer.merged_cursor = transfer.cursor;
  if (transfer.cursor.empty()) {
    release_capacity(transfer);
    // In a rebuild, the loop's last transfer flushes for all. A flush for each would start compactions whose key range
    // keeps the staged files out of the last level.
    const bool can_share_flush =
        !state_.lifecycle.is_joined() && source != context_.region && context_.snapshot_count > 0;
    context_.store.wait_for_flush(can_share_flush ? FlushUrgency::kLazy : FlushUrgency::kImmediate,
                                  [this, source] { finish_transfer(source); });
    return on_capacity();
  }
  transfer.is_busy = false;
  request_chunks(source);
  import_next_chunk(source);
}

void SnapshotReceiver::start_commit(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  const ImportId import_id = std::exchange(transfer.import_id, context_.allocate_request_id());
  transfer.staged_bytes = 0;
  transfer.is_committing = true;
  context_.store.commit_chunks(state_.shard_id, import_id,
                               [this, source, import_id, end_cursor = transfer.cursor](const absl::Status& status) {
                                 Transfer& transfer = *transfers_[source];
                                 transfer.is_committing = false;
                                 transfer.failure.Update(status);
                                 if (status.ok()) transfer.merged_cursor = end_cursor;
                                 context_.store.discard_chunks(import_id);
                                 if (transfer.awaits_commit) continue_transfer(source);
                               });
}

// check_timeouts requests the dropped chunks again.
void SnapshotReceiver::rewind_transfer(RegionIndex source) {
  Transfer& transfer = *transfers_[source];
  spdlog::warn("shard {}: import failed: {}", to_underlying(state_.shard_id),
               std::exchange(transfer.failure, {}).ToString());
  context_.store.discard_chunks(transfer.import_id);
  transfer.staged_bytes = 0;
  transfer.cursor = transfer.merged_cursor;
  transfer.replies.clear();
  transfer.request_id = context_.allocate_request_id();
  transfer.is_busy = false;
}

void SnapshotReceiver::release_capacity(const Transfer& transfer) {
  --context_.snapshot_count;
  context_.transfer_windows[transfer.source_holder.node_id].end_snapshot();
}

void SnapshotReceiver::finish_transfer(RegionIndex source) {
  Transfer transfer = *std::exchange(transfers_[source], std::nullopt);
  state_.snapshot_demand.end_transfer();
  if (state_.lifecycle.is_removing()) return;
  state_.streams.inherit_barriers(transfer.first_reply->state().barrier_micros());
  if (!transfer.is_local_only) {
    const proto::ShardState& source_state = transfer.first_reply->state();
    proto::ShardState received;
    *received.mutable_applied() = source_state.applied();
    *received.mutable_closed_micros() = source_state.closed_micros();
    *received.mutable_jumps() = source_state.jumps();
    Vector fork_counts{};
    fork_counts[source] = make_vector(source_state.fork_counts())[source];
    store_vector(fork_counts, received.mutable_fork_counts());
    received.set_ballot_micros(source_state.ballot_micros());
    state_.streams.merge_state(received);
    state_.merge_purge_horizon(source_state);
    state_.streams.lower_closable_micros(0);  // The snapshot may have brought intents.
    state_.streams.request_closed_timestamp();
    state_.log_state([] {});
    state_.snapshot_demand.clear_failure();
  }
  state_.snapshot_demand.clear_request(source);
  on_complete(source, {*std::move(transfer.first_reply), transfer.is_local_only, transfer.start_time});
}

void SnapshotReceiver::check_timeouts() {
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    std::optional<Transfer>& transfer = transfers_[source];
    if (!transfer || transfer->is_busy || transfer->is_committing) continue;
    if (is_needed(source)) {
      if (transfer->replies.contains(transfer->cursor)) {
        import_next_chunk(source);  // It may have arrived while the transfer was briefly not needed.
        continue;
      }
      const MonotonicTime now = context_.scheduler.get_time();
      if (!context_.is_transfer_lost(transfer->source_holder.node_id, transfer->request_time)) continue;
      // The loop's finished transfers may be waiting to share this one's flush.
      if (!state_.lifecycle.is_joined() && !state_.recoveries.is_empty())
        context_.store.wait_for_flush(FlushUrgency::kImmediate, [] {});
      if (!transfer->first_timeout_time || is_waiting_for_links(state_)) transfer->first_timeout_time = now;
      const Duration progress_duration = *transfer->first_timeout_time - transfer->start_time;
      if (now - *transfer->first_timeout_time < get_abandon_timeout(state_, source, progress_duration) &&
          transfer->source_holder == state_.peers.get_holder(source)) {
        request_chunks(source);  // With the same id, so that a slow reply still counts.
        continue;
      }
      state_.snapshot_demand.record_failure(source);
      redirect_queued_requests(context_, source, transfer->source_holder.node_id);
    }
    context_.store.discard_chunks(transfer->import_id);
    release_capacity(*transfer);
    transfer.reset();
    state_.snapshot_demand.end_transfer();
    state_.snapshot_demand.clear_request(source);
  }
  for (RegionIndex source = 0; source < kReplicaCount; ++source) {
    if (!transfers_[source] && !state_.can_copy_from(source)) state_.snapshot_demand.clear_request(source);
  }
}

}  // namespace tidemark::replication
