#include "replication/replica/replica.h"

#include <algorithm>

#include "base/check.h"
#include "replication/replica/copy_report.h"

namespace tidemark::replication {

namespace {

constexpr Duration kRemovalPollInterval = std::chrono::milliseconds(100);

}  // namespace

Replica::Replica(HostContext& context, ShardId shard_id, const ShardAssignment& assignment,
                 std::function<void()> request_transfers, Callback<std::string> on_removed)
    : state_(context, shard_id, assignment),
      context_(context),
      request_transfers_(std::move(request_transfers)),
      on_removed_(std::move(on_removed)) {
  context.replicas[to_underlying(shard_id)] = &state_;
  context.replica_owners[to_underlying(shard_id)] = this;
  snapshot_receiver_.on_capacity = request_transfers_;
  snapshot_receiver_.on_complete = [this](RegionIndex source, const CompletedSnapshot& snapshot) {
    phase_controller_.handle_snapshot(source, snapshot);
    handle_progress();
  };
}

bool Replica::load_checkpoint(const std::string& checkpoint) {
  proto::ShardState state;
  if (!state.ParseFromString(checkpoint)) return false;
  state_.load_state(state);
  state_.streams.record_flush(state_.streams.get_applied(), 0);
  return true;
}

void Replica::finish_recovery() {
  if (state_.lifecycle.is_removing()) return start_removal("a removal was interrupted");
  // Join would remove the copy, and a repeated handover would lack the writes that it has acknowledged since (K1800).
  if (!state_.lifecycle.is_joined() && state_.assignment.is_moving(context_.region) &&
      state_.assignment.placement[context_.region] != context_.node_id) {
    origin_.apply_pending();
  }
  // Log damage can destroy every record of the state, and leave replayed entries or a move's imported rows. Unless this
  // node still holds the replica, the peers purge tombstones without it, so a later join would restore deleted rows.
  const ShardAssignment& assignment = state_.assignment;
  const RegionIndex region = context_.region;
  const bool is_holder = assignment.placement[region] == context_.node_id && !assignment.is_moving(region);
  const bool may_have_rows = state_.streams.get_logged() != Vector{} ||
                             (state_.streams.is_log_damaged() && assignment.move_counts[region] > 0);
  if (!state_.exists() && !is_holder && may_have_rows)
    return start_removal("the store may have rows of a copy whose state is lost");
  if (state_.exists()) {
    tail_recovery_.fence_own_tail();
    phase_controller_.start_replica();
  } else {
    state_.lifecycle.enter_phase(ReplicaPhase::kAbsent, "the disk has no copy");
  }
  follow_assignment();
}

void Replica::follow_assignment() {
  if (state_.lifecycle.get_phase() == ReplicaPhase::kRecovering || state_.lifecycle.is_removing()) return;
  const ShardAssignment& assignment = state_.assignment;
  const RegionIndex region = context_.region;
  const bool is_assignee = assignment.get_assignee(region) == context_.node_id;
  if (!state_.exists()) {
    if (!is_assignee) return;
    state_.peers.create_own_holder(
        {0, context_.node_id, context_.disk_evidence.get_disk_id(), assignment.move_counts[region]});
    state_.log_state([] {});
    return phase_controller_.start_replica();
  }
  if (state_.lifecycle.is_joined()) return phase_controller_.advance_phase();
  if (state_.peers.get_own_holder().move_count < assignment.move_counts[region]) {
    start_removal("the incomplete copy belongs to an earlier assignment");
  }
}

void Replica::start_removal(std::string_view reason) {
  state_.lifecycle.enter_phase(ReplicaPhase::kRemoving, reason);
  state_.snapshot_demand.clear_requests();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) state_.streams.get_archive(stream).discard_backlog();
  read_server_.serve_waiting_reads();
  state_.log_state([this] { delete_data(); });
}

void Replica::delete_data() {
  snapshot_server_.expire_transfers();
  snapshot_receiver_.check_timeouts();
  if (state_.snapshot_demand.has_transfer()) {
    return context_.scheduler.schedule_task(kRemovalPollInterval, [this] { delete_data(); });
  }
  origin_.discard_pending();
  proto::ShardState checkpoint;
  checkpoint.set_start_position(context_.log.get_end_position());
  context_.store.clear_shard(state_.shard_id);
  context_.store.put_checkpoint(state_.shard_id, checkpoint.SerializeAsString());
  context_.store.wait_for_flush(FlushUrgency::kImmediate,
                                [this, checkpoint] { on_removed_(checkpoint.SerializeAsString()); });
}

bool Replica::replay_record(const ShardRecord& record, LogPosition position) {
  if (position < state_.lifecycle.get_start_position()) return true;
  if (Entry entry; is_entry_record(record.type) && decode_body(record.body, entry) && entry.is_valid()) {
    state_.streams.index_entry(entry, position);
    // Before it joins, a replica logs only committed entries of its region's stream, which a previous holder wrote.
    // Damage may have taken the record of the join, so they stay pending until a record commits them; see Join.
    if (entry.stream == context_.region && (state_.lifecycle.is_joined() || state_.streams.is_log_damaged())) {
      origin_.replay_entry(entry);
    } else {
      state_.streams.replay_entry(entry, record.type == RecordType::kEntry);
    }
    return true;
  }
  if (LocalRecord local;
      record.type == RecordType::kLocal && decode_body(record.body, local) && is_well_formed_mutation(local.mutation)) {
    apply_local_record(local);
    return true;
  }
  if (proto::ShardState state; record.type == RecordType::kState && decode_body(record.body, state)) {
    state_.seals.load_state(state);
    origin_.remove_voided_entries();
    origin_.commit_through(make_vector(state.applied())[context_.region]);
    const bool is_summary = state.applied().empty();
    state_.streams.record_past_commits(make_vector(is_summary ? state.visible() : state.applied()));
    if (state_.streams.is_log_damaged()) {  // The record may count entries that were lost before it.
      state.clear_applied();
      state.clear_closed_micros();
      state.clear_jumps();
    }
    state_.load_state(state);
    return true;
  }
  return false;
}

void Replica::handle_message(NodeId sender_id, MessageType type, std::string_view body) {
  switch (type) {
    case MessageType::kWriteRequest:
    case MessageType::kBatchPartRequest:
      return decode_and_handle<WriteRequestMessage>(body, [&](auto& write) {
        handle_write(sender_id, write, {context_.read_clock(), type == MessageType::kBatchPartRequest});
      });
    case MessageType::kLateWriteCheck:
    case MessageType::kRetryCheck:
      return decode_and_handle<LateWriteCheckMessage>(
          body, [&](auto& check) { origin_.check_late_write(sender_id, check, type == MessageType::kRetryCheck); });
    case MessageType::kSuccessorWatch:
      return decode_and_handle<LateWriteCheckMessage>(
          body, [&](auto& check) { origin_.watch_for_successor(sender_id, check); });
    case MessageType::kAppend:
      return decode_and_handle<AppendMessage>(body, [&](const AppendMessage& append) {
        if (append.header.region < kReplicaCount) followers_[append.header.region].handle_append(append);
      });
    case MessageType::kEarlyAppend:
      return decode_and_handle<EarlyAppendMessage>(body, [&](const EarlyAppendMessage& early) {
        const RegionIndex region = early.append.header.region;
        if (region >= kReplicaCount) return;
        prefetch_members(region, context_.region);
        prefetch_queues(region, EntryStep::kArrival);
        followers_[region].handle_early_append(early);
      });
    case MessageType::kConfirmation:
      return decode_and_handle<ConfirmationMessage>(body, [&](const ConfirmationMessage& confirmation) {
        if (confirmation.stream >= kReplicaCount) return;
        prefetch_members(confirmation.stream, context_.region);
        followers_[confirmation.stream].handle_confirmation(confirmation.through);
      });
    case MessageType::kOffer:
      return decode_and_handle<OfferMessage>(body, [&](auto& offer) { tail_recovery_.handle_offer(sender_id, offer); });
    case MessageType::kAcknowledgement:
      return decode_and_handle<AcknowledgementMessage>(
          body, [&](auto& acknowledgement) { origin_.handle_acknowledgement(acknowledgement); });
    case MessageType::kReadRequest:
      return decode_and_handle<ReadRequestMessage>(body,
                                                   [&](auto& read) { read_server_.handle_read(sender_id, read); });
    case MessageType::kStatus:
      if (!state_.lifecycle.is_running()) return;
      return decode_and_handle<proto::Status>(body, [&](auto& status) {
        if (peer_tracker_.handle_status(sender_id, status)) {
          sealer_.merge_reports();
          phase_controller_.handle_status(status);
        }
        handle_progress();
      });
    case MessageType::kSnapshotRequest:
      return decode_and_handle<proto::SnapshotRequest>(
          body, [&](auto& request) { snapshot_server_.handle_request(sender_id, std::move(request)); });
    case MessageType::kSnapshotReply:
      return decode_and_handle<proto::SnapshotReply>(
          body, [&](auto& reply) { snapshot_receiver_.handle_reply(std::move(reply)); });
    default:
      return;
  }
}

void Replica::handle_write(NodeId sender_id, const WriteRequestMessage& write, const WriteArrival& arrival) {
  peer_tracker_.renew_floor_lease(write);
  origin_.handle_write(sender_id, write, arrival);
}

void Replica::prefetch_members(RegionIndex stream, RegionIndex own_region) const {
  prefetch_objects(state_.shard_id, state_.lifecycle, state_.seals[stream].term);
  state_.streams.prefetch_stream(stream);
  if (stream == own_region) {
    prefetch_objects(origin_);
    for (const RegionIndex region : get_other_regions(own_region)) state_.peers.prefetch_peer(region);
  } else {
    prefetch_objects(followers_[stream]);
    state_.peers.prefetch_peer(stream);
  }
}

void Replica::prefetch_queues(RegionIndex stream, EntryStep step) const {
  if (stream == state_.context.region) origin_.prefetch_pending(step);
  state_.streams.prefetch_queues(stream, step);
}

// Runs after most writes. The phase of an active replica changes only with a status or its assignment.
void Replica::handle_stream_progress() {
  if (!state_.streams.take_progress_flag()) return;
  if (!state_.lifecycle.is_active() || state_.streams.is_own_tail_open() || state_.streams.update_lag() ||
      sealer_.is_waiting()) {
    return handle_progress();
  }
  read_server_.serve_waiting_reads();
}

void Replica::handle_progress() {
  if (!state_.lifecycle.is_running()) return;
  read_server_.serve_waiting_reads();
  phase_controller_.advance_phase();
  if (!state_.lifecycle.is_running()) return;
  sealer_.advance_seals();
  tail_recovery_.advance_recovery();
  const bool is_behind = state_.streams.update_lag();
  if (is_behind || state_.snapshot_demand.has_request()) request_transfers_();
}

void Replica::handle_tick() {
  follow_assignment();
  if (!state_.lifecycle.is_running()) return;
  state_.streams.apply_due_entries();
  // Records that the clock has passed the applied versions, so that their reads need no reading once it is withheld.
  static_cast<void>(state_.streams.find_future_version(kAnyPartition));
  state_.streams.forget_hedged_entries();
  state_.streams.evict_recent_writes();
  state_.streams.get_successor_watches().remove_expired_watches(context_.scheduler.get_time());
  state_.streams.mark_overdue(reported_at_last_tick_);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    raise_vector(reported_at_last_tick_, state_.peers[region].applied);
  }
  state_.seals.forget_voided_ranges(state_.streams.get_flushed_applied()[context_.region]);
  snapshot_server_.expire_transfers();
  snapshot_receiver_.check_timeouts();
  origin_.publish_closed_timestamp();
  absence_monitor_.check_peers();
  provisional_closure_.advance_timestamp();
  tail_recovery_.send_offers();
  peer_tracker_.broadcast_status();
  handle_progress();
}

void Replica::write_local(std::string_view mutation, Task on_done) {
  if (!state_.lifecycle.is_running() || provisional_closure_.is_late_ballot(mutation)) return;
  state_.streams.record_local_write(mutation);
  context_.log_writer.append_record(
      RecordType::kLocal, state_.shard_id, LocalRecord{mutation},
      [this, on_done = std::move(on_done)](LogPosition position, std::string_view body) mutable {
        LocalRecord record;
        TIDEMARK_CHECK(decode_body(body, record), "cannot decode the record logged at position={}", position);
        apply_local_record(record);
        peer_tracker_.broadcast_status();  // Gives the peers a disk mark that covers the record.
        on_done();
      });
}

void Replica::log_barrier(ClockMicros version_micros, Task on_done) {
  if (!state_.lifecycle.is_running()) return;
  state_.streams.record_barrier(version_micros);
  state_.request_checkpoint();
  proto::ShardState record;
  record.set_barrier_micros(version_micros);
  context_.log_writer.append_record(
      RecordType::kState, state_.shard_id, record,
      [this, on_done = std::move(on_done)](LogPosition /*position*/, std::string_view /*body*/) mutable {
        peer_tracker_.broadcast_status();  // Gives the peers a disk mark that covers the record.
        on_done();
      });
}

void Replica::apply_local_record(const LocalRecord& record) {
  context_.store.apply_mutation(state_.shard_id, record.mutation);
  state_.streams.record_local_write(record.mutation);  // For a replay.
  state_.request_checkpoint();
}

std::optional<ReplicaStatus> Replica::get_status() const {
  if (!state_.exists() && state_.assignment.get_assignee(context_.region) != context_.node_id) return std::nullopt;
  std::array<std::optional<Vector>, kReplicaCount> peer_applied;
  std::array<bool, kReplicaCount> may_peer_lack_forks{};
  std::vector<NodeId> fenced_node_ids;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    may_peer_lack_forks[region] = !covers_vector(state_.peers[region].fork_counts, state_.streams.get_fork_counts());
    const Holder& holder = state_.peers.get_holder(region);
    if (holder.disk_id == kVacantDiskId && state_.recoveries.may_lack_writes())
      fenced_node_ids.push_back(holder.node_id);
    if (state_.peers[region].boot_id != 0) peer_applied[region] = state_.peers[region].applied;
  }
  return ReplicaStatus{
      .shard_id = state_.shard_id,
      .phase = state_.lifecycle.get_phase(),
      .is_founder = state_.lifecycle.is_joined() && state_.peers.get_own_holder().generation == 0,
      .move_count = state_.peers.get_own_holder().move_count,
      .snapshot_bytes = snapshot_receiver_.get_received_bytes(),
      .was_recovered = !state_.recoveries.is_empty(),
      .awaited_node_ids = phase_controller_.list_awaited_nodes(),
      .holders = state_.lifecycle.is_joined() ? state_.peers.get_holders() : Holders{},
      .applied = state_.streams.get_applied(),
      .visible = state_.streams.get_visible(),
      .logged = state_.streams.get_logged(),
      .peer_applied = peer_applied,
      .pending_entry_count = origin_.get_pending_count(),
      .lag = state_.streams.get_lag(),
      .is_receiving_snapshot = state_.snapshot_demand.has_request(),
      .purge_horizon = state_.get_purge_horizon(),
      .closed_micros = std::max(state_.get_closed_micros(), state_.streams.get_flushed_closed_micros()),
      .provisional_closed_micros = provisional_closure_.get_closed_micros(),
      .may_peer_lack_forks = may_peer_lack_forks,
      .fenced_node_ids = std::move(fenced_node_ids)};
}

std::vector<std::string> Replica::list_unapplied_mutations() const {
  google::protobuf::RepeatedPtrField<std::string> encoded_entries;
  origin_.export_pending(encoded_entries);
  std::vector<std::string> mutations;
  for (const std::string& encoded_entry : encoded_entries) {
    if (Entry entry; decode_body(encoded_entry, entry)) mutations.emplace_back(entry.mutation);
  }
  return mutations;
}

std::optional<proto::CopyReport> Replica::get_copy_report() const {
  if (!state_.lifecycle.is_running()) return std::nullopt;
  return make_copy_report(state_, phase_controller_.list_awaited_nodes());
}

}  // namespace tidemark::replication
