// How an Origin continues after its peers have fenced its stream.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "replication/replica/origin.h"

namespace tidemark::replication {
namespace {

const Counter kVoidedEntries("voided_entries_total", "Pending entries that an origin has discarded after a seal");

}  // namespace

void Origin::adopt_term(const SealRecord& record, std::optional<Sequence> final_sequence, Task on_durable) {
  const RegionIndex region = context_.region;
  const Sequence last_sequence = std::max(get_committed(), pending_.empty() ? 0 : pending_.back().sequence);
  spdlog::debug("adopting a term: shard={} stream={} term={} final_sequence={} last_sequence={}",
                to_underlying(state_.shard_id), region, record.term, final_sequence.value_or(last_sequence),
                last_sequence);
  state_.seals.merge_record(region, record);
  std::vector<PendingEntry> voided;
  if (final_sequence && *final_sequence < last_sequence && !pending_.empty()) {
    state_.seals.add_voided_range({std::max(*final_sequence, get_committed()), last_sequence});
    voided = remove_voided_entries();
    kVoidedEntries.add_count(voided.size());
    state_.lease_grants.suspend_grants(context_.scheduler.get_time());
  }
  // As after a restart, TailRecovery now takes the entries that this replica lacks, and the next one jumps.
  if (!voided.empty() || final_sequence > last_sequence) {
    Vector fences{};
    fences[region] = std::max(state_.streams.get_tail_fences()[region] + 1,
                              std::max(last_sequence, final_sequence.value_or(0)) + kRunDistance);
    state_.streams.raise_tail_fences(fences);
    has_appended_since_boot_ = false;
  }
  state_.log_state([this, voided = std::move(voided), on_durable = std::move(on_durable)]() mutable {
    for (const PendingEntry& pending : voided) {
      if (pending.requester.node_id != NodeId{}) send_reply(pending, WriteState::kUnavailable, 0);
    }
    on_durable();
    for (const RegionIndex peer_region : get_other_regions(context_.region)) resend_pending(peer_region);
  });
}

std::vector<PendingEntry> Origin::remove_voided_entries() {
  std::vector<PendingEntry> voided;
  for (const auto& [through, after] : state_.seals.get_voided_ranges()) {
    const auto first = std::ranges::upper_bound(pending_, after, {}, &PendingEntry::sequence);
    const auto last = std::ranges::upper_bound(pending_, through, {}, &PendingEntry::sequence);
    Sequence last_pending = 0;
    for (auto pending = pending_.begin(); pending != first && is_synced(*pending); ++pending) {
      last_pending = pending->sequence;
    }
    state_.streams.void_own_entries({after, through}, last_pending);
    if (first == last) continue;
    for (auto pending = first; pending != last; ++pending) {
      remove_pending_bytes(pending->mutation);
      voided.push_back({.sequence = pending->sequence, .requester = pending->requester, .attempt = pending->attempt});
    }
    sent_count_ -= std::clamp(pending_.begin() + static_cast<ptrdiff_t>(sent_count_), first, last) - first;
    pending_.erase(first, last);
    closed_micros_ = 0;
    for (const PendingEntry& pending : pending_) closed_micros_ = std::max(closed_micros_, pending.closed_micros);
  }
  return voided;
}

}  // namespace tidemark::replication
