#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <string>

#include "base/coroutine.h"
#include "cql/query/plan.h"
#include "cql/query/query_context.h"
#include "cql/query/query_engine.h"
#include "cql/types/value.h"

namespace tidemark::cql {

// One request in progress. It owns the bound values, and runs attempts until one ends without asking for a restart.
class Execution {
 public:
  Execution(QueryContext& context, WorkScheduler& work, Consistency consistency)
      : context_(context), work_(work), consistency_(consistency) {}
  virtual ~Execution() = default;

  // Copies the values of `entries`, whose statements must be prepared. The result owns `execution`.
  // `batch_kind` is that of a BATCH message.
  static ResultCoroutine execute_entries(std::unique_ptr<Execution> execution, absl::Span<BatchEntry> entries,
                                         std::optional<BatchKind> batch_kind = std::nullopt);

 protected:
  struct BoundStatement {
    std::shared_ptr<Statement> statement;
    std::shared_ptr<const StatementPlan> plan;
    ValueList values;
  };

  // What precedes the next attempt.
  enum class Restart : uint8_t {
    kAtOnce,
    kInLaterStep,
    kAfterClockWait,
    kAfterMemoryWait,
    kWithNewPlans,  // Reads the role and the descriptors strongly.
  };

  // Binds `entry` without copying its values. Returns false unless its plan is current and its values are valid.
  bool try_borrow_entry(BatchEntry entry);
  absl::Status copy_entries(absl::Span<BatchEntry> entries);
  // The result owns `self`. A `status` other than OK takes the place of the first attempt's.
  ResultCoroutine run_attempts(std::unique_ptr<Execution> self, absl::Status status);

  // Runs the request from its beginning, with current plans and valid values.
  virtual ResultCoroutine run_attempt() = 0;
  virtual Coroutine<absl::Status> wait_for_memory() { co_return absl::OkStatus(); }
  // Otherwise the request ignores its timestamp.
  [[nodiscard]] virtual bool needs_version() const { return true; }
  // Returns what the client gets for the `error` that ends the request.
  virtual absl::Status finish_failure(absl::Status error) { return error; }

  // Each returns the error with which the attempt ends. The client does not see that of a restart.
  absl::Status restart_attempt(Restart restart);
  // Restarts if newer descriptors may resolve `error`.
  absl::Status handle_error(absl::Status error);
  // The same for the error of `evaluator`. After excess work, it restarts with uses_worker_.
  absl::Status handle_evaluation_error(const Evaluator& evaluator);

  [[nodiscard]] replication::ReadLevel get_read_level() const;
  // Returns what replicas check against their revision floors, for a request to a store of the current plans.
  [[nodiscard]] std::string make_revision_guards(const StoreName& store_name) const;
  [[nodiscard]] bool has_refreshed_plans() const { return refresh_count_ > 0; }

  // Returns whether `accesses` had to wait for an earlier request of the connection. They may then have to wait again.
  Coroutine<bool> wait_for_predecessor(const ListAccesses& accesses);

  QueryContext& context_;
  WorkScheduler& work_;
  const Consistency consistency_;
  absl::InlinedVector<BoundStatement, 1> statements_;
  bool uses_worker_ = false;  // Expressions are evaluated on a worker thread, without a work limit.

 private:
  // Adopts the statements' plans, and validates the values against them.
  absl::Status bind_plans();
  Coroutine<absl::Status> prepare_restart(Restart restart);
  Coroutine<absl::Status> update_plans(bool is_strong);
  Coroutine<absl::Status> refresh_plans();
  Coroutine<absl::Status> wait_for_clock();

  absl::InlinedVector<const catalog::CachedTable*, 2> planned_tables_;  // Those of the current plans, each once.
  std::unique_ptr<char[]> value_bytes_;
  std::optional<Restart> restart_;
  std::optional<BatchKind> batch_kind_;
  int refresh_count_ = 0;
  int clock_wait_count_ = 0;
};

// Each is defined in the file of its name.
// Copies what it needs of `options`, except the values.
std::unique_ptr<Execution> create_select_execution(QueryContext& context, WorkScheduler& work,
                                                   const QueryOptions& options);
std::unique_ptr<Execution> create_write_execution(QueryContext& context, WorkScheduler& work, Consistency consistency,
                                                  bool is_logged);
// As QueryEngine::try_send_write and QueryEngine::resume_write. Both are in write_execution.cc.
bool try_send_single_write(QueryContext& context, WorkScheduler& work, Consistency consistency, BatchEntry entry,
                           WriteHandoff hand_off);
ResultCoroutine resume_single_write(QueryContext& context, WorkScheduler& work, Consistency consistency,
                                    BatchEntry entry, SentWrite sent, const replication::WriteResult& result);
// For statements of which at least one has an IF clause.
std::unique_ptr<Execution> create_conditional_execution(QueryContext& context, WorkScheduler& work,
                                                        Consistency consistency, bool is_batch);

}  // namespace tidemark::cql
