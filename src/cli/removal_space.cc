#include "cli/removal_space.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "base/status_macros.h"

namespace tidemark::cli {
namespace {

using server::NodeStatus;

// Shards are hash ranges of similar size.
double estimate_replica_bytes(const server::ClusterStatus& status) {
  double store_bytes = 0;
  double replica_count = 0;
  for (const NodeStatus& node : status.nodes()) {
    if (!node.has_free_disk_bytes()) continue;
    store_bytes += node.store_bytes();
    replica_count += node.replica_count();
  }
  return store_bytes / std::max(1.0, replica_count);
}

}  // namespace

absl::Status check_removal_space(const AdminClient& client, const server::ChangeMembersRequest& request) {
  if (request.removed_node_ids().empty()) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const server::ClusterStatus status, client.fetch_status());
  std::set<std::string> affected_regions;
  std::map<std::string, std::vector<const NodeStatus*>> targets_by_region;
  for (const NodeStatus& node : status.nodes()) {
    const bool is_active = node.membership() == "active";
    if (absl::c_linear_search(request.removed_node_ids(), node.node_id())) {
      if (is_active) affected_regions.insert(node.region());
    } else if (is_active || absl::c_linear_search(request.added_node_ids(), node.node_id())) {
      targets_by_region[node.region()].push_back(&node);
    }
  }
  const double replica_bytes = estimate_replica_bytes(status);
  for (const std::string& region : affected_regions) {
    const std::vector<const NodeStatus*>& targets = targets_by_region[region];
    for (const NodeStatus* node : targets) {
      const double final_count = std::ceil(status.shards_size() / static_cast<double>(targets.size()));
      const double required_bytes = (final_count - node->replica_count()) * replica_bytes;
      if (!node->has_free_disk_bytes() || required_bytes <= node->free_disk_bytes()) continue;
      return absl::FailedPreconditionError(fmt::format(
          "node {} would receive about {:.0f} bytes, but has {:.0f} free; free space there, or add a node first",
          node->node_id(), required_bytes, node->free_disk_bytes()));
    }
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cli
