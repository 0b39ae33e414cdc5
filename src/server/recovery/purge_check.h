// Keeps a merge from restoring the cells whose tombstones one of its copies has purged.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "server/recovery/catalog_plan.h"

namespace tidemark::server {

// Calls run_purge_check_step on the node of `step.copy()`.
using PurgeCheckCaller = absl::FunctionRef<absl::StatusOr<PurgeCheckStep>(const PurgeCheckStep& step)>;

// Runs the purge checks of `plans`, and deletes the cells that they prove deleted. Idempotent. If a copy lacks a cell
// that it may never have received, returns FailedPrecondition and changes nothing, unless `accepts_undeleted_rows`.
absl::Status run_purge_checks(const std::vector<replication::proto::RecoveryPlan>& plans,
                              const CatalogPlan& catalog_plan, bool accepts_undeleted_rows, PurgeCheckCaller call_node);

}  // namespace tidemark::server
