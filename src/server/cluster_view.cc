#include "server/cluster_view.h"

#include <algorithm>

#include "base/loop_assignment.h"

namespace tidemark::server {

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
                                                   const std::function<bool(NodeId)>& is_up) {
  auto topology = std::make_shared<cql::Topology>();
  topology->cluster_name = record.cluster_name();
  topology->local_node_id = local_node_id;
  std::copy(record.region_names().begin(), record.region_names().end(), topology->region_names.begin());
  for (const cluster::Member& member : record.members()) {
    // Drivers would send requests to a spare, which has to forward them all.
    if (member.state() == cluster::Member::SPARE && NodeId{member.node_id()} != local_node_id) continue;
    const cluster::Address address = cluster::parse_address(member.cql_address()).value();
    topology->nodes.push_back({.node_id = NodeId{member.node_id()},
                               .region = static_cast<RegionIndex>(member.region()),
                               .cql_host = address.host,
                               .cql_port = address.port,
                               .is_up = is_up(NodeId{member.node_id()})});
  }
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    topology->shard_replicas[shard_index] = cluster::get_placement(record, static_cast<ShardId>(shard_index));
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
