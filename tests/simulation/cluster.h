#pragma once

#include <memory>
#include <vector>

#include "simulation/fault_history.h"
#include "simulation/node.h"

namespace tidemark::simulation {

struct ClusterOptions {
  size_t node_count = kReplicaCount;  // Node i is in region (i - 1) % 3.
  size_t shard_count = 1;
  bool has_wan_delay = true;
  bool has_witnesses = false;        // A node with one neighbor uses it twice.
  bool has_fixed_placement = false;  // All shards start on nodes 1, 2 and 3.
  bool has_rebalancer = false;       // The nodes run MembershipNode, which changes and spreads the record.
  // Each node switches to the newest format at a random time up to this one; never if it is absent.
  std::optional<Duration> max_finalization_time;
  NodeOptions node;
};

// Draws sizes and timeouts that make rare paths common.
ClusterOptions draw_cluster_options(Simulator& simulator);

// The simulated nodes, and the cluster record, which reaches each of them after a random delay.
class Cluster {
 public:
  Cluster(Simulator& simulator, const ClusterOptions& options);

  void start_nodes();

  // Moves a replica to `target_id`, or redirects its running move. The move finishes by itself.
  void start_move(ShardId shard_id, NodeId target_id);

  // Whether no replica is moving and every assigned replica votes.
  [[nodiscard]] bool is_fully_replicated() const;

  // Whether the node has an active replica of the assignment's move count.
  [[nodiscard]] bool is_replica_active(ShardId shard_id, NodeId node_id) const;

  // Describes why the replicas have not converged, or returns an empty string.
  [[nodiscard]] std::string find_divergence() const;

  [[nodiscard]] Node& get_node(NodeId node_id) const { return *nodes[to_underlying(node_id) - 1]; }
  [[nodiscard]] Node& draw_node() const { return *nodes[simulator.draw_index(nodes.size())]; }
  [[nodiscard]] ShardId draw_shard() const { return static_cast<ShardId>(simulator.draw_index(options.shard_count)); }

  Simulator& simulator;
  const ClusterOptions options;
  Network network;
  Assignments assignments;
  std::vector<std::unique_ptr<Node>> nodes;
  FaultHistory fault_history;  // Of FaultInjector and SlowFaultInjector.

 private:
  void spread_record();
};

}  // namespace tidemark::simulation
