#include "server/cluster_view.h"

#include <algorithm>
#include <set>

#include "base/loop_assignment.h"
#include "cluster/move_planner.h"

namespace tidemark::server {
namespace {

// Returns the members that are still receiving their first replicas, in regions where another node can serve clients.
std::set<NodeId> list_joining_members(const cluster::ClusterRecord& record, const cluster::LivenessView& is_up,
                                      const cql::Topology* previous) {
  const auto was_hidden = [previous](NodeId node_id) {
    return previous != nullptr && std::ranges::count(previous->nodes, node_id, &cql::TopologyNode::node_id) == 0;
  };
  // The moves to a joining node continue after it was down, and drivers would keep its incomplete tokens.
  std::vector<cluster::PlannedMove> moves =
      cluster::plan_moves(record, [&](NodeId node_id) { return is_up(node_id) || was_hidden(node_id); });
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    const replication::ShardAssignment assignment = cluster::get_assignment(record, static_cast<ShardId>(shard_index));
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (assignment.is_moving(region))
        moves.push_back({region, assignment.placement[region], assignment.incoming[region]});
    }
  }
  std::set<NodeId> node_ids;
  for (const cluster::PlannedMove& move : moves) {
    const bool is_new = previous != nullptr
                            ? was_hidden(move.target_id)
                            : cluster::find_member(record, move.source_id)->state() == cluster::Member::ACTIVE;
    if (is_new) node_ids.insert(move.target_id);
  }
  std::set<uint32_t> served_regions;
  for (const cluster::Member& member : record.members()) {
    const NodeId node_id{member.node_id()};
    const bool has_replicas = member.state() == cluster::Member::ACTIVE || member.state() == cluster::Member::LEAVING;
    if (has_replicas && is_up(node_id) && !node_ids.contains(node_id)) served_regions.insert(member.region());
  }
  std::erase_if(node_ids, [&](NodeId node_id) {
    return !served_regions.contains(cluster::find_member(record, node_id)->region());
  });
  return node_ids;
}

}  // namespace

net::SocketAddress make_socket_address(const cluster::Address& address) {
  return net::SocketAddress::parse_address(address.host, address.port).value();
}

absl::flat_hash_map<NodeId, net::SocketAddress> make_peer_addresses(const cluster::ClusterRecord& record) {
  absl::flat_hash_map<NodeId, net::SocketAddress> addresses;
  for (const cluster::Member& member : record.members()) {
    addresses.emplace(NodeId{member.node_id()},
                      make_socket_address(cluster::parse_address(member.peer_address()).value()));
  }
  return addresses;
}

std::shared_ptr<const cql::Topology> make_topology(const cluster::ClusterRecord& record, NodeId local_node_id,
                                                   const std::function<bool(NodeId)>& is_up,
                                                   const cql::Topology* previous) {
  const std::set<NodeId> joining_ids = list_joining_members(record, is_up, previous);
  auto topology = std::make_shared<cql::Topology>();
  topology->cluster_name = record.cluster_name();
  topology->local_node_id = local_node_id;
  std::copy(record.region_names().begin(), record.region_names().end(), topology->region_names.begin());
  for (const cluster::Member& member : record.members()) {
    // Drivers would send requests to a spare, which has to forward them all.
    if ((member.state() == cluster::Member::SPARE || joining_ids.contains(NodeId{member.node_id()})) &&
        NodeId{member.node_id()} != local_node_id)
      continue;
    const cluster::Address address = cluster::parse_address(member.cql_address()).value();
    topology->nodes.push_back(
        {.node_id = NodeId{member.node_id()},
         .region = static_cast<RegionIndex>(member.region()),
         .cql_host = address.host,
         .cql_port = address.port,
         .is_up = is_up(NodeId{member.node_id()}),
         .rack = member.rack(),
         .former_region_names = {member.former_region_names().begin(), member.former_region_names().end()}});
  }
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    const replication::ShardAssignment assignment = cluster::get_assignment(record, static_cast<ShardId>(shard_index));
    topology->shard_replicas[shard_index] = assignment.placement;
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      topology->move_counts[shard_index][region] =
          assignment.move_counts[region] - (assignment.is_moving(region) ? 1 : 0);
    }
  }
  return topology;
}

std::map<ShardId, replication::ShardAssignment> make_loop_assignments(const cluster::ClusterRecord& record,
                                                                      size_t loop_index, size_t loop_count) {
  std::map<ShardId, replication::ShardAssignment> assignments;
  for (const ShardId shard_id : list_loop_shards(loop_index, loop_count)) {
    assignments.emplace(shard_id, cluster::get_assignment(record, shard_id));
  }
  return assignments;
}

}  // namespace tidemark::server
