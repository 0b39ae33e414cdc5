#pragma once

#include <string_view>

#include "base/ids.h"
#include "base/log.h"
#include "replication/control.pb.h"
#include "replication/replica_phase.h"

namespace tidemark::replication {

[[nodiscard]] bool is_transition_allowed(ReplicaPhase from, ReplicaPhase to);

// The phase of one replica, and the durable facts from which a restart derives it.
class Lifecycle {
 public:
  explicit Lifecycle(ShardId shard_id) : shard_id_(shard_id) {}

  // Checks and logs the transition.
  void enter_phase(ReplicaPhase phase, std::string_view reason);

  // A joining replica starts to fetch entries once it has copied a snapshot.
  void allow_catch_up();
  // The region's previous holder can no longer take part in a quorum.
  void mark_predecessor_fenced() { is_predecessor_fenced_ = true; }
  // The copy is complete. The phase remains kJoining until that is durable.
  void mark_joined();

  // These enclose the logging of a join or a recovery, during which the replica sends no status.
  void begin_holder_change();
  void end_holder_change() { is_changing_holder_ = false; }

  void load_state(const proto::ShardState& state);
  void store_state(proto::ShardState& state) const;

  [[nodiscard]] ReplicaPhase get_phase() const { return phase_; }
  [[nodiscard]] bool is_joined() const { return is_joined_; }
  [[nodiscard]] bool is_predecessor_fenced() const { return is_predecessor_fenced_; }
  [[nodiscard]] bool is_removing() const { return is_removing_; }
  [[nodiscard]] bool is_changing_holder() const { return is_changing_holder_; }
  // Whether the replica votes and answers.
  [[nodiscard]] bool is_active() const { return phase_ == ReplicaPhase::kActive; }
  // Whether the replica sends and acknowledges live entries.
  [[nodiscard]] bool is_replicating() const { return is_active() || phase_ == ReplicaPhase::kResynchronizing; }
  // Whether other replicas may copy this one.
  [[nodiscard]] bool is_verified() const { return is_replicating() || phase_ == ReplicaPhase::kSuperseded; }
  // Whether the replica exchanges statuses.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] bool can_catch_up() const;
  // The shard's log records before this position belong to a removed replica.
  [[nodiscard]] LogPosition get_start_position() const { return start_position_; }

 private:
  const ShardId shard_id_;
  ReplicaPhase phase_ = ReplicaPhase::kRecovering;
  bool has_snapshot_ = false;
  bool is_predecessor_fenced_ = false;
  bool is_changing_holder_ = false;
  // Durable.
  bool is_joined_ = false;
  bool is_removing_ = false;
  LogPosition start_position_ = 0;
};

}  // namespace tidemark::replication
