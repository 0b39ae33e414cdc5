#pragma once

#include <optional>
#include <vector>

#include "replication/repair/snapshot_receiver.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Decides when a complete copy may vote (P7). It needs one of:
// - DiskEvidence, an intact log, and a status of one peer. The other has one status timeout, unless its link is down.
// - A status of both peers, neither of which knows a later state of the disk. Peers do not see every vote, so the
//   replica then resynchronizes: it merges their Paxos state and receives the entries that only one of them holds.
// - The operator's decision. The replica resynchronizes with the other copies that `tidemark recover` kept.
class Verifier {
 public:
  enum class Cause : uint8_t { kRestart, kLogDamage, kJoin, kRecovery };

  Verifier(ReplicaState& state, Cause cause)
      : state_(state), cause_(cause), stored_holders_(state.peers.get_holders()) {}

  // `status` was created during this boot, and the PeerSet has recorded it.
  void handle_status(const proto::Status& status);
  void handle_snapshot(RegionIndex source, const CompletedSnapshot& snapshot);

  // In kVerifying: returns the next phase, or nullopt to wait.
  [[nodiscard]] std::optional<ReplicaPhase> find_next_phase() const;

  // In kResynchronizing: requests what the replica lacks, and returns whether it has everything.
  [[nodiscard]] bool advance_resynchronization();

  // The node of that region for which the replica waits, in either phase.
  [[nodiscard]] std::optional<NodeId> find_awaited_node(RegionIndex region) const;

 private:
  struct Progress {
    bool has_stored_holder_reported = false;
    uint64_t joining_replica_id = 0;  // Of the last replica of the region that reported that it has not joined.
    Holder holder;                    // To which the other fields refer.
    Vector logged{};                  // In its first status, as far as it still holds those entries.
    bool has_first_snapshot = false;
    bool has_local_records = false;  // As of a time when the lost votes were settled.
  };

  // Whether the peers hold, at `time`, every vote that has formed a quorum with one that this disk has forgotten.
  [[nodiscard]] bool are_lost_votes_settled(MonotonicTime time) const;
  // Also true if the holder has forgotten its claim in a restart.
  [[nodiscard]] bool is_holder_joining(RegionIndex region) const;
  [[nodiscard]] bool has_confirmed(RegionIndex region) const;
  [[nodiscard]] SnapshotScope get_missing_records(RegionIndex region) const;
  [[nodiscard]] bool is_resynchronized(RegionIndex region) const;

  ReplicaState& state_;
  const Cause cause_;
  const Holders stored_holders_;  // As this disk knew them, before any status.
  const MonotonicTime start_time_ = state_.context.scheduler.get_time();
  std::array<Progress, kReplicaCount> progress_;
  bool has_peer_reported_ = false;
};

}  // namespace tidemark::replication
