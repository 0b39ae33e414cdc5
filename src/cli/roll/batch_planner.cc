#include "cli/roll/batch_planner.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <cstring>
#include <tuple>

#include "server/admin/cluster_status.h"

namespace tidemark::cli {
namespace {

using server::NodeStatus;

// The status counts no vote of an isolated node, although it serves again once its links or its load recover.
bool is_out_of_service(const NodeStatus& node, bool is_rollback) {
  if (node.state() == server::kIsolatedState && !is_rollback) return false;
  return node.state() != server::kServingState && node.voting_replica_count() == 0 &&
         !node.has_clock_uncertainty_micros();
}

bool serves_time(const NodeStatus& node) { return node.is_time_server() && node.has_clock_uncertainty_micros(); }

int64_t count_dispensable_time_servers(const server::ClusterStatus& status) {
  const int64_t server_count = std::ranges::count(status.nodes(), true, &NodeStatus::is_time_server);
  return absl::c_count_if(status.nodes(), serves_time) - (server_count / 2 + 1);
}

}  // namespace

bool is_older_release(const std::string& left, const std::string& right) {
  return ::strverscmp(left.c_str(), right.c_str()) < 0;
}

std::vector<NodeStatus> list_pending_nodes(const server::ClusterStatus& status, const std::string& release) {
  std::vector<NodeStatus> nodes;
  absl::c_copy_if(status.nodes(), std::back_inserter(nodes), [&](const NodeStatus& node) {
    return node.state() == server::kDownState ? node.membership() == "active"
                                              : node.release() != release && node.membership() != "departed";
  });
  return nodes;
}

absl::StatusOr<std::vector<NodeStatus>> plan_batch(const server::ClusterStatus& status, const std::string& release,
                                                   const BatchLimits& limits) {
  std::vector<NodeStatus> pending_nodes = list_pending_nodes(status, release);
  std::vector<NodeStatus> batch;
  absl::c_copy_if(pending_nodes, std::back_inserter(batch),
                  [&](const NodeStatus& node) { return is_out_of_service(node, limits.is_rollback); });
  if (!batch.empty() || pending_nodes.empty()) return batch;

  if (limits.is_by_rack) {
    std::ranges::stable_sort(pending_nodes, {},
                             [](const NodeStatus& node) { return std::tie(node.region(), node.rack()); });
  }
  const auto can_stop = [&](const NodeStatus& node) {
    return node.can_stop() || (limits.is_rollback && node.can_stop_despite_failures());
  };
  const auto first = std::ranges::find_if(pending_nodes, can_stop);
  if (first == pending_nodes.end()) {
    const NodeStatus& node = pending_nodes.front();
    return absl::UnavailableError(fmt::format("node {} cannot be stopped: {}", node.node_id(), node.stop_blocker()));
  }
  const size_t serving_count = absl::c_count_if(status.nodes(), [&](const NodeStatus& node) {
    return node.region() == first->region() && node.state() == server::kServingState && node.membership() == "active";
  });
  const size_t max_count =
      std::clamp<size_t>(serving_count * limits.max_region_percent / 100, 1, limits.max_node_count);
  // Without two of a region's three time servers, the other regions need the farthest ones, which slows their writes.
  const int64_t region_server_count = absl::c_count_if(
      status.nodes(), [&](const NodeStatus& node) { return node.region() == first->region() && serves_time(node); });
  int64_t dispensable_count = std::min(count_dispensable_time_servers(status),
                                       std::max<int64_t>(1, region_server_count * limits.max_region_percent / 100));
  // The nodes of one region share no shard.
  for (const NodeStatus& node : pending_nodes) {
    if (batch.size() == max_count || node.region() != first->region() || !can_stop(node)) continue;
    if (limits.is_by_rack && node.rack() != first->rack()) continue;
    if (serves_time(node) && dispensable_count-- <= 0 && !batch.empty()) continue;
    batch.push_back(node);
  }
  return batch;
}

}  // namespace tidemark::cli
