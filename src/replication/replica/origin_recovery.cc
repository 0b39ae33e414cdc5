// How an Origin's pending entries survive a restart, a handover and log damage.
#include <algorithm>

#include "replication/replica/origin.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {

void Origin::start_run() {
  const Sequence fence = state_.streams.get_tail_fences()[context_.region];
  if (has_appended_since_boot_ || fence == 0 || state_.streams.get_logged()[context_.region] > fence) return;
  if (const std::optional<ClockMicros> now_micros = context_.read_clock(); !find_refusal(now_micros))
    append_entry({}, *now_micros);
}

Sequence Origin::exclude_skipped_entries(Sequence sequence) const {
  const auto next = std::ranges::upper_bound(pending_, sequence, {}, &PendingEntry::sequence);
  return next == pending_.end() ? sequence : std::min(sequence, next->previous);
}

void Origin::export_pending(google::protobuf::RepeatedPtrField<std::string>& entries) const {
  for (const PendingEntry& pending : pending_) {
    if (is_synced(pending)) encode_value(*entries.Add(), make_entry(pending));
  }
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    for (const OwnedEntry& entry : state_.streams.get_unconfirmed_entries(stream).get_elements()) {
      encode_value(*entries.Add(), entry.get_entry());
    }
  }
}

void Origin::inherit_entry(const Entry& entry) {
  if (entry.stream != context_.region) {
    return context_.log_writer.append_record(RecordType::kUnconfirmedEntry, state_.shard_id, entry,
                                             [this](LogPosition position, std::string_view body) {
                                               const Entry logged = decode_logged_entry(body, position);
                                               state_.streams.index_entry(logged, position);
                                               state_.streams.add_unconfirmed_entry(logged);
                                             });
  }
  if (entry.sequence <= get_committed()) return;
  closed_micros_ = std::max(closed_micros_, entry.closed_micros);
  log_entry({entry.get_previous(), entry.sequence, entry.closed_micros, std::string(entry.mutation)});
}

void Origin::apply_pending() {
  for (const PendingEntry& pending : pending_) state_.streams.apply_entry(make_entry(pending));
  discard_pending();
  has_appended_since_boot_ = false;
}

Sequence Origin::get_contiguous_end() const {
  Sequence end = get_committed();
  for (const PendingEntry& pending : pending_) {
    if (pending.previous <= end) end = std::max(end, pending.sequence);
  }
  return end;
}

void Origin::close_gaps() {
  commit_through(get_committed());
  const Sequence contiguous_end = get_contiguous_end();
  if (pending_.empty() || contiguous_end == pending_.back().sequence) return;
  VectorQueue<PendingEntry> entries = pending_;
  discard_pending();
  for (PendingEntry& entry : entries) {
    entry.previous = pending_.empty() ? get_committed() : pending_.back().sequence;
    log_entry(std::move(entry));
  }
}

void Origin::discard_pending() {
  TIDEMARK_CHECK(unsynced_bytes_ == 0, "unsynced_bytes={} pending_count={}", unsynced_bytes_, pending_.size());
  context_.pending_bytes -= std::exchange(pending_bytes_, 0);
  pending_ = {};
  sent_count_ = 0;
}

void Origin::replay_entry(const Entry& entry) {
  if (state_.seals.is_voided(entry.sequence)) return;
  state_.streams.record_own_entry(entry.sequence);
  closed_micros_ = std::max(closed_micros_, entry.closed_micros);
  if (state_.streams[context_.region].get_applied().contains(entry.sequence)) return;
  // The entry may have been applied and flushed before the restart, so reads wait until it is committed again.
  state_.streams.raise_visible(context_.region, entry.sequence);
  // After a LogRepair, the log holds entries out of order and twice.
  const auto next = std::partition_point(
      pending_.begin(), pending_.end(), [&](const PendingEntry& pending) { return pending.sequence < entry.sequence; });
  if (next != pending_.end() && next->sequence == entry.sequence) {
    next->previous = std::min(next->previous, entry.get_previous());
  } else {
    pending_.insert(next, {entry.get_previous(), entry.sequence, entry.closed_micros, std::string(entry.mutation)})
        ->synced_regions.set(context_.region);
    add_pending_bytes(entry.mutation);
    ++sent_count_;
  }
  commit_through(entry.get_committed());
  schedule_resend_check(kMinResendTimeout);
}

void Origin::commit_through(Sequence sequence) {
  size_t count = 0;
  while (count < sent_count_ && pending_[count].sequence <= sequence) ++count;
  // Damage may have taken the record that voided an entry, and the jump over it. So an entry before a gap between two
  // runs waits until catch-up has filled the gap.
  Sequence successor_start = sequence;
  for (size_t index = count; state_.streams.is_log_damaged() && index-- > 0;) {
    const PendingEntry& pending = pending_[index];
    if (is_followed_in_run(pending.sequence, successor_start)) {
      successor_start = pending.previous;
    } else if (pending.sequence > get_committed()) {
      count = index;
    }
  }
  for (size_t index = 0; index < count; ++index) pending_[index].synced_regions.set();
  commit_entries();
}

}  // namespace tidemark::replication
