#include "replication/peer_tracker.h"

#include <fmt/format.h>

namespace tidemark::replication {

void PeerTracker::start_tracking() {
  state_.durable_holders = state_.holders;
  if (state_.is_joined) return start_verifying();
  state_.phase = ReplicaPhase::kJoining;
  join_.emplace(state_);
  broadcast_status();
}

void PeerTracker::start_verifying() {
  state_.phase = ReplicaPhase::kVerifying;
  state_.is_catch_up_allowed = true;
  join_.reset();
  witness_deadline_ = context_.scheduler.get_time() + context_.options.witness_timeout;
  advance_phase();
  if (!state_.is_active()) broadcast_status();
}

void PeerTracker::advance_phase() {
  if (state_.phase == ReplicaPhase::kJoining && !state_.is_joined && join_->try_complete()) {
    state_.log_state([this] { start_verifying(); });
  }
  if (state_.phase != ReplicaPhase::kVerifying) return;
  const auto [first, second] = get_other_regions(context_.region);
  const int verified_count = int{state_.peers[first].is_verified} + int{state_.peers[second].is_verified};
  if (verified_count < (context_.scheduler.get_time() < witness_deadline_ ? 2 : 1)) return;
  state_.phase = ReplicaPhase::kActive;
  broadcast_status();
  on_peer_ready(first);
  on_peer_ready(second);
}

void PeerTracker::handle_status(NodeId sender_id, const proto::Status& status) {
  if (status.region() >= kReplicaCount || status.region() == context_.region) return;
  const auto region = static_cast<RegionIndex>(status.region());
  const Holders reported = make_holders(status.holders());
  if (!check_own_disk(status, reported)) return;

  const bool is_from_this_boot = status.recipient_boot_id() == context_.log.get_boot_id();
  const bool is_new_contact = contacts_[region].boot_id != status.boot_id();
  contacts_[region] = {status.disk_id(), status.boot_id()};
  if (is_new_contact || !is_from_this_boot) send_status(sender_id, region);

  adopt_holders(sender_id, status, reported);
  if (!is_from_this_boot) return;
  update_peer(sender_id, status);
  if (!state_.is_joined && join_->handle_status(sender_id, status)) broadcast_status();
  advance_phase();
}

bool PeerTracker::check_own_disk(const proto::Status& status, const Holders& reported) {
  const proto::Witness& witness = status.recipient_witness();
  if (witness.disk_id() == context_.log.get_disk_id() &&
      !context_.log.contains_mark({witness.boot_id(), witness.position()})) {
    context_.stop_for_lost_disk(fmt::format(
        "the disk is an old copy: a replica of shard {} has seen log position {} of boot {:08x}, which it lacks",
        to_underlying(state_.shard_id), witness.position(), witness.boot_id()));
  }
  const Holder& own_holder = state_.holders[context_.region];
  const Holder& reported_holder = reported[context_.region];
  if (state_.is_joined && reported_holder.disk_id != 0 && reported_holder != own_holder &&
      reported_holder.generation >= own_holder.generation) {
    context_.stop_for_lost_disk(fmt::format("the disk was replaced: generation {} of shard {} is on disk {:016x}",
                                            reported_holder.generation, to_underlying(state_.shard_id),
                                            reported_holder.disk_id));
  }
  return !context_.is_stopped;
}

void PeerTracker::adopt_holders(NodeId sender_id, const proto::Status& status, const Holders& reported) {
  // Only the node that the cluster record names may claim a replica.
  if (!status.is_joined() && sender_id != state_.placement[status.region()]) return;
  bool has_changed = false;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (!reported[region].supersedes(state_.holders[region])) continue;
    state_.holders[region] = reported[region];
    state_.peers[region] = {};
    has_changed = true;
  }
  if (has_changed && state_.is_joined) state_.log_state([this] { broadcast_status(); });
}

void PeerTracker::update_peer(NodeId sender_id, const proto::Status& status) {
  const auto region = static_cast<RegionIndex>(status.region());
  Peer& peer = state_.peers[region];
  if (status.disk_id() != state_.holders[region].disk_id) {
    if (sender_id == state_.holders[region].node_id) peer.is_active = false;
    return;
  }
  const bool is_new_boot = std::exchange(peer.boot_id, status.boot_id()) != status.boot_id();
  const bool was_ready = !is_new_boot && peer.is_verified && peer.is_active && !peer.is_overloaded;
  const Vector applied = make_vector(status.applied());
  if (is_new_boot) peer.applied = {};
  raise_vector(peer.applied, applied);
  if (!peer.is_verified) raise_vector(state_.overdue, applied);
  peer.is_verified |= status.is_joined();
  peer.is_active = status.is_active();
  peer.is_overloaded = status.is_overloaded();
  peer.flushed_closed_micros = std::max(peer.flushed_closed_micros, status.flushed_closed_micros());
  raise_vector(peer.fork_counts, make_vector(status.fork_counts()));
  if (state_.is_joined && peer.fork_counts[region] > state_.fork_counts[region]) state_.needs_snapshot[region] = true;
  if (!was_ready && peer.is_active && !peer.is_overloaded) on_peer_ready(region);
}

void PeerTracker::broadcast_status() {
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const Holder& holder = state_.holders[region];
    send_status(holder.disk_id != 0 ? holder.node_id : state_.placement[region], region);
  }
}

void PeerTracker::send_status(NodeId recipient_id, RegionIndex region) {
  // Between deciding to join and making that durable, neither the claim nor the holders describe this replica.
  if (state_.is_joined && join_) return;
  proto::Status status;
  status.set_region(context_.region);
  status.set_disk_id(context_.log.get_disk_id());
  status.set_boot_id(context_.log.get_boot_id());
  status.set_recipient_boot_id(contacts_[region].boot_id);
  status.set_is_joined(state_.is_joined);
  status.set_is_active(state_.is_active());
  status.set_is_overloaded(context_.is_disk_overloaded());
  Holders holders{};
  if (join_) {
    holders[context_.region] = join_->get_claim();
  } else {
    holders = state_.durable_holders;
    status.set_flushed_closed_micros(state_.flushed_closed_micros);
  }
  store_holders(holders, status.mutable_holders());
  context_.log_writer.store_witness(contacts_[region].disk_id, *status.mutable_recipient_witness());
  store_vector(state_.get_applied(), status.mutable_applied());
  store_vector(state_.get_logged(), status.mutable_logged());
  store_vector(state_.fork_counts, status.mutable_fork_counts());
  context_.send_message(recipient_id, state_.shard_id, MessageType::kStatus, status);
}

}  // namespace tidemark::replication
