#include "replication/replica.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::replication {

Replica::Replica(HostContext& context, ShardId shard_id, const Placement& placement,
                 std::function<void()> request_transfers)
    : state_(context, shard_id, placement), context_(context), request_transfers_(std::move(request_transfers)) {
  context.replicas[to_underlying(shard_id)] = &state_;
  state_.on_progress = [this] { handle_progress(); };
  peer_tracker_.on_peer_ready = [this](RegionIndex region) { origin_.resend_pending(region); };
  snapshot_receiver_.on_capacity = request_transfers_;
}

bool Replica::load_checkpoint() {
  proto::ShardState checkpoint;
  if (!checkpoint.ParseFromString(context_.store.get_checkpoint(state_.shard_id))) return false;
  state_.merge_state(checkpoint);
  state_.flushed_applied = state_.get_applied();
  state_.has_new_mutations = true;
  return true;
}

bool Replica::replay_record(const Record& record, LogPosition position) {
  if (Entry entry; record.type == RecordType::kEntry && decode_body(record.body, entry) && entry.is_valid()) {
    state_.index_entry(entry, position);
    // Before it joins, a replica logs only committed entries of its region's stream, which a previous holder wrote.
    if (entry.stream == context_.region && state_.is_joined) {
      origin_.replay_entry(entry);
    } else {
      state_.apply_entry(entry);
    }
    return true;
  }
  if (LocalRecord local; record.type == RecordType::kLocal && decode_body(record.body, local)) {
    apply_local_record(local);
    return true;
  }
  if (proto::ShardState state; record.type == RecordType::kState && decode_body(record.body, state)) {
    origin_.commit_through(make_vector(state.applied())[context_.region]);
    state_.merge_state(state);
    return true;
  }
  return false;
}

void Replica::handle_message(NodeId sender_id, MessageType type, std::string_view body) {
  switch (type) {
    case MessageType::kWriteRequest:
      return decode_and_handle<WriteRequestMessage>(body, [&](auto& write) { origin_.handle_write(sender_id, write); });
    case MessageType::kAppend:
      return decode_and_handle<AppendMessage>(body, [&](const AppendMessage& append) {
        if (append.header.region < kReplicaCount) followers_[append.header.region].handle_append(append);
      });
    case MessageType::kAcknowledgement:
      return decode_and_handle<AcknowledgementMessage>(
          body, [&](auto& acknowledgement) { origin_.handle_acknowledgement(acknowledgement); });
    case MessageType::kReadRequest:
      return decode_and_handle<ReadRequestMessage>(body,
                                                   [&](auto& read) { read_server_.handle_read(sender_id, read); });
    case MessageType::kProbeRequest:
      return decode_and_handle<ProbeRequestMessage>(body,
                                                    [&](auto& probe) { read_server_.handle_probe(sender_id, probe); });
    case MessageType::kCallRequest:
      return decode_and_handle<CallRequestMessage>(body, [&](auto& call) { handle_call(sender_id, call); });
    case MessageType::kStatus:
      if (state_.phase == ReplicaPhase::kRecovering) return;
      return decode_and_handle<proto::Status>(body, [&](auto& status) {
        peer_tracker_.handle_status(sender_id, status);
        handle_progress();
      });
    case MessageType::kSnapshotRequest:
      return decode_and_handle<proto::SnapshotRequest>(
          body, [&](auto& request) { serve_snapshot(state_, sender_id, request); });
    case MessageType::kSnapshotReply:
      return decode_and_handle<proto::SnapshotReply>(
          body, [&](auto& reply) { snapshot_receiver_.handle_reply(std::move(reply)); });
    default:
      return;
  }
}

void Replica::handle_progress() {
  if (state_.phase == ReplicaPhase::kRecovering) return;
  read_server_.serve_waiting_reads();
  peer_tracker_.advance_phase();
  const bool is_behind = state_.is_behind(0) || state_.is_behind(1) || state_.is_behind(2);
  if (!is_behind) {
    state_.lag_start.reset();
  } else if (!state_.lag_start) {
    state_.lag_start = context_.scheduler.get_time();
  }
  if (is_behind || state_.is_snapshot_needed()) request_transfers_();
}

void Replica::handle_tick() {
  raise_vector(state_.overdue, reported_at_last_tick_);
  for (const Peer& peer : state_.peers) raise_vector(reported_at_last_tick_, peer.applied);
  snapshot_receiver_.check_timeouts();
  origin_.publish_closed_timestamp();
  handle_progress();
  peer_tracker_.broadcast_status();
}

void Replica::handle_call(NodeId sender_id, const CallRequestMessage& call) {
  const auto send_reply = [this, sender_id, request_id = call.request_id, epoch = state_.get_epoch()](
                              bool is_refused, std::string_view payload) {
    // A new holder may have taken its snapshot before the service's write, so a reply never spans an epoch change.
    context_.send_message(sender_id, state_.shard_id, MessageType::kCallReply,
                          CallReplyMessage{request_id, is_refused || epoch != state_.get_epoch(), epoch, payload});
  };
  const size_t service_index = to_underlying(call.service_id);
  if (!state_.is_active() || service_index >= kServiceCount || context_.services[service_index] == nullptr) {
    return send_reply(true, {});
  }
  context_.services[service_index]->handle_call(*this, sender_id, call.payload,
                                                [send_reply](const std::string& reply) { send_reply(false, reply); });
}

void Replica::write_local(std::string mutation, Task on_done) {
  context_.log_writer.append_record(
      RecordType::kLocal, state_.shard_id, LocalRecord{mutation},
      [this, on_done = std::move(on_done)](LogPosition position, std::string_view body) mutable {
        LocalRecord record;
        TIDEMARK_CHECK(decode_body(body, record), "cannot decode the record logged at position={}", position);
        apply_local_record(record);
        on_done();
      });
}

void Replica::apply_local_record(const LocalRecord& record) {
  context_.store.apply_mutation(state_.shard_id, record.mutation);
  state_.needs_checkpoint = true;
}

void Replica::read_local(std::string_view request, Callback<absl::StatusOr<std::string>> on_done) {
  context_.store.read_rows(state_.shard_id, request, std::move(on_done));
}

ReplicaStatus Replica::get_status() const {
  return {.shard_id = state_.shard_id,
          .phase = state_.phase,
          .applied = state_.get_applied(),
          .pending_entry_count = origin_.get_pending_count(),
          .lag = state_.lag_start ? context_.scheduler.get_time() - *state_.lag_start : Duration{},
          .is_receiving_snapshot = state_.is_snapshot_needed(),
          .purge_horizon = state_.get_purge_horizon()};
}

}  // namespace tidemark::replication
