#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tidemark::cql {

// A member of the cluster as drivers see it.
struct TopologyNode {
  NodeId node_id{};
  RegionIndex region = 0;
  std::string cql_host;  // A numeric IPv4 or IPv6 address that clients can reach.
  uint16_t cql_port = 0;
  bool is_up = true;
  std::string rack;                              // Empty if it has none.
  std::vector<std::string> former_region_names;  // A running driver may still know it under one of these.

  bool operator==(const TopologyNode&) const = default;
};

// An immutable snapshot of the cluster, from which system.local, system.peers and the STATUS_CHANGE and
// TOPOLOGY_CHANGE events are derived.
struct Topology {
  std::string cluster_name;
  NodeId local_node_id{};
  std::array<std::string, kReplicaCount> region_names;
  std::vector<TopologyNode> nodes;                                              // Includes the local node.
  std::array<std::array<NodeId, kReplicaCount>, kShardCount> shard_replicas{};  // By shard, then by region.
  // Higher than that of every earlier holder of the replica.
  std::array<std::array<uint32_t, kReplicaCount>, kShardCount> move_counts{};

  bool operator==(const Topology&) const = default;
};

}  // namespace tidemark::cql
