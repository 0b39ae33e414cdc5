#include "replication/replica/sealer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

// How far a term exceeds the requested version, so that later requests need no attempt. The origin refuses writes until
// its term has passed, so the first lead is short: the origin may only be slow.
constexpr ClockMicros kFirstTermLeadMicros = 200'000;
constexpr ClockMicros kTermLeadMicros = 1'000'000;

// After this time, a status from the origin ends an attempt, because the fence keeps the origin from committing.
constexpr Duration kAttemptTimeout = std::chrono::milliseconds(500);

const Counter kSeals("stream_seals_total", "Seals of another region's stream that a replica has completed");

}  // namespace

void Sealer::seal_stream(RegionIndex region, ClockMicros version_micros, Callback<std::optional<Sequence>> on_done) {
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  if (region >= kReplicaCount || region == context_.region || !state_.lifecycle.is_active() ||
      !context_.format_gate.is_active(format::kFormat5) || !now_micros ||
      version_micros > *now_micros + to_micros(context_.options.max_version_lead)) {
    return on_done(std::nullopt);
  }
  Progress& progress = progress_[region];
  progress.requests.push_back(
      {version_micros, context_.scheduler.get_time() + context_.options.request_timeout, std::move(on_done)});
  // Extends the seal before a request has to wait for that.
  if (version_micros + kFirstTermLeadMicros * 3 / 4 > progress.seal.term)
    request_attempt(region, choose_term(region, version_micros));
  answer_requests(region);
}

// Strong reads wait for an unconfirmed entry, and no offer of it passes a tail fence.
void Sealer::commit_tail(RegionIndex stream, ClockMicros now_micros) {
  if (state_.streams.get_unconfirmed_entries(stream).get_last_sequence() > progress_[stream].seal.final_sequence)
    request_attempt(stream, now_micros);
}

void Sealer::close_stream(RegionIndex stream, ClockMicros now_micros) {
  const SealRecord& seal = progress_[stream].seal;
  const ClockMicros closed_micros = std::max(state_.streams[stream].get_closed_micros(), seal.closed_micros);
  if (state_.streams.get_closable_micros() > std::max(closed_micros, seal.term) ||
      get_closable_micros(stream) > closed_micros) {
    request_attempt(stream, now_micros);
  }
}

// The origin may hold a later intent, which no seal has voided yet. A decision that it alone has accepted is not
// chosen.
ClockMicros Sealer::get_closable_micros(RegionIndex stream) const {
  const Peer& partner = state_.peers[get_partner(stream)];
  return std::min({state_.streams.get_closable_micros(), state_.seals.get_settled_term(stream), partner.closable_micros,
                   partner.seals[stream].settled_term});
}

bool Sealer::is_waiting() const {
  return std::ranges::any_of(get_other_regions(context_.region), [this](RegionIndex stream) {
    return state_.seals.get_attempt(stream).is_open ||
           progress_[stream].seal.term > state_.seals.get_settled_term(stream);
  });
}

ClockMicros Sealer::choose_term(RegionIndex stream, ClockMicros version_micros) const {
  const bool is_origin_absent = state_.peers[stream].seals[stream].record.term < progress_[stream].seal.term;
  return version_micros + (is_origin_absent ? kTermLeadMicros : kFirstTermLeadMicros);
}

void Sealer::request_attempt(RegionIndex stream, ClockMicros term) {
  const SealAttempt& attempt = state_.seals.get_attempt(stream);
  const bool awaits_vote = attempt.voted_term == state_.seals[stream].term &&
                           attempt.voted_term > progress_[stream].seal.term && !must_abandon(stream);
  if (attempt.is_open || awaits_vote || !state_.is_peer_voting(get_partner(stream))) return;
  open_attempt(stream, std::max(term, state_.seals[stream].term + 1));
}

void Sealer::open_attempt(RegionIndex stream, ClockMicros term) {
  spdlog::debug("fencing a stream: shard={} region={} stream={} term={}", to_underlying(state_.shard_id),
                context_.region, stream, term);
  state_.seals.merge_record(stream, {.term = term});
  SealAttempt& attempt = state_.seals.get_attempt(stream);
  attempt = {.term = term, .is_open = true, .voted_term = attempt.voted_term};
  Progress& progress = progress_[stream];
  progress.start_time = context_.scheduler.get_time();
  progress.partner_boot_id = state_.peers[get_partner(stream)].boot_id;
  progress.tail_fence = state_.streams.get_tail_fences()[stream];
  progress.has_sent_offers = false;
  // Every entry that this replica has accepted under a lower term precedes the record.
  state_.log_state([this, &attempt, stream, term] {
    if (attempt.term != term) return;
    attempt.logged = state_.streams.get_logged();
    state_.streams.apply_held_entries(stream);  // Catch-up serves the partner only what a status reports as applied.
    advance_seals();
    peer_tracker_.broadcast_status();
  });
}

void Sealer::merge_reports() {
  bool has_changed = false;
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    const Peer& partner = state_.peers[get_partner(stream)];
    const SealAttempt& proposal = partner.seals[stream].attempt;
    if (proposal.is_open && proposal.term > state_.seals[stream].term && state_.lifecycle.is_active() &&
        partner.phase == ReplicaPhase::kActive) {
      open_attempt(stream, proposal.term);
    }
    // This also gives a new or resynchronizing replica the fences and acceptances that its region has lost.
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (is_displaced(state_.peers[region].phase)) continue;
      has_changed |= state_.seals.merge_record(stream, state_.peers[region].seals[stream].record);
    }
  }
  if (has_changed) log_records();
}

void Sealer::log_records() {
  state_.log_state([this] {
    advance_seals();
    peer_tracker_.broadcast_status();
  });
}

void Sealer::advance_seals() {
  // An eviction follows a seal. The entries that it has voided must not count as writes that only this copy holds.
  const bool is_evicted =
      state_.lifecycle.get_phase() == ReplicaPhase::kOutdated && state_.peers.get_holder(context_.region).is_evicted();
  if (state_.lifecycle.is_replicating() || is_evicted) adopt_term();
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    advance_attempt(stream);
    settle_seal(stream);
    answer_requests(stream);
  }
}

bool Sealer::must_abandon(RegionIndex stream) const {
  const Progress& progress = progress_[stream];
  const Peer& partner = state_.peers[get_partner(stream)];
  const SealAttempt& partner_attempt = partner.seals[stream].attempt;
  const ClockMicros term = state_.seals.get_attempt(stream).term;
  // After a restart, the partner may have lost its vote. A higher tail fence means that the origin is choosing the end
  // of its run, which the offers of this attempt must not change.
  return !state_.lifecycle.is_active() || partner.boot_id != progress.partner_boot_id ||
         (partner_attempt.term == term && partner_attempt.is_abandoned()) ||
         state_.streams.get_tail_fences()[stream] != progress.tail_fence ||
         state_.peers[stream].status_time > progress.start_time + kAttemptTimeout;
}

void Sealer::advance_attempt(RegionIndex stream) {
  SealAttempt& attempt = state_.seals.get_attempt(stream);
  Progress& progress = progress_[stream];
  const RegionIndex partner_region = get_partner(stream);
  const SealAttempt& partner_attempt = state_.peers[partner_region].seals[stream].attempt;
  if (attempt.is_open && must_abandon(stream)) {
    attempt.is_open = false;
    peer_tracker_.broadcast_status();
  }
  if (attempt.is_open && attempt.logged && partner_attempt.term == attempt.term && partner_attempt.logged) {
    try_accepting(stream, *attempt.logged, *partner_attempt.logged);
    Vector overdue{};
    overdue[stream] = state_.peers[partner_region].applied[stream];
    state_.streams.mark_overdue(overdue);
    if (!std::exchange(progress.has_sent_offers, true)) tail_recovery_.send_offers(stream, partner_region, Duration{});
  }
  const SealRecord& record = state_.seals.get_durable_record(stream);
  if (attempt.is_open && record.accepted_term == attempt.term &&
      state_.streams.get_logged()[stream] >= record.final_sequence) {
    attempt.is_open = false;
    attempt.voted_term = attempt.term;
    peer_tracker_.broadcast_status();
  }
  if (record.accepted_term <= progress.seal.term || attempt.voted_term != record.accepted_term ||
      partner_attempt.voted_term != record.accepted_term) {
    return;
  }
  spdlog::debug("stream sealed: shard={} region={} stream={} term={} final_sequence={}", to_underlying(state_.shard_id),
                context_.region, stream, record.accepted_term, record.final_sequence);
  kSeals.add_count();
  // The origin obeys the acceptance of either peer.
  const SealRecord& partner_record = state_.peers[partner_region].seals[stream].record;
  const ClockMicros partner_micros =
      partner_record.accepted_term == record.accepted_term ? partner_record.closed_micros : 0;
  progress.seal.merge_record({.accepted_term = record.accepted_term,
                              .final_sequence = record.final_sequence,
                              .closed_micros = std::min(record.closed_micros, partner_micros)});
}

void Sealer::settle_seal(RegionIndex stream) {
  const SealRecord& seal = progress_[stream].seal;
  if (seal.term <= state_.seals.get_settled_term(stream) || state_.streams.get_applied()[stream] < seal.final_sequence)
    return;
  state_.seals.set_settled_term(stream, seal.term);
  state_.streams.close_applied_prefix(stream, seal.closed_micros);
}

// A write that was acknowledged on the receipts of the origin and one peer loses a copy if the origin voids its entry.
// So the entries that the two peers had logged in their own streams must be on two replicas first.
void Sealer::try_accepting(RegionIndex stream, const Vector& own_logged, const Vector& partner_logged) {
  const RegionIndex own_region = context_.region;
  const RegionIndex partner_region = get_partner(stream);
  const Sequence replicated =
      std::max(state_.streams.get_applied()[own_region], state_.peers[partner_region].logged[own_region]);
  if (replicated < own_logged[own_region] ||
      state_.streams.get_logged()[partner_region] < partner_logged[partner_region]) {
    return;
  }
  const SealRecord acceptance{.accepted_term = state_.seals.get_attempt(stream).term,
                              .final_sequence = std::max(own_logged[stream], partner_logged[stream]),
                              .closed_micros = get_closable_micros(stream)};
  if (state_.seals.merge_record(stream, acceptance)) log_records();
}

void Sealer::answer_requests(RegionIndex stream) {
  Progress& progress = progress_[stream];
  if (progress.requests.empty()) return;
  const MonotonicTime now = context_.scheduler.get_time();
  const SealRecord seal = progress.seal;
  std::vector<Request> finished;
  ClockMicros awaited_micros = 0;
  for (Request& request : std::exchange(progress.requests, {})) {
    const bool is_finished =
        request.version_micros <= seal.term || now >= request.deadline || !state_.lifecycle.is_active();
    if (!is_finished) awaited_micros = std::max(awaited_micros, request.version_micros);
    (is_finished ? finished : progress.requests).push_back(std::move(request));
  }
  if (!progress.requests.empty()) request_attempt(stream, choose_term(stream, awaited_micros));
  for (Request& request : finished) {
    request.on_done(request.version_micros <= seal.term ? std::optional(seal.final_sequence) : std::nullopt);
  }
}

// An abandoned attempt proves that its term is no seal. It comes with the acceptance of every lower term that is one.
void Sealer::adopt_term() {
  if (is_adopting_term_) return;  // Otherwise a record for each seal would wait for a full disk.
  const RegionIndex own_region = context_.region;
  SealRecord reported;
  Sequence replicated = 0;
  for (const RegionIndex region : get_other_regions(own_region)) {
    const Peer& peer = state_.peers[region];
    if (!peer.is_verified) continue;
    SealRecord record = peer.seals[own_region].record;
    if (peer.seals[own_region].attempt.is_open || !peer.is_active) record.term = 0;
    reported.merge_record(record);
    replicated = std::max(replicated, peer.logged[own_region]);
  }
  const ClockMicros previous_term = state_.seals[own_region].term;
  if (reported.term <= previous_term) return;
  std::optional<Sequence> final_sequence;
  // A peer holds a later entry only if log damage has taken this replica's earlier adoption of the term.
  if (reported.accepted_term > previous_term) final_sequence = std::max(reported.final_sequence, replicated);
  is_adopting_term_ = context_.is_disk_overloaded();
  origin_.adopt_term(reported, final_sequence, [this] {
    is_adopting_term_ = false;
    peer_tracker_.broadcast_status();
  });
}

}  // namespace tidemark::replication
