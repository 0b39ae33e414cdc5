#include "replication/replica/replica_state.h"

namespace tidemark::replication {

ReplicaState::ReplicaState(HostContext& context, ShardId shard_id, const ShardAssignment& assignment)
    : context(context),
      shard_id(shard_id),
      assignment(assignment),
      lifecycle(shard_id),
      streams(context, shard_id),
      peers(shard_id, context.region) {}

void ReplicaState::load_state(const proto::ShardState& state) {
  lifecycle.load_state(state);
  streams.replay_applied_vector(make_vector(state.applied()));
  streams.merge_state(state);
  streams.mark_tail_fences_durable(make_vector(state.tail_fences()));
  seals.load_state(state);
  peers.load_state(state);
  log_losses.load_state(state);
  recoveries.merge_recoveries(state.recoveries());
  merge_purge_horizon(state);
  for (const proto::DiskMark& disk : state.disk_marks()) {
    context.log_writer.record_mark(disk.disk_id(), {disk.boot_id(), disk.position()});
  }
}

void ReplicaState::merge_purge_horizon(const proto::ShardState& state) {
  // Releases before 0.5 store no horizon. Their closed timestamp is an upper bound.
  max_purge_horizon =
      std::max(max_purge_horizon, state.has_purge_horizon() ? state.purge_horizon()
                                                            : std::ranges::min(make_vector(state.closed_micros())));
}

proto::ShardState ReplicaState::capture_state() const {
  proto::ShardState state;
  lifecycle.store_state(state);
  streams.store_state(state);
  seals.store_state(state);
  peers.store_state(state);
  log_losses.store_state(state);
  recoveries.store_recoveries(*state.mutable_recoveries());
  state.set_purge_horizon(max_purge_horizon);
  for (const RegionIndex region : get_other_regions(context.region)) {
    const Holder& holder = peers.get_holder(region);
    context.log_writer.store_mark(holder.disk_id, *state.add_disk_marks());
    if (const uint64_t offset = recoveries.get_mark_id_offset(holder.generation); offset != 0)
      context.log_writer.store_mark(holder.disk_id + offset, *state.add_disk_marks());
  }
  return state;
}

void ReplicaState::log_state(Task on_durable) {
  request_checkpoint();
  context.log_writer.append_record(
      RecordType::kState, shard_id, capture_state(),
      [this, holders = peers.get_holders(), fences = streams.get_tail_fences(), records = seals.get_records(),
       on_durable = std::move(on_durable)](LogPosition, std::string_view) mutable {
        peers.mark_durable(holders);
        streams.mark_tail_fences_durable(fences);
        seals.mark_durable(records);
        on_durable();
      });
}

bool ReplicaState::take_checkpoint_request() {
  const bool have_streams_changed = streams.take_change_flag();
  return std::exchange(needs_checkpoint_, false) || have_streams_changed;
}

bool ReplicaState::accept_header(const PeerHeader& header) {
  if (!lifecycle.is_verified() || header.region >= kReplicaCount || header.region == context.region ||
      !peers[header.region].is_verified || header.sender_generation != peers.get_holder(header.region).generation ||
      header.recipient_generation != peers.get_own_holder().generation) {
    return false;
  }
  context.log_writer.record_mark(peers.get_holder(header.region).disk_id + peers[header.region].mark_id_offset,
                                 header.mark);
  return true;
}

PeerHeader ReplicaState::make_header(RegionIndex recipient) const {
  return {context.region,
          peers.get_own_holder().generation,
          peers.get_holder(recipient).generation,
          {context.log.get_boot_id(), context.log.get_end_position()}};
}

bool ReplicaState::can_reach_peer(RegionIndex peer_region) const {
  return peers[peer_region].is_verified && context.is_reachable(peers.get_holder(peer_region).node_id);
}

bool ReplicaState::is_peer_voting(RegionIndex peer_region) const {
  const Peer& peer = peers[peer_region];
  return peer.phase == ReplicaPhase::kActive && can_reach_peer(peer_region) &&
         context.scheduler.get_time() - peer.status_time <= get_status_timeout();
}

bool ReplicaState::can_import_pending_entries() const {
  if (!lifecycle.is_joined()) return lifecycle.is_predecessor_fenced();
  return lifecycle.is_verified() || std::ranges::all_of(get_other_regions(context.region), [this](RegionIndex region) {
           return peers[region].boot_id != 0 || peers.get_holder(region).is_vacant();
         });
}

bool ReplicaState::is_outgoing() const {
  const RegionIndex region = context.region;
  return assignment.is_moving(region) && (peers.get_own_holder().move_count < assignment.move_counts[region] ||
                                          assignment.incoming[region] != context.node_id);
}

ClockMicros ReplicaState::get_closed_micros() const {
  // The target of a move may hold an earlier copy, which still needs every later tombstone.
  if (is_outgoing()) return 0;
  const RegionIndex own_region = context.region;
  for (const RegionIndex region : get_other_regions(own_region)) {
    // After a fork, the peer lacks old entries that are in no stream.
    if (!peers.get_holder(region).is_evicted() &&
        peers[region].fork_counts[own_region] < streams.get_fork_counts()[own_region])
      return 0;
  }
  return streams.get_closed_micros();
}

ClockMicros ReplicaState::get_purge_horizon() const {
  ClockMicros horizon = streams.get_flushed_closed_micros();
  for (const RegionIndex region : get_other_regions(context.region)) {
    // Only once both have stored the eviction can neither continue with the evicted copy.
    const Holder& holder = peers.get_holder(region);
    const bool is_excluded = holder.is_evicted() && peers.get_durable_holders()[region] == holder &&
                             peers[get_third_region(region, context.region)].holders[region] == holder;
    if (!is_excluded) horizon = std::min(horizon, peers[region].flushed_closed_micros);
  }
  return horizon;
}

}  // namespace tidemark::replication
