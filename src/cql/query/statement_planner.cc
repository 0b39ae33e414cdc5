#include "cql/query/statement_planner.h"

#include <algorithm>

#include "base/status_macros.h"
#include "catalog/catalog.h"
#include "catalog/missing_table.h"
#include "catalog/restore_mark.h"
#include "cql/error.h"
#include "cql/query/counter_rules.h"
#include "cql/query/limits.h"
#include "cql/query/outcome_error.h"

namespace tidemark::cql {
namespace {

// The descriptor loads of one update_plan call.
struct TableLoads {
  std::shared_ptr<StatementPlan> plan = std::make_shared<StatementPlan>();
  CallbackGroup group;
  absl::Status status;
  bool has_same_keyspaces = true;  // Every load found the keyspace id of its TableAccess.
};

absl::Status make_stale_error() {
  return make_error(ErrorCode::kUnprepared, "The schema has changed since the statement was prepared");
}

absl::Status convert_load_error(const absl::Status& error) {
  if (!absl::IsUnavailable(error) && !absl::IsDeadlineExceeded(error)) return error;
  return make_unavailable_error(Consistency::kQuorum, std::string(error.message()));
}

absl::Status check_counter_store(const TableSchema& schema) {
  if (!schema.has_wrong_counter_store) return absl::OkStatus();
  return make_invalid_error(
      "table {0}.{1} was restored through release 0.5, and its store cannot sum counters. After the upgrade of all "
      "nodes, "
      "`tidemark backup --keyspace {0}` sums them: restore that backup with --table {1} --as OTHER, TRUNCATE this "
      "table, "
      "and add the restored values to it",
      schema.keyspace, schema.name);
}

void load_table(QueryContext& context, WorkScheduler& work, const TableAccess& access, size_t index,
                catalog::Freshness freshness, TableLoads& loads) {
  const QualifiedName& name = access.table;
  if (const auto keyspace = context.virtual_tables.find(name.keyspace); keyspace != context.virtual_tables.end()) {
    const auto table = keyspace->second.find(name.name);
    if (table != keyspace->second.end()) {
      loads.plan->tables[index].schema = table->second;
    } else {
      loads.status.Update(make_invalid_error("table {} does not exist in keyspace {}", name.name, name.keyspace));
    }
    return;
  }
  context.catalog.load_table(
      name.keyspace, name.name, freshness,
      loads.group.make_callback([&context, &work, &loads, index,
                                 keyspace_id = access.keyspace_id](absl::StatusOr<catalog::TablePointer> table) {
        loads.has_same_keyspaces &= table.ok() ? (*table)->keyspace->descriptor.keyspace_id() == keyspace_id
                                               : catalog::has_keyspace_id(table.status(), keyspace_id);
        if (table.ok() && loads.status.ok()) {
          auto schema = std::static_pointer_cast<const TableSchema>((*table)->compiled_schema);
          loads.plan->tables[index] = {std::move(schema), *table};
          loads.status = StatementPlanner::retain_table(work, loads.plan->tables[index]);
          if (!loads.status.ok()) loads.plan->tables[index] = {};
          context.planned_schemas.add_descriptor(table->get(), (*table)->size_bytes);
          context.planned_schemas.add_descriptor((*table)->keyspace.get(), (*table)->keyspace->size_bytes);
        }
        loads.status.Update(convert_load_error(table.status()));
      }));
}

TermCompiler make_compiler(StatementPlan& plan, size_t table_index) {
  const PlannedTable& table = plan.tables[table_index];
  return {*table.schema, table.cached_table ? &table.cached_table->keyspace->descriptor : nullptr, plan.bind_columns,
          plan.size};
}

// A keyspace is loading from its creation on, so a cached descriptor that permits writes is never too old for this.
absl::Status check_writable(const PlannedTable& table) {
  if (!table.cached_table ||
      get_restore_mark(table.cached_table->keyspace->descriptor.options()).phase != catalog::RestorePhase::kLoading) {
    return absl::OkStatus();
  }
  return make_unavailable_error(
      Consistency::kQuorum,
      fmt::format("Keyspace {} takes no writes until its restore is complete", table.schema->keyspace));
}

bool have_same_columns(const std::vector<ColumnSpecification>& left, const std::vector<ColumnSpecification>& right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(), [](const auto& first, const auto& second) {
    return first.name == second.name && is_same_type(*first.type, *second.type);
  });
}

}  // namespace

bool StatementPlanner::has_current_plan(QueryContext& context, const Statement& statement) {
  return statement.plan_ &&
         std::all_of(statement.plan_->tables.begin(), statement.plan_->tables.end(), [&](const PlannedTable& table) {
           if (!table.cached_table) return true;
           const catalog::TablePointer* cached = context.catalog.find_table(table.schema->keyspace, table.schema->name);
           return cached != nullptr && *cached == table.cached_table;
         });
}

absl::Status StatementPlanner::retain_table(WorkScheduler& work, const PlannedTable& table) {
  // About the size of an execution's other state.
  constexpr size_t kUncountedBytes = size_t{4} << 10;
  if (!table.cached_table) return absl::OkStatus();
  if (table.schema->size_bytes > kUncountedBytes) {
    TIDEMARK_RETURN_IF_ERROR(work.retain_definition(table.schema, table.schema->size_bytes));
  }
  // The descriptor, and the resolved user types.
  const size_t keyspace_bytes = 2 * table.cached_table->keyspace->size_bytes;
  return keyspace_bytes > kUncountedBytes ? work.retain_definition(table.cached_table->keyspace, keyspace_bytes)
                                          : absl::OkStatus();
}

Coroutine<absl::Status> StatementPlanner::update_plan(QueryContext& context, WorkScheduler& work, Statement& statement,
                                                      bool is_strong) {
  const std::vector<TableAccess>& accesses = statement.accesses_;
  const catalog::Freshness freshness = is_strong               ? catalog::Freshness::kStrong
                                       : statement.is_select() ? catalog::Freshness::kReadable
                                                               : catalog::Freshness::kCached;
  TableLoads loads;
  loads.plan->tables.resize(accesses.size());
  for (size_t index = 0; index < accesses.size(); ++index)
    load_table(context, work, accesses[index], index, freshness, loads);
  co_await loads.group.wait_for_all();
  // The name may now belong to a keyspace on which the role has no permission. Compiling again checks that first.
  if (absl::IsNotFound(loads.status) && !loads.has_same_keyspaces && statement.prepared_plan_ &&
      work.get_role_revision().object_id != 0) {
    co_return make_stale_error();
  }
  TIDEMARK_CO_RETURN_IF_ERROR(loads.status);
  co_await work.run_computation(statement.syntax_->text_bytes > kMaxLoopTextBytes,
                                [&] { loads.status = build_plan(statement, *loads.plan); });
  absl::Status status = check_keyspaces(statement, *loads.plan);
  status.Update(loads.status);
  for (const PlannedTable& table : loads.plan->tables) status.Update(check_counter_store(*table.schema));
  if (status.ok()) status = install_plan(statement, std::move(loads.plan));
  if (status.ok() || is_strong) co_return status;
  loads.plan.reset();
  co_return co_await update_plan(context, work, statement, /*is_strong=*/true);
}

absl::Status StatementPlanner::build_plan(const Statement& statement, StatementPlan& plan) {
  const StatementSyntax& syntax = *statement.syntax_;
  plan.is_batch = syntax.is_batch;
  plan.is_logged = syntax.is_logged;
  plan.bind_columns.resize(syntax.marker_count);
  if (syntax.select) {
    TermCompiler compiler = make_compiler(plan, 0);
    TIDEMARK_ASSIGN_OR_RETURN(plan.select, plan_select(*syntax.select, compiler, plan.result_columns));
    for (const ColumnSpecification& column : plan.result_columns) {
      TIDEMARK_RETURN_IF_ERROR(plan.size.add_type(*column.type, column.name));
    }
    append_rows_metadata(plan.result_metadata, plan.result_columns, {}, false);
  }
  CounterBatchCheck batch_check(syntax.is_counter_batch ? BatchKind::kCounter
                                : syntax.is_logged      ? BatchKind::kLogged
                                                        : BatchKind::kUnlogged);
  for (const WriteSyntax& write : syntax.writes) {
    const size_t table_index = statement.find_access(write.table);
    TIDEMARK_RETURN_IF_ERROR(check_writable(plan.tables[table_index]));
    TermCompiler compiler = make_compiler(plan, table_index);
    TIDEMARK_ASSIGN_OR_RETURN(plan.writes.emplace_back(), plan_write(write, compiler));
    TIDEMARK_RETURN_IF_ERROR(batch_check.check_write(plan.writes.back()));
  }
  return absl::OkStatus();
}

absl::Status StatementPlanner::check_keyspaces(const Statement& statement, const StatementPlan& plan) {
  for (size_t index = 0; index < plan.tables.size() && statement.prepared_plan_; ++index) {
    if (plan.tables[index].schema->keyspace_id != statement.accesses_[index].keyspace_id) return make_stale_error();
  }
  return absl::OkStatus();
}

absl::Status StatementPlanner::install_plan(Statement& statement, std::shared_ptr<StatementPlan> plan) {
  if (statement.prepared_plan_) {
    if (!have_same_columns(plan->bind_columns, statement.get_bind_columns())) return make_stale_error();
    plan->has_new_result_columns = !have_same_columns(plan->result_columns, statement.get_result_columns());
  } else {
    statement.prepared_plan_ = plan;
  }
  for (size_t index = 0; index < plan->tables.size(); ++index) {
    statement.accesses_[index].keyspace_id = plan->tables[index].schema->keyspace_id;
    statement.accesses_[index].table_id = plan->tables[index].schema->store_name.table_id;
    statement.accesses_[index].uses_type_ids = plan->tables[index].schema->uses_type_ids;
  }
  statement.plan_ = std::move(plan);
  return absl::OkStatus();
}

}  // namespace tidemark::cql
