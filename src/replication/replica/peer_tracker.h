#pragma once

#include <map>

#include "replication/replica/integrity_check.h"
#include "replication/replica/origin.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Exchanges statuses with the shard's other replicas, records them in the PeerSet, and detects that this disk is old.
class PeerTracker {
 public:
  PeerTracker(ReplicaState& state, Origin& origin) : state_(state), origin_(origin), context_(state.context) {}

  // Returns whether `status` belongs to this shard's history and was created during this boot.
  [[nodiscard]] bool handle_status(NodeId sender_id, const proto::Status& status);
  void broadcast_status();
  // Extends the loop's floor lease if `write` exceeds it, or else asks the peers for new statuses.
  void renew_floor_lease(const WriteRequestMessage& write);

  // The replicas of both other regions descend from another founding of the shard.
  [[nodiscard]] bool are_peers_foreign() const;
  // A peer names another disk as the holder of this replica's generation.
  [[nodiscard]] bool is_generation_contested() const { return is_generation_contested_; }
  void forget_conflicts();

 private:
  // What a node's last status said of it. The node need not be a holder.
  struct Contact {
    uint64_t mark_id = 0;  // Its disk id plus Status.mark_id_offset.
    uint32_t boot_id = 0;
    bool is_mark_checked = false;  // Of a status that was created during this boot.
    Vector applied{};
    bool has_mark = false;
    MonotonicTime time;
    ClockMicros clock_micros = 0;   // As in proto::Status.
    bool reports_eviction = false;  // Of this replica.
  };

  // What a peer had applied at a cluster time.
  struct AppliedReport {
    ClockMicros clock_micros = 0;
    Vector applied{};
  };

  void advance_floor_sync();
  [[nodiscard]] uint64_t get_mark_id_offset() const;
  [[nodiscard]] bool check_own_disk(const proto::Status& status);
  [[nodiscard]] bool needs_reply(const proto::Status& status) const;
  [[nodiscard]] bool may_have_evicted_replica(const Contact& contact) const;
  [[nodiscard]] Holders get_announced_holders(const Contact& contact) const;
  void adopt_holders(NodeId sender_id, const proto::Status& status);
  void update_peer(NodeId sender_id, const proto::Status& status);
  void send_status(NodeId recipient_id, bool is_reply_requested = false);

  ReplicaState& state_;
  Origin& origin_;
  HostContext& context_;
  IntegrityCheck integrity_check_{state_};
  std::map<NodeId, Contact> contacts_;
  std::array<bool, kReplicaCount> is_foreign_{};  // By region.
  bool is_generation_contested_ = false;
  std::array<AppliedReport, kReplicaCount> applied_reports_{};  // By region.
  MonotonicTime next_renewal_time_;
};

}  // namespace tidemark::replication
