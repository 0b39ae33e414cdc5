#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/timer.h"
#include "replication/lease/witness_client.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Starts a renewal that requests no lease, and serves only ReadLease::covers_time.
void start_peer_probe(ReplicaState& replica);

// Returns the reply that it has sent.
ProbeReplyMessage answer_partition_probe(ReplicaState& replica, NodeId sender_id, const PartitionProbeMessage& probe);

// Renews the read leases of one loop's replicas, and grants those of their peers. All renewals of a loop start
// together, so they cost one packet for each peer node. See journal/read-leases.md.
class LeaseKeeper {
 public:
  explicit LeaseKeeper(HostContext& context);

  // Called once per status interval.
  void handle_tick();

  // Returns false if `reply` answers no renewal.
  bool handle_reply(ShardId shard_id, const ProbeReplyMessage& reply);

  // Answers a probe, with or without a lease request.
  void handle_probe(NodeId sender_id, ShardId shard_id, const ProbeRequestMessage& probe);
  void handle_revocation(ShardId shard_id, const LeaseRevocationMessage& revocation);

  WitnessClient& get_witness_client() { return witness_client_; }

  // Whether a peer may still report a lease of this loop's replicas.
  [[nodiscard]] bool holds_lease() const { return context_.scheduler.get_time() < release_time_; }

 private:
  bool grant_lease(NodeId sender_id, ReplicaState& replica, const ProbeRequestMessage& probe);
  void renew_leases();
  void renew_lease(ReplicaState& replica, RequestId request_id, MonotonicTime now, Duration interval,
                   const std::optional<WitnessSet>& witnesses);

  HostContext& context_;
  WitnessClient witness_client_{context_, [this] { renew_leases(); }};
  Timer renewal_timer_;
  MonotonicTime release_time_;
  // The holder nodes that coordinators have bypassed, and until when they get no lease.
  absl::flat_hash_map<NodeId, MonotonicTime> revocation_deadlines_;
};

}  // namespace tidemark::replication
