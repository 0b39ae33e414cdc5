#include "server/admin/cluster_status.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/move_planner.h"
#include "replication/replica_phase.h"
#include "server/status/clock_quorum.h"
#include "server/status/diagnosis.h"
#include "server/status/stop_check.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

constexpr int kQuorumSize = 2;
constexpr size_t kBusiestTenantCount = 8;
// Any pair that cannot commit in time has such a link, or a disk that the diagnosis names.
constexpr double kSlowRoundTripMillis = 400;

void copy_report(const NodeReport& report, bool is_node_isolated, NodeStatus& node) {
  node.set_state(is_node_isolated ? kIsolatedState : report.unready_reason().empty() ? kServingState : kUnreadyState);
  node.set_detail(is_node_isolated ? "the other replicas cannot reach it" : report.unready_reason());
  node.set_release(report.release());
  node.set_newest_format(report.newest_format());
  node.set_active_format(report.active_format());
  node.set_is_rollback_possible(report.is_rollback_possible());
  if (report.has_clock_uncertainty_micros()) {
    node.set_clock_uncertainty_micros(report.clock_uncertainty_micros());
    node.set_wall_clock_offset_seconds(report.wall_clock_offset_seconds());
  }
  if (report.has_traffic()) *node.mutable_traffic() = summarize_traffic(report.traffic());
  node.set_is_refusing_connections(report.traffic().connection_refusal_count() > 0);
  if (report.has_certificate_expiry_time()) node.set_certificate_expiry_time(report.certificate_expiry_time());
  node.set_damaged_range_count(report.damaged_range_count());
  if (report.has_free_disk_bytes()) node.set_free_disk_bytes(report.free_disk_bytes());
  node.set_store_bytes(report.store_bytes());
  node.set_is_log_overloaded(report.is_log_overloaded());
  node.set_is_log_damaged(report.is_log_damaged());
  node.set_required_format(report.required_format());
  node.set_is_time_service_failing(report.is_time_service_failing());
}

// A spare has copies only if a recovery has lost its addition. They count before they are known to conflict.
bool has_unmerged_copies(const cluster::Member& member, const NodeReport& report) {
  using replication::ReplicaPhase;
  return absl::c_any_of(report.replicas(), [&](const ReplicaReport& replica) {
    return member.state() == cluster::Member::SPARE ? replica.phase() != get_phase_name(ReplicaPhase::kRemoving)
                                                    : replica.phase() == get_phase_name(ReplicaPhase::kConflicting);
  });
}

void add_nodes(const cluster::ClusterRecord& record, const std::vector<absl::StatusOr<NodeReport>>& reports,
               const ReportIndex& index, ClusterStatus& status) {
  TrafficCounts traffic;
  std::set<uint32_t> fenced_ids;
  for (const cluster::Member& member : record.members()) {
    const absl::StatusOr<NodeReport>& report = reports[status.nodes_size()];
    NodeStatus& node = *status.add_nodes();
    node.set_node_id(member.node_id());
    node.set_region(record.region_names(static_cast<int>(member.region())));
    node.set_rack(member.rack());
    node.set_cql_address(member.cql_address());
    node.set_admin_address(member.admin_address());
    node.set_is_time_server(absl::c_linear_search(record.time_servers().node_ids(), member.node_id()));
    node.set_membership(absl::AsciiStrToLower(cluster::Member::State_Name(member.state())));
    if (!report.ok()) {
      node.set_state(kDownState);
      node.set_detail(std::string(report.status().message()));
      continue;
    }
    copy_report(*report, index.is_isolated(member.node_id()), node);
    if (const std::optional<double> millis = index.compute_sync_millis(member.node_id())) node.set_sync_millis(*millis);
    node.set_has_unmerged_copies(has_unmerged_copies(member, *report));
    add_traffic(report->traffic(), traffic);
    status.set_move_received_bytes(status.move_received_bytes() + report->move_received_bytes());
    for (const ReplicaReport& replica : report->replicas())
      fenced_ids.insert(replica.fenced_node_ids().begin(), replica.fenced_node_ids().end());
  }
  for (NodeStatus& node : *status.mutable_nodes()) node.set_is_fenced(fenced_ids.contains(node.node_id()));
  *status.mutable_traffic() = summarize_traffic(traffic);
  for (TenantTraffic& tenant : list_busiest_tenants(traffic, kBusiestTenantCount))
    *status.add_busiest_tenants() = std::move(tenant);
}

using NodesById = std::map<uint32_t, NodeStatus*>;

// A replica whose log refuses writes votes, but completes no write quorum. A slow pair may complete some writes, so it
// counts as a quorum, but not as redundancy.
int count_tolerated_failures(const ShardStatus& shard, const ReportIndex& index, const NodesById& nodes) {
  size_t pair_count = 0;
  size_t timely_pair_count = 0;
  for (const uint32_t first_id : shard.voting_node_ids()) {
    for (const uint32_t second_id : shard.voting_node_ids()) {
      const bool are_writable = !nodes.at(first_id)->is_log_overloaded() && !nodes.at(second_id)->is_log_overloaded();
      if (first_id >= second_id || !are_writable || !index.are_connected(first_id, second_id)) continue;
      ++pair_count;
      timely_pair_count += index.can_commit_in_time(first_id, second_id) ? 1 : 0;
    }
  }
  if (pair_count == 0) return std::min(-1, shard.voting_node_ids_size() - kQuorumSize);
  const auto is_damaged = [&nodes](uint32_t node_id) { return nodes.at(node_id)->damaged_range_count() > 0; };
  return timely_pair_count == kReplicaCount && absl::c_none_of(shard.voting_node_ids(), is_damaged) ? 1 : 0;
}

ShardStatus describe_shard(uint32_t shard_index, const ReportIndex& index, const NodesById& nodes) {
  ShardStatus shard;
  shard.set_shard(shard_index);
  for (size_t region = 0; region < kReplicaCount; ++region) {
    const ReportIndex::Replica& replica = index.get_replicas(shard_index)[region];
    const uint32_t lag_millis = index.compute_lag_millis(shard_index, region);
    NodeStatus& node = *nodes.at(replica.node_id);
    node.set_replica_count(node.replica_count() + 1);
    node.set_lag_millis(std::max(node.lag_millis(), lag_millis));
    shard.add_node_ids(replica.node_id);
    shard.set_lag_millis(std::max(shard.lag_millis(), lag_millis));
    if (node.state() == kIsolatedState || (replica.report == nullptr && !replica.is_in_handover)) continue;
    node.set_voting_replica_count(node.voting_replica_count() + 1);
    shard.add_voting_node_ids(replica.node_id);
  }
  shard.set_tolerated_failure_count(count_tolerated_failures(shard, index, nodes));
  return shard;
}

void add_shards(const ReportIndex& index, ClusterStatus& status) {
  NodesById nodes;
  for (NodeStatus& node : *status.mutable_nodes()) nodes[node.node_id()] = &node;
  std::map<int, uint32_t> counts_by_tolerance;
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    const ShardStatus& shard = *status.add_shards() = describe_shard(shard_index, index, nodes);
    status.set_max_lag_millis(std::max(status.max_lag_millis(), shard.lag_millis()));
    ++counts_by_tolerance[shard.tolerated_failure_count()];
  }
  status.set_tolerated_failure_count(counts_by_tolerance.begin()->first);
  status.set_healthy_shard_count(counts_by_tolerance[1]);
  status.set_degraded_shard_count(counts_by_tolerance[0]);
  status.set_unavailable_shard_count(kShardCount - counts_by_tolerance[1] - counts_by_tolerance[0]);
}

void add_faulty_links(const ReportIndex& index, ClusterStatus& status) {
  std::set<std::pair<uint32_t, uint32_t>> links;
  for (const ShardStatus& shard : status.shards()) {
    for (const uint32_t lower_id : shard.node_ids()) {
      for (const uint32_t higher_id : shard.node_ids()) {
        if (lower_id < higher_id) links.emplace(lower_id, higher_id);
      }
    }
  }
  for (const NodeStatus& server : status.nodes()) {
    if (!server.is_time_server()) continue;
    for (const NodeStatus& node : status.nodes()) {
      if (node.node_id() != server.node_id() && (node.is_time_server() || node.region() == server.region()))
        links.emplace(std::min(server.node_id(), node.node_id()), std::max(server.node_id(), node.node_id()));
    }
  }
  std::set<std::pair<uint32_t, uint32_t>> cut_links;
  for (const NodeStatus& node : status.nodes()) {
    if (node.voting_replica_count() == 0) continue;
    for (const uint32_t coordinator_id : index.list_cut_off_coordinators(node.node_id()))
      cut_links.emplace(std::min(coordinator_id, node.node_id()), std::max(coordinator_id, node.node_id()));
  }
  if (!cut_links.empty()) status.set_tolerated_failure_count(std::min(status.tolerated_failure_count(), 0));
  links.insert(cut_links.begin(), cut_links.end());
  for (const auto& [lower_id, higher_id] : links) {
    if (const double millis = index.get_round_trip_millis(lower_id, higher_id);
        millis >= kSlowRoundTripMillis && index.are_connected(lower_id, higher_id)) {
      SlowLink& link = *status.add_slow_links();
      link.set_lower_node_id(lower_id);
      link.set_higher_node_id(higher_id);
      link.set_round_trip_millis(millis);
    }
    const bool are_running = index.find_report(lower_id) != nullptr && index.find_report(higher_id) != nullptr;
    if (!are_running || (index.are_connected(lower_id, higher_id) && !cut_links.contains({lower_id, higher_id})))
      continue;
    DownLink& link = *status.add_down_links();
    link.set_lower_node_id(lower_id);
    link.set_higher_node_id(higher_id);
    link.set_has_isolated_end(index.is_isolated(lower_id) || index.is_isolated(higher_id));
  }
}

void add_moves(const cluster::ClusterRecord& record, const ReportIndex& index, ClusterStatus& status) {
  const auto is_live = [&index](NodeId node_id) { return index.find_report(to_underlying(node_id)) != nullptr; };
  status.set_running_move_count(cluster::count_running_moves(record));
  status.set_waiting_move_count(cluster::plan_moves(record, is_live).size());
  // The planner leaves out a node that is down, and continues when it returns.
  const std::vector<cluster::PlannedMove> full_plan = cluster::plan_moves(record, [](NodeId /*id*/) { return true; });
  status.set_blocked_move_count(full_plan.size() - std::min<size_t>(full_plan.size(), status.waiting_move_count()));
  std::set<uint32_t> target_ids;
  for (const cluster::ShardPlacement& shard : record.shards())
    target_ids.insert(shard.incoming_ids().begin(), shard.incoming_ids().end());
  for (const cluster::PlannedMove& move : full_plan) target_ids.insert(to_underlying(move.target_id));
  // No move starts beside a replica that is down.
  const bool is_stalled = status.running_move_count() == 0 && status.waiting_move_count() > 0;
  for (const NodeStatus& node : status.nodes()) {
    if (node.state() == kDownState &&
        (target_ids.contains(node.node_id()) || (is_stalled && node.membership() == "active")))
      status.add_awaited_node_ids(node.node_id());
  }
}

// A node that is down reports nothing. Unless it is fenced, it blocks no rollback, which may be what lets it start.
std::string get_rollback_blocker(const UpgradeStatus& upgrade) {
  std::vector<std::string> blockers;
  for (const NodeStatus& node : upgrade.nodes()) {
    if (node.newest_format() == upgrade.newest_format() && !node.is_rollback_possible())
      return "finalization has begun";
    // Release 0.5 orders the holders of a recovered shard differently, and exits if the node has a lost finalization.
    if (node.has_unmerged_copies() || (node.is_fenced() && node.membership() == "active")) {
      blockers.push_back(
          fmt::format("node {} may hold writes that the others lack; start it and run `tidemark recover`, or give it "
                      "up with `tidemark node remove`",
                      node.node_id()));
    }
  }
  return fmt::format("{}", fmt::join(blockers, "; "));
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
                                const std::vector<absl::StatusOr<NodeReport>>& reports, uint32_t finished_move_count) {
  ClusterStatus status;
  status.set_cluster_name(record.cluster_name());
  status.set_cluster_id(fmt::format("{:016x}", record.cluster_id()));
  status.set_record_revision(record.revision());
  status.set_active_format(record.active_format());
  status.set_reporting_node_id(to_underlying(reporting_node_id));
  *status.mutable_regions() = record.region_names();
  status.set_collection_time(static_cast<double>(std::time(nullptr)));

  const ReportIndex index(record, reports);
  add_nodes(record, reports, index, status);
  add_shards(index, status);
  add_faulty_links(index, status);
  status.set_tolerated_failure_count(
      std::min(status.tolerated_failure_count(), count_tolerated_clock_failures(record, index, status)));

  add_moves(record, index, status);
  status.set_finished_move_count(finished_move_count);

  check_node_stops(record, index, status);
  diagnose_cluster(status);
  return status;
}

format::FormatVersion get_required_format(const UpgradeStatus& upgrade) {
  format::FormatVersion format = upgrade.active_format();
  for (const NodeStatus& node : upgrade.nodes()) {
    format = std::max(format, node.is_rollback_possible() ? node.required_format() : node.newest_format());
  }
  return format;
}

UpgradeStatus summarize_upgrade(const ClusterStatus& status, const std::vector<uint32_t>& down_node_ids) {
  UpgradeStatus upgrade;
  *upgrade.mutable_nodes() = status.nodes();
  upgrade.set_active_format(status.active_format());
  upgrade.set_newest_format(status.active_format());
  for (const NodeStatus& node : status.nodes()) {
    upgrade.set_newest_format(std::max(upgrade.newest_format(), node.newest_format()));
  }
  if (upgrade.newest_format() > upgrade.active_format()) {
    upgrade.set_rollback_blocker(get_rollback_blocker(upgrade));
    upgrade.set_is_rollback_possible(upgrade.rollback_blocker().empty());
  }
  upgrade.set_finalize_blocker(get_finalize_blocker(upgrade, down_node_ids));
  upgrade.set_can_finalize(upgrade.newest_format() > upgrade.active_format() && upgrade.finalize_blocker().empty());
  return upgrade;
}

}  // namespace tidemark::server
