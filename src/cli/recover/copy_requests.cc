#include "cli/recover/copy_requests.h"

#include <absl/algorithm/container.h>

#include "cluster/record_register.h"
#include "cluster/record_shard.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

using replication::proto::RecoveryPlan;

constexpr uint32_t kShardsPerCatalogRequest = 16;
constexpr size_t kMaxPlanRequestBytes = size_t{16} << 20;

// The lost writes may include a finalization, and a node that returns with it would stop the previous release.
absl::Status end_rollback(const ClusterSurvey& survey) {
  if (survey.record.active_format() >= format::kNewestFormat) return absl::OkStatus();
  server::RequireFormatRequest request;
  request.set_format(format::kNewestFormat);
  return survey.post_to_members(survey.list_running_nodes(), "/v1/node/require-format", server::encode_json(request))
      .status();
}

// Returns the record under a revision above any that an absent node holds, or an empty string if it needs none. The
// first decision after the recovery has a higher one still.
std::string make_superseding_record(cluster::ClusterRecord record, const ShardPlans& plans) {
  const auto plan = std::ranges::find(plans, to_underlying(cluster::get_record_shard()), &RecoveryPlan::shard_id);
  if (plan == plans.end() || plan->has_quorum() || plan->fork_count() == 0) return {};
  const uint64_t revision = cluster::get_min_record_revision(plan->recovery().generation()) - 1;
  if (revision <= record.revision()) return {};
  record.set_revision(revision);
  return record.SerializeAsString();
}

// Adds the reply `body` of `node_id` to `catalogs`, and fetches the shards that it leaves out.
absl::Status add_catalog_pages(const ClusterSurvey& survey, uint32_t node_id, std::string body,
                               server::CopyCatalogs& catalogs) {
  while (true) {
    TIDEMARK_ASSIGN_OR_RETURN(auto page, server::decode_json<server::CopyCatalogs>(body));
    server::CopyCatalogRequest request;
    request.mutable_shard_ids()->Swap(page.mutable_remaining_shard_ids());
    catalogs.MergeFrom(page);
    if (request.shard_ids().empty()) return absl::OkStatus();
    TIDEMARK_ASSIGN_OR_RETURN(
        auto replies, survey.post_to_members({node_id}, "/v1/node/copy-catalogs", server::encode_json(request)));
    body = std::move(replies.front());
  }
}

}  // namespace

absl::StatusOr<std::map<uint32_t, server::CopyCatalogs>> fetch_catalogs(const ClusterSurvey& survey) {
  const std::vector<uint32_t> node_ids = survey.list_running_nodes();
  std::map<uint32_t, server::CopyCatalogs> catalogs;
  // No plan is applied beside release 0.5, whose replies have another layout.
  if (!survey.list_old_release_nodes().empty()) return catalogs;
  for (uint32_t first_id = 0; first_id < kShardCount; first_id += kShardsPerCatalogRequest) {
    server::CopyCatalogRequest request;
    for (uint32_t shard_id = first_id; shard_id < first_id + kShardsPerCatalogRequest; ++shard_id)
      request.add_shard_ids(shard_id);
    TIDEMARK_ASSIGN_OR_RETURN(const auto replies,
                              survey.post_to_members(node_ids, "/v1/node/copy-catalogs", server::encode_json(request)));
    for (size_t index = 0; index < node_ids.size(); ++index) {
      TIDEMARK_RETURN_IF_ERROR(add_catalog_pages(survey, node_ids[index], replies[index], catalogs[node_ids[index]]));
    }
  }
  return catalogs;
}

bool forks_history(const RecoveryPlan& plan) { return plan.may_lack_writes() && !plan.holders().empty(); }

absl::StatusOr<std::set<uint32_t>> scan_node_copies(const ClusterSurvey& survey, uint32_t node_id,
                                                    server::CopyTasks tasks) {
  std::set<uint32_t> unreadable_ids;
  while (!tasks.tasks().empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto replies,
                              survey.post_to_members({node_id}, "/v1/node/scan-copies", server::encode_json(tasks)));
    TIDEMARK_ASSIGN_OR_RETURN(tasks, server::decode_json<server::CopyTasks>(replies.front()));
    unreadable_ids.insert(tasks.unreadable_shard_ids().begin(), tasks.unreadable_shard_ids().end());
  }
  return unreadable_ids;
}

absl::StatusOr<std::set<uint32_t>> scan_critical_copies(const ClusterSurvey& survey, const ShardPlans& plans) {
  std::map<uint32_t, server::CopyTasks> tasks_by_node;
  for (const RecoveryPlan& plan : plans) {
    const bool has_last_copy =
        plan.kept_node_ids_size() == 1 && !plan.discarded_node_ids().empty() && !plan.accepts_damage();
    for (const uint32_t node_id : has_last_copy ? plan.kept_node_ids() : plan.merged_node_ids())
      tasks_by_node[node_id].add_tasks()->set_shard_id(plan.shard_id());
  }
  std::set<uint32_t> unreadable_ids;
  for (auto& [node_id, tasks] : tasks_by_node) {
    TIDEMARK_ASSIGN_OR_RETURN(std::set<uint32_t> shard_ids, scan_node_copies(survey, node_id, std::move(tasks)));
    unreadable_ids.merge(shard_ids);
  }
  return unreadable_ids;
}

absl::StatusOr<std::set<uint32_t>> send_plans(const ClusterSurvey& survey, const ShardPlans& plans) {
  if (absl::c_any_of(plans, forks_history)) TIDEMARK_RETURN_IF_ERROR(end_rollback(survey));
  std::set<uint32_t> changed_ids;
  // The last request has no plan. It clears what a node has cached from a replica that had yet to receive its plan.
  for (auto next_plan = plans.begin();;) {
    server::RecoveryPlans request;
    request.set_newest_format(format::kNewestFormat);
    if (next_plan == plans.end() && !changed_ids.contains(to_underlying(cluster::get_record_shard())))
      request.set_record(make_superseding_record(survey.record, plans));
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
