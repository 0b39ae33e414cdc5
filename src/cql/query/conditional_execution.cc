#include "cql/query/conditional_execution.h"

#include <functional>

#include "base/check.h"
#include "clock/request_start.h"
#include "cql/error.h"
#include "cql/query/condition_binder.h"
#include "cql/query/condition_evaluator.h"
#include "cql/query/mutation_set.h"
#include "cql/query/outcome_error.h"
#include "model/mutation_extensions.h"
#include "model/read_result.h"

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

// Sends the conditions and the finished mutation to the partition's proposer. A write that addresses list elements
// needs their keys first: it takes them from a local read, and adds the condition that the lists are unchanged.
class ConditionalExecution final : public Execution {
 public:
  ConditionalExecution(QueryContext& context, WorkScheduler& work, Consistency consistency, bool is_batch,
                       ResultCallback on_done)
      : Execution(context, work, consistency, std::move(on_done)), is_batch_(is_batch) {}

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

  void run_attempt() override {
    if (consistency_ == Consistency::kSerial || consistency_ == Consistency::kLocalSerial) {
      return fail_execution(
          make_invalid_error("SERIAL and LOCAL_SERIAL are not supported as conditional update commit consistency"));
    }
    const std::optional<clock::AssignedVersion> assigned = work_.get_version();
    if (!assigned) return wait_for_clock();
    times_ = {assigned->version.clock_micros, assigned->arrival_micros};
    start_version_ = assigned->version;
    start_time_ = assigned->start.time;

    const TableSchema* schema = nullptr;
    for (const BoundStatement& bound : statements_) {
      for (const WritePlan& write : bound.plan->writes) {
        const TableSchema* previous = std::exchange(schema, write.schema);
        if (previous == nullptr || previous == schema) continue;
        if (previous->keyspace == schema->keyspace && previous->name == schema->name) return refresh_plans();
        return fail_execution(make_invalid_error("Batch with conditions cannot span multiple tables"));
      }
    }
    TIDEMARK_CHECK(schema != nullptr, "a conditional request with {} statements has no write", statements_.size());
    attempt_ = std::make_unique<Attempt>(*this, *schema);
    run_computation(
        uses_worker_, [this] { build_operation(*attempt_); }, [this] { submit_operation(*attempt_); });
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

  void submit_operation(Attempt& attempt) {
    const Evaluator& evaluator = attempt.evaluator;
    if (!uses_worker_)
      work_.charge_cost(static_cast<int64_t>(evaluator.get_work_bytes() / Evaluator::kWorkBytesPerCostUnit));
    if (evaluator.has_excess_work()) return handle_evaluation_error(evaluator);
    const bool has_failed = attempt.is_refuted || !evaluator.get_status().ok();
    if (has_failed && rows_ && !are_rows_serial_) return confirm_failure(*rows_);
    if (has_failed && rows_) return report_failure(make_refuted_accesses(accesses_, read_request_, *rows_));
    if (has_failed) return handle_evaluation_error(evaluator);

    accesses_ = attempt.mutations.make_row_accesses(ListAccess::Kind::kConditionalWrite);
    for (const ListAccess& access : attempt.range_deletions.make_row_accesses(ListAccess::Kind::kConditionalWrite))
      accesses_.push_back(access);
    for (ListAccess& access : accesses_)
      access.column_mask = attempt.mutations.get_column_mask() | attempt.range_deletions.get_column_mask();
    work_.try_start_list_accesses(accesses_, nullptr);
    read_request_ = attempt.conditions.make_read_request(attempt.partition_key, list_rows_);
    if (skips_first_rows_ && read_request_.ranges.empty()) read_request_.ranges = {make_row_range("")};
    read_request_.revision_guards = make_revision_guards(attempt.schema.store_name);
    const size_t size_bytes = attempt.condition_set.size() + attempt.mutation.size();
    if (!work_.try_reserve_state(size_bytes)) return handle_failure(Outcome::kOverloaded);
    if (std::ranges::any_of(list_rows_, [](const auto& row) { return !row.second; })) return read_lists();
    if (size_bytes > kMaxOperationBytes) {
      return fail_execution(
          make_invalid_error("The conditions and changes of a conditional write have {} bytes; the limit is {}",
                             size_bytes, kMaxOperationBytes));
    }
    check_order(attempt);
  }

  // A proposer does not order a serial read after the connection's earlier writes, so those that can change its result
  // must have been answered.
  void confirm_failure(std::string_view rows) {
    const ListAccesses accesses = make_refuted_accesses(accesses_, read_request_, rows);
    if (!work_.try_start_list_accesses(accesses, [self = share_as<ConditionalExecution>()] { self->read_lists(); }))
      return;
    work_.mark_write_submitted(ListAccess::Kind::kRefutedWrite);
    run_serial_request({read_request_});
  }

  // The serial reads of refuted edits run concurrently, and an earlier edit that its read does not refute is proposed.
  void report_failure(ListAccesses accesses) {
    if (work_.is_refutation_outdated()) return confirm_failure(rows_.value_or(""));
    for (ListAccess& access : accesses) access.kind = ListAccess::Kind::kRefutation;
    if (!work_.try_start_list_accesses(
            accesses, [self = share_as<ConditionalExecution>(), accesses] { self->report_failure(accesses); }))
      return;
    attempt_->is_refuted ? send_result() : handle_evaluation_error(attempt_->evaluator);
  }

  // The mutation gets the version of its decision, so a late one could undo what started after it (P9).
  void check_order(Attempt& attempt) {
    const TableSchema& table = attempt.schema;
    if (table.store_name.generation > 1 && times_.start_micros <= table.generation_start_micros)
      return withhold_mutation();
    if (get_age() <= clock::kMaxTimelyAge) return propose_mutation();
    // The proposer checks the order, and unlike this search it accepts the writes that started earlier.
    if (has_timely_list_read_) return propose_mutation();
    batch::Part part{get_partition_shard(attempt.partition_key), attempt.mutation};
    stamp_mutation(part.mutation, start_version_);
    context_.database.rule_out_overwrites(std::move(part), [this, self = shared_from_this()](bool is_free) {
      is_free ? propose_mutation() : withhold_mutation();
    });
  }

  [[nodiscard]] Duration get_age() const { return context_.database.get_hardware_time() - start_time_; }

  // Waits while an earlier plain write of the connection to the same rows is unanswered, or an earlier conditional one
  // has not been submitted. The proposer keeps the order of submitted ones.
  void propose_mutation() {
    // The writes for which an edit waits may change its lists.
    const auto retry = list_rows_.empty() ? &ConditionalExecution::propose_mutation : &ConditionalExecution::read_lists;
    if (!work_.try_start_list_accesses(cover_whole_rows(accesses_),
                                       std::bind_front(retry, share_as<ConditionalExecution>())))
      return;
    work_.mark_write_submitted(list_rows_.empty() ? ListAccess::Kind::kSubmittedWrite
                                                  : ListAccess::Kind::kSubmittedEdit);
    run_serial_request(
        {read_request_, std::move(attempt_->condition_set), std::move(attempt_->mutation), start_version_});
  }

  // The answer is "not applied" if a serial read refutes the conditions, and a timeout otherwise. A proposer does not
  // order that read among the connection's writes, so it follows the answers to earlier ones, and later ones wait.
  void withhold_mutation() {
    ListAccesses accesses = cover_whole_rows(accesses_);
    for (ListAccess& access : accesses) access.kind = ListAccess::Kind::kRefutation;
    if (!work_.try_start_list_accesses(accesses,
                                       [self = share_as<ConditionalExecution>()] { self->withhold_mutation(); }))
      return;
    work_.mark_write_submitted(ListAccess::Kind::kSubmittedEdit);
    context_.database.run_serial_request(
        times_, {read_request_}, [this, self = shared_from_this()](serial::SerialResult result) {
          if (result.outcome != Outcome::kSuccess) return handle_failure(result.outcome);
          if (!serial::is_complete_result(read_request_, result.rows)) return handle_incomplete_rows();
          rows_ = std::move(result.rows);
          run_computation(
              uses_worker_ || rows_->size() > kMaxLoopResultBytes,
              [this] {
                attempt_->is_refuted = !evaluate_conditions(attempt_->conditions.encode_conditions({}), *rows_);
              },
              [this] { attempt_->is_refuted ? send_result() : handle_failure(Outcome::kTimeout); });
        });
  }

  void read_lists() {
    has_timely_list_read_ |= get_age() <= clock::kMaxTimelyAge;
    read_request_.now_micros = times_.arrival_micros;
    context_.database.read_rows(get_partition_shard(read_request_.partition_key.value_or("")),
                                replication::ReadLevel::kUnprobed, encode_read_request(read_request_),
                                [this, self = shared_from_this()](replication::ReadResult result) {
                                  if (result.outcome == Outcome::kFenced) return handle_failure(result.outcome);
                                  if (result.outcome != Outcome::kSuccess) return handle_failure(Outcome::kUnavailable);
                                  retry_with_rows(std::move(result.rows), /*are_serial=*/false);
                                });
  }

  void run_serial_request(serial::SerialRequest request) {
    // About the cost of its messages and log records, relative to those of a plain write.
    constexpr int64_t kSerialRequestCost = 8;
    work_.charge_cost(kSerialRequestCost);
    context_.database.run_serial_request(
        times_, std::move(request), [this, self = shared_from_this()](serial::SerialResult result) {
          // The connection's later conditional writes must wait until this one has been submitted again.
          if (result.outcome == Outcome::kFenced || result.is_too_large)
            work_.mark_write_submitted(ListAccess::Kind::kConditionalWrite);
          if (result.outcome != Outcome::kSuccess) return handle_failure(result.outcome);
          if (result.is_too_large) return handle_incomplete_rows();
          if (!result.is_applied && !list_rows_.empty())
            return retry_with_rows(std::move(result.rows), /*are_serial=*/true);
          rows_ = result.is_applied ? std::nullopt : std::optional(std::move(result.rows));
          send_result();
        });
  }

  void retry_with_rows(std::string rows, bool are_serial) {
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
    work_.schedule_step([self = share_as<ConditionalExecution>()] { self->run_attempt(); });
  }

  // A static condition reads the partition's first rows only for its result.
  void handle_incomplete_rows() {
    if (read_request_.ranges.empty() && !std::exchange(skips_first_rows_, true)) {
      return work_.schedule_step([self = share_as<ConditionalExecution>()] { self->run_attempt(); });
    }
    fail_execution(make_invalid_error("The conditions would read more than {} bytes", read_request_.byte_limit));
  }

  void handle_failure(Outcome outcome) {
    if (outcome == Outcome::kTimeout) {
      return fail_execution(make_write_timeout_error(
          Consistency::kSerial, "CAS",
          "The conditional write was not confirmed in time; it may still take effect. A SERIAL read shows the result"));
    }
    if (outcome != Outcome::kFenced) return fail_execution(make_outcome_error(Consistency::kSerial, outcome));
    rows_.reset();
    list_rows_.clear();
    work_.schedule_step([self = share_as<ConditionalExecution>()] { self->refresh_plans(); });
  }

  void send_result() {
    if (rows_ && !accesses_.empty() &&
        (work_.get_overtaking_column_mask() &
         find_existence_columns(accesses_.front().column_mask, read_request_, *rows_)) != 0) {
      return fail_execution(make_write_timeout_error(
          Consistency::kSerial, "CAS",
          "The conditional write was not applied, and a later write of this connection may have created or removed the "
          "row that its result would show. Await a conditional write before writing its row again"));
    }
    const auto body = std::make_shared<absl::StatusOr<std::string>>();
    run_computation(
        rows_ && rows_->size() > kMaxLoopResultBytes,
        [this, body] { *body = attempt_->conditions.encode_result(rows_); },
        [this, body] {
          body->ok() ? finish_execution(QueryResult{*std::move(*body)}) : fail_execution(body->status());
        });
  }

  const bool is_batch_;
  serial::RequestTimes times_;
  Version start_version_;
  MonotonicTime start_time_;
  ListRows list_rows_;
  ListAccesses accesses_;
  std::unique_ptr<Attempt> attempt_;
  bool skips_first_rows_ = false;
  bool has_timely_list_read_ = false;
  ReadRequest read_request_;
  std::optional<std::string> rows_;  // Its latest result.
  bool are_rows_serial_ = false;     // The statement may be linearized at that read.
};

}  // namespace

std::shared_ptr<Execution> create_conditional_execution(QueryContext& context, WorkScheduler& work,
                                                        Consistency consistency, bool is_batch,
                                                        ResultCallback on_done) {
  return std::make_shared<ConditionalExecution>(context, work, consistency, is_batch, std::move(on_done));
}

}  // namespace tidemark::cql
