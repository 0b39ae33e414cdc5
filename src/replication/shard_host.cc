#include "replication/shard_host.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "replication/coordinator/call_coordinator.h"
#include "replication/coordinator/read_coordinator.h"
#include "replication/coordinator/write_coordinator.h"
#include "replication/lease/floor_publisher.h"
#include "replication/lease/lease_keeper.h"
#include "replication/lease/witness_server.h"
#include "replication/repair/backlog_keeper.h"
#include "replication/repair/backlog_server.h"
#include "replication/repair/gap_survey.h"
#include "replication/repair/log_scan_server.h"
#include "replication/repair/repair_scheduler.h"
#include "replication/replica/checkpointer.h"
#include "replication/replica/replica_slot.h"

namespace tidemark::replication {
namespace {

constexpr Duration kReplayPause = std::chrono::milliseconds(20);

// A slice takes about 0.1 ms. The pause also spreads the statuses that the peers handle.
constexpr size_t kReplicasPerTickSlice = 16;
constexpr Duration kTickSlicePause = std::chrono::microseconds(500);

constexpr size_t kTicksPerWaitWarning = 20;

class LoopShardHost final : public ShardHost {
 public:
  LoopShardHost(Environment environment, const std::map<ShardId, ShardAssignment>& assignments)
      : context_(std::move(environment)) {
    for (const auto& [shard_id, assignment] : assignments) {
      const size_t index = to_underlying(shard_id);
      slots_[index] = std::make_unique<ReplicaSlot>(context_, shard_id, durable_assignments_[index],
                                                    [this] { repair_scheduler_.request_planning(); });
      update_assignment(shard_id, assignment);
    }
    context_.log_writer.prefetch_members = [this](ShardId shard_id, RegionIndex stream) {
      get_replica(shard_id).prefetch_members(stream, context_.region);
    };
    context_.log_writer.prefetch_queues = [this](ShardId shard_id, RegionIndex stream) {
      get_replica(shard_id).prefetch_queues(stream, EntryStep::kSync);
    };
    context_.due_confirmations.handle_items = [this](std::span<const ShardId> shard_ids) {
      for (const ShardId shard_id : shard_ids) get_replica(shard_id).send_confirmation();
    };
    context_.stream_progress.handle_items = [this](std::span<const ShardId> shard_ids) {
      for (const ShardId shard_id : shard_ids) get_replica(shard_id).handle_stream_progress();
    };
    context_.due_acknowledgements.handle_items = [this](std::span<const StreamId> stream_ids) {
      const ClockMicros clock_micros = context_.read_clock().value_or(0);
      for (const auto [shard_id, stream] : stream_ids) get_replica(shard_id).send_acknowledgement(stream, clock_micros);
    };
  }

  void update_assignment(ShardId shard_id, const ShardAssignment& assignment) override {
    const size_t index = to_underlying(shard_id);
    const ShardAssignment previous = std::exchange(durable_assignments_[index], assignment);
    if (previous == assignment) return;
    // Otherwise the routes already follow this assignment or a later one.
    if (coordinated_shards_[index].assignment == previous) update_routes(shard_id, assignment);
    slots_[index]->get_replica().follow_assignment();
  }

  void update_routes(ShardId shard_id, const ShardAssignment& assignment) override {
    CoordinatedShard& shard = coordinated_shards_[to_underlying(shard_id)];
    if (std::exchange(shard.assignment, assignment) == assignment) return;
    shard.routes = assignment.placement;
    context_.relay_transport.add_nodes(assignment.placement);
  }

  void set_rack_members(std::vector<NodeId> node_ids) override {
    context_.relay_transport.set_rack_members(std::move(node_ids));
  }

  void set_witnesses(const std::vector<NodeId>& node_ids) override {
    const auto slot = std::ranges::find_if(slots_, [](const auto& other) { return other != nullptr; });
    if (slot != slots_.end()) lease_keeper_.get_witness_client().set_witnesses((*slot)->get_shard_id(), node_ids);
  }

  void write_mutation(ShardId shard_id, WriteRequest request, Callback<WriteResult> on_done) override {
    write_coordinator_.start_write(shard_id, std::move(request), std::move(on_done));
  }

  void read_rows(ShardId shard_id, ReadLevel level, std::string request, Callback<ReadResult> on_done) override {
    if (level == ReadLevel::kPublishing) return floor_publisher_.publish_floor(shard_id, std::move(on_done));
    read_coordinator_.start_read(shard_id, level, std::move(request), std::move(on_done));
  }

  void read_after_entries(ShardId shard_id, const Vector& positions, std::string request,
                          Callback<ReadResult> on_done) override {
    read_coordinator_.start_read(shard_id, ReadLevel::kUnprobed, std::move(request), std::move(on_done), positions);
  }

  void call_replica(ShardId shard_id, CallRequest request, Callback<absl::StatusOr<CallReply>> on_done) override {
    call_coordinator_.start_call(shard_id, request, std::move(on_done));
  }

  void register_service(ServiceId service_id, ShardService& service) override {
    context_.services[to_underlying(service_id)] = &service;
  }

  void register_intent_source(IntentSource& source) override { context_.intent_source = &source; }

  void register_barrier_source(const BarrierSource& source) override { context_.barrier_source = &source; }

  void start_recovery(Task on_recovered) override {
    TIDEMARK_CHECK(context_.intent_source != nullptr, "register_intent_source was not called");
    for (const auto& slot : slots_) {
      if (slot && !slot->get_replica().load_checkpoint(context_.store.get_checkpoint(slot->get_shard_id()))) {
        return context_.stop_for_lost_disk(
            fmt::format("the checkpoint of shard {} is malformed", to_underlying(slot->get_shard_id())));
      }
    }
    replay_log(context_.log.get_begin_position(), std::move(on_recovered));
  }

  void handle_message(NodeId sender_id, ShardId shard_id, std::string_view message) override {
    if (message.empty()) return;
    if (const auto type = static_cast<MessageType>(message.front()); type != MessageType::kRelay) {
      context_.relay_transport.record_direct_message(sender_id, type);
      return unpack_message(sender_id, shard_id, message);
    }
    decode_and_handle<RelayMessage>(message.substr(1), [&](const RelayMessage& envelope) {
      if (context_.relay_transport.handle_envelope(sender_id, shard_id, envelope)) {
        unpack_message(envelope.source_id, shard_id, envelope.message);
      }
    });
  }

  void set_draining(bool is_draining) override { context_.is_draining = is_draining; }

  [[nodiscard]] bool holds_read_lease() const override { return lease_keeper_.holds_lease(); }

  [[nodiscard]] std::vector<ReplicaStatus> get_replica_statuses() const override {
    std::vector<ReplicaStatus> statuses;
    for (const auto& slot : slots_) {
      if (const auto status = slot ? slot->get_replica().get_status() : std::nullopt) statuses.push_back(*status);
    }
    return statuses;
  }

  [[nodiscard]] std::optional<ReplicaStatus> find_replica_status(ShardId shard_id) const override {
    const auto& slot = slots_[to_underlying(shard_id)];
    return slot ? slot->get_replica().get_status() : std::nullopt;
  }

  [[nodiscard]] std::vector<proto::CopyReport> get_copy_reports() const override {
    std::vector<proto::CopyReport> reports;
    for (const auto& slot : slots_) {
      if (auto report = slot ? slot->get_replica().get_copy_report() : std::nullopt)
        reports.push_back(*std::move(report));
    }
    return reports;
  }

  absl::Status recover_replica(const proto::RecoveryPlan& plan) override {
    if (plan.shard_id() >= kShardCount || !slots_[plan.shard_id()]) {
      return absl::InvalidArgumentError(fmt::format("this loop does not own shard_id={}", plan.shard_id()));
    }
    return slots_[plan.shard_id()]->get_replica().apply_plan(plan);
  }

  [[nodiscard]] std::vector<std::string> list_unapplied_mutations(ShardId shard_id) const override {
    return slots_[to_underlying(shard_id)]->get_replica().list_unapplied_mutations();
  }

  void apply_logged_entries(ShardId shard_id) override {
    slots_[to_underlying(shard_id)]->get_replica().apply_logged_entries();
  }

 private:
  Replica& get_replica(ShardId shard_id) { return *context_.replica_owners[to_underlying(shard_id)]; }

  void unpack_message(NodeId sender_id, ShardId shard_id, std::string_view message) {
    if (!message.starts_with(static_cast<char>(MessageType::kCompressed))) {
      dispatch_message(sender_id, shard_id, message);
    } else if (const std::optional<std::string> original = decompress_message(message.substr(1))) {
      dispatch_message(sender_id, shard_id, *original);
    }
  }

  void dispatch_message(NodeId sender_id, ShardId shard_id, std::string_view message) {
    if (message.empty() || context_.is_stopped) return;
    const auto type = static_cast<MessageType>(message.front());
    const std::string_view body = message.substr(1);
    switch (type) {
      case MessageType::kWriteReply:
        return decode_and_handle<WriteReplyMessage>(
            body, [&](auto& reply) { write_coordinator_.handle_reply(sender_id, reply); });
      case MessageType::kReadReply:
        return decode_and_handle<ReadReplyMessage>(body, [&](auto& reply) {
          if (!floor_publisher_.handle_reply(reply))
            read_coordinator_.handle_read_reply(sender_id, reply, std::string(reply.rows));
        });
      case MessageType::kProbeReply:
        return decode_and_handle<ProbeReplyMessage>(body, [&](auto& reply) {
          if (!lease_keeper_.handle_reply(shard_id, reply)) read_coordinator_.handle_probe_reply(sender_id, reply);
        });
      case MessageType::kProbeRequest:
        return decode_and_handle<ProbeRequestMessage>(
            body, [&](auto& probe) { lease_keeper_.handle_probe(sender_id, shard_id, probe); });
      case MessageType::kPartitionProbe:
        return decode_and_handle<PartitionProbeMessage>(body, [&](auto& probe) {
          if (ReplicaState* replica = context_.replicas[to_underlying(shard_id)])
            answer_partition_probe(*replica, sender_id, probe);
        });
      case MessageType::kOpenWritesQuery:
        return decode_and_handle<OpenWritesQueryMessage>(
            body, [&](auto& query) { write_coordinator_.report_open_writes(sender_id, shard_id, query); });
      case MessageType::kOpenWritesReply:
        return decode_and_handle<OpenWritesReplyMessage>(
            body, [&](auto& reply) { read_coordinator_.handle_open_writes(reply); });
      case MessageType::kLeaseRevocation:
        return decode_and_handle<LeaseRevocationMessage>(
            body, [&](auto& revocation) { lease_keeper_.handle_revocation(shard_id, revocation); });
      case MessageType::kGrantRequest:
        return decode_and_handle<GrantMessage>(
            body, [&](auto& request) { witness_server_.handle_request(sender_id, shard_id, request); });
      case MessageType::kGrantReply:
        return decode_and_handle<GrantMessage>(
            body, [&](auto& reply) { lease_keeper_.get_witness_client().handle_reply(reply); });
      case MessageType::kGrantRevocation:
        return decode_and_handle<GrantRevocationMessage>(
            body, [&](auto& revocation) { witness_server_.handle_revocation(sender_id, revocation); });
      case MessageType::kGrantRevocationReply:
        return decode_and_handle<GrantRevocationReplyMessage>(
            body, [&](auto& reply) { write_coordinator_.handle_revocation_reply(reply); });
      case MessageType::kCallRequest:
        return decode_and_handle<CallRequestMessage>(body, [&](auto& call) {
          if (const auto& slot = slots_[to_underlying(shard_id)]) slot->handle_call(sender_id, call);
        });
      case MessageType::kCallReply:
        return decode_and_handle<CallReplyMessage>(
            body, [&](auto& reply) { call_coordinator_.handle_reply(sender_id, shard_id, reply); });
      case MessageType::kCatchUpRequest:
        return decode_and_handle<proto::CatchUpRequest>(body, [&](auto& request) {
          if (is_recovered_) serve_log_scan(context_, sender_id, shard_id, request);
        });
      case MessageType::kCatchUpReply:
        return decode_and_handle<proto::CatchUpReply>(
            body, [&](auto& reply) { repair_scheduler_.handle_reply(sender_id, std::move(reply)); });
      case MessageType::kBacklogRequest:
        return decode_and_handle<BacklogRequestMessage>(body, [&](auto& request) {
          if (slots_[to_underlying(shard_id)]) backlog_server_.handle_request(sender_id, shard_id, request);
        });
      case MessageType::kBacklogReply:
        return decode_and_handle<BacklogReplyMessage>(
            body, [&](auto& reply) { repair_scheduler_.handle_reply(sender_id, reply); });
      default:
        Replica* const replica = context_.replica_owners[to_underlying(shard_id)];
        if (replica == nullptr) return;
        if (type == MessageType::kWriteRequest || type == MessageType::kAcknowledgement)
          replica->prefetch_members(context_.region, context_.region);
        replica->handle_message(sender_id, type, body);
    }
  }

  void replay_later(Duration delay, LogPosition position, Task on_recovered) {
    context_.scheduler.schedule_task(delay, [this, position, on_recovered = std::move(on_recovered)]() mutable {
      replay_log(position, std::move(on_recovered));
    });
  }

  void replay_log(LogPosition position, Task on_recovered) {
    if (context_.store.is_overloaded()) return replay_later(kReplayPause, position, std::move(on_recovered));
    context_.log.read_batches(
        position, context_.options.log_read_bytes,
        [this, position, on_recovered = std::move(on_recovered)](const absl::StatusOr<LogChunk>& chunk) mutable {
          if (absl::IsDataLoss(chunk.status())) return context_.stop_for_lost_disk(chunk.status().ToString());
          if (!chunk.ok()) {
            spdlog::warn("the replay waits for an I/O error to end: {}", std::string(chunk.status().message()));
            return replay_later(context_.options.status_interval, position, std::move(on_recovered));
          }
          gap_survey_.add_chunk(*chunk);
          for (const LogBatch& batch : chunk->batches) {
            if (!visit_records(batch.data,
                               [&](const ShardRecord& record) { return replay_record(record, batch.position); })) {
              return context_.stop_for_lost_disk(
                  fmt::format("the log batch at position {} is malformed", batch.position));
            }
          }
          if (!chunk->is_end) return replay_log(chunk->next_position, std::move(on_recovered));
          gap_survey_.finish_survey();
          is_recovered_ = true;
          on_recovered();
          for (const auto& slot : slots_) {
            if (slot) slot->get_replica().finish_recovery();
          }
          schedule_tick();
        });
  }

  bool replay_record(const ShardRecord& record, LogPosition position) {
    if (record.type == RecordType::kDiskMark) {
      DiskMarkRecord disk;
      if (!decode_body(record.body, disk)) return false;
      context_.log_writer.record_mark(disk.disk_id, disk.mark);
      return true;
    }
    const auto& slot = slots_[to_underlying(record.shard_id)];
    return !slot || slot->get_replica().replay_record(record, position);
  }

  void schedule_tick() {
    context_.scheduler.schedule_task(context_.options.status_interval, [this] {
      if (context_.is_stopped) return;
      backlog_keeper_.run_cycle();
      checkpointer_.run_cycle();
      if (++tick_count_ % kTicksPerWaitWarning == 0) warn_of_waiting_replicas();
      lease_keeper_.handle_tick();
      read_coordinator_.handle_tick();
      witness_server_.remove_unused_tokens();
      tick_replicas(0);
    });
  }

  void warn_of_waiting_replicas() const {
    std::map<std::pair<ReplicaPhase, std::vector<uint32_t>>, size_t> replica_counts;
    for (const proto::CopyReport& report : get_copy_reports()) {
      const auto phase = static_cast<ReplicaPhase>(report.phase());
      if (report.awaited_node_ids().empty() && phase != ReplicaPhase::kConflicting) continue;
      ++replica_counts[{phase, {report.awaited_node_ids().begin(), report.awaited_node_ids().end()}}];
    }
    for (const auto& [wait, replica_count] : replica_counts) {
      spdlog::warn(
          "replicas wait for other nodes or for `tidemark recover`: replica_count={} phase={} awaited_node_ids={}",
          replica_count, get_phase_name(wait.first), wait.second);
    }
  }

  // Yields to the loop after each slice of the replicas, so that requests do not wait for all of them.
  void tick_replicas(size_t first_index) {
    size_t ticked_count = 0;
    for (size_t index = first_index; index < kShardCount; ++index) {
      if (!slots_[index]) continue;
      if (context_.replicas[index]->exists() && ++ticked_count > kReplicasPerTickSlice) {
        return context_.scheduler.schedule_task(kTickSlicePause, [this, index] {
          if (!context_.is_stopped) tick_replicas(index);
        });
      }
      slots_[index]->get_replica().handle_tick();
      restore_floor(slots_[index]->get_shard_id());
    }
    schedule_tick();
  }

  // Completes the floor with an empty read, so that a client's first read of a local shard needs no probe.
  void restore_floor(ShardId shard_id) {
    const size_t index = to_underlying(shard_id);
    if (!coordinated_shards_[index].needs_probe() || !context_.replicas[index]->lifecycle.is_active()) return;
    read_coordinator_.start_read(shard_id, ReadLevel::kStrong, {}, [](const ReadResult&) {});
  }

  void start_snapshots() {
    for (const auto& slot : slots_) {
      if (slot) slot->get_replica().start_snapshots();
    }
  }

  HostContext context_;
  std::array<ShardAssignment, kShardCount> durable_assignments_;
  CoordinatedShards coordinated_shards_;
  WriteCoordinator write_coordinator_{context_, coordinated_shards_};
  ReadCoordinator read_coordinator_{context_, coordinated_shards_,
                                    [this](ShardId shard_id, const ReadRequestMessage& read) {
                                      slots_[to_underlying(shard_id)]->get_replica().handle_local_read(read);
                                    }};
  FloorPublisher floor_publisher_{context_, coordinated_shards_};
  CallCoordinator call_coordinator_{context_, coordinated_shards_};
  LeaseKeeper lease_keeper_{context_};
  WitnessServer witness_server_{context_};
  BacklogKeeper backlog_keeper_{context_};
  BacklogServer backlog_server_{context_};
  RepairScheduler repair_scheduler_{context_, [this] { start_snapshots(); }};
  Checkpointer checkpointer_{context_, [this](ShardId shard_id) -> const Origin& {
                               return slots_[to_underlying(shard_id)]->get_replica().get_origin();
                             }};
  std::array<std::unique_ptr<ReplicaSlot>, kShardCount> slots_;
  size_t tick_count_ = 0;
  GapSurvey gap_survey_{context_};
  bool is_recovered_ = false;
};

}  // namespace

std::unique_ptr<ShardHost> ShardHost::create_host(Environment environment,
                                                  const std::map<ShardId, ShardAssignment>& assignments) {
  return std::make_unique<LoopShardHost>(std::move(environment), assignments);
}

}  // namespace tidemark::replication
