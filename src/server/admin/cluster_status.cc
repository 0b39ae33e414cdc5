#include "server/admin/cluster_status.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/move_planner.h"

namespace tidemark::server {
namespace {

constexpr int kQuorumSize = 2;
// Stopping a node while another replica lags this much would delay reads until that replica has caught up.
constexpr uint32_t kMaxLagMillisToStop = 5000;

// By node id, then by shard.
using VotingReplicas = std::map<uint32_t, std::map<uint32_t, const ReplicaReport*>>;

bool is_isolated(uint32_t node_id, const std::vector<absl::StatusOr<NodeReport>>& reports) {
  int observer_count = 0;
  int silent_count = 0;
  for (const absl::StatusOr<NodeReport>& report : reports) {
    if (!report.ok() || report->node_id() == node_id) continue;
    ++observer_count;
    silent_count += absl::c_binary_search(report->silent_node_ids(), node_id) ? 1 : 0;
  }
  return 2 * silent_count > observer_count;
}

void copy_report(const NodeReport& report, bool is_node_isolated, NodeStatus& node) {
  node.set_state(is_node_isolated ? kIsolatedState : report.unready_reason().empty() ? kServingState : kUnreadyState);
  node.set_detail(is_node_isolated ? "most other nodes cannot reach it" : report.unready_reason());
  node.set_release(report.release());
  node.set_newest_format(report.newest_format());
  node.set_active_format(report.active_format());
  node.set_is_rollback_possible(report.is_rollback_possible());
  if (report.has_clock_uncertainty_micros()) {
    node.set_clock_uncertainty_micros(report.clock_uncertainty_micros());
    node.set_wall_clock_offset_seconds(report.wall_clock_offset_seconds());
  }
  for (const ReplicaReport& replica : report.replicas()) {
    if (!replica.is_voting() && replica.is_moving()) continue;
    node.set_lag_millis(std::max(node.lag_millis(), replica.lag_millis()));
  }
}

VotingReplicas add_nodes(const cluster::ClusterRecord& record, const std::vector<absl::StatusOr<NodeReport>>& reports,
                         ClusterStatus& status) {
  VotingReplicas voting_replicas;
  for (const cluster::Member& member : record.members()) {
    const absl::StatusOr<NodeReport>& report = reports[status.nodes_size()];
    NodeStatus& node = *status.add_nodes();
    node.set_node_id(member.node_id());
    node.set_region(record.region_names(static_cast<int>(member.region())));
    node.set_cql_address(member.cql_address());
    node.set_admin_address(member.admin_address());
    node.set_is_time_server(absl::c_linear_search(record.time_servers().node_ids(), member.node_id()));
    node.set_membership(absl::AsciiStrToLower(cluster::Member::State_Name(member.state())));
    if (!report.ok()) {
      node.set_state(kDownState);
      node.set_detail(std::string(report.status().message()));
      continue;
    }
    copy_report(*report, is_isolated(member.node_id(), reports), node);
    if (node.state() == kIsolatedState) continue;
    for (const ReplicaReport& replica : report->replicas()) {
      if (replica.is_voting()) voting_replicas[member.node_id()][replica.shard()] = &replica;
    }
  }
  return voting_replicas;
}

void add_shard(const cluster::ShardPlacement& placement, VotingReplicas& voting_replicas,
               const std::map<uint32_t, NodeStatus*>& nodes, ClusterStatus& status) {
  ShardStatus& shard = *status.add_shards();
  shard.set_shard(status.shards_size() - 1);
  *shard.mutable_node_ids() = placement.node_ids();
  // The target of a move votes shortly before the record says so.
  for (int region = 0; region < std::min(placement.incoming_ids_size(), shard.node_ids_size()); ++region) {
    const uint32_t target_id = placement.incoming_ids(region);
    if (voting_replicas[target_id][shard.shard()] != nullptr) shard.set_node_ids(region, target_id);
  }
  for (const uint32_t node_id : shard.node_ids()) {
    NodeStatus& node = *nodes.at(node_id);
    node.set_replica_count(node.replica_count() + 1);
    const ReplicaReport* replica = voting_replicas[node_id][shard.shard()];
    if (replica != nullptr) {
      node.set_voting_replica_count(node.voting_replica_count() + 1);
      shard.add_voting_node_ids(node_id);
      shard.set_lag_millis(std::max(shard.lag_millis(), replica->lag_millis()));
    }
    if (replica != nullptr && !replica->is_receiving_snapshot() && replica->lag_millis() <= kMaxLagMillisToStop &&
        node.state() == kServingState) {
      continue;
    }
    for (const uint32_t other_id : shard.node_ids()) {
      if (other_id == node_id || !nodes.at(other_id)->stop_blocker().empty()) continue;
      nodes.at(other_id)->set_stop_blocker(fmt::format("shard {} also depends on node {}, which is {}", shard.shard(),
                                                       node_id,
                                                       node.state() == kServingState ? "lagging" : node.state()));
    }
  }
  status.set_max_lag_millis(std::max(status.max_lag_millis(), shard.lag_millis()));
  status.set_tolerated_failure_count(
      std::min(status.tolerated_failure_count(), shard.voting_node_ids_size() - kQuorumSize));
}

void count_shards(ClusterStatus& status) {
  const auto count_with = [&status](int voting_count) {
    return absl::c_count_if(status.shards(),
                            [=](const ShardStatus& shard) { return shard.voting_node_ids_size() == voting_count; });
  };
  status.set_healthy_shard_count(count_with(kReplicaCount));
  status.set_degraded_shard_count(count_with(kQuorumSize));
  status.set_unavailable_shard_count(count_with(0) + count_with(1));
}

// Every write needs a majority of the time servers.
void check_time_servers(int time_server_count, ClusterStatus& status) {
  const auto is_counted = [](const NodeStatus& node) {
    return node.is_time_server() && node.has_clock_uncertainty_micros();
  };
  const int spare_count = static_cast<int>(absl::c_count_if(status.nodes(), is_counted)) - (time_server_count / 2 + 1);
  status.set_tolerated_failure_count(std::min(status.tolerated_failure_count(), spare_count));
  for (NodeStatus& node : *status.mutable_nodes()) {
    if (node.stop_blocker().empty() && is_counted(node) && spare_count <= 0) {
      node.set_stop_blocker("the time servers would lose their majority");
    }
  }
}

std::string get_finalize_blocker(const UpgradeStatus& upgrade, const std::vector<uint32_t>& down_node_ids) {
  std::vector<std::string> blockers;
  for (const NodeStatus& node : upgrade.nodes()) {
    if (node.state() != kDownState && node.newest_format() < upgrade.newest_format()) {
      blockers.push_back(fmt::format("node {} runs release {}, which does not support format {}", node.node_id(),
                                     node.release(), upgrade.newest_format()));
    } else if (node.state() == kDownState && !absl::c_linear_search(down_node_ids, node.node_id())) {
      blockers.push_back(fmt::format("node {0} is down, so its release is unknown (start it, or pass --down-node {0})",
                                     node.node_id()));
    }
  }
  return fmt::format("{}", fmt::join(blockers, "; "));
}

}  // namespace

ClusterStatus summarize_cluster(const cluster::ClusterRecord& record, NodeId reporting_node_id,
                                const std::vector<absl::StatusOr<NodeReport>>& reports) {
  ClusterStatus status;
  status.set_cluster_name(record.cluster_name());
  status.set_cluster_id(fmt::format("{:016x}", record.cluster_id()));
  status.set_record_revision(record.revision());
  status.set_active_format(record.active_format());
  status.set_reporting_node_id(to_underlying(reporting_node_id));
  *status.mutable_regions() = record.region_names();
  status.set_tolerated_failure_count(kReplicaCount - kQuorumSize);

  VotingReplicas voting_replicas = add_nodes(record, reports, status);
  std::map<uint32_t, NodeStatus*> nodes;
  for (NodeStatus& node : *status.mutable_nodes()) nodes[node.node_id()] = &node;
  for (const cluster::ShardPlacement& placement : record.shards()) add_shard(placement, voting_replicas, nodes, status);
  count_shards(status);
  status.set_running_move_count(cluster::count_running_moves(record));
  check_time_servers(record.time_servers().node_ids_size(), status);
  for (NodeStatus& node : *status.mutable_nodes()) node.set_can_stop(node.stop_blocker().empty());
  return status;
}

UpgradeStatus summarize_upgrade(const ClusterStatus& status, const std::vector<uint32_t>& down_node_ids) {
  UpgradeStatus upgrade;
  *upgrade.mutable_nodes() = status.nodes();
  upgrade.set_active_format(status.active_format());
  upgrade.set_newest_format(status.active_format());
  for (const NodeStatus& node : status.nodes()) {
    upgrade.set_newest_format(std::max(upgrade.newest_format(), node.newest_format()));
  }
  upgrade.set_is_rollback_possible(upgrade.newest_format() > upgrade.active_format() &&
                                   absl::c_all_of(status.nodes(), [&upgrade](const NodeStatus& node) {
                                     return node.newest_format() < upgrade.newest_format() ||
                                            node.is_rollback_possible();
                                   }));
  upgrade.set_finalize_blocker(get_finalize_blocker(upgrade, down_node_ids));
  upgrade.set_can_finalize(upgrade.newest_format() > upgrade.active_format() && upgrade.finalize_blocker().empty());
  return upgrade;
}

}  // namespace tidemark::server
