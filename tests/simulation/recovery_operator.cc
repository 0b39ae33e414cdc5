#include "simulation/recovery_operator.h"

#include "base/status_macros.h"
#include "server/recovery/catalog_plan.h"
#include "server/recovery/copy_access.h"
#include "server/recovery/purge_check.h"

namespace tidemark::simulation {

using replication::proto::CopyReport;
using replication::proto::RecoveryPlan;

namespace {

server::CopyAccess get_copy_access(Simulator& simulator, const Node& node) {
  return {*node.get_boot()->host, node.get_boot()->lifecycle->get_store(), [&simulator](Callback<Task> operation) {
            const auto is_done = std::make_shared<bool>(false);
            operation([is_done] { *is_done = true; });
            if (!simulator.run_until([&] { return *is_done; }, std::chrono::seconds(30)))
              throw Violation("a store does not answer");
          }};
}

}  // namespace

std::vector<CopyReport> collect_reports(const Cluster& cluster, ShardId shard_id) {
  std::vector<CopyReport> reports;
  for (const auto& node : cluster.nodes) {
    if (!node->is_responsive()) continue;
    for (const CopyReport& report : node->get_boot()->host->get_copy_reports()) {
      if (report.shard_id() == to_underlying(shard_id)) reports.push_back(report);
    }
  }
  return reports;
}

std::optional<RecoveryPlan> plan_recovery(const Cluster& cluster, ShardId shard_id,
                                          replication::ConflictPolicy policy) {
  return replication::plan_recovery(shard_id, cluster.assignments.at(shard_id), collect_reports(cluster, shard_id),
                                    policy);
}

absl::Status check_purges(Cluster& cluster, const RecoveryPlan& plan) {
  const auto call_node = [&](server::PurgeCheckStep step) -> absl::StatusOr<server::PurgeCheckStep> {
    const Node& node = cluster.get_node(NodeId{step.copy().node_id()});
    if (!node.is_responsive()) return absl::UnavailableError("the node is down");
    cluster.simulator.record_event("purge check: " + server::PurgeCheckStep::Action_Name(step.action()));
    TIDEMARK_RETURN_IF_ERROR(run_purge_check_step(get_copy_access(cluster.simulator, node), step));
    return step;
  };
  return server::run_purge_checks({plan}, {}, /*accepts_undeleted_rows=*/true, call_node);
}

void apply_plan(Cluster& cluster, const RecoveryPlan& plan, double loss_probability) {
  cluster.simulator.record_event(
      fmt::format("recover from {} copies{}", plan.kept_node_ids_size(), plan.fork_count() != 0 ? " with a merge" : ""),
      plan.ShortDebugString());
  for (const auto& node : cluster.nodes) {
    if (!node->is_responsive() || cluster.simulator.draw_chance(loss_probability)) continue;
    if (!node->get_boot()->host->recover_replica(plan).ok()) cluster.simulator.record_event("recover refused");
  }
}

std::set<std::string> recover_with_catalog(Cluster& cluster, double loss_probability) {
  std::map<uint32_t, server::CopyCatalogs> catalogs;
  std::vector<RecoveryPlan> plans;
  for (const auto& [shard_id, assignment] : cluster.assignments) {
    if (auto plan = plan_recovery(cluster, shard_id)) plans.push_back(*std::move(plan));
    for (const CopyReport& report : collect_reports(cluster, shard_id)) {
      const uint32_t node_id = report.holder().node_id();
      const server::CopyAccess access = get_copy_access(cluster.simulator, cluster.get_node(NodeId{node_id}));
      *catalogs[node_id].add_catalogs() = read_copy_catalog(access, shard_id, /*includes_registers=*/true).value();
    }
  }
  server::CatalogPlan catalog_plan = server::plan_catalog_recovery(plans, catalogs, format::kNewestFormat);
  if (!catalog_plan.conflicts.empty()) {
    cluster.simulator.record_event("recover finds a conflict");
    return catalog_plan.conflicts;
  }
  for (auto& [node_id, tasks] : catalog_plan.rewrites) {
    cluster.simulator.record_event("recover rewrites copies", tasks.ShortDebugString());
    const absl::Status status = rewrite_copies(get_copy_access(cluster.simulator, cluster.get_node(NodeId{node_id})),
                                               tasks, [] { return false; });
    if (!status.ok()) throw Violation("node {} cannot rewrite its copies: {}", node_id, status.ToString());
  }
  for (const RecoveryPlan& plan : plans) apply_plan(cluster, plan, loss_probability);
  return {};
}

}  // namespace tidemark::simulation
