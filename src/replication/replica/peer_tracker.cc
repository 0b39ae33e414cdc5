#include "replication/replica/peer_tracker.h"

#include <fmt/format.h>

#include "replication/lease/floor_lease.h"
#include "replication/replica/displacement.h"

namespace tidemark::replication {
namespace {

constexpr Duration kMinRenewalInterval = std::chrono::milliseconds(100);
// Per stream. A later status names the next ones.
constexpr size_t kMaxAdvertisedJumpCount = 16;

void store_range(RegionIndex stream, SequenceRange range, proto::EntryRange& output) {
  output.set_stream(stream);
  output.set_after(range.after);
  output.set_through(range.through);
}

// Whether the holder's predecessor is the same generation with a lower move count.
bool has_adopted_move(const Holder& holder) {
  return static_cast<uint32_t>(holder.predecessor_rank) == holder.generation &&
         holder.predecessor_rank < holder.get_rank();
}

}  // namespace

bool PeerTracker::handle_status(NodeId sender_id, const proto::Status& status) {
  if (status.region() >= kReplicaCount) return false;
  // A new replica learns its offset from the same status as its mark.
  if (!state_.lifecycle.is_joined()) state_.recoveries.merge_recoveries(status.recoveries());
  if (!check_own_disk(status)) return false;
  is_foreign_[status.region()] = state_.lifecycle.is_joined() &&
                                 have_different_founders(state_.peers.get_holders(), make_holders(status.holders()));
  if (is_foreign_[status.region()]) return false;

  const bool is_from_this_boot = status.recipient_boot_id() == context_.log.get_boot_id();
  const Contact contact{status.sender().disk_id() + status.mark_id_offset(),
                        status.boot_id(),
                        is_from_this_boot,
                        make_vector(status.applied()),
                        status.log_position() != 0,
                        context_.scheduler.get_time(),
                        status.clock_micros(),
                        make_holders(status.holders())[context_.region].evicts(state_.peers.get_own_holder())};
  const Contact previous = std::exchange(contacts_[sender_id], contact);
  if (context_.log_writer.record_mark(contact.mark_id, {contact.boot_id, status.log_position()})) {
    state_.request_checkpoint();
  }
  // The first mark of a boot exposes every copy of the disk that was taken while its node was stopped.
  const bool is_first_mark =
      !previous.has_mark || previous.boot_id != contact.boot_id || previous.mark_id != contact.mark_id;
  if (contact.has_mark && is_first_mark && state_.lifecycle.is_joined()) {
    state_.log_state([] {});
  }
  if (previous.boot_id != contact.boot_id || !is_from_this_boot || needs_reply(status)) send_status(sender_id);
  adopt_holders(sender_id, status);
  if (!is_from_this_boot) return false;
  // Also from a replaced copy, which is kept until this replica has applied its committed entries.
  state_.streams.confirm_entries(contact.applied);
  if (state_.streams.raise_tail_fences(make_vector(status.tail_fences())))
    state_.log_state([this] { broadcast_status(); });
  if (state_.streams.is_log_damaged()) state_.log_losses.record_peer_status(status);
  state_.snapshot_readers.record_status(sender_id, contact.applied, status.is_joined(), context_.scheduler.get_time());
  if (status.region() != context_.region || !state_.peers.is_own_holder_current()) update_peer(sender_id, status);
  if (status.is_integrity_check_requested())
    integrity_check_.handle_request([this, sender_id] { send_status(sender_id); });
  return true;
}

bool PeerTracker::are_peers_foreign() const {
  const auto [first, second] = get_other_regions(context_.region);
  return is_foreign_[first] && is_foreign_[second];
}

void PeerTracker::forget_conflicts() {
  is_foreign_ = {};
  is_generation_contested_ = false;
}

uint64_t PeerTracker::get_mark_id_offset() const {
  // The claim of a joining replica follows every recovery that it knows.
  const uint64_t generation = state_.lifecycle.is_joined() ? state_.peers.get_own_holder().generation : UINT64_MAX;
  return state_.recoveries.get_mark_id_offset(generation);
}

bool PeerTracker::check_own_disk(const proto::Status& status) {
  const proto::DiskMark& disk = status.recipient_mark();
  // A sender presents the lost history's mark until it has received the offset.
  if (disk.disk_id() == context_.disk_evidence.get_disk_id() + get_mark_id_offset() &&
      !context_.log.contains_mark({disk.boot_id(), disk.position()}) && !std::exchange(context_.is_stopped, true)) {
    context_.report_old_disk(
        fmt::format("a replica of shard {} has seen log position {} of boot {:08x}, which the disk lacks",
                    to_underlying(state_.shard_id), disk.position(), disk.boot_id()));
  }
  return !context_.is_stopped;
}

// Statuses are broadcast to the holders only, so a holder answers all other replicas.
bool PeerTracker::needs_reply(const proto::Status& status) const {
  if (!state_.lifecycle.is_joined()) return false;
  if (!status.is_joined() || status.is_reply_requested()) return true;
  const Holder sender = make_holder(status.sender());
  const bool is_sender_uninformed = make_holders(status.holders())[status.region()] == sender;
  return state_.peers.get_holder(status.region()).supersedes(sender) &&
         (is_sender_uninformed || state_.peers.is_own_holder_current());
}

bool PeerTracker::may_have_evicted_replica(const Contact& contact) const {
  const Duration timeout = state_.get_status_timeout();
  if (!contact.is_mark_checked || contact.reports_eviction || context_.scheduler.get_time() - contact.time > timeout)
    return true;
  // The status may have waited for this process while it was paused.
  return contact.clock_micros != 0 &&
         contact.clock_micros + to_micros(timeout) < context_.read_clock().value_or(UINT64_MAX);
}

// Release 0.6 replaces an eviction by the evicted holder if that has adopted a move in place since. So such a holder is
// omitted unless the recipient has just reported that it knows no eviction.
Holders PeerTracker::get_announced_holders(const Contact& contact) const {
  Holders holders = state_.peers.get_durable_holders();
  Holder& holder = holders[context_.region];
  if (holder == state_.peers.get_own_holder() && has_adopted_move(holder) &&
      !context_.format_gate.is_active(format::kFormat6) &&
      (state_.peers.get_holder(context_.region).is_evicted() || may_have_evicted_replica(contact))) {
    holder = {};
  }
  return holders;
}

void PeerTracker::adopt_holders(NodeId sender_id, const proto::Status& status) {
  Holders reported = make_holders(status.holders());
  const auto sender_region = static_cast<RegionIndex>(status.region());
  // A claim counts only from the node that the cluster record names.
  if (!status.is_joined() && sender_id == state_.assignment.get_assignee(sender_region) &&
      status.sender().move_count() == state_.assignment.move_counts[sender_region] &&
      status.sender().generation() > state_.peers.get_holder(sender_region).generation) {
    reported[sender_region] = make_holder(status.sender());
  }
  // A replica that was replaced before it could announce an eviction must not remove a second one.
  if (state_.peers.get_holder(sender_region).supersedes(make_holder(status.sender())))
    std::ranges::replace_if(reported, &Holder::is_evicted, Holder{});
  const Holder& own_holder = state_.peers.get_own_holder();
  is_generation_contested_ |= state_.lifecycle.is_joined() && reported[context_.region].disk_id != 0 &&
                              reported[context_.region] != own_holder &&
                              reported[context_.region].get_rank() == own_holder.get_rank();
  bool has_changed = state_.recoveries.merge_recoveries(status.recoveries());
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (region == context_.region && !state_.lifecycle.is_joined()) continue;
    has_changed |= state_.peers.adopt_holder(region, reported[region]);
  }
  if (!has_changed || !state_.lifecycle.is_joined()) return;
  state_.log_state([this] { broadcast_status(); });
}

void PeerTracker::update_peer(NodeId sender_id, const proto::Status& status) {
  const auto region = static_cast<RegionIndex>(status.region());
  const Peer& peer = state_.peers[region];
  if (make_holder(status.sender()) != state_.peers.get_holder(region)) {
    if (sender_id == state_.peers.get_holder(region).node_id) state_.peers.mark_inactive(region);
    return;
  }
  const bool was_ready = peer.boot_id == status.boot_id() && peer.accepts_entries();
  if (!peer.is_verified) state_.streams.mark_overdue(make_vector(status.applied()));
  state_.peers.record_status(status, context_.scheduler.get_time());
  if (peer.is_verified && region != context_.region) state_.streams.confirm_entries(peer.logged);
  if (peer.is_verified && state_.recoveries.mark_replicated(state_.peers.get_own_holder().generation))
    state_.log_state([] {});
  if (region != context_.region && status.clock_micros() > applied_reports_[region].clock_micros) {
    advance_floor_sync();
    applied_reports_[region] = {status.clock_micros(), make_vector(status.applied())};
    advance_floor_sync();
  }
  if (!state_.lifecycle.is_replicating()) return;
  if (peer.is_active && state_.has_unmerged_fork(region)) {
    state_.snapshot_demand.request_snapshot(region, SnapshotScope::kAllRecords);
  }
  if (!was_ready && peer.accepts_entries()) origin_.resend_pending(region);
}

// Of the two replicas that have applied a floor, one is this replica or the reporting peer.
void PeerTracker::advance_floor_sync() {
  if (!state_.lifecycle.is_active() || context_.store.may_lack_fences(state_.shard_id)) return;
  for (const AppliedReport& report : applied_reports_) {
    if (report.clock_micros > context_.floor_sync_micros && covers_vector(state_.streams.get_applied(), report.applied))
      context_.floor_sync_micros = report.clock_micros;
  }
}

void PeerTracker::renew_floor_lease(const WriteRequestMessage& write) {
  if (!exceeds_floor_lease(write, context_.floor_sync_micros) || !state_.lifecycle.is_active()) return;
  state_.streams.apply_due_entries();
  advance_floor_sync();
  const MonotonicTime now = context_.scheduler.get_time();
  if (now < next_renewal_time_ || !exceeds_floor_lease(write, context_.floor_sync_micros)) return;
  next_renewal_time_ = now + kMinRenewalInterval;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (state_.can_reach_peer(region))
      send_status(state_.peers.get_holder(region).node_id, /*is_reply_requested=*/true);
  }
}

void PeerTracker::broadcast_status() {
  if (state_.lifecycle.is_removing()) return;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    const Holder& holder = state_.peers.get_holder(region);
    const NodeId assigned_id = state_.assignment.placement[region];
    if (holder.disk_id != 0 && holder.node_id != context_.node_id) send_status(holder.node_id);
    // This replica may not know the holders yet, may have missed a move, or may know one that a recovery has lost.
    const bool is_holder_outdated = holder.disk_id == 0 || holder.move_count != state_.assignment.move_counts[region] ||
                                    (region != context_.region && !state_.assignment.is_moving(region));
    // A new replica of this region waits for a recovery's merge only while it hears from the merged copy.
    const bool is_being_merged =
        region == context_.region && state_.lifecycle.is_verified() &&
        std::ranges::any_of(get_other_regions(region), [&](RegionIndex other) {
          return state_.peers[other].fork_counts[region] < state_.streams.get_fork_counts()[region];
        });
    if ((is_holder_outdated || is_being_merged) && assigned_id != holder.node_id && assigned_id != context_.node_id) {
      send_status(assigned_id);
    }
  }
}

void PeerTracker::send_status(NodeId recipient_id, bool is_reply_requested) {
  if (state_.lifecycle.is_changing_holder()) return;
  const Contact& contact = contacts_[recipient_id];
  proto::Status status;
  status.set_region(context_.region);
  store_holder(state_.peers.get_own_holder(), *status.mutable_sender());
  status.set_boot_id(context_.log.get_boot_id());
  status.set_recipient_boot_id(contact.boot_id);
  status.set_is_joined(state_.lifecycle.is_joined());
  status.set_is_active(state_.lifecycle.is_verified());
  status.set_is_founding_disk(context_.is_founding_disk && !state_.lifecycle.is_joined());
  status.set_is_reply_requested(is_reply_requested);
  if (state_.lifecycle.is_active()) status.set_clock_micros(context_.read_clock().value_or(0));
  status.set_phase(to_underlying(state_.lifecycle.get_phase()));
  state_.recoveries.store_recoveries(*status.mutable_recoveries());
  status.set_has_skipped_recipient_entries(state_.streams.has_skipped(contact.applied));
  status.set_is_overloaded(context_.is_disk_overloaded());
  status.set_is_integrity_check_requested(state_.lifecycle.get_phase() == ReplicaPhase::kOutdated &&
                                          get_redundancy(state_) == Redundancy::kUnchecked);
  status.set_is_intact(integrity_check_.is_intact());
  status.set_unclaimed_move_count(0);
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const Holder& holder = state_.peers.get_holder(region);
    if (holder.node_id == recipient_id && holder == state_.peers.get_durable_holders()[region])
      status.set_unclaimed_move_count(state_.assignment.move_counts[region]);
    if (state_.is_peer_voting(region)) status.set_voting_peer_mask(status.voting_peer_mask() | (1U << region));
  }
  if (state_.lifecycle.is_joined()) store_holders(get_announced_holders(contact), status.mutable_holders());
  context_.log_writer.store_mark(contact.mark_id, *status.mutable_recipient_mark());
  status.set_mark_id_offset(get_mark_id_offset());
  if (contact.is_mark_checked) status.set_log_position(context_.log.get_end_position());
  store_vector(state_.streams.get_applied(), status.mutable_applied());
  store_vector(state_.streams.get_logged(), status.mutable_logged());
  if (const Vector& fences = state_.streams.get_durable_tail_fences(); fences != Vector{}) {
    store_vector(fences, status.mutable_tail_fences());
  }
  state_.log_losses.store_status(status);
  state_.seals.store_status(status);
  status.set_evictable_peer_mask(state_.evictable_peers.to_ulong());
  status.set_flushed_closed_micros(state_.lifecycle.is_joined() ? state_.streams.get_flushed_closed_micros() : 0);
  status.set_closable_micros(state_.streams.get_closable_micros());
  store_vector(state_.streams.get_fork_counts(), status.mutable_fork_counts());
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    const SequenceRange run = state_.streams.get_archive(stream).get_backlog_run();
    if (run.is_empty()) continue;
    store_range(stream, run, *status.add_backlog_runs());
    const Backlog& backlog = *state_.streams.get_archive(stream).get_backlog();
    for (const SequenceRange jump : backlog.list_jumps(contact.applied[stream], kMaxAdvertisedJumpCount))
      store_range(stream, jump, *status.add_backlog_jumps());
  }
  context_.send_message(recipient_id, state_.shard_id, MessageType::kStatus, status);
}

}  // namespace tidemark::replication
