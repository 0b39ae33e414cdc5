#include "server/status/stop_check.h"

#include <fmt/format.h>

#include <map>

#include "replication/vector.h"
#include "server/status/clock_quorum.h"
#include "server/status/node_states.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

// Stopping a node while another replica lags this much would delay reads until that replica has caught up.
constexpr uint32_t kMaxLagMillis = 5000;

using NodesById = std::map<uint32_t, NodeStatus*>;

void block_stop(NodeStatus& node, const std::string& reason) {
  if (node.stop_blocker().empty()) node.set_stop_blocker(reason);
}

// Returns why the replica cannot be one of the last two, or an empty string.
std::string find_replica_fault(const ReportIndex& index, const NodesById& nodes, size_t shard, RegionIndex region) {
  const ReportIndex::Replica& replica = index.get_replicas(shard)[region];
  const std::string& state = nodes.at(replica.node_id)->state();
  if (state != kServingState) return state;
  if (nodes.at(replica.node_id)->is_log_overloaded()) return "refusing writes";
  if (nodes.at(replica.node_id)->damaged_range_count() > 0) return "repairing damaged ranges";
  if (replica.report == nullptr) return replica.is_in_handover ? "in the handover of a move" : "not voting";
  return replica.report->is_receiving_snapshot() || index.compute_lag_millis(shard, region) > kMaxLagMillis ? "lagging"
                                                                                                            : "";
}

// Returns why the two nodes cannot be the last ones of a shard, or an empty string.
std::string find_pair_fault(const ReportIndex& index, uint32_t first_id, uint32_t second_id) {
  if (!index.are_connected(first_id, second_id)) return "cannot reach each other";
  if (index.can_commit_in_time(first_id, second_id)) return "";
  return fmt::format("are too slow: their syncs take {:.0f} and {:.0f} ms, and their round trip {:.0f} ms",
                     index.compute_sync_millis(first_id).value_or(0), index.compute_sync_millis(second_id).value_or(0),
                     index.get_round_trip_millis(first_id, second_id));
}

void check_shard(const ReportIndex& index, const NodesById& nodes, size_t shard) {
  const auto& replicas = index.get_replicas(shard);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    NodeStatus& node = *nodes.at(replicas[region].node_id);
    const auto others = replication::get_other_regions(region);
    for (const RegionIndex other : others) {
      const std::string fault = find_replica_fault(index, nodes, shard, other);
      if (fault.empty()) continue;
      block_stop(node,
                 fmt::format("shard {} also depends on node {}, which is {}", shard, replicas[other].node_id, fault));
    }
    const uint32_t first_id = replicas[others[0]].node_id;
    const uint32_t second_id = replicas[others[1]].node_id;
    const std::string fault = find_pair_fault(index, first_id, second_id);
    if (fault.empty()) continue;
    block_stop(node,
               fmt::format("shard {} would depend on nodes {} and {}, which {}", shard, first_id, second_id, fault));
  }
}

// A coordinator needs two replicas for a quorum, whether or not it holds the shard.
void check_coordinators(const ReportIndex& index, const NodesById& nodes, size_t shard) {
  const auto& replicas = index.get_replicas(shard);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    for (const uint32_t coordinator_id : index.list_cut_off_coordinators(replicas[region].node_id)) {
      for (const RegionIndex other : replication::get_other_regions(region)) {
        NodeStatus& node = *nodes.at(replicas[other].node_id);
        if (node.node_id() == coordinator_id || !node.stop_blocker().empty()) continue;
        block_stop(node, fmt::format("shard {} would depend on node {}, which node {} cannot reach", shard,
                                     replicas[region].node_id, coordinator_id));
      }
    }
  }
}

void check_time_servers(const google::protobuf::RepeatedField<uint32_t>& server_ids, const ReportIndex& index,
                        const NodesById& nodes) {
  for (const auto& [observer_id, observer] : nodes) {
    if (observer->state() != kServingState) continue;
    std::vector<NodeStatus*> servers;
    for (const uint32_t server_id : server_ids) {
      if (grants_leases_to(*nodes.at(server_id), observer_id, index)) {
        servers.push_back(nodes.at(server_id));
      }
    }
    if (std::ssize(servers) - 1 > server_ids.size() / 2) continue;
    for (NodeStatus* server : servers) {
      if (server != observer)
        block_stop(*server, fmt::format("node {} would reach no majority of the time servers", observer_id));
    }
  }
}

// Failures have a cause that the other checks may not see. A node that takes part in no quorum cannot make it worse.
void check_client_failures(const Traffic& total, NodeStatus& node) {
  if (node.voting_replica_count() == 0) return;
  Traffic others;
  others.set_failures_per_second(total.failures_per_second() - node.traffic().failures_per_second());
  others.set_failure_percent(100 * others.failures_per_second() /
                             std::max(1.0, total.requests_per_second() - node.traffic().requests_per_second()));
  if (has_frequent_failures(others)) {
    node.set_can_stop_despite_failures(node.stop_blocker().empty());
    block_stop(node, fmt::format("{:.0f}% of the requests through other nodes fail", others.failure_percent()));
  }
}

}  // namespace

void check_node_stops(const cluster::ClusterRecord& record, const ReportIndex& index, ClusterStatus& status) {
  NodesById nodes;
  for (NodeStatus& node : *status.mutable_nodes()) nodes[node.node_id()] = &node;
  for (int shard = 0; shard < record.shards_size(); ++shard) check_shard(index, nodes, shard);
  check_time_servers(record.time_servers().node_ids(), index, nodes);
  if (record.time_servers().is_joint()) check_time_servers(record.time_servers().next_node_ids(), index, nodes);
  for (int shard = 0; shard < record.shards_size(); ++shard) check_coordinators(index, nodes, shard);
  for (NodeStatus& node : *status.mutable_nodes()) {
    check_client_failures(status.traffic(), node);
    node.set_can_stop(node.stop_blocker().empty());
  }
}

}  // namespace tidemark::server
