#include "replication/replica/provisional_closure.h"

#include <algorithm>

#include "model/mutation.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {

void ProvisionalClosure::advance_timestamp() {
  if (std::exchange(epoch_, state_.peers.get_epoch()) != state_.peers.get_epoch()) {
    candidate_.reset();
    closed_micros_ = 0;
  }
  const std::optional<Candidate> latest = find_candidate();
  if (!latest) return;
  for (const std::optional<Candidate>& candidate : {candidate_, latest}) {
    if (candidate && covers_vector(state_.streams.get_applied(), candidate->logged))
      closed_micros_ = std::max(closed_micros_, candidate->closed_micros);
  }
  // A busy replica never holds the entries of the latest report. Those of an earlier one may have been discarded.
  if (!candidate_ || candidate_->closed_micros <= closed_micros_ || !covers_vector(latest->logged, candidate_->logged))
    candidate_ = latest;
}

ClockMicros ProvisionalClosure::get_closed_micros() const {
  return epoch_ == state_.peers.get_epoch() ? closed_micros_ : 0;
}

std::optional<ProvisionalClosure::Candidate> ProvisionalClosure::find_candidate() const {
  if (!state_.lifecycle.is_active() || !context_.format_gate.is_active(format::kFormat6)) return std::nullopt;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const RegionIndex partner_region = get_third_region(region, context_.region);
    const Peer& partner = state_.peers[partner_region];
    if (state_.peers.get_holder(region).disk_id != kVacantDiskId || !state_.is_peer_voting(partner_region) ||
        partner.holders != state_.peers.get_holders() || state_.has_unmerged_fork(partner_region)) {
      continue;
    }
    // The clock of a later holder may be behind those of these two.
    const ClockMicros margin_micros = to_micros(context_.options.max_version_lead);
    const ClockMicros closable_micros = std::min(state_.streams.get_closable_micros(), partner.closable_micros);
    Candidate candidate{std::max(closable_micros, margin_micros) - margin_micros, state_.streams.get_logged()};
    raise_vector(candidate.logged, partner.logged);
    return candidate;
  }
  return std::nullopt;
}

// A new decision has the version of its ballot.
bool ProvisionalClosure::is_late_ballot(std::string_view mutation) const {
  if (state_.recoveries.is_empty()) return false;
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (!header || header->store_name != kSerialStore) return false;
  // Such a ballot has no effect. That of a probe has the clock reading 1, and must be answered.
  if (header->version.clock_micros <= std::max<ClockMicros>(state_.streams.get_closed_micros(), 1)) return false;
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  return !now_micros || header->version.clock_micros + to_micros(context_.options.closed_timestamp_lag) <= *now_micros;
}

}  // namespace tidemark::replication
