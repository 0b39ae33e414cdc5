#pragma once

#include <optional>

#include "replication/replica/origin.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Restores the entries that a replica has lost with damaged log records, before it leaves kVerifying (P12). Any of them
// may have been one of the two copies of an acknowledged write, so it catches up with both peers, in its own stream
// too.
class LogRepair {
 public:
  LogRepair(ReplicaState& state, Origin& origin) : state_(state), origin_(origin) {}

  // Requests what the replica lacks. Returns true once it has everything that the peers' first statuses cover, and
  // every lost entry that may have been committed.
  [[nodiscard]] bool advance_repair();

  // Continues the own stream without the pending entries that no peer has received.
  void finish_repair();

 private:
  ReplicaState& state_;
  Origin& origin_;
  std::array<std::optional<Vector>, kReplicaCount> first_applied_;  // By region.
};

}  // namespace tidemark::replication
