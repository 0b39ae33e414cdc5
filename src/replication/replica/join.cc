#include "replication/replica/join.h"

#include <algorithm>
#include <utility>

namespace tidemark::replication {
namespace {

// The claim follows once a round of catch-up takes less than this.
constexpr Duration kMaxFinalRoundDuration = std::chrono::seconds(1);
// Replaces Options::handover_timeout if the outgoing replica has been unreachable since the move began.
constexpr Duration kDeadSourceTimeout = std::chrono::milliseconds(500);
// An outgoing replica that refuses writes for this long, as on a full disk, cannot store the move or its fence either.
constexpr Duration kOverloadedSourceTimeout = std::chrono::seconds(10);
// Stands for the source's work, so that round trips far below it do not decide between sources.
constexpr Duration kSourceDelay = std::chrono::milliseconds(20);

}  // namespace

Join::Join(ReplicaState& state, Origin& origin)
    : state_(state),
      origin_(origin),
      context_(state.context),
      own_region_(context_.region),
      outgoing_contact_time_(context_.scheduler.get_time()) {}

void Join::handle_status(const proto::Status& status) {
  RecoveryHistory recoveries;
  recoveries.merge_recoveries(status.recoveries());
  const Report& report =
      reports_[status.region()].emplace(Report{status, make_holder(status.sender()), make_holders(status.holders()),
                                               recoveries.is_only_copy(status.sender().generation())});
  record_kept_copy(report, recoveries);
  const MonotonicTime now = context_.scheduler.get_time();
  if (status.region() != own_region_) {
    peer_contact_time_ = now;
    Vector fork_counts{};
    fork_counts[own_region_] = make_vector(status.fork_counts())[own_region_];
    state_.streams.raise_fork_counts(fork_counts);
    return;
  }
  if (!report.status.is_active() || !is_latest_holder(report.sender)) return;
  if (state_.peers.get_holder(own_region_).disk_id == 0) state_.peers.adopt_holder(own_region_, report.sender);
  if (!is_source(own_region_)) return;
  record_outgoing_contact(report.sender.node_id, status.is_overloaded());
  if (std::exchange(outgoing_boot_id_, status.boot_id()) != status.boot_id()) invalidate_handover_snapshot();
}

// The moves from one source share its OverloadPeriod, so that only the first ones wait for the timeout.
void Join::record_outgoing_contact(NodeId outgoing_id, bool is_overloaded) {
  const MonotonicTime now = context_.scheduler.get_time();
  OverloadPeriod& period = context_.overload_periods.try_emplace(outgoing_id, OverloadPeriod{now, now}).first->second;
  const bool is_peer_overloaded = std::ranges::any_of(
      get_other_regions(own_region_), [this](RegionIndex region) { return state_.peers[region].is_overloaded; });
  if (!is_overloaded || is_peer_overloaded || now - period.end_time >= kOverloadedSourceTimeout)
    period.start_time = now;
  period.end_time = now;
  const bool can_rebuild = std::ranges::all_of(get_other_regions(own_region_), [this](RegionIndex region) {
    return state_.can_copy_from(region) && state_.peers[region].accepts_entries();
  });
  const bool is_silent = can_rebuild && now - period.start_time >= kOverloadedSourceTimeout;
  outgoing_contact_time_ = is_silent ? now - context_.options.handover_timeout : now;
  // An unanswered precopy would occupy one of max_concurrent_snapshots, and delay the flush that the rebuilds share.
  // After the claim, invalidate_handover_snapshot relies on the request of a running transfer.
  if (is_silent && state_.peers.get_own_holder().generation == 0) state_.snapshot_demand.clear_request(own_region_);
}

void Join::record_kept_copy(const Report& report, const RecoveryHistory& recoveries) {
  const Holder& holder = report.holders[own_region_];
  if (!recoveries.contains_generation(holder.generation) || holder.is_vacant() || holder.node_id == context_.node_id)
    return;
  // A peer's status can precede the kept copy's. A merge gives all kept copies the same fork count.
  const bool is_new_recovery = !kept_copy_ || holder.generation > kept_copy_->holder.generation;
  if (!is_new_recovery && (report.sender != kept_copy_->holder || !report.status.is_active())) return;
  kept_copy_ = KeptCopy{.holder = holder,
                        .fork_count = make_vector(report.status.fork_counts())[report.status.region()],
                        .contact_time = context_.scheduler.get_time()};
}

// A claim would abort the peers' snapshots of the kept copy, which would then be conflicting.
bool Join::is_kept_copy_being_merged() const {
  if (!kept_copy_ || context_.scheduler.get_time() - kept_copy_->contact_time >= context_.options.handover_timeout)
    return false;
  return std::ranges::any_of(get_other_regions(own_region_), [this](RegionIndex region) {
    if (!is_source(region)) return false;
    const Report& report = *reports_[region];
    return report.status.phase() == to_underlying(ReplicaPhase::kResynchronizing) &&
           report.holders[own_region_] == kept_copy_->holder &&
           make_vector(report.status.fork_counts())[own_region_] < kept_copy_->fork_count;
  });
}

// Outside a move, a claim makes the kept copy outdated at once, and the rebuild needs both peers. Two regions that
// claimed together would wait for each other, so the lower region claims first.
bool Join::is_kept_copy_needed() {
  const auto [first, second] = get_rebuild_sources();
  if (!kept_copy_ || first == second || state_.assignment.is_moving(own_region_)) return false;
  if (!is_source(first) || !is_source(second)) {
    kept_copy_->sources_ready_time.reset();
    return true;
  }
  const auto preceding_claim_count = std::ranges::count_if(std::array{first, second}, [this](RegionIndex region) {
    return region < own_region_ && reports_[region]->holders[own_region_] == kept_copy_->holder &&
           !state_.assignment.is_moving(region) &&
           reports_[region]->sender.node_id != state_.assignment.placement[region];
  });
  const MonotonicTime now = context_.scheduler.get_time();
  if (!kept_copy_->sources_ready_time) kept_copy_->sources_ready_time = now;
  // The assigned node of the lower region may be down, or may hold a conflicting copy.
  return now - *kept_copy_->sources_ready_time < preceding_claim_count * context_.options.handover_timeout;
}

// The outgoing replica may hold the only other copy of a vote that a resynchronizing peer has forgotten.
bool Join::does_peer_need_outgoing() const {
  const NodeId outgoing_id = state_.assignment.placement[own_region_];
  if (outgoing_id == context_.node_id) return false;
  return std::ranges::any_of(get_other_regions(own_region_), [&](RegionIndex region) {
    if (!is_source(region)) return false;
    const Holder& holder = reports_[region]->holders[own_region_];
    const proto::Status& status = reports_[region]->status;
    // is_kept_copy_being_merged limits the wait for the merge of a recovery.
    const bool is_merging = kept_copy_ && make_vector(status.fork_counts())[own_region_] < kept_copy_->fork_count;
    return status.phase() == to_underlying(ReplicaPhase::kResynchronizing) && !is_merging &&
           holder.node_id == outgoing_id && !holder.is_vacant();
  });
}

// Confirmations are not durable. After a restart, the outgoing replica may hold an entry as unconfirmed that its
// earlier snapshot counted as confirmed. Catch-up does not serve that entry, so only a new snapshot transfers it.
void Join::invalidate_handover_snapshot() {
  fenced_snapshots_[own_region_].reset();
  is_outgoing_transfer_stale_ = state_.snapshot_demand.is_requested(own_region_);
}

// Whether a peer has reported, and no report shows that a replica other than this one followed `outgoing`.
bool Join::is_latest_holder(const Holder& outgoing) const {
  const auto [first, second] = get_other_regions(own_region_);
  return (is_source(first) || is_source(second)) &&
         std::all_of(reports_.begin(), reports_.end(), [&](const std::optional<Report>& report) {
           if (!report || !report->holders[own_region_].supersedes(outgoing)) return true;
           const Holder& holder = report->holders[own_region_];
           return holder.get_replica_id() == state_.peers.get_own_holder().get_replica_id() &&
                  holder.directly_follows(outgoing);
         });
}

void Join::handle_snapshot(RegionIndex source, const CompletedSnapshot& snapshot) {
  if (make_holders(snapshot.first_reply.state().holders())[own_region_] == state_.peers.get_own_holder()) {
    fenced_snapshots_[source] = snapshot;
  }
  if (source != own_region_) return;
  has_precopy_ = true;
  if (std::exchange(is_outgoing_transfer_stale_, false)) fenced_snapshots_[source].reset();
}

// A claim ends the outgoing replica's vote for good. Its silence is no evidence while this node is stalled or hears no
// peer either, or while a peer hears it over another link.
void Join::discount_unconfirmed_silence() {
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration elapsed = now - std::exchange(advance_time_, now);
  if (state_.peers.get_own_holder().generation != 0 || !state_.assignment.is_moving(own_region_)) return;
  const NodeId outgoing_id = state_.assignment.placement[own_region_];
  const auto hears_outgoing = [&](RegionIndex region) {
    return is_source(region) && state_.is_peer_voting(region) &&
           reports_[region]->holders[own_region_].node_id == outgoing_id &&
           (reports_[region]->status.voting_peer_mask() & (1U << own_region_)) != 0;
  };
  if (std::max(elapsed, now - peer_contact_time_) > state_.get_status_timeout() ||
      (!context_.is_reachable(outgoing_id) && std::ranges::any_of(get_other_regions(own_region_), hears_outgoing))) {
    outgoing_contact_time_ = std::min(now, outgoing_contact_time_ + elapsed);
  }
}

Join::Step Join::advance_join() {
  discount_unconfirmed_silence();
  if (!is_outgoing_responsive()) state_.peers.forget_report(own_region_);
  const bool has_claim = state_.peers.get_own_holder().generation != 0;
  if (!has_claim && try_founding()) return Step::kJoined;
  // Only the replay of a damaged log leaves pending entries here. They may be committed or voided by a seal, and only a
  // removal keeps a later replay from applying them. The copy is kept until the sources of a rebuild are available.
  if (origin_.get_pending_count() != 0) {
    const auto [first, second] = get_rebuild_sources();
    return is_source(first) && is_source(second) ? Step::kRestart : Step::kWait;
  }
  if (!has_claim && is_precopy_running()) return Step::kWait;
  if (const Step step = advance_claim(); step != Step::kWait) return step;
  is_handed_over_ = try_handover();
  return is_handed_over_ || try_rebuild() ? Step::kJoined : Step::kWait;
}

bool Join::try_founding() {
  if (state_.peers.get_own_holder().move_count != 0 || state_.lifecycle.get_start_position() != 0) return false;
  Holders founders{};
  bool are_peers_new = true;
  bool is_named_founder = false;
  size_t founding_disk_count = context_.is_founding_disk ? 1 : 0;
  for (const RegionIndex region : get_other_regions(own_region_)) {
    const std::optional<Report>& report = reports_[region];
    are_peers_new &=
        report && !report->status.is_joined() && report->sender.generation == 0 && report->sender.move_count == 0;
    if (!report) continue;
    founders[region] = report->sender;
    if (report->status.is_founding_disk()) ++founding_disk_count;
    is_named_founder |= report->holders[own_region_] == state_.peers.get_own_holder();
  }
  // A named founder has adopted the other holders from the status that named it.
  if (!are_peers_new) return is_named_founder;
  if (founding_disk_count < 2) return false;
  for (const RegionIndex region : get_other_regions(own_region_)) state_.peers.adopt_holder(region, founders[region]);
  return true;
}

bool Join::is_outgoing_responsive() const {
  const NodeId outgoing_id = state_.assignment.placement[own_region_];
  if (!state_.assignment.is_moving(own_region_) || outgoing_id == context_.node_id) return false;
  const bool is_dead = !reports_[own_region_] && !context_.is_reachable(outgoing_id);
  return context_.scheduler.get_time() - outgoing_contact_time_ <
         (is_dead ? kDeadSourceTimeout : context_.options.handover_timeout);
}

bool Join::is_precopy_running() {
  if (!is_outgoing_responsive()) return false;
  if (!is_source(own_region_)) return true;
  if (!has_precopy_) {
    // A source that cannot store the move ignores the request, whose timeout would then delay the rebuild.
    if (reports_[own_region_]->status.is_overloaded()) return true;
    state_.snapshot_demand.request_snapshot(own_region_, SnapshotScope::kAllRecords);
    return true;
  }
  if (!catch_up_to(precopy_target_)) return true;
  const MonotonicTime now = context_.scheduler.get_time();
  if (precopy_round_start_ != MonotonicTime{} && now - precopy_round_start_ < kMaxFinalRoundDuration) return false;
  precopy_round_start_ = now;
  precopy_target_ = state_.peers[own_region_].applied;
  return !catch_up_to(precopy_target_);
}

Join::Step Join::advance_claim() {
  const Holder& claim = state_.peers.get_own_holder();
  uint64_t highest_generation = 0;
  bool is_contested = claim.generation == 0;
  size_t source_count = 0;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (!is_source(region)) continue;
    ++source_count;
    const Holder& holder = reports_[region]->holders[own_region_];
    if (holder.move_count > claim.move_count) return Step::kWait;  // This node's assignment is outdated.
    highest_generation = std::max(highest_generation, holder.generation);
    // Another disk claimed later, so this one is an old copy whose rows may lack tombstones that are purged by now.
    const bool is_overtaken = claim.generation != 0 && holder.get_replica_id() != claim.get_replica_id() &&
                              holder.generation >= claim.generation;
    if (is_overtaken && state_.streams.get_visible() != Vector{}) return Step::kRestart;
    is_contested |= holder != claim && holder.generation >= claim.generation;
    // Another holder followed the copied one, and may have let the peers purge tombstones that the copy lacks.
    const Holder& outgoing = state_.peers.get_holder(own_region_);
    if (holder == claim && region != own_region_ && outgoing.disk_id != 0 && !holder.directly_follows(outgoing)) {
      return Step::kRestart;
    }
  }
  const auto [first, second] = get_rebuild_sources();
  if ((source_count < 2 && first != second) || !is_contested || is_kept_copy_being_merged() ||
      does_peer_need_outgoing() || is_kept_copy_needed())
    return Step::kWait;
  state_.peers.claim_generation(std::max(highest_generation, claim.generation) + 1);
  fenced_snapshots_ = {};
  rebuild_target_.reset();
  return Step::kSendClaim;
}

bool Join::try_handover() {
  const Holder& outgoing = state_.peers.get_holder(own_region_);
  const auto has_fenced_outgoing = [&](RegionIndex region) {
    return has_fenced(region) && reports_[region]->holders[own_region_].directly_follows(outgoing);
  };
  const auto [first, second] = get_other_regions(own_region_);
  if (!has_fenced_outgoing(own_region_) || !is_outgoing_responsive()) return false;
  state_.lifecycle.mark_predecessor_fenced();
  if (!fenced_snapshots_[own_region_]) {
    state_.snapshot_demand.request_snapshot(own_region_,
                                            has_precopy_ ? SnapshotScope::kLocalRecords : SnapshotScope::kAllRecords);
    return false;
  }
  const proto::SnapshotReply& snapshot = fenced_snapshots_[own_region_]->first_reply;
  if (state_.streams.get_fork_counts()[own_region_] < make_vector(snapshot.state().fork_counts())[own_region_]) {
    // Records from a fork are in no stream, so only a full snapshot holds them.
    has_precopy_ = false;
    fenced_snapshots_[own_region_].reset();
    return false;
  }
  // The pending entries of the outgoing replica are inherited; everything else that it holds must be applied.
  Vector target = make_vector(snapshot.logged());
  target[own_region_] = make_vector(snapshot.state().applied())[own_region_];
  return catch_up_to(target) && (has_fenced_outgoing(first) || has_fenced_outgoing(second));
}

std::array<RegionIndex, 2> Join::get_rebuild_sources() const {
  for (const RegionIndex region : get_other_regions(own_region_)) {
    if (is_source(region) && reports_[region]->is_only_copy) return {region, region};
  }
  return get_other_regions(own_region_);
}

bool Join::try_rebuild() {
  const auto [first, second] = get_rebuild_sources();
  if (is_outgoing_responsive() || !has_fenced(first) || !has_fenced(second)) return false;
  state_.lifecycle.mark_predecessor_fenced();
  if (!rebuild_target_) {
    lease_expiry_time_ = context_.scheduler.get_time() + add_drift_allowance(kMaxLeaseDuration);
    rebuild_target_ = make_vector(reports_[first]->status.logged());
    raise_vector(*rebuild_target_, make_vector(reports_[second]->status.logged()));
  }
  const auto has_copied = [&](RegionIndex region) {
    return fenced_snapshots_[region] && !fenced_snapshots_[region]->is_local_only;
  };
  if (!has_copied(first) && !has_copied(second)) {
    choose_rebuild_source({first, second});
    return false;
  }
  // If a peer's log lacks entries that the copy lacks too, catch-up requests that peer's full snapshot.
  return try_merging_peer(first) && try_merging_peer(second) && catch_up_to(*rebuild_target_) &&
         context_.scheduler.get_time() >= lease_expiry_time_;
}

// Divides the loop's replicas between the peers in inverse proportion to the round trip, as a TCP window does the rate.
void Join::choose_rebuild_source(const std::array<RegionIndex, 2>& regions) {
  std::optional<std::pair<Duration, RegionIndex>> best;
  for (const RegionIndex region : regions) {
    if (state_.snapshot_demand.is_requested(region)) return;
    if (!state_.can_copy_from(region)) continue;
    const NodeId source_id = state_.peers.get_holder(region).node_id;
    const auto copy_count =
        std::count_if(context_.replicas.begin(), context_.replicas.end(), [&](const ReplicaState* replica) {
          return replica != nullptr && replica->snapshot_demand.is_requested(region) &&
                 replica->peers.get_holder(region).node_id == source_id;
        });
    const Duration delay = (copy_count + 1) * (context_.get_link_status(source_id).round_trip + kSourceDelay);
    // A source with a damaged range sends no reply.
    const std::pair cost(state_.snapshot_demand.has_failed(region) ? Duration::max() : delay, region);
    if (!best || cost < *best) best = cost;
  }
  if (best) state_.snapshot_demand.request_snapshot(best->second, SnapshotScope::kAllRecords);
}

// Returns whether this replica holds the peer's records that are in no stream, and requests them otherwise.
bool Join::try_merging_peer(RegionIndex region) {
  const std::optional<CompletedSnapshot>& snapshot = fenced_snapshots_[region];
  // Besides the local records, these are the records from a fork, which only a full snapshot holds.
  if (snapshot && (!snapshot->is_local_only || make_vector(snapshot->first_reply.state().fork_counts()) == Vector{})) {
    return true;
  }
  state_.snapshot_demand.request_snapshot(region, snapshot ? SnapshotScope::kAllRecords : SnapshotScope::kLocalRecords);
  return false;
}

bool Join::catch_up_to(const Vector& target) {
  state_.lifecycle.allow_catch_up();
  state_.streams.mark_overdue(target);
  return covers_vector(state_.streams.get_applied(), target) && !state_.streams[own_region_].get_applied().has_gap();
}

bool Join::is_source(RegionIndex region) const {
  if (!reports_[region]) return false;
  // A handover takes the votes of the outgoing replica alone, so that one must have forgotten none.
  if (region == own_region_ && reports_[region]->status.phase() == to_underlying(ReplicaPhase::kResynchronizing))
    return false;
  return reports_[region]->status.is_active() && reports_[region]->sender == state_.peers.get_holder(region);
}

bool Join::has_fenced(RegionIndex region) const {
  return is_source(region) && reports_[region]->holders[own_region_] == state_.peers.get_own_holder();
}

void Join::complete_join(Task on_durable) {
  state_.peers.install_own_holder();
  state_.snapshot_demand.clear_requests();
  state_.streams.become_origin();
  state_.lifecycle.mark_joined();
  if (is_handed_over_) state_.seals.merge_records(fenced_snapshots_[own_region_]->first_reply.state());
  context_.log_writer.append_atomically([&] {
    state_.log_state([] {});
    if (is_handed_over_) {
      for (const std::string& encoded_entry : fenced_snapshots_[own_region_]->first_reply.pending_entries()) {
        if (Entry entry; decode_body(encoded_entry, entry) && entry.is_valid()) origin_.inherit_entry(entry);
      }
    }
    context_.log_writer.call_when_durable(std::move(on_durable));
  });
}

}  // namespace tidemark::replication
