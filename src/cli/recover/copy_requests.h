// The requests with which `tidemark recover` prepares and applies the plans of shards.
#pragma once

#include <set>
#include <vector>

#include "cli/recover/cluster_survey.h"
#include "server/recovery/cluster_plan.h"

namespace tidemark::cli {

using ShardPlans = std::vector<replication::proto::RecoveryPlan>;

// Returns the catalogs of all copies, by node id.
absl::StatusOr<std::map<uint32_t, server::CopyCatalogs>> fetch_catalogs(const ClusterSurvey& survey);

// Whether the plan continues a shard that may lack acknowledged writes.
bool forks_history(const replication::proto::RecoveryPlan& plan);

// Reads every record of the node's copies in `tasks`. Returns the unreadable shards.
absl::StatusOr<std::set<uint32_t>> scan_node_copies(const ClusterSurvey& survey, uint32_t node_id,
                                                    server::CopyTasks tasks);

// Reads every record of each copy that its plan merges, or that would be the only one after its plan's deletion.
// Returns the unreadable shards.
absl::StatusOr<std::set<uint32_t>> scan_critical_copies(const ClusterSurvey& survey, const ShardPlans& plans);

// Returns the shards with a copy that has changed since its report.
absl::StatusOr<std::set<uint32_t>> send_plans(const ClusterSurvey& survey, const ShardPlans& plans);

}  // namespace tidemark::cli
