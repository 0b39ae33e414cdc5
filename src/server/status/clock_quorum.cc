#include "server/status/clock_quorum.h"

#include <absl/algorithm/container.h>

#include <map>

#include "cluster/time_server_set.h"
#include "server/status/node_states.h"

namespace tidemark::server {
namespace {

using Servers = std::vector<const NodeStatus*>;

// Nodes that share no shard report no link, and their gossip may never probe each other.
bool is_unreported_link_down(uint32_t observer_id, uint32_t server_id, const ReportIndex& index) {
  const NodeReport* report = index.find_report(observer_id);
  return report != nullptr && absl::c_linear_search(report->failed_time_server_ids(), server_id) &&
         absl::c_none_of(report->links(), [&](const LinkReport& link) { return link.node_id() == server_id; });
}

bool reaches_redundant_majority(const NodeStatus& observer, const Servers& servers, const ReportIndex& index) {
  std::map<std::string_view, size_t> counts_by_region;
  size_t server_count = 0;
  size_t max_lost_count = 1;
  for (const NodeStatus* server : servers) {
    if (!grants_leases_to(*server, observer.node_id(), index) ||
        is_unreported_link_down(observer.node_id(), server->node_id(), index))
      continue;
    ++server_count;
    if (server->region() != observer.region())
      max_lost_count = std::max(max_lost_count, ++counts_by_region[server->region()]);
  }
  return server_count > servers.size() / 2 + max_lost_count;
}

// The time servers of a node's region also relay their bounds to it.
bool has_redundant_clock(const NodeStatus& observer, const Servers& servers, const ReportIndex& index) {
  const auto is_relay = [&](const NodeStatus* server) {
    return server->region() == observer.region() && index.are_connected(observer.node_id(), server->node_id()) &&
           reaches_redundant_majority(*server, servers, index);
  };
  return reaches_redundant_majority(observer, servers, index) || absl::c_count_if(servers, is_relay) >= 2;
}

}  // namespace

bool grants_leases_to(const NodeStatus& server, uint32_t observer_id, const ReportIndex& index) {
  return server.has_clock_uncertainty_micros() && !server.is_time_service_failing() &&
         index.are_connected(observer_id, server.node_id());
}

int count_tolerated_clock_failures(const cluster::ClusterRecord& record, const ReportIndex& index,
                                   const ClusterStatus& status) {
  const auto has_clock = [](const NodeStatus& node) {
    return node.is_time_server() && node.has_clock_uncertainty_micros() && node.state() != kIsolatedState;
  };
  const int spare_count =
      static_cast<int>(absl::c_count_if(status.nodes(), has_clock)) - (record.time_servers().node_ids_size() / 2 + 1);
  if (spare_count <= 0) return spare_count;
  for (const std::vector<NodeId>& group : cluster::list_voting_groups(record.time_servers())) {
    Servers servers;
    for (const NodeStatus& node : status.nodes()) {
      if (absl::c_linear_search(group, NodeId{node.node_id()})) servers.push_back(&node);
    }
    for (const NodeStatus& node : status.nodes()) {
      const bool has_clients =
          node.state() == kServingState && node.membership() != "spare" && node.membership() != "departed";
      if (has_clients && !has_redundant_clock(node, servers, index)) return 0;
    }
  }
  return 1;
}

}  // namespace tidemark::server
