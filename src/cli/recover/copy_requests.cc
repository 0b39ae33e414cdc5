#include "cli/recover/copy_requests.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "server/admin/json.h"
#include "server/recovery/purge_check.h"

namespace tidemark::cli {
namespace {

constexpr uint32_t kShardsPerCatalogRequest = 16;
constexpr size_t kMaxPlanRequestBytes = size_t{16} << 20;

// Repeats the request until no task remains. Returns the shards that the node found unreadable.
absl::StatusOr<std::set<uint32_t>> run_copy_tasks(const ClusterSurvey& survey, uint32_t node_id,
                                                  const std::string& path, server::CopyTasks tasks) {
  std::set<uint32_t> unreadable_ids;
  while (!tasks.tasks().empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto replies, survey.post_to_members({node_id}, path, server::encode_json(tasks)));
    TIDEMARK_ASSIGN_OR_RETURN(tasks, server::decode_json<server::CopyTasks>(replies.front()));
    unreadable_ids.insert(tasks.unreadable_shard_ids().begin(), tasks.unreadable_shard_ids().end());
  }
  return unreadable_ids;
}

}  // namespace

bool merges_copies(const ShardPlans& plans) {
  return absl::c_any_of(plans, [](const auto& plan) { return plan.fork_count() != 0; });
}

absl::StatusOr<server::CatalogPlan> survey_catalog(const ClusterSurvey& survey, ShardPlans& plans) {
  if (!merges_copies(plans)) return server::CatalogPlan();
  const std::vector<uint32_t> node_ids = survey.list_running_nodes();
  std::map<uint32_t, server::CopyCatalogs> catalogs;
  for (uint32_t first_id = 0; first_id < kShardCount; first_id += kShardsPerCatalogRequest) {
    server::CopyCatalogRequest request;
    for (uint32_t shard_id = first_id; shard_id < first_id + kShardsPerCatalogRequest; ++shard_id) {
      request.add_shard_ids(shard_id);
      request.add_register_shard_ids(shard_id);
    }
    TIDEMARK_ASSIGN_OR_RETURN(const auto replies,
                              survey.post_to_members(node_ids, "/v1/node/copy-catalogs", server::encode_json(request)));
    for (size_t index = 0; index < node_ids.size(); ++index) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto reply, server::decode_json<server::CopyCatalogs>(replies[index]));
      catalogs[node_ids[index]].MergeFrom(reply);
    }
  }
  return server::plan_catalog_recovery(plans, catalogs, survey.record.active_format());
}

std::string describe_conflicts(const server::CatalogPlan& plan) {
  if (plan.conflicts.empty()) return {};
  return fmt::format(
      "\nThe copies cannot be merged, and all of them are kept:\n- {}\nUnless a line names a remedy, back up and drop "
      "its object, or add --discard-conflicts.",
      fmt::join(plan.conflicts, "\n- "));
}

absl::Status prepare_catalog(const ClusterSurvey& survey, ShardPlans& plans) {
  const ShardPlans original_plans = plans;
  TIDEMARK_ASSIGN_OR_RETURN(const server::CatalogPlan plan, survey_catalog(survey, plans));
  const absl::Status change_error = absl::AbortedError("the schema has changed meanwhile; run the command again");
  TIDEMARK_RETURN_IF_ERROR(plan.conflicts.empty() ? absl::OkStatus() : change_error);
  if (plan.rewrites.empty()) return absl::OkStatus();
  for (const auto& [node_id, tasks] : plan.rewrites) {
    TIDEMARK_RETURN_IF_ERROR(run_copy_tasks(survey, node_id, "/v1/node/rewrite-copies", tasks).status());
  }
  // Statements may have changed descriptors during the rewrite.
  plans = original_plans;
  TIDEMARK_ASSIGN_OR_RETURN(const server::CatalogPlan later_plan, survey_catalog(survey, plans));
  return later_plan.conflicts.empty() ? absl::OkStatus() : change_error;
}

absl::Status check_purges(const ClusterSurvey& survey, ShardPlans plans, bool accepts_undeleted_rows) {
  if (absl::c_all_of(plans,
                     [](const auto& plan) { return plan.purge_checks().empty() && plan.returning_node_ids().empty(); }))
    return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const server::CatalogPlan catalog_plan, survey_catalog(survey, plans));
  const auto call_node = [&](const server::PurgeCheckStep& step) -> absl::StatusOr<server::PurgeCheckStep> {
    TIDEMARK_ASSIGN_OR_RETURN(
        const auto replies,
        survey.post_to_members({step.copy().node_id()}, "/v1/node/check-purges", server::encode_json(step)));
    return server::decode_json<server::PurgeCheckStep>(replies.front());
  };
  return server::run_purge_checks(plans, catalog_plan, accepts_undeleted_rows, call_node);
}

absl::StatusOr<std::set<uint32_t>> scan_last_copies(const ClusterSurvey& survey, const ShardPlans& plans) {
  std::map<uint32_t, server::CopyTasks> tasks_by_node;
  for (const auto& plan : plans) {
    if (plan.kept_node_ids_size() != 1 || plan.discarded_node_ids().empty() || plan.accepts_damage()) continue;
    tasks_by_node[plan.kept_node_ids(0)].add_tasks()->set_shard_id(plan.shard_id());
  }
  std::set<uint32_t> unreadable_ids;
  for (const auto& [node_id, tasks] : tasks_by_node) {
    TIDEMARK_ASSIGN_OR_RETURN(std::set<uint32_t> shard_ids,
                              run_copy_tasks(survey, node_id, "/v1/node/scan-copies", tasks));
    unreadable_ids.merge(shard_ids);
  }
  return unreadable_ids;
}

absl::StatusOr<std::set<uint32_t>> send_plans(const ClusterSurvey& survey, const ShardPlans& plans) {
  std::set<uint32_t> changed_ids;
  // The last request has no plan. It clears what a node has cached from a replica that had yet to receive its plan.
  for (auto next_plan = plans.begin();;) {
    server::RecoveryPlans request;
    for (size_t size_bytes = 0; next_plan != plans.end() && size_bytes < kMaxPlanRequestBytes; ++next_plan) {
      size_bytes += (*request.add_plans() = *next_plan).ByteSizeLong();
    }
    TIDEMARK_ASSIGN_OR_RETURN(
        const auto replies,
        survey.post_to_members(survey.list_running_nodes(), "/v1/node/recover-copies", server::encode_json(request)));
    for (const std::string& reply : replies) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto reports, server::decode_json<server::CopyReports>(reply));
      changed_ids.insert(reports.changed_shard_ids().begin(), reports.changed_shard_ids().end());
    }
    if (request.plans().empty()) return changed_ids;
  }
}

}  // namespace tidemark::cli
