#pragma once

#include <array>
#include <optional>

#include "replication/replica/peer_tracker.h"
#include "replication/replica/replica_state.h"
#include "replication/replica/sealer.h"

namespace tidemark::replication {

// Keeps a shard's closed timestamps and purging going while one peer is absent. Needs format 5.
//
// While neither of the other two hears that the peer votes, or while it votes but stalls the closed timestamps, they
// close its stream with seals. Once it has been silent for more than Options::log_cap_bytes of log, they evict it: a
// vacant holder of the next generation replaces it, and they purge without it. Its copy is then outdated.
class AbsenceMonitor {
 public:
  AbsenceMonitor(ReplicaState& state, Sealer& sealer, PeerTracker& peer_tracker)
      : state_(state), context_(state.context), sealer_(sealer), peer_tracker_(peer_tracker) {}

  // Called once per status interval.
  void check_peers();

 private:
  // When a peer was last heard, or this replica last could not judge that.
  struct Contact {
    MonotonicTime voting_time;
    MonotonicTime time;
    LogPosition log_position = 0;
    ClockMicros settled_term = 0;
  };

  void record_contact(RegionIndex region, MonotonicTime now);
  [[nodiscard]] bool is_closure_behind(RegionIndex region) const;
  [[nodiscard]] bool is_evictable(RegionIndex region, MonotonicTime now) const;
  void evict_peer(RegionIndex region);

  ReplicaState& state_;
  HostContext& context_;
  Sealer& sealer_;
  PeerTracker& peer_tracker_;
  std::array<std::optional<Contact>, kReplicaCount> contacts_;  // By region.
  std::array<MonotonicTime, kReplicaCount> closing_times_{};    // By region: when is_closure_behind was last false.
};

}  // namespace tidemark::replication
