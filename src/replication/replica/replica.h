#pragma once

#include <array>

#include "replication/repair/snapshot_receiver.h"
#include "replication/repair/snapshot_server.h"
#include "replication/replica/absence_monitor.h"
#include "replication/replica/follower.h"
#include "replication/replica/origin.h"
#include "replication/replica/phase_controller.h"
#include "replication/replica/provisional_closure.h"
#include "replication/replica/read_server.h"
#include "replication/replica/replica_state.h"
#include "replication/replica/sealer.h"
#include "replication/replica/tail_recovery.h"
#include "replication/shard_host.h"

namespace tidemark::replication {

// This node's replica of one shard: connects its parts, replays its log records, and creates and removes it. While the
// node has no replica of the shard, the object refuses all requests.
class Replica {
 public:
  // `request_transfers` is called when the replica may need catch-up or a snapshot. `on_removed` is called with the new
  // checkpoint when the data is deleted; the owner then replaces the object.
  Replica(HostContext& context, ShardId shard_id, const ShardAssignment& assignment,
          std::function<void()> request_transfers, Callback<std::string> on_removed);

  // Recovery calls these in this order. The first two return false for malformed input.
  [[nodiscard]] bool load_checkpoint(const std::string& checkpoint);
  [[nodiscard]] bool replay_record(const ShardRecord& record, LogPosition position);
  void finish_recovery();

  // Creates the replica, or ends it, if the assignment requires that.
  void follow_assignment();

  void handle_local_read(const ReadRequestMessage& read) { read_server_.handle_read(state_.context.node_id, read); }
  void handle_message(NodeId sender_id, MessageType type, std::string_view body);
  void handle_write(NodeId sender_id, const WriteRequestMessage& write, const WriteArrival& arrival);

  // For the deferred work of HostContext.
  void send_acknowledgement(RegionIndex stream, ClockMicros clock_micros) {
    followers_[stream].send_acknowledgement(clock_micros);
  }
  void send_confirmation() { origin_.send_confirmation(); }
  void handle_stream_progress();

  // Prefetch what a step of an entry of `stream` uses. A loop owns too many replicas for its cache, and rarely handles
  // two messages for one in a row. The first reads no member, and the second only those that the first prefetches.
  void prefetch_members(RegionIndex stream, RegionIndex own_region) const;
  void prefetch_queues(RegionIndex stream, EntryStep step) const;

  // Called once per status interval.
  void handle_tick();

  void start_snapshots() { snapshot_receiver_.start_transfers(); }

  // These return nullopt if the node has no replica of the shard.
  [[nodiscard]] std::optional<ReplicaStatus> get_status() const;
  [[nodiscard]] std::optional<proto::CopyReport> get_copy_report() const;

  // See ShardHost.
  [[nodiscard]] std::vector<std::string> list_unapplied_mutations() const;
  void apply_logged_entries() { phase_controller_.apply_logged_entries(); }
  [[nodiscard]] absl::Status apply_plan(const proto::RecoveryPlan& plan) { return phase_controller_.apply_plan(plan); }

  [[nodiscard]] const Origin& get_origin() const { return origin_; }

  // See LocalReplica.
  void write_local(std::string_view mutation, Task on_done);
  [[nodiscard]] Sealer& get_sealer() { return sealer_; }
  void log_barrier(ClockMicros version_micros, Task on_done);

 private:
  void handle_progress();
  void start_removal(std::string_view reason);
  void delete_data();
  void apply_local_record(const LocalRecord& record);

  ReplicaState state_;
  HostContext& context_;
  Origin origin_{state_};
  std::array<Follower, kReplicaCount> followers_{{{state_, 0}, {state_, 1}, {state_, 2}}};  // By origin region.
  TailRecovery tail_recovery_{state_, origin_};
  ReadServer read_server_{state_};
  SnapshotServer snapshot_server_{state_, origin_};
  SnapshotReceiver snapshot_receiver_{state_};
  PeerTracker peer_tracker_{state_, origin_};
  Sealer sealer_{state_, origin_, tail_recovery_, peer_tracker_};
  AbsenceMonitor absence_monitor_{state_, sealer_, peer_tracker_};
  ProvisionalClosure provisional_closure_{state_};
  PhaseController phase_controller_{state_, origin_, peer_tracker_,
                                    [this](std::string_view reason) { start_removal(reason); }};
  std::function<void()> request_transfers_;
  Callback<std::string> on_removed_;
  Vector reported_at_last_tick_{};
};

// Decodes `body` as a Message and passes it to `handle`, unless it is malformed.
template <typename Message, typename Handler>
void decode_and_handle(std::string_view body, Handler&& handle) {
  Message message;
  if (decode_body(body, message)) handle(message);
}

}  // namespace tidemark::replication
