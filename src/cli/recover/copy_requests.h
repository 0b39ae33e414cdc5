// The requests with which `tidemark recover` prepares and applies the plans of shards.
#pragma once

#include <set>
#include <vector>

#include "cli/recover/cluster_survey.h"
#include "server/recovery/catalog_plan.h"

namespace tidemark::cli {

using ShardPlans = std::vector<replication::proto::RecoveryPlan>;

// Whether one of the plans may end or merge a history of descriptors.
bool merges_copies(const ShardPlans& plans);

// Reads the catalog from all copies, and sets the mutations of `plans`. Changes nothing in the cluster.
absl::StatusOr<server::CatalogPlan> survey_catalog(const ClusterSurvey& survey, ShardPlans& plans);

// Returns an empty string if `plan` has no conflict, and otherwise lines that each start with a newline.
std::string describe_conflicts(const server::CatalogPlan& plan);

// As survey_catalog, and rewrites the returning copies. Fails on a conflict.
absl::Status prepare_catalog(const ClusterSurvey& survey, ShardPlans& plans);

// See server::run_purge_checks.
absl::Status check_purges(const ClusterSurvey& survey, ShardPlans plans, bool accepts_undeleted_rows);

// Reads every record of each copy that would be the only one after its plan's deletion. Returns the unreadable shards.
absl::StatusOr<std::set<uint32_t>> scan_last_copies(const ClusterSurvey& survey, const ShardPlans& plans);

// Returns the shards with a copy that has changed since its report.
absl::StatusOr<std::set<uint32_t>> send_plans(const ClusterSurvey& survey, const ShardPlans& plans);

}  // namespace tidemark::cli
