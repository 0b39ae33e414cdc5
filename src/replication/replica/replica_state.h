#pragma once

#include "base/lifetime.h"
#include "replication/host_context.h"
#include "replication/lease/lease_grants.h"
#include "replication/lease/read_lease.h"
#include "replication/recovery_history.h"
#include "replication/repair/snapshot_demand.h"
#include "replication/repair/snapshot_readers.h"
#include "replication/replica/lifecycle.h"
#include "replication/replica/log_losses.h"
#include "replication/replica/peer_set.h"
#include "replication/replica/stream_seals.h"
#include "replication/replica/stream_set.h"

namespace tidemark::replication {

class IntegrityCheck;

// The state of one replica. Each member guards its own invariants; this class has what spans several of them.
class ReplicaState {
 public:
  ReplicaState(HostContext& context, ShardId shard_id, const ShardAssignment& assignment);

  // Recovery: raises every durable field to its value in `state`.
  void load_state(const proto::ShardState& state);
  [[nodiscard]] proto::ShardState capture_state() const;

  // Logs the current state, then calls `on_durable`.
  void log_state(Task on_durable);

  void request_checkpoint() { needs_checkpoint_ = true; }
  // Whether the state has changed since the last call.
  [[nodiscard]] bool take_checkpoint_request();

  // Checks that the sender is the current holder and addresses this replica, and records the sender's mark.
  [[nodiscard]] bool accept_header(const PeerHeader& header);
  [[nodiscard]] PeerHeader make_header(RegionIndex recipient) const;

  // Whether entries may be exchanged with that region's replica.
  [[nodiscard]] bool can_reach_peer(RegionIndex peer_region) const;
  // Whether that region's replica is reachable, and has reported within get_status_timeout that it votes.
  [[nodiscard]] bool is_peer_voting(RegionIndex peer_region) const;
  [[nodiscard]] Duration get_status_timeout() const { return 3 * context.options.status_interval; }
  // Whether that region's replica can serve a snapshot.
  [[nodiscard]] bool can_copy_from(RegionIndex source) const {
    return peers[source].is_active && can_reach_peer(source);
  }

  // Whether catch-up may take entries that are pending at their origin. The replica must know every term that its
  // region has promised.
  [[nodiscard]] bool can_import_pending_entries() const;

  // Whether that region's replica holds records that are in no stream, and that this one has not merged.
  [[nodiscard]] bool has_unmerged_fork(RegionIndex region) const {
    return peers[region].fork_counts[region] > streams.get_fork_counts()[region];
  }
  [[nodiscard]] bool is_only_copy() const { return recoveries.is_only_copy(peers.get_own_holder().generation); }

  // No entry that the replica has yet to apply has a version at or below the result.
  [[nodiscard]] ClockMicros get_closed_micros() const;
  // All replicas but an evicted one have flushed every entry with a version up to this one.
  [[nodiscard]] ClockMicros get_purge_horizon() const;
  // Raises max_purge_horizon to that of the copy with `state`.
  void merge_purge_horizon(const proto::ShardState& state);
  [[nodiscard]] bool exists() const { return peers.get_own_holder().disk_id != 0; }
  // The cluster record moves this replica to another node.
  [[nodiscard]] bool is_outgoing() const;

  HostContext& context;
  const ShardId shard_id;
  const ShardAssignment& assignment;
  // Guards the timers and store callbacks of all parts of the replica. Log completions need no guard, because a removal
  // waits for them.
  Lifetime lifetime;
  Lifecycle lifecycle;
  StreamSet streams;
  StreamSeals seals;
  PeerSet peers;
  RecoveryHistory recoveries;
  ClockMicros max_purge_horizon = 0;                 // See ShardState.purge_horizon.
  std::bitset<kReplicaCount> evictable_peers;        // See AbsenceMonitor.
  bool is_checking_integrity = false;                // See IntegrityCheck.
  IntegrityCheck* queued_integrity_check = nullptr;  // Set while it waits for the loop's other checks.
  LogLosses log_losses;
  SnapshotDemand snapshot_demand;
  SnapshotReaders snapshot_readers;
  ReadLease read_lease;
  LeaseGrants lease_grants;

 private:
  bool needs_checkpoint_ = false;
};

}  // namespace tidemark::replication
