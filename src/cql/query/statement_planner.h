#pragma once

#include <absl/status/status.h>

#include <memory>

#include "cql/query/plan.h"
#include "cql/query/query_context.h"
#include "cql/query/work_scheduler.h"

namespace tidemark::cql {

// Keeps the plan of a statement in step with the catalog.
class StatementPlanner {
 public:
  // Null before the first successful update_plan.
  static const std::shared_ptr<const StatementPlan>& get_plan(const Statement& statement) { return statement.plan_; }

  // Whether the statement has a plan for the descriptors that are cached now.
  static bool has_current_plan(QueryContext& context, const Statement& statement);

  // Plans the statement for the cached descriptors, or, if `is_strong`, for the latest. An error always rests on the
  // latest. Fails with kUnprepared if the bind types or keyspaces are no longer those of the first plan.
  static Coroutine<absl::Status> update_plan(QueryContext& context, WorkScheduler& work, Statement& statement,
                                             bool is_strong);

  // Calls WorkScheduler::retain_definition for `table` and its keyspace, unless they are small.
  static absl::Status retain_table(WorkScheduler& work, const PlannedTable& table);

 private:
  // Completes `plan`, whose tables are set. Reads only the constant parts of `statement`, so a worker may call it.
  static absl::Status build_plan(const Statement& statement, StatementPlan& plan);
  static absl::Status check_keyspaces(const Statement& statement, const StatementPlan& plan);
  static absl::Status install_plan(Statement& statement, std::shared_ptr<StatementPlan> plan);
};

}  // namespace tidemark::cql
