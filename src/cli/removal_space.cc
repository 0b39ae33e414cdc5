#include "cli/removal_space.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <map>

#include "base/status_macros.h"
#include "cluster/member_changes.h"
#include "cluster/move_planner.h"
#include "server/admin/cluster_status.h"

namespace tidemark::cli {
namespace {

using server::NodeStatus;

constexpr Duration kRecordTimeout = std::chrono::seconds(30);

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
  const double replica_bytes = estimate_replica_bytes(status);
  if (replica_bytes == 0) return absl::OkStatus();
  const absl::StatusOr<std::string> record_bytes = client.fetch_page("/v1/record", kRecordTimeout);
  if (absl::IsUnimplemented(record_bytes.status())) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(record_bytes.status());
  TIDEMARK_ASSIGN_OR_RETURN(cluster::ClusterRecord record, cluster::decode_record(*record_bytes));
  const std::vector<NodeId> removed_ids = cluster::make_node_ids(request.removed_node_ids());
  // The cluster judges an invalid request by its current record.
  if (!cluster::change_members(record, cluster::make_node_ids(request.added_node_ids()), removed_ids).ok()) {
    return absl::OkStatus();
  }
  std::map<NodeId, NodeStatus> nodes;
  for (const NodeStatus& node : status.nodes()) nodes[NodeId{node.node_id()}] = node;
  const auto is_live = [&](NodeId node_id) { return nodes[node_id].state() != server::kDownState; };
  std::map<NodeId, double> received_bytes;
  for (const cluster::PlannedMove& move : cluster::plan_moves(record, is_live)) {
    if (absl::c_linear_search(removed_ids, move.source_id) && nodes[move.source_id].membership() == "active")
      received_bytes[move.target_id] += replica_bytes;
  }
  for (const auto& [node_id, required_bytes] : received_bytes) {
    const NodeStatus& node = nodes[node_id];
    if (!node.has_free_disk_bytes() || required_bytes <= node.free_disk_bytes()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "node {} would receive about {:.0f} bytes, but has {:.0f} free; free space there, or add a node first",
        node.node_id(), required_bytes, node.free_disk_bytes()));
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cli
