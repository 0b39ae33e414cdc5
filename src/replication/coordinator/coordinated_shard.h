#pragma once

#include <array>

#include "replication/coordinator/receipt_floor.h"
#include "replication/host_context.h"
#include "replication/lease/lease_timeouts.h"

namespace tidemark::replication {

// What a node knows of one shard in its role as coordinator.
struct CoordinatedShard {
  // Whether the floor may lack something that this node has returned or acknowledged.
  [[nodiscard]] bool needs_probe() const { return !receipt_floor.is_empty() || probe_demand > satisfied_probe_demand; }

  // The other two regions, nearest first.
  [[nodiscard]] std::array<RegionIndex, 2> get_remote_regions(HostContext& context) const {
    std::array<RegionIndex, 2> regions = get_other_regions(context.region);
    if (get_round_trip(context, regions[1]) < get_round_trip(context, regions[0])) std::swap(regions[0], regions[1]);
    return regions;
  }

  [[nodiscard]] Duration get_round_trip(HostContext& context, RegionIndex region) const {
    // Asking for a link's status would connect to that node.
    const Duration known = context.relay_transport.get_region_round_trip(region);
    return known != Duration{} || region == context.region ? known : context.get_link_status(routes[region]).round_trip;
  }

  [[nodiscard]] bool has_distant_replicas(HostContext& context, Duration min_round_trip) const {
    const auto [first, second] = get_other_regions(context.region);
    return std::min(get_round_trip(context, first), get_round_trip(context, second)) >= min_round_trip;
  }

  // The node to which requests for that region's replica are sent.
  NodeId select_route(HostContext& context, RegionIndex region) {
    if (assignment.is_moving(region) && !context.is_reachable(routes[region])) avoid_node(routes[region]);
    return routes[region];
  }

  // During a move either node may hold the replica, so after a refusal the other one is tried.
  void avoid_node(NodeId node_id) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (routes[region] != node_id || !assignment.is_moving(region)) continue;
      routes[region] =
          node_id == assignment.incoming[region] ? assignment.placement[region] : assignment.incoming[region];
    }
  }

  // A home replica that is slow, or cut off from this node only, would otherwise renew its lease and delay every write.
  void revoke_lease(HostContext& context, ShardId shard_id, MonotonicTime now) {
    if (now < revocation_time + kRevocationInterval) return;
    revocation_time = now;
    for (const RegionIndex region : get_other_regions(context.region))
      context.send_message(routes[region], shard_id, MessageType::kLeaseRevocation,
                           LeaseRevocationMessage{context.region});
  }

  void record_commit(RegionIndex stream, Sequence sequence) {
    committed[stream] = std::max(committed[stream], sequence);
    floor[stream] = std::max(floor[stream], sequence);
  }

  ShardAssignment assignment;
  Placement routes{};
  // The read floor: covers every entry behind an answer that this node has given.
  Vector floor{};
  // The entries of this node's acknowledged writes. They confirm a replica's copies if the origin cannot.
  Vector committed{};
  ReceiptFloor receipt_floor;
  // Raised when the floor becomes incomplete: at boot, and when a write of receipt_floor is forgotten. A probed read
  // that starts later completes the floor again.
  uint64_t probe_demand = 1;
  uint64_t satisfied_probe_demand = 0;
  MonotonicTime probe_demand_time;
  MonotonicTime revocation_time;  // When this node last revoked the home replica's lease.
};

using CoordinatedShards = std::array<CoordinatedShard, kShardCount>;

// A request that no replica accepts is retried at this interval for a share of its timeout, which hides reconnections.
inline constexpr Duration kRefusalRetryDelay = std::chrono::milliseconds(25);
inline constexpr int kRefusalTimeoutDivisor = 3;

}  // namespace tidemark::replication
