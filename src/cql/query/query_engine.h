#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include <memory>

#include "base/scheduler.h"
#include "coordination/database.h"
#include "cql/query/memory_permit.h"
#include "cql/query/statement.h"
#include "cql/query/table_schema.h"
#include "cql/query/work_scheduler.h"

namespace tidemark::catalog {
class TableLookup;
}

namespace tidemark::cql {

struct QueryContext;

using ResultCoroutine = Coroutine<absl::StatusOr<QueryResult>>;

// The body of the RESULT message of a write without conditions.
inline constexpr std::string_view kVoidResultBody("\0\0\0\1", 4);

// With the request's values and version, this determines the mutation that QueryEngine::try_send_write has sent.
struct SentWrite {
  std::shared_ptr<const StatementPlan> plan;
  std::vector<std::string> generated_values;
};
// Takes the SentWrite just before the sending, and returns the callback for the result.
using WriteHandoff = absl::FunctionRef<Callback<replication::WriteResult>(SentWrite)>;

// Plans and executes DML statements on one event loop. Errors carry a code and details (cql/error.h). The constructor's
// arguments must outlive the engine, and the engine must outlive the loop's last task.
class QueryEngine {
 public:
  QueryEngine(Scheduler& scheduler, coordination::Database& database, catalog::TableLookup& catalog,
              NodeMemory& memory);
  ~QueryEngine();

  [[nodiscard]] const StatementLimits& get_limits() const;

  // The size of the cached descriptors that plans have referred to since reset_planned_schemas.
  [[nodiscard]] size_t get_planned_schema_bytes() const;
  void reset_planned_schemas();

  // Makes `table` readable through QueryOptions::virtual_rows. Its keyspace is then never looked up in the catalog.
  void register_virtual_table(std::shared_ptr<const TableSchema> table);

  // Resolves the statement's tables, columns and types. Reads the catalog strongly before it reports an unknown name.
  Coroutine<absl::Status> prepare_statement(WorkScheduler& work, Statement& statement);

  // `statement` must be prepared, as must those of a batch. Both copy what they need of the views during the call.
  ResultCoroutine execute_statement(WorkScheduler& work, std::shared_ptr<Statement> statement,
                                    const QueryOptions& options);

  // Sends a plain write of one partition that has nothing to wait for. The engine keeps no state for it, since that
  // would leave the processor's cache before the result. Otherwise, and for any error, returns false without having
  // written anything, and the caller uses execute_statement. Does not use `work` after the call of `hand_off`.
  bool try_send_write(WorkScheduler& work, const std::shared_ptr<Statement>& statement, const QueryOptions& options,
                      WriteHandoff hand_off);
  // Continues such a write, whose `result` is no success, as execute_statement would have.
  ResultCoroutine resume_write(WorkScheduler& work, std::shared_ptr<Statement> statement, const QueryOptions& options,
                               SentWrite sent, const replication::WriteResult& result);

  // Executes a BATCH message. With kUnprepared, the error's details hold the decimal index of the stale entry.
  ResultCoroutine execute_batch(WorkScheduler& work, BatchKind kind, std::vector<BatchEntry> entries,
                                Consistency consistency);

 private:
  std::unique_ptr<QueryContext> context_;
};

// Appends the named values in marker order. Markers that share a name share its value.
absl::Status order_named_values(const Statement& statement, const QueryOptions& options, std::vector<Value>& values);

}  // namespace tidemark::cql
