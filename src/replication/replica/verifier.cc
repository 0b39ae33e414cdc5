#include "replication/replica/verifier.h"

#include <algorithm>

#include "replication/lease/lease_timeouts.h"
#include "replication/lost_vote_timeout.h"

namespace tidemark::replication {

void Verifier::handle_status(const proto::Status& status) {
  const auto region = static_cast<RegionIndex>(status.region());
  if (region == state_.context.region || is_displaced(static_cast<ReplicaPhase>(status.phase()))) return;
  const Holder sender = make_holder(status.sender());
  Progress& progress = progress_[region];
  has_peer_reported_ |= status.is_joined();
  const bool is_stored_replica = sender.get_replica_id() == stored_holders_[region].get_replica_id();
  progress.has_stored_holder_reported |= status.is_joined() ? sender == stored_holders_[region] : is_stored_replica;
  if (!status.is_joined()) progress.joining_replica_id = sender.get_replica_id();
  if (status.is_joined() && progress.joining_replica_id == sender.get_replica_id()) progress.joining_replica_id = 0;
  if (!status.is_joined() || sender != state_.peers.get_holder(region)) return;
  const Vector logged = make_vector(status.logged());
  if (std::exchange(progress.holder, sender) != sender) {
    progress.logged = logged;
    progress.has_first_snapshot = progress.has_local_records = false;
  } else if (status.is_active()) {
    // Log damage may have taken uncommitted entries from the peer since its first status.
    std::ranges::transform(progress.logged, logged, progress.logged.begin(), std::ranges::min);
  }
}

void Verifier::handle_snapshot(RegionIndex source, const CompletedSnapshot& snapshot) {
  Progress& progress = progress_[source];
  if (make_holder(snapshot.first_reply.state().own_holder()) != progress.holder) return;
  progress.has_first_snapshot = true;
  progress.has_local_records |= are_lost_votes_settled(snapshot.start_time);
}

// A recovery changes the epoch, so no earlier vote counts after it.
bool Verifier::are_lost_votes_settled(MonotonicTime time) const {
  return cause_ == Cause::kRecovery || time >= start_time_ + kLostVoteTimeout;
}

std::optional<ReplicaPhase> Verifier::find_next_phase() const {
  const auto [first, second] = get_other_regions(state_.context.region);
  const bool is_holder = state_.peers.is_own_holder_current();
  const bool has_peer = has_peer_reported_ || state_.peers[first].is_verified || state_.peers[second].is_verified;
  if (!has_peer && !state_.is_only_copy()) return std::nullopt;
  const bool has_evidence = cause_ == Cause::kRestart && state_.context.disk_evidence.is_current(state_.shard_id);
  // The first peer to report may be another copy without which `tidemark recover` has continued.
  const auto is_status_due = [this](RegionIndex region) {
    const Holder& holder = state_.peers.get_holder(region);
    return state_.peers[region].boot_id == 0 && progress_[region].joining_replica_id == 0 && !holder.is_vacant() &&
           state_.context.scheduler.get_time() < start_time_ + state_.get_status_timeout() &&
           state_.context.is_reachable(holder.node_id);
  };
  if (has_evidence && (is_status_due(first) || is_status_due(second))) return std::nullopt;
  if (has_evidence || cause_ == Cause::kJoin) return is_holder ? ReplicaPhase::kActive : ReplicaPhase::kSuperseded;
  const bool is_confirmed = cause_ == Cause::kRecovery || (has_confirmed(first) && has_confirmed(second));
  if (is_holder && is_confirmed) return ReplicaPhase::kResynchronizing;
  return std::nullopt;
}

bool Verifier::is_holder_joining(RegionIndex region) const {
  return !state_.peers[region].is_verified &&
         progress_[region].joining_replica_id == state_.peers.get_holder(region).get_replica_id();
}

// Whether every replica of `region` with which this one can have formed a quorum has reported.
bool Verifier::has_confirmed(RegionIndex region) const {
  const Peer& peer = state_.peers[region];
  if (peer.is_verified) return true;
  // A holder that has not joined has never voted, so only the holder that this disk knew counts.
  const Holder& holder = state_.peers.get_holder(region);
  // The other peer has seen this disk's marks since long after the last status of an evicted one.
  if (holder.is_vacant()) return holder.is_evicted() || holder == stored_holders_[region];
  return is_holder_joining(region) &&
         (stored_holders_[region].is_vacant() || progress_[region].has_stored_holder_reported);
}

bool Verifier::advance_resynchronization() {
  // A copy that the recovery has fenced may still hold a read lease.
  bool is_complete = cause_ != Cause::kRecovery ||
                     state_.context.scheduler.get_time() >= start_time_ + add_drift_allowance(kMaxLeaseDuration);
  for (const RegionIndex region : get_other_regions(state_.context.region)) {
    const SnapshotScope scope = get_missing_records(region);
    // The first snapshot is not delayed, because a move may replace the peer meanwhile.
    const bool is_due = !progress_[region].has_first_snapshot || scope == SnapshotScope::kAllRecords ||
                        are_lost_votes_settled(state_.context.scheduler.get_time());
    if (is_due && state_.can_copy_from(region)) state_.snapshot_demand.request_snapshot(region, scope);
    is_complete &= is_resynchronized(region);
  }
  return is_complete;
}

SnapshotScope Verifier::get_missing_records(RegionIndex region) const {
  if (state_.has_unmerged_fork(region)) return SnapshotScope::kAllRecords;
  return progress_[region].has_local_records ? SnapshotScope::kNone : SnapshotScope::kLocalRecords;
}

bool Verifier::is_resynchronized(RegionIndex region) const {
  const Peer& peer = state_.peers[region];
  const Holder& holder = state_.peers.get_holder(region);
  // A vote that log damage has taken may be with the outgoing replica, and arrives only through its successor.
  const Holder& stored_holder = stored_holders_[region];
  if (cause_ == Cause::kLogDamage && is_holder_joining(region) && !stored_holder.is_vacant() &&
      stored_holder.node_id != holder.node_id) {
    return false;
  }
  if (holder.is_vacant() || is_holder_joining(region) || is_displaced(peer.phase)) return true;
  // Of an entry that its origin has not applied, this disk may have held the second copy.
  Vector replicated = state_.streams.get_logged();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    const bool is_own = stream == state_.context.region;
    if (is_own && state_.streams.is_own_tail_open()) continue;
    replicated[stream] = std::max(replicated[stream], (is_own ? peer : state_.peers[stream]).applied[stream]);
  }
  // This replica refuses the unconfirmed entries below a tail fence, so their origin must take or skip them. That
  // cannot be awaited if the origin itself waits for this replica to vote.
  for (const RegionIndex stream : get_other_regions(region)) {
    const bool does_origin_wait = stream == state_.context.region ? !state_.streams.is_own_tail_open()
                                                                  : state_.peers.get_holder(stream).is_vacant() ||
                                                                        is_displaced(state_.peers[stream].phase);
    if (does_origin_wait) replicated[stream] = std::max(replicated[stream], state_.streams.get_tail_fences()[stream]);
  }
  return progress_[region].holder == holder && get_missing_records(region) == SnapshotScope::kNone &&
         covers_vector(replicated, progress_[region].logged);
}

std::optional<NodeId> Verifier::find_awaited_node(RegionIndex region) const {
  const bool is_verifying = state_.lifecycle.get_phase() == ReplicaPhase::kVerifying;
  if (is_verifying ? has_confirmed(region) && (cause_ != Cause::kLogDamage || !find_next_phase())
                   : is_resynchronized(region))
    return std::nullopt;
  return (is_holder_joining(region) ? stored_holders_ : state_.peers.get_holders())[region].node_id;
}

}  // namespace tidemark::replication
