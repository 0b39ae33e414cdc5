// The methods of StreamSet that concern unconfirmed entries.
#include "replication/replica/stream_set.h"

namespace tidemark::replication {

ApplyResult StreamSet::add_unconfirmed_entry(const Entry& entry) {
  UnconfirmedEntries& unconfirmed = unconfirmed_entries_[entry.stream];
  if (streams_[entry.stream].get_applied().contains(entry.sequence)) return check_fence(entry);
  if (unconfirmed.is_confirmed(entry.sequence) || is_known_committed(entry)) return hold_entry(entry);
  unconfirmed.add_entry(entry, environment_.coarse_clock.get_time());
  may_have_unapplied_entries_ = true;
  return check_fence(entry);
}

void StreamSet::confirm_entries(RegionIndex stream, Sequence sequence) {
  unconfirmed_entries_[stream].confirm_entries(sequence, [this](OwnedEntry& entry) {
    if (must_hold_entry(entry.get_entry(), entry.get_version_micros())) return add_held_entry(std::move(entry));
    apply_entry(entry.get_entry());
  });
}

void StreamSet::confirm_entries(const Vector& vector) {
  for (const RegionIndex stream : get_other_regions(environment_.region)) confirm_entries(stream, vector[stream]);
}

void StreamSet::discard_unconfirmed_entries(RegionIndex stream, Sequence sequence) {
  unconfirmed_entries_[stream].remove_after(sequence);
}

bool StreamSet::is_known_committed(const Entry& entry) const {
  return streams_[entry.stream].get_applied().overlaps_range(entry.sequence, entry.sequence + kRunDistance);
}

void StreamSet::settle_unconfirmed_entries(RegionIndex stream) {
  UnconfirmedEntries& unconfirmed = unconfirmed_entries_[stream];
  for (; !unconfirmed.get_elements().empty(); unconfirmed.remove_first()) {
    const Entry entry = unconfirmed.get_elements().front().get_entry();
    // An applied range may be a jump that has skipped the entry.
    if (streams_[stream].get_applied().contains(entry.sequence)) continue;
    if (!is_known_committed(entry)) return;
    hold_entry(entry);
  }
}

void StreamSet::replay_entry(const Entry& entry, bool is_confirmed) {
  confirm_entries(entry.stream, is_confirmed ? entry.get_previous() : entry.get_committed());
  // The entry may have been confirmed, applied and flushed before the restart.
  raise_visible(entry.stream, entry.sequence);
  is_confirmed ? apply_live_entry(entry) : add_unconfirmed_entry(entry);
}

void StreamSet::replay_applied_vector(const Vector& applied) {
  confirm_entries(applied);
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    settle_unconfirmed_entries(stream);
    apply_held_entries(stream);
  }
}

bool StreamSet::raise_tail_fences(const Vector& fences) {
  if (covers_vector(tail_fences_, fences)) return false;
  raise_vector(tail_fences_, fences);
  return true;
}

void StreamSet::void_own_entries(SequenceRange range, Sequence last_pending) {
  if (range.contains_successor(own_logged_sequence_ - 1)) own_logged_sequence_ = last_pending;
  // A snapshot would pass the bound on to the peers, whose reads would then wait for this replica's jump.
  streams_[environment_.region].exclude_from_visible(range);
}

bool StreamSet::is_own_tail_open() const {
  const RegionIndex region = environment_.region;
  return tail_fences_[region] > closed_tail_fence_ &&
         (is_fetching_own_entries_ ||
          (own_logged_sequence_ <= tail_fences_[region] && get_confirmed()[region] <= tail_fences_[region]));
}

void StreamSet::fetch_own_entries(Sequence sequence) {
  is_fetching_own_entries_ = true;
  overdue_[environment_.region] = std::max(overdue_[environment_.region], sequence);
}

void StreamSet::close_own_tail() {
  closed_tail_fence_ = tail_fences_[environment_.region];
  is_fetching_own_entries_ = false;
}

}  // namespace tidemark::replication
