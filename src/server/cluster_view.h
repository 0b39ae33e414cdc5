#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>

#include "cluster/address.h"
#include "cluster/cluster_record.h"
#include "cql/session/topology.h"
#include "net/peer/peer_directory.h"

// Derives what other modules need from a valid cluster record.
namespace tidemark::server {

// Blocks for a DNS name.
absl::StatusOr<net::SocketAddress> resolve_address(const cluster::Address& address);

absl::flat_hash_map<NodeId, net::PeerAddress> make_peer_addresses(const cluster::ClusterRecord& record);

// The numeric CQL host of each member that has a DNS name, as far as it is known. Does not block, and refreshes the
// names for later calls.
std::map<NodeId, std::string> find_named_hosts(const cluster::ClusterRecord& record,
                                               const std::function<bool(NodeId)>& is_up);

// Drivers read a node's tokens only once, so the result omits a node until it has received its replicas. A node of
// `previous`, which is null at start-up, remains. Another node is also omitted until its DNS name is resolved.
std::shared_ptr<const cql::Topology> make_topology(const cluster::ClusterRecord& record, NodeId local_node_id,
                                                   const std::function<bool(NodeId)>& is_up,
                                                   const cql::Topology* previous = nullptr);

// The assignments of the shards that one of `loop_count` event loops owns.
std::map<ShardId, replication::ShardAssignment> make_loop_assignments(const cluster::ClusterRecord& record,
                                                                      size_t loop_index, size_t loop_count);

}  // namespace tidemark::server
