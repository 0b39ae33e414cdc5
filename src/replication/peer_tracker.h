#pragma once

#include <array>
#include <optional>

#include "replication/join.h"
#include "replication/replica_state.h"

namespace tidemark::replication {

// Exchanges statuses with the shard's other replicas. From them it maintains ReplicaState's holders, peers and phase,
// and detects that this disk is old or has been replaced.
class PeerTracker {
 public:
  explicit PeerTracker(ReplicaState& state) : state_(state), context_(state.context) {}

  // Leaves ReplicaPhase::kRecovering.
  void start_tracking();

  void handle_status(NodeId sender_id, const proto::Status& status);
  void broadcast_status();

  // Advances the phase if its conditions are met.
  void advance_phase();

  // Called when entries can newly be sent to the replica of that region.
  Callback<RegionIndex> on_peer_ready;

 private:
  // The sender of the last status from a region, which need not be the holder.
  struct Contact {
    uint64_t disk_id = 0;
    uint32_t boot_id = 0;
  };

  [[nodiscard]] bool check_own_disk(const proto::Status& status, const Holders& reported);
  void adopt_holders(NodeId sender_id, const proto::Status& status, const Holders& reported);
  void update_peer(NodeId sender_id, const proto::Status& status);
  void start_verifying();
  void send_status(NodeId recipient_id, RegionIndex region);

  ReplicaState& state_;
  HostContext& context_;
  std::optional<Join> join_;
  std::array<Contact, kReplicaCount> contacts_;
  MonotonicTime witness_deadline_;
};

}  // namespace tidemark::replication
