#include "cli/removal_space.h"

#include <absl/algorithm/container.h>

#include <limits>
#include <map>

#include "base/status_macros.h"
#include "cluster/member_changes.h"
#include "cluster/move_planner.h"
#include "server/admin/cluster_status.h"

namespace tidemark::cli {
namespace {

using server::NodeStatus;

constexpr Duration kRecordTimeout = std::chrono::seconds(30);

// Returns the number of planned moves from leaving members, by target.
std::map<NodeId, int> count_removal_moves(const cluster::ClusterRecord& record, const cluster::LivenessView& is_live) {
  std::map<NodeId, int> move_counts;
  for (const cluster::PlannedMove& move : cluster::plan_moves(record, is_live)) {
    const cluster::Member* source = cluster::find_member(record, move.source_id);
    if (source != nullptr && source->state() == cluster::Member::LEAVING) ++move_counts[move.target_id];
  }
  return move_counts;
}

}  // namespace

absl::Status check_removal_space(const AdminClient& client, const server::ClusterStatus& status,
                                 const server::ChangeMembersRequest& request) {
  std::map<NodeId, cluster::DiskUsage> disk_usages;
  for (const NodeStatus& node : status.nodes()) {
    if (node.has_free_disk_bytes()) disk_usages[NodeId{node.node_id()}] = {node.store_bytes(), node.free_disk_bytes()};
  }
  if (absl::c_all_of(disk_usages, [](const auto& entry) { return entry.second.store_bytes == 0; }))
    return absl::OkStatus();
  const absl::StatusOr<std::string> record_bytes = client.fetch_page("/v1/record", kRecordTimeout);
  if (absl::IsUnimplemented(record_bytes.status())) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(record_bytes.status());
  TIDEMARK_ASSIGN_OR_RETURN(cluster::ClusterRecord record, cluster::decode_record(*record_bytes));
  std::vector<NodeId> removed_ids = cluster::make_node_ids(request.removed_node_ids());
  const cluster::ClusterRecord previous_record = record;
  // The cluster judges an invalid request by its current record.
  if (!cluster::change_members(record, cluster::make_node_ids(request.added_node_ids()), removed_ids).ok()) {
    return absl::OkStatus();
  }
  std::map<NodeId, NodeStatus> nodes;
  for (const NodeStatus& node : status.nodes()) nodes[NodeId{node.node_id()}] = node;
  const auto is_live = [&](NodeId node_id) { return nodes[node_id].state() != server::kDownState; };
  std::erase_if(removed_ids, [&](NodeId node_id) {
    return nodes[node_id].membership() != "active" && nodes[node_id].membership() != "leaving";
  });
  // The replicas of a region's earlier removals compete for the same space.
  std::vector<NodeId> leaving_ids;
  for (const NodeId node_id : removed_ids) {
    const cluster::Member* member = cluster::find_member(record, node_id);
    if (member == nullptr) continue;
    absl::c_copy(cluster::list_members(record, member->region(), cluster::Member::LEAVING),
                 std::back_inserter(leaving_ids));
  }
  // A target is exempt if `request` does not increase what it receives.
  std::map<NodeId, int> previous_move_counts = count_removal_moves(previous_record, is_live);
  for (const auto& [target_id, move_count] : count_removal_moves(record, is_live)) {
    if (move_count <= previous_move_counts[target_id] && disk_usages.contains(target_id)) {
      disk_usages[target_id].free_bytes = std::numeric_limits<double>::infinity();
    }
  }
  return cluster::check_target_space(record, leaving_ids, is_live, disk_usages);
}

}  // namespace tidemark::cli
