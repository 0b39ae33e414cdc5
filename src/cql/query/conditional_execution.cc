#include "base/check.h"
#include "clock/request_start.h"
#include "cql/error.h"
#include "cql/query/condition_binder.h"
#include "cql/query/condition_evaluator.h"
#include "cql/query/execution.h"
#include "cql/query/mutation_set.h"
#include "cql/query/outcome_error.h"
#include "model/mutation_extensions.h"
#include "model/read_result.h"
#include "serial/timeouts.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;

// Replicas hold about ten copies of a conditional write while they decide it.
constexpr size_t kMaxOperationBytes = size_t{1} << 20;

// Whether `write` deletes a partition or a range of rows.
bool is_range_deletion(const WritePlan& write) {
  return write.kind == WriteKind::kDelete && write.row_operations.empty() && write.static_operations.empty() &&
         write.restrictions.clustering_prefix_size < std::max<size_t>(write.schema->clustering_count, 1);
}

ListAccesses set_kind(ListAccesses accesses, ListAccess::Kind kind) {
  for (ListAccess& access : accesses) access.kind = kind;
  return accesses;
}

// Sends the conditions and the finished mutation to the partition's proposer. A write that addresses list elements
// needs their keys first: it takes them from a local read, and adds the condition that the lists are unchanged.
class ConditionalExecution final : public Execution {
 public:
  ConditionalExecution(QueryContext& context, WorkScheduler& work, Consistency consistency, bool is_batch)
      : Execution(context, work, consistency), is_batch_(is_batch) {}

 private:
  struct Attempt {
    Attempt(ConditionalExecution& execution, const TableSchema& table)
        : schema(table),
          evaluator(execution.context_, {}, execution.times_.arrival_micros, !execution.uses_worker_),
          range_deletions(evaluator, execution.list_rows_),
          mutations(evaluator, execution.list_rows_),
          conditions(table, execution.is_batch_, evaluator) {}

    const TableSchema& schema;
    Evaluator evaluator;
    MutationSet range_deletions;  // As in Cassandra, they precede the other writes of a conditional batch.
    MutationSet mutations;
    ConditionBinder conditions;
    std::string condition_set;
    std::string partition_key;
    std::string mutation;
    bool is_refuted = false;  // The conditions do not hold for rows_.
  };

  ResultCoroutine run_attempt() override {
    if (consistency_ == Consistency::kSerial || consistency_ == Consistency::kLocalSerial) {
      co_return make_invalid_error(
          "SERIAL and LOCAL_SERIAL are not supported as conditional update commit consistency");
    }
    const std::optional<clock::AssignedVersion> assigned = work_.get_version();
    if (!assigned) co_return restart_attempt(Restart::kAfterClockWait);
    times_ = {assigned->version.clock_micros, assigned->arrival_micros, assigned->max_visible_micros};
    assigned_ = *assigned;

    const TableSchema* schema = nullptr;
    for (const BoundStatement& bound : statements_) {
      for (const WritePlan& write : bound.plan->writes) {
        const TableSchema* previous = std::exchange(schema, write.schema);
        if (previous == nullptr || previous == schema) continue;
        if (previous->keyspace == schema->keyspace && previous->name == schema->name)
          co_return restart_attempt(Restart::kWithNewPlans);
        co_return make_invalid_error("Batch with conditions cannot span multiple tables");
      }
    }
    TIDEMARK_CHECK(schema != nullptr, "a conditional request with {} statements has no write", statements_.size());
    attempt_ = std::make_unique<Attempt>(*this, *schema);
    Attempt& attempt = *attempt_;
    if (context_.database.has_ttl_starts()) attempt.mutations.set_ttl_start(assigned_.version.clock_micros);
    co_await work_.run_computation(uses_worker_, [&] { build_operation(attempt); });
    const Evaluator& evaluator = attempt.evaluator;
    if (!uses_worker_)
      work_.charge_cost(static_cast<int64_t>(evaluator.get_work_bytes() / Evaluator::kWorkBytesPerCostUnit));
    if (evaluator.has_excess_work()) co_return handle_evaluation_error(evaluator);
    if (attempt.is_refuted || !evaluator.get_status().ok()) co_return co_await report_failure();

    declare_accesses(attempt);
    TIDEMARK_CO_RETURN_IF_ERROR(check_declared_accesses(*schema));
    const size_t size_bytes = attempt.condition_set.size() + attempt.mutation.size();
    if (!work_.try_reserve_state(size_bytes + attempt.mutations.get_derived_bytes()))
      co_return co_await handle_failure(Outcome::kOverloaded);
    if (std::ranges::any_of(list_rows_, [](const auto& row) { return !row.second; })) co_return co_await read_lists();
    if (size_bytes > kMaxOperationBytes) {
      co_return make_invalid_error("The conditions and changes of a conditional write have {} bytes; the limit is {}",
                                   size_bytes, kMaxOperationBytes);
    }
    const bool is_in_order = co_await check_order(attempt);
    if (!is_in_order) co_return co_await withhold_mutation();
    co_return co_await propose_mutation();
  }

  template <typename Builder>
  void add_writes(Builder& builder, Evaluator& evaluator) {
    for (const BoundStatement& bound : statements_) {
      evaluator.values = bound.values;
      for (const WritePlan& write : bound.plan->writes) {
        if (evaluator.get_status().ok()) builder(write);
      }
    }
  }

  void build_operation(Attempt& attempt) {
    Evaluator& evaluator = attempt.evaluator;
    const auto bind_conditions = [&](const WritePlan& write) {
      const ValueList json_values = write.json ? attempt.mutations.evaluate_json_columns(write) : ValueList();
      const Arguments bound_values = evaluator.values;
      if (write.json) evaluator.values = json_values;
      attempt.conditions.add_write(write);
      evaluator.values = bound_values;
    };
    add_writes(bind_conditions, evaluator);
    if (rows_ && evaluator.charge_work(rows_->size())) {
      attempt.is_refuted = !evaluate_conditions(attempt.conditions.encode_conditions({}), *rows_);
      if (attempt.is_refuted) return;
    }
    const auto add_mutation = [&](const WritePlan& write) {
      (is_range_deletion(write) ? attempt.range_deletions : attempt.mutations).add_write(write);
    };
    add_writes(add_mutation, evaluator);
    join_mutations(attempt);
    if (evaluator.get_status().ok()) attempt.condition_set = attempt.conditions.encode_conditions(list_rows_);
  }

  static void join_mutations(Attempt& attempt) {
    for (MutationSet* mutations : {&attempt.range_deletions, &attempt.mutations}) {
      for (PartitionWrite& partition : mutations->get_partitions()) {
        if (attempt.mutation.empty()) {
          attempt.partition_key = partition.key;
          attempt.mutation = partition.builder.finish_mutation();
        } else if (partition.key == attempt.partition_key) {
          append_later_mutation(attempt.mutation, partition.builder.finish_mutation());
        } else {
          attempt.evaluator.record_error(make_invalid_error("Batch with conditions cannot span multiple partitions"));
        }
      }
    }
  }

  void declare_accesses(Attempt& attempt) {
    accesses_ = attempt.mutations.make_row_accesses(ListAccess::Kind::kConditionalWrite);
    for (const ListAccess& access : attempt.range_deletions.make_row_accesses(ListAccess::Kind::kConditionalWrite))
      accesses_.push_back(access);
    for (ListAccess& access : accesses_)
      access.column_mask = attempt.mutations.get_column_mask() | attempt.range_deletions.get_column_mask();
    work_.try_start_list_accesses(accesses_, nullptr);
    read_request_ = attempt.conditions.make_read_request(attempt.partition_key, list_rows_);
    if (skips_first_rows_ && read_request_.ranges.empty()) read_request_.ranges = {make_row_range("")};
    read_request_.tenant_id = work_.get_tenant_id();
    read_request_.revision_guards = make_revision_guards(attempt.schema.store_name);
    work_.sample_partition(attempt.schema, attempt.partition_key);
  }

  // The sequencer keeps the first accesses. If they are others in a new table of the same name, a later write of the
  // connection may have overtaken this one (K870).
  absl::Status check_declared_accesses(const TableSchema& table) {
    if (declared_table_id_ == 0) {
      declared_table_id_ = table.store_name.table_id;
      declared_accesses_ = accesses_;
    }
    const auto get_cells = [](const ListAccess& access) {
      return std::tie(access.partition, access.row, access.column_mask);
    };
    if (table.store_name.table_id == declared_table_id_ ||
        std::ranges::equal(accesses_, declared_accesses_, {}, get_cells, get_cells)) {
      return absl::OkStatus();
    }
    return make_write_timeout_error(
        Consistency::kSerial, "CAS",
        "The conditional write was not executed: its table was created again with other columns; execute it again");
  }

  // Returns a write that tests the cells of the conditions and lists, and is never applied. Unlike those of a serial
  // read, its rows reflect every lower write of these cells.
  [[nodiscard]] serial::SerialRequest make_test_request() const {
    ListRows empty_rows;
    for (const auto& [key, record] : list_rows_) empty_rows[key].emplace();
    return {read_request_, make_false_conditions(attempt_->conditions.encode_conditions(empty_rows)),
            MutationBuilder(read_request_.store_name, read_request_.partition_key.value_or("")).finish_mutation(),
            assigned_.version};
  }

  // A failure that rests on rows_ is reported only after a test request. Those of refuted edits run concurrently, and
  // an earlier edit that its test does not refute is proposed.
  ResultCoroutine report_failure() {
    if (!rows_) co_return handle_evaluation_error(attempt_->evaluator);
    const ListAccesses accesses = make_refuted_accesses(accesses_, read_request_, *rows_);
    const ListAccesses refutation = set_kind(accesses, ListAccess::Kind::kRefutation);
    while (are_rows_serial_ && !work_.is_refutation_outdated()) {
      const bool has_waited = co_await wait_for_predecessor(refutation);
      if (has_waited) continue;
      if (!attempt_->is_refuted) co_return handle_evaluation_error(attempt_->evaluator);
      co_return co_await encode_result();
    }
    // The connection's earlier writes that can change the result must have been answered.
    const bool has_waited = co_await wait_for_predecessor(accesses);
    if (has_waited) co_return co_await read_lists();
    work_.mark_write_submitted(ListAccess::Kind::kRefutedWrite);
    serial::SerialRequest request = make_test_request();
    co_return co_await decide_request(request);
  }

  // The mutation gets the version of its decision, so a late one could undo what started after it (P9).
  Coroutine<bool> check_order(const Attempt& attempt) {
    const TableSchema& table = attempt.schema;
    const Version min_version = assigned_.get_min_version();
    if (table.store_name.generation > 1 && min_version.clock_micros <= table.generation_start_micros) co_return false;
    if (get_age() <= clock::kMaxTimelyAge) co_return true;
    // The proposer checks the order, and unlike this search it accepts the writes that started earlier.
    if (has_timely_list_read_) co_return true;
    batch::Part part{get_partition_shard(attempt.partition_key), attempt.mutation};
    // The proposer does not check the writes below assigned_.version. A second claim would find this write's own
    // ballot.
    if (assigned_.has_uncertain_arrival() && !has_claimed_interval_) {
      stamp_mutation(part.mutation, assigned_.version);
      std::vector<batch::Part> parts{part};
      const Outcome outcome =
          co_await context_.database.claim_interval(assigned_, std::move(parts), /*is_conditional=*/true);
      if (outcome != Outcome::kSuccess) co_return false;
      has_claimed_interval_ = true;
    }
    stamp_mutation(part.mutation, min_version);
    co_return co_await await_callback<bool>([&](auto on_done) {
      context_.database.rule_out_overwrites(assigned_, part, replication::ReadLevel::kStrong,
                                            /*min_backdated_micros=*/UINT64_MAX, std::move(on_done));
    });
  }

  [[nodiscard]] Duration get_age() const { return context_.database.get_hardware_time() - assigned_.start.time; }

  // Waits while an earlier plain write of the connection to the same rows is unanswered, or an earlier conditional one
  // has not been submitted. The proposer keeps the order of submitted ones.
  ResultCoroutine propose_mutation() {
    const ListAccesses accesses = cover_whole_rows(accesses_);
    for (bool has_waited = true; has_waited;) {
      has_waited = co_await wait_for_predecessor(accesses);
      // The writes for which an edit waits may change its lists.
      if (has_waited && !list_rows_.empty()) co_return co_await read_lists();
    }
    // The proposer orders the writes of one round by their start versions.
    const uint64_t partition_hash = hash_table_partition(attempt_->schema.store_name, attempt_->partition_key);
    if (!work_.try_order_write(assigned_.version, {&partition_hash, 1}))
      co_return make_write_timeout_error(Consistency::kSerial, "CAS", std::string(kInvertedWriteMessage));
    work_.mark_write_submitted(list_rows_.empty() ? ListAccess::Kind::kSubmittedWrite
                                                  : ListAccess::Kind::kSubmittedEdit);
    serial::SerialRequest request{read_request_, std::move(attempt_->condition_set), std::move(attempt_->mutation),
                                  assigned_.version};
    for (const PartitionWrite& partition : attempt_->mutations.get_partitions()) {
      request.stored_element_hashes = partition.stored_element_hashes;
      request.removed_element_hashes = partition.removed_element_hashes;
    }
    if (assigned_.has_uncertain_arrival()) request.min_start_micros = assigned_.min_version_micros;
    request.is_overtaken = assigned_.start.is_overtaken;
    co_return co_await decide_request(request);
  }

  // The answer is "not applied" if the rows of a test request refute the conditions, and a timeout otherwise. That
  // request follows the answers to the connection's earlier writes, and later ones wait.
  ResultCoroutine withhold_mutation() {
    const ListAccesses accesses = set_kind(cover_whole_rows(accesses_), ListAccess::Kind::kRefutation);
    for (bool has_waited = true; has_waited;) has_waited = co_await wait_for_predecessor(accesses);
    work_.mark_write_submitted(ListAccess::Kind::kSubmittedEdit);
    serial::SerialResult result = co_await await_callback<serial::SerialResult>(
        [&](auto on_done) { context_.database.run_serial_request(times_, make_test_request(), std::move(on_done)); });
    if (result.outcome != Outcome::kSuccess) co_return co_await handle_failure(result.outcome);
    if (result.is_too_large) co_return handle_incomplete_rows();
    rows_ = std::move(result.rows);
    const bool is_costly = uses_worker_ || rows_->size() > kMaxLoopResultBytes;
    co_await work_.run_computation(is_costly, [&] {
      attempt_->is_refuted = !evaluate_conditions(attempt_->conditions.encode_conditions({}), *rows_);
    });
    if (!attempt_->is_refuted) co_return co_await handle_failure(Outcome::kTimeout);
    co_return co_await encode_result();
  }

  Coroutine<absl::Status> read_lists() {
    has_timely_list_read_ |= get_age() <= clock::kMaxTimelyAge;
    read_request_.now_micros = times_.arrival_micros;
    replication::ReadResult result = co_await await_callback<replication::ReadResult>([&](auto on_done) {
      context_.database.read_rows(get_partition_shard(read_request_.partition_key.value_or("")),
                                  replication::ReadLevel::kUnprobed, encode_read_request(read_request_),
                                  std::move(on_done));
    });
    if (result.outcome == Outcome::kSuccess) co_return retry_with_rows(std::move(result.rows), /*are_serial=*/false);
    const Outcome outcome = result.outcome == Outcome::kFenced ? Outcome::kFenced : Outcome::kUnavailable;
    co_return co_await handle_failure(outcome);
  }

  // Consumes `request`.
  ResultCoroutine decide_request(serial::SerialRequest& request) {
    // About the cost of its messages and log records, relative to those of a plain write.
    constexpr int64_t kSerialRequestCost = 8;
    work_.charge_cost(kSerialRequestCost);
    serial::SerialResult result = co_await await_callback<serial::SerialResult>(
        [&](auto on_done) { context_.database.run_serial_request(times_, std::move(request), std::move(on_done)); });
    // The connection's later conditional writes must wait until this one has been submitted again.
    if (result.outcome == Outcome::kFenced || result.is_too_large)
      work_.mark_write_submitted(ListAccess::Kind::kConditionalWrite);
    if (result.outcome != Outcome::kSuccess) co_return co_await handle_failure(result.outcome);
    if (result.is_too_large) co_return handle_incomplete_rows();
    if (!result.is_applied && !list_rows_.empty())
      co_return retry_with_rows(std::move(result.rows), /*are_serial=*/true);
    if (!list_rows_.empty()) {
      co_await await_callback<replication::ReadResult>([&](auto on_done) {
        context_.database.read_rows(get_partition_shard(attempt_->partition_key), replication::ReadLevel::kPublishing,
                                    std::string(), std::move(on_done));
      });
    }
    rows_ = result.is_applied ? std::nullopt : std::optional(std::move(result.rows));
    co_return co_await encode_result();
  }

  absl::Status retry_with_rows(std::string rows, bool are_serial) {
    if (!serial::is_complete_result(read_request_, rows)) return handle_incomplete_rows();
    for (auto& [key, record] : list_rows_) {
      record.emplace();
      ReadResultReader reader(rows);
      for (ResultRow row; reader.read_row(row);) {
        if (!key.clustering_key) record = row.static_cells;
        if (!row.is_static_only && key.clustering_key == row.clustering_key) record = row.cells;
      }
    }
    rows_ = std::move(rows);
    are_rows_serial_ = are_serial;
    return restart_attempt(Restart::kInLaterStep);
  }

  // A static condition reads the partition's first rows only for its result.
  absl::Status handle_incomplete_rows() {
    if (read_request_.ranges.empty() && !std::exchange(skips_first_rows_, true))
      return restart_attempt(Restart::kInLaterStep);
    return make_invalid_error("The conditions would read more than {} bytes", read_request_.byte_limit);
  }

  Coroutine<absl::Status> handle_failure(Outcome outcome) {
    const std::chrono::microseconds age(static_cast<int64_t>(times_.arrival_micros - times_.start_micros));
    if (outcome == Outcome::kTimeout && age > serial::kOperationLifetime) {
      co_return make_write_timeout_error(
          Consistency::kSerial, "CAS",
          "The conditional write was not executed: it is too old. It was delayed, so an earlier attempt may have been "
          "executed, or the client's clock is behind. Run NTP on the client, or turn off the driver's timestamps");
    }
    if (outcome == Outcome::kTimeout) {
      co_return make_write_timeout_error(
          Consistency::kSerial, "CAS",
          "The conditional write was not confirmed in time; it may still take effect. A SERIAL read shows the result");
    }
    if (outcome != Outcome::kFenced) co_return make_outcome_error(Consistency::kSerial, outcome);
    rows_.reset();
    list_rows_.clear();
    co_await work_.await_step();
    co_return restart_attempt(Restart::kWithNewPlans);
  }

  ResultCoroutine encode_result() {
    if (rows_ && !accesses_.empty() &&
        (work_.get_overtaking_column_mask() &
         find_existence_columns(accesses_.front().column_mask, read_request_, *rows_)) != 0) {
      co_return make_write_timeout_error(
          Consistency::kSerial, "CAS",
          "The conditional write was not applied, and a later write of this connection may have created or removed the "
          "row that its result would show. Await a conditional write before writing its row again");
    }
    absl::StatusOr<std::string> body;
    const bool is_costly = rows_ && rows_->size() > kMaxLoopResultBytes;
    co_await work_.run_computation(is_costly, [&] { body = attempt_->conditions.encode_result(rows_); });
    if (!body.ok()) co_return body.status();
    co_return QueryResult{*std::move(body)};
  }

  const bool is_batch_;
  serial::RequestTimes times_;
  clock::AssignedVersion assigned_;
  ListRows list_rows_;
  uint64_t declared_table_id_ = 0;
  ListAccesses declared_accesses_;
  ListAccesses accesses_;
  std::unique_ptr<Attempt> attempt_;
  bool skips_first_rows_ = false;
  bool has_timely_list_read_ = false;
  bool has_claimed_interval_ = false;
  ReadRequest read_request_;
  std::optional<std::string> rows_;  // Its latest result.
  bool are_rows_serial_ = false;     // The statement may be linearized at that read.
};

}  // namespace

std::unique_ptr<Execution> create_conditional_execution(QueryContext& context, WorkScheduler& work,
                                                        Consistency consistency, bool is_batch) {
  return std::make_unique<ConditionalExecution>(context, work, consistency, is_batch);
}

}  // namespace tidemark::cql
