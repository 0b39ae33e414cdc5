#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>

#include "cluster/address.h"
#include "cluster/cluster_record.h"
#include "cql/session/topology.h"
#include "net/socket_address.h"

// Derives what other modules need from a valid cluster record.
namespace tidemark::server {

net::SocketAddress make_socket_address(const cluster::Address& address);

absl::flat_hash_map<NodeId, net::SocketAddress> make_peer_addresses(const cluster::ClusterRecord& record);

// Drivers read a node's tokens only once, so the result omits a node until it has received its replicas. A node of
// `previous`, which is null at start-up, remains.
std::shared_ptr<const cql::Topology> make_topology(const cluster::ClusterRecord& record, NodeId local_node_id,
                                                   const std::function<bool(NodeId)>& is_up,
                                                   const cql::Topology* previous = nullptr);

// The assignments of the shards that one of `loop_count` event loops owns.
std::map<ShardId, replication::ShardAssignment> make_loop_assignments(const cluster::ClusterRecord& record,
                                                                      size_t loop_index, size_t loop_count);

}  // namespace tidemark::server
