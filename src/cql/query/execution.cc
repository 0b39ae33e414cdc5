#include "cql/query/execution.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/cached_descriptors.h"
#include "catalog/catalog.h"
#include "cql/error.h"
#include "cql/query/counter_rules.h"
#include "cql/query/outcome_error.h"
#include "cql/query/statement_planner.h"

namespace tidemark::cql {
namespace {

// Each change in a series can fence a request once. On a WAN, a write reaches its age limit before this count.
constexpr int kMaxRefreshCount = 32;
// A larger batch is freed on a worker thread, since each of its entries may own a syntax tree and a plan.
constexpr size_t kMaxLoopStatementCount = 1024;
// Each wait is one step longer than the previous one, because every request of a node without a clock repeats them all.
// Together they last about a second.
constexpr int kMaxClockWaitCount = 14;
constexpr auto kClockWaitStep = std::chrono::milliseconds(10);

}  // namespace

ResultCoroutine Execution::execute_entries(std::unique_ptr<Execution> execution, absl::Span<BatchEntry> entries,
                                           std::optional<BatchKind> batch_kind) {
  Execution& started = *execution;
  started.batch_kind_ = batch_kind;
  return started.run_attempts(std::move(execution), started.copy_entries(entries));
}

ResultCoroutine Execution::run_attempts([[maybe_unused]] std::unique_ptr<Execution> self, absl::Status status) {
  const auto has_current_plan = [this](const BoundStatement& bound) {
    return StatementPlanner::has_current_plan(context_, *bound.statement);
  };
  if (status.ok() && !std::ranges::all_of(statements_, has_current_plan))
    status = co_await update_plans(/*is_strong=*/false);
  if (status.ok()) status = bind_plans();
  absl::StatusOr<QueryResult> result;
  while (true) {
    if (status.ok()) {
      result = co_await run_attempt();
      status = result.status();
    }
    if (!restart_) break;
    const Restart restart = *std::exchange(restart_, std::nullopt);
    status = co_await prepare_restart(restart);
  }
  if (!status.ok()) result = finish_failure(std::move(status));
  if (statements_.size() > kMaxLoopStatementCount)
    co_await work_.run_computation(/*needs_worker=*/true, [&] { statements_.clear(); });
  co_return result;
}

bool Execution::try_borrow_entry(BatchEntry entry) {
  if (entry.values.size() != entry.statement->get_bind_columns().size() ||
      !StatementPlanner::has_current_plan(context_, *entry.statement)) {
    return false;
  }
  BoundStatement& bound = statements_.emplace_back();
  bound.statement = std::move(entry.statement);
  bound.values.assign(entry.values.begin(), entry.values.end());
  return bind_plans().ok();
}

absl::Status Execution::copy_entries(absl::Span<BatchEntry> entries) {
  size_t size_bytes = 0;
  for (const BatchEntry& entry : entries) {
    const size_t marker_count = entry.statement->get_bind_columns().size();
    if (entry.values.size() != marker_count) {
      return make_invalid_error(
          "Invalid amount of bind variables: there were {} markers(?) in CQL but {} bound variables", marker_count,
          entry.values.size());
    }
    for (const Value& value : entry.values) size_bytes += value.bytes.size();
  }
  value_bytes_ = std::make_unique_for_overwrite<char[]>(size_bytes);
  char* copy = value_bytes_.get();
  statements_.resize(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    BoundStatement& bound = statements_[index];
    bound.statement = std::move(entries[index].statement);
    bound.values.reserve(entries[index].values.size());
    for (const Value& value : entries[index].values) {
      bound.values.push_back({{copy, value.bytes.size()}, value.state});
      copy += value.bytes.copy(copy, value.bytes.size());
    }
  }
  return absl::OkStatus();
}

absl::Status Execution::bind_plans() {
  planned_tables_.clear();
  CounterBatchCheck batch_check(batch_kind_.value_or(BatchKind::kUnlogged));
  for (BoundStatement& bound : statements_) {
    bound.plan = StatementPlanner::get_plan(*bound.statement);
    if (batch_kind_) {
      const absl::Status status = batch_check.check_write(bound.plan->writes.front());
      if (!status.ok()) return handle_error(make_unknown_name_error("{}", std::string(status.message())));
    }
    for (const PlannedTable& table : bound.plan->tables) {
      if (!table.cached_table || absl::c_linear_search(planned_tables_, table.cached_table.get())) continue;
      planned_tables_.push_back(table.cached_table.get());
      TIDEMARK_RETURN_IF_ERROR(StatementPlanner::retain_table(work_, table));
    }
    for (size_t index = 0; index < bound.values.size(); ++index) {
      if (!bound.values[index].is_present()) continue;
      const ColumnSpecification& column = bound.plan->bind_columns[index];
      const absl::Status status = validate_value(*column.type, bound.values[index].bytes, column.permits_null_elements);
      if (status.ok()) continue;
      return handle_error(
          make_unknown_name_error("{} (bind variable {}, {})", std::string(status.message()), index, column.name));
    }
  }
  return absl::OkStatus();
}

Coroutine<absl::Status> Execution::prepare_restart(Restart restart) {
  if (restart == Restart::kWithNewPlans) co_return co_await refresh_plans();
  if (restart == Restart::kAfterClockWait) co_return co_await wait_for_clock();
  if (restart == Restart::kAfterMemoryWait) co_return co_await wait_for_memory();
  if (restart == Restart::kInLaterStep) co_await work_.await_step();
  co_return absl::OkStatus();
}

Coroutine<absl::Status> Execution::update_plans(bool is_strong) {
  absl::Status result;
  CallbackGroup updates;
  absl::flat_hash_set<const Statement*> updated_statements;
  for (size_t index = 0; index < statements_.size(); ++index) {
    Statement& statement = *statements_[index].statement;
    if (!updated_statements.insert(&statement).second) continue;
    start_coroutine(StatementPlanner::update_plan(context_, work_, statement, is_strong),
                    updates.make_callback([&result, index](absl::Status status) {
                      if (!status.ok() && get_error_code(status) == ErrorCode::kUnprepared) {
                        status =
                            make_error(ErrorCode::kUnprepared, std::string(status.message()), std::to_string(index));
                      }
                      result.Update(status);
                    }));
  }
  co_await updates.wait_for_all();
  co_return result;
}

Coroutine<absl::Status> Execution::refresh_plans() {
  if (++refresh_count_ > kMaxRefreshCount)
    co_return make_unavailable_error(consistency_, "The table is being changed, dropped or truncated repeatedly");
  std::set<uint64_t> keyspace_ids;
  uint32_t permissions = 0;
  for (const BoundStatement& bound : statements_) {
    for (const TableAccess& access : bound.statement->get_accesses()) keyspace_ids.insert(access.keyspace_id);
    permissions |= bound.statement->is_select() ? catalog::PERMISSION_SELECT : catalog::PERMISSION_MODIFY;
    if (bound.statement->is_conditional()) permissions |= catalog::PERMISSION_SELECT;
  }
  keyspace_ids.erase(0);  // Of a virtual table.
  TIDEMARK_CO_RETURN_IF_ERROR(co_await await_callback<absl::Status>(
      [&](auto on_done) { work_.renew_authorization(std::move(keyspace_ids), permissions, std::move(on_done)); }));
  TIDEMARK_CO_RETURN_IF_ERROR(co_await update_plans(/*is_strong=*/true));
  co_return bind_plans();
}

// Fails if the clock has been unsynchronized for too long.
Coroutine<absl::Status> Execution::wait_for_clock() {
  Duration hold_time{};
  if (needs_version()) {
    const bool is_write = statements_.empty() || !statements_.front().statement->is_select();
    TIDEMARK_CO_ASSIGN_OR_RETURN(hold_time, work_.check_timestamp(is_write));
  }
  // After a pause, an old request waits for better samples although a new one has a version at once.
  if (hold_time > Duration::zero() || ++clock_wait_count_ <= kMaxClockWaitCount) {
    const Duration delay = hold_time > Duration::zero() ? hold_time : clock_wait_count_ * kClockWaitStep;
    co_await sleep_for(context_.scheduler, delay);
    co_return absl::OkStatus();
  }
  if (needs_version() && context_.database.assign_current_version() && context_.database.read_clock() &&
      !work_.get_version()) {
    co_return make_unavailable_error(
        consistency_,
        "The request was stamped before this node started or the cluster time jumped, so the "
        "node did not execute it. It was delayed, or the client's clock is behind");
  }
  co_return make_unavailable_error(consistency_, "The node's clock is not synchronized with its peers");
}

Coroutine<bool> Execution::wait_for_predecessor(const ListAccesses& accesses) {
  if (work_.try_start_list_accesses(accesses, nullptr)) co_return false;
  co_await await_callback([&](Task on_change) { work_.try_start_list_accesses(accesses, std::move(on_change)); });
  co_return true;
}

std::string Execution::make_revision_guards(const StoreName& store_name) const {
  std::string guards;
  if (const ObjectRevision role = work_.get_role_revision(); role.object_id != 0)
    append_revision_guard(guards, store_name, role);
  for (const catalog::CachedTable* table : planned_tables_) {
    const auto& schema = *static_cast<const TableSchema*>(table->compiled_schema.get());
    if (schema.store_name != store_name) continue;
    append_revision_guard(guards, store_name, {store_name.table_id, table->revision});
    append_revision_guard(guards, store_name, {schema.keyspace_id, table->keyspace->revision});
  }
  return guards;
}

absl::Status Execution::restart_attempt(Restart restart) {
  restart_ = restart;
  return absl::CancelledError();
}

absl::Status Execution::handle_error(absl::Status error) {
  return absl::IsNotFound(error) && !has_refreshed_plans() ? restart_attempt(Restart::kWithNewPlans) : std::move(error);
}

absl::Status Execution::handle_evaluation_error(const Evaluator& evaluator) {
  if (!evaluator.has_excess_work()) return handle_error(evaluator.get_status());
  uses_worker_ = true;
  return restart_attempt(Restart::kAtOnce);
}

replication::ReadLevel Execution::get_read_level() const {
  if (consistency_ == Consistency::kLocalQuorum) return replication::ReadLevel::kRegional;
  const bool is_local =
      consistency_ == Consistency::kOne || consistency_ == Consistency::kLocalOne || consistency_ == Consistency::kAny;
  return is_local ? replication::ReadLevel::kLocal : replication::ReadLevel::kStrong;
}

}  // namespace tidemark::cql
