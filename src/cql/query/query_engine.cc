#include "cql/query/query_engine.h"

#include <absl/container/flat_hash_map.h>

#include "cql/error.h"
#include "cql/query/execution.h"
#include "cql/query/statement_planner.h"

namespace tidemark::cql {
namespace {

ResultCoroutine return_error(absl::Status error) { co_return error; }

}  // namespace

absl::Status order_named_values(const Statement& statement, const QueryOptions& options, std::vector<Value>& values) {
  absl::flat_hash_map<std::string_view, Value> values_by_name;
  for (size_t index = 0; index < options.values.size(); ++index) {
    values_by_name[options.value_names[index]] = options.values[index];
  }
  size_t size_bytes = 0;
  for (const ColumnSpecification& column : statement.get_bind_columns()) {
    const auto found = values_by_name.find(column.name);
    if (found == values_by_name.end()) return make_invalid_error("No value is bound to the name {}", column.name);
    size_bytes += values.emplace_back(found->second).bytes.size();
  }
  if (size_bytes > kMaxStatementBytes)
    return make_invalid_error("The bound values exceed {} bytes", kMaxStatementBytes);
  return absl::OkStatus();
}

QueryEngine::QueryEngine(Scheduler& scheduler, coordination::Database& database, catalog::TableLookup& catalog,
                         NodeMemory& memory)
    : context_(new QueryContext{scheduler, database, catalog, memory}) {}

QueryEngine::~QueryEngine() = default;

const StatementLimits& QueryEngine::get_limits() const { return context_->memory.limits; }

size_t QueryEngine::get_planned_schema_bytes() const { return context_->planned_schemas.get_size_bytes(); }

void QueryEngine::reset_planned_schemas() { context_->planned_schemas = {}; }

void QueryEngine::register_virtual_table(std::shared_ptr<const TableSchema> table) {
  auto& slot = context_->virtual_tables[table->keyspace][table->name];
  slot = std::move(table);
}

Coroutine<absl::Status> QueryEngine::prepare_statement(WorkScheduler& work, Statement& statement) {
  if (StatementPlanner::has_current_plan(*context_, statement)) co_return absl::OkStatus();
  co_return co_await StatementPlanner::update_plan(*context_, work, statement, /*is_strong=*/false);
}

ResultCoroutine QueryEngine::execute_statement(WorkScheduler& work, std::shared_ptr<Statement> statement,
                                               const QueryOptions& options) {
  BatchEntry entry{std::move(statement), options.values};
  std::vector<Value> named_values;
  if (!options.value_names.empty()) {
    if (absl::Status status = order_named_values(*entry.statement, options, named_values); !status.ok())
      return return_error(std::move(status));
    entry.values = named_values;
  }
  const StatementPlan& plan = *StatementPlanner::get_plan(*entry.statement);
  std::unique_ptr<Execution> execution;
  if (entry.statement->is_conditional()) {
    execution = create_conditional_execution(*context_, work, options.consistency, plan.is_batch);
  } else if (plan.select) {
    execution = create_select_execution(*context_, work, options);
  } else {
    execution = create_write_execution(*context_, work, options.consistency, plan.is_logged);
  }
  return Execution::execute_entries(std::move(execution), absl::MakeSpan(&entry, 1));
}

bool QueryEngine::try_send_write(WorkScheduler& work, const std::shared_ptr<Statement>& statement,
                                 const QueryOptions& options, WriteHandoff hand_off) {
  const StatementPlan& plan = *StatementPlanner::get_plan(*statement);
  if (plan.select || plan.is_batch || statement->is_conditional() || !options.value_names.empty()) return false;
  return try_send_single_write(*context_, work, options.consistency, {statement, options.values}, hand_off);
}

ResultCoroutine QueryEngine::resume_write(WorkScheduler& work, std::shared_ptr<Statement> statement,
                                          const QueryOptions& options, SentWrite sent,
                                          const replication::WriteResult& result) {
  return resume_single_write(*context_, work, options.consistency, {std::move(statement), options.values},
                             std::move(sent), result);
}

ResultCoroutine QueryEngine::execute_batch(WorkScheduler& work, BatchKind kind, std::vector<BatchEntry> entries,
                                           Consistency consistency) {
  for (const BatchEntry& entry : entries) {
    const StatementPlan& plan = *StatementPlanner::get_plan(*entry.statement);
    if (plan.select || plan.is_batch)
      return return_error(
          make_invalid_error("Invalid statement in batch: only UPDATE, INSERT and DELETE statements are allowed."));
  }
  std::unique_ptr<Execution> execution =
      std::ranges::any_of(entries, [](const BatchEntry& entry) { return entry.statement->is_conditional(); })
          ? create_conditional_execution(*context_, work, consistency, /*is_batch=*/true)
          : create_write_execution(*context_, work, consistency, kind == BatchKind::kLogged);
  return Execution::execute_entries(std::move(execution), absl::MakeSpan(entries), kind);
}

}  // namespace tidemark::cql
