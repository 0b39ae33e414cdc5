#include "replication/replica/origin.h"

#include <algorithm>

#include "replication/lease/floor_lease.h"
#include "replication/replica/write_reply.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

// A handover sends all pending entries in one message, together with a snapshot chunk.
constexpr size_t kMaxShardPendingBytes = size_t{24} << 20;

}  // namespace

void Origin::handle_write(NodeId sender_id, const WriteRequestMessage& request, const WriteArrival& arrival) {
  const auto& [now_micros, is_batch_part, local_index] = arrival;
  PendingEntry pending{.requester = {sender_id, request.request_id, request.coordinator_region},
                       .local_index = local_index,
                       .attempt = request.attempt,
                       .reply_mode = request.reply_mode,
                       .is_unversioned = request.version_micros == 0,
                       .is_awaited = is_batch_part || request.reply_mode == ReplyMode::kReceipt};
  if (const std::optional<WriteState> refusal = find_refusal(now_micros, request.mutation))
    return send_reply(pending, *refusal, 0);
  if (!is_well_formed_mutation(request.mutation) ||
      !is_version_acceptable(request.version_micros, *now_micros, is_batch_part)) {
    return send_reply(pending, WriteState::kUnavailable, 0);
  }
  if (is_write_fenced(request, state_.shard_id, context_.store)) return send_reply(pending, WriteState::kFenced, 0);
  if (exceeds_floor_lease(request, context_.floor_sync_micros)) return send_reply(pending, WriteState::kUnavailable, 0);
  if (!is_batch_part && request.version_micros <= state_.streams.get_barrier_micros() &&
      refuse_below_barrier(request, pending.requester)) [[unlikely]] {
    return;
  }
  pending.mutation = request.mutation;
  if (!is_batch_part && request.version_micros != 0) {
    pending.version_time = context_.coarse_clock.get_time() +
                           std::chrono::microseconds(static_cast<int64_t>(request.version_micros - *now_micros));
  }
  append_entry(std::move(pending), *now_micros);
  if (request.version_micros != 0) context_.lease_demand.record_write(context_.last_append_time);
}

std::optional<WriteState> Origin::find_refusal(std::optional<ClockMicros> now_micros, std::string_view mutation) const {
  // A coordinator replaces an unavailable origin by both others, which saves a round trip, and an overloaded one by
  // one.
  if (!state_.lifecycle.is_active() || context_.is_draining || !now_micros || state_.streams.is_own_tail_open() ||
      context_.store.may_lack_fences(state_.shard_id))
    return WriteState::kUnavailable;
  WriteState refusal = WriteState::kUnavailable;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (!state_.peers[region].is_active || !state_.can_reach_peer(region)) continue;
    refusal = WriteState::kOverloaded;
    if (state_.peers[region].is_overloaded) continue;
    if (!context_.is_disk_overloaded() && has_pending_room(mutation)) return std::nullopt;
  }
  return refusal;
}

// The last fifth of the shard's limit, and a quarter beyond that of the loop, are left to the tables' allowances.
// So is the store's reserve beyond a backlog.
bool Origin::has_pending_room(std::string_view mutation) const {
  if (!context_.is_pending_window_full() && pending_bytes_ < kMaxShardPendingBytes / 5 * 4 &&
      !context_.store.is_backlogged())
    return true;
  if (context_.pending_bytes > context_.options.max_pending_bytes / 4 * 5 || pending_bytes_ >= kMaxShardPendingBytes)
    return false;
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  return header &&
         context_.table_allowance.try_take_bytes(header->store_name.table_id, mutation.size() + kPendingOverheadBytes,
                                                 context_.scheduler.get_time());
}

void Origin::append_entry(PendingEntry&& pending, ClockMicros now_micros) {
  pending.previous = std::max(get_committed(), pending_.empty() ? 0 : pending_.back().sequence);
  pending.sequence = pending.previous + 1;
  if (!std::exchange(has_appended_since_boot_, true)) {
    pending.sequence = std::max({now_micros * kSequencesPerMicrosecond, pending.previous + 2 * kRunDistance,
                                 state_.streams.get_tail_fences()[context_.region] + kRunDistance});
  }
  log_entry(std::move(pending));
}

void Origin::add_pending_bytes(std::string_view mutation) {
  pending_bytes_ += mutation.size() + kPendingOverheadBytes;
  context_.pending_bytes += mutation.size() + kPendingOverheadBytes;
}

void Origin::remove_pending_bytes(std::string_view mutation) {
  pending_bytes_ -= mutation.size() + kPendingOverheadBytes;
  context_.pending_bytes -= mutation.size() + kPendingOverheadBytes;
}

void Origin::log_entry(PendingEntry&& pending) {
  add_pending_bytes(pending.mutation);
  pending.append_pending_bytes = context_.pending_bytes;
  pending.append_time = context_.coarse_clock.get_time();
  const Duration interval = pending.append_time - std::exchange(context_.last_append_time, pending.append_time);
  context_.append_interval.add_sample(std::min(interval, kTimerGrid));
  unsynced_bytes_ += pending.mutation.size() + kPendingOverheadBytes;
  measure_peers();
  if (pending.is_awaited) prompt_through_ = pending.sequence;
  const bool may_wait = !pending.is_awaited && sent_count_ == pending_.size() && can_send_early(pending);
  const PendingEntry& queued = pending_.push_back(std::move(pending));
  state_.streams.record_arrival(make_entry(queued), queued.requester);
  context_.log_writer.append_record(
      RecordType::kEntry, state_.shard_id, make_entry(queued),
      [this](LogPosition position, std::string_view body) {
        handle_durable_entry(decode_logged_entry(body, position), position);
      },
      may_wait ? get_origin_sync_delay(std::ranges::min(round_trips_)) : Duration{});
  send_new_entries();
}

void Origin::handle_durable_entry(const Entry& entry, LogPosition position) {
  state_.streams.index_entry(entry, position);
  unsynced_bytes_ -= entry.mutation.size() + kPendingOverheadBytes;
  if (state_.seals.is_voided(entry.sequence)) return;
  state_.streams.record_own_entry(entry.sequence);
  synced_through_ = entry.sequence;
  const auto pending = std::ranges::lower_bound(pending_, entry.sequence, {}, &PendingEntry::sequence);
  if (pending != pending_.end() && pending->sequence == entry.sequence) {
    pending->synced_regions.set(context_.region);
    if (pending->reply_mode == ReplyMode::kReceipt && state_.lifecycle.is_active()) {
      send_reply(*pending, WriteState::kLogged, context_.read_clock().value_or(0));
    }
  }
  send_new_entries();
  commit_entries();
}

void Origin::record_acknowledgement(const AcknowledgementMessage& acknowledgement) {
  const RegionIndex region = acknowledgement.header.region;
  state_.streams.record_ballot(acknowledgement.ballot_micros.value_or(0));
  auto pending = std::ranges::upper_bound(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(sent_count_),
                                          acknowledgement.through, {}, &PendingEntry::sequence);
  while (pending != pending_.begin() && !(--pending)->synced_regions[region]) {
    pending->synced_regions.set(region);
    pending->is_fenced |= std::ranges::binary_search(acknowledgement.fenced_sequences, pending->sequence);
    pending->peer_clock_micros = std::max(pending->peer_clock_micros, acknowledgement.clock_micros);
  }
}

void Origin::commit_entries() {
  for (; sent_count_ > 0 && pending_.front().is_committed(); --sent_count_) {
    const PendingEntry& pending = pending_.front();
    const bool is_fenced = state_.streams.apply_entry(make_entry(pending)) == ApplyResult::kFenced || pending.is_fenced;
    if (pending.requester.node_id != NodeId{}) {
      answer_write(pending, is_fenced ? WriteState::kFenced : WriteState::kCommitted, pending.peer_clock_micros);
      const MonotonicTime now = context_.coarse_clock.get_time();
      // A longer time measures an outage, after which lost entries must be resent quickly.
      if (const Duration latency = now - pending.send_time; latency < context_.options.request_timeout) {
        context_.commit_latency.add_sample(std::min(latency, kMaxResendTimeout));
      }
      context_.pending_window.record_latency(pending.append_pending_bytes, now - pending.append_time);
      if (pending.version_time != MonotonicTime{})
        context_.retry_gate.record_commit(pending.append_time - pending.version_time, now - pending.version_time, now);
    }
    remove_pending_bytes(pending.mutation);
    answer_repeated_attempts(pending, is_fenced);
    pending_.pop_front();
    resend_count_ = 0;
  }
  defer_confirmation();
}

void Origin::answer_write(const PendingEntry& pending, WriteState write_state, ClockMicros clock_micros) {
  if (pending.local_index != 0 && write_state == WriteState::kCommitted && !state_.streams.get_ballot_micros()) {
    return context_.local_commits.add_item(
        {pending.local_index, pending.requester.request_id, pending.sequence, clock_micros});
  }
  if (!pending.is_unversioned) return send_reply(pending, write_state, clock_micros);
  // A drop fence must stay applied on both replicas. A successor may have inherited it as pending, and a restart would
  // make it pending again unless its commit is logged.
  if (!state_.lifecycle.is_active()) return;
  Vector committed{};
  committed[context_.region] = pending.sequence;
  proto::ShardState record;
  store_vector(committed, record.mutable_applied());
  context_.log_writer.append_record(
      RecordType::kState, state_.shard_id, record,
      [this, write_state, clock_micros,
       answered = PendingEntry{.sequence = pending.sequence, .requester = pending.requester}](
          LogPosition, std::string_view) { send_reply(answered, write_state, clock_micros); });
}

void Origin::send_reply(const PendingEntry& pending, WriteState write_state, ClockMicros clock_micros) {
  send_write_reply(state_, pending.requester,
                   {.state = write_state,
                    .region = context_.region,
                    .attempt = pending.attempt,
                    .sequence = pending.sequence,
                    .clock_micros = clock_micros});
}

void Origin::prefetch_pending(EntryStep step) const {
  if (step == EntryStep::kArrival) return prefetch_bytes(std::to_address(pending_.end()), sizeof(PendingEntry));
  if (!pending_.empty()) prefetch_objects(pending_.back());
}

Entry Origin::make_entry(const PendingEntry& pending) const {
  return {context_.region,
          pending.sequence,
          pending.sequence - pending.previous,
          pending.previous - std::min(pending.previous, get_committed()),
          pending.closed_micros,
          pending.mutation};
}

Sequence Origin::get_committed() const { return state_.streams[context_.region].get_applied().get_prefix_end(); }

}  // namespace tidemark::replication
