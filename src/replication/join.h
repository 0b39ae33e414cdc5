#pragma once

#include <array>
#include <optional>

#include "replication/replica_state.h"

namespace tidemark::replication {

// Turns a replica with a new disk into a holder of its shard, based on its peers' statuses.
//
// If no replica has ever joined, the three found the shard. Otherwise the replica claims the next generation of its
// region. Each peer adopts the claim durably, which fences the previous holder. The replica then merges a snapshot of
// both peers, because an acknowledged write may survive on either, and catches up to what they had logged at the fence.
class Join {
 public:
  explicit Join(ReplicaState& state) : state_(state), context_(state.context) {}

  // `status` was created during this boot. Returns true if the claim changed and should be sent.
  [[nodiscard]] bool handle_status(NodeId sender_id, const proto::Status& status);

  // Sets ReplicaState::is_joined and this replica's holder once it is complete, and returns whether it is.
  [[nodiscard]] bool try_complete();

  [[nodiscard]] const Holder& get_claim() const { return claim_; }

 private:
  struct Report {
    NodeId node_id;
    proto::Status status;
    Holders holders;
  };

  [[nodiscard]] std::optional<Holders> find_founders() const;
  [[nodiscard]] bool advance_claim();

  ReplicaState& state_;
  HostContext& context_;
  std::array<std::optional<Report>, kReplicaCount> reports_;
  Holder claim_;
  std::optional<Vector> target_;  // Set once both peers have fenced the previous holder.
};

}  // namespace tidemark::replication
