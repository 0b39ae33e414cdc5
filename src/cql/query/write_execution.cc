#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/prefetch.h"
#include "cql/error.h"
#include "cql/query/counter_rules.h"
#include "cql/query/execution.h"
#include "cql/query/mutation_set.h"
#include "cql/query/outcome_error.h"
#include "model/logical_counter.h"
#include "model/mutation_extensions.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "serial/footprint.h"

namespace tidemark::cql {
namespace {

using replication::Effect;
using replication::Outcome;
using replication::WriteResult;

// While other statements hold the node's memory.
constexpr Duration kMemoryTimeout = std::chrono::seconds(1);

// After this time from its start, a write can read every timely write with a lower version, unless a fault delays it.
constexpr Duration kReplicationWait = std::chrono::milliseconds(500);

// A request that takes this long to reach its mutations has waited, for example for a descriptor.
constexpr Duration kMinSuspensionTime = std::chrono::milliseconds(20);

// After a change of a default TTL, replicas accept writes with the previous one until their floors rise.
constexpr std::chrono::microseconds kDefaultTtlTransitionTime = std::chrono::seconds(10);

// What the write occupies in its coordinator and its replicas. The request's own count covers one row.
size_t estimate_held_bytes(MutationSet& mutations, bool is_logged) {
  constexpr size_t kBytesPerPartition = 512;
  constexpr size_t kBytesPerIntent = 512;  // With its reservation.
  constexpr size_t kBytesPerRow = 128;     // In the write buffers of a replica.
  const size_t size_bytes = mutations.get_size_bytes() + mutations.get_derived_bytes();
  if (mutations.get_row_count() <= 1) return size_bytes;
  const size_t partition_count = mutations.get_partitions().size();
  const size_t intent_count = is_logged && partition_count > 1 ? std::min(partition_count, kShardCount) : 0;
  return size_bytes + kBytesPerRow * mutations.get_row_count() + kBytesPerPartition * partition_count +
         kBytesPerIntent * intent_count;
}

// Removals by value commute with each other, and so do updates by index that shift no index through an expiry.
serial::Commutation find_commutation(MutationSet& mutations) {
  ClockMicros end_micros = UINT64_MAX;
  for (const PartitionWrite& partition : mutations.get_partitions()) {
    if (partition.sets_near_expiry) return {};
    end_micros = std::min(end_micros, partition.replaced_expiry_micros);
  }
  const ListAccesses& list_accesses = mutations.get_list_accesses();
  for (const ListAccess::Kind kind : {ListAccess::Kind::kRemovalByValue, ListAccess::Kind::kUpdateByIndex}) {
    if (!list_accesses.empty() &&
        std::ranges::all_of(list_accesses, [kind](const ListAccess& access) { return access.kind == kind; }))
      return {static_cast<uint32_t>(1 + to_underlying(kind)), end_micros == UINT64_MAX ? 0 : end_micros};
  }
  return {};
}

// Consumes `builder`.
batch::Part finish_part(const PartitionWrite& partition, MutationBuilder& builder, const Version& version) {
  batch::Part part{get_partition_shard(partition.key), builder.finish_mutation()};
  stamp_mutation(part.mutation, version);
  if (partition.has_explicit_timestamps) announce_explicit_timestamps(part.mutation);
  return part;
}

serial::PartitionCells find_used_cells(const PartitionWrite& partition, const Version& version) {
  serial::PartitionCells cells{get_partition_shard(partition.key), partition.store_name, partition.key};
  const auto add_cells = [&](MutationBuilder builder) {
    serial::add_to_footprint(cells.footprint, finish_part(partition, builder, version).mutation);
  };
  if (partition.read_lists) {
    add_cells(*partition.read_lists);
    cells.read_footprint = cells.footprint;
    cells.removed_element_hashes = partition.removed_element_hashes;
  }
  add_cells(partition.builder);
  return cells;
}

// Whether `plan` is an INSERT JSON that assigns null to a column which only `later_schema` has.
bool assigns_added_column(const WritePlan& plan, const TableSchema& later_schema) {
  const auto is_added = [&](const Column& column) { return plan.schema->find_column(column.name) == nullptr; };
  return plan.json && !plan.is_default_unset && std::ranges::any_of(later_schema.columns, is_added);
}

absl::Status make_expiry_error() {
  return make_error(ErrorCode::kOverloaded,
                    "The write waited too long for other costly statements, and was not executed");
}

// A write or batch without conditions. It is repeated if a replica answers kFenced, because a table or the role has
// changed. With Effect::kNone nothing was written, and the repetition uses the new plans. Otherwise a replica may have
// merged the mutations anyway, so a store that still exists gets the same ones again.
class WriteExecution final : public Execution {
 public:
  WriteExecution(QueryContext& context, WorkScheduler& work, Consistency consistency, bool is_logged)
      : Execution(context, work, consistency), is_logged_(is_logged) {}

  // The steps of run_attempt, up to the first that would wait or fail.
  bool try_send_write(BatchEntry entry, WriteHandoff hand_off) {
    if (!try_borrow_entry(std::move(entry)) || has_timestamp_clause(statements_.front()) || !begin_attempt().ok())
      return false;
    evaluation_ = std::make_unique<Evaluation>(*this);
    build_mutations(*evaluation_);
    charge_evaluation();
    if (get_partitions().size() != 1 || !check_evaluation().ok() || needs_reservation() || may_replace_default_ttl() ||
        !work_.try_start_list_accesses(list_accesses(), nullptr) ||
        !work_.try_reserve_state(estimate_held_bytes(evaluation_->mutations, is_logged_)) || !try_order_write()) {
      return false;
    }
    batch::Part part = finish_guarded_part(get_partitions().front());
    context_.database.write_mutation(
        assigned_, part.shard_id, std::move(part.mutation),
        hand_off({std::move(statements_.front().plan), std::move(inputs_.front().generated_values)}));
    return true;
  }

  // Restores the state in which run_attempt gets `result`.
  static ResultCoroutine resume_write(std::unique_ptr<WriteExecution> self, BatchEntry entry, SentWrite sent,
                                      const WriteResult& result) {
    WriteExecution& execution = *self;
    TIDEMARK_CHECK(execution.copy_entries({&entry, 1}).ok(), "the values of a sent write have changed");
    execution.statements_.front().plan = std::move(sent.plan);
    TIDEMARK_CHECK(execution.try_assign_version(), "a sent write has lost its version");
    execution.inputs_.push_back({std::move(sent.generated_values)});
    execution.record_result(result);
    return execution.run_attempts(std::move(self), execution.finish_attempt().status());
  }

 private:
  // With the bound values, assigned_ and list_rows_, this determines the mutations of one WritePlan.
  struct WriteInputs {
    std::vector<std::string> generated_values;
    std::shared_ptr<const WritePlan> sent_plan;  // The first one that may have taken effect in its store.
  };

  struct Evaluation {
    explicit Evaluation(WriteExecution& execution)
        : evaluator(execution.context_, {}, execution.assigned_.arrival_micros, !execution.uses_worker_),
          mutations(evaluator, execution.list_rows_),
          follows_truncation(execution.work_.follows_pipelined_truncation()) {}

    Evaluator evaluator;
    MutationSet mutations;
    const bool follows_truncation;   // A worker thread must not call work_.
    ClockMicros removal_micros = 0;  // The latest removal time of the tables whose writes are discarded.
    bool has_discarded_write = false;
    bool has_discarded_history = false;
    bool has_added_columns = false;  // See assigns_added_column.
  };

  absl::Status begin_attempt() {
    if (consistency_ == Consistency::kSerial || consistency_ == Consistency::kLocalSerial)
      return make_unsupported_error("A write without IF at a serial consistency level");
    if (work_.is_expired()) return make_expiry_error();
    if (!try_assign_version()) return restart_attempt(Restart::kAfterClockWait);
    return request_id_ && has_counters() ? check_repeatable_version(assigned_, consistency_) : absl::OkStatus();
  }

  ResultCoroutine run_attempt() override {
    TIDEMARK_CO_RETURN_IF_ERROR(begin_attempt());
    evaluation_.reset();
    TIDEMARK_CO_RETURN_IF_ERROR(co_await prepare_mutations());
    if (needs_reservation()) [[unlikely]] {
      // The reservations of late writes that are shed afterwards would sustain the overload.
      if (!assigned_.is_certain() && reserved_stores_.empty() && context_.database.is_shedding_late_writes())
        co_return make_outcome_error(consistency_, Outcome::kOverloaded);
      // Lists are read after the version lead, in which the timely writes with lower versions replicate or reserve.
      if (!list_rows_.empty()) co_await sleep_until_age(std::min<Duration>(get_version_lead(), kReplicationWait));
      const serial::Commutation commutation = find_commutation(evaluation_->mutations);
      TIDEMARK_CO_RETURN_IF_ERROR(co_await reserve_cells());
      TIDEMARK_CO_RETURN_IF_ERROR(co_await resolve_list_edits());
      TIDEMARK_CO_RETURN_IF_ERROR(co_await prepare_mutations());
      // The updates by index from the replaced expiry on must see this one after all.
      if (find_commutation(evaluation_->mutations) != commutation) {
        reserved_stores_.clear();
        TIDEMARK_CO_RETURN_IF_ERROR(co_await reserve_cells());
      }
    }
    if (evaluation_->mutations.get_timestamp_use().has_explicit) [[unlikely]] {
      TIDEMARK_CO_RETURN_IF_ERROR(co_await check_explicit_timestamps());
    }
    TIDEMARK_CO_RETURN_IF_ERROR(start_writes());
    evaluation_.reset();
    co_await operations_.wait_for_all();
    co_return finish_attempt();
  }

  bool try_assign_version() {
    if (assigned_.version != Version{}) return true;
    const std::optional<clock::AssignedVersion> assigned = work_.get_version();
    if (!assigned) return false;
    assigned_ = *assigned;
    if (std::ranges::any_of(statements_, has_deletion)) assigned_.rank_as_delete();
    return true;
  }

  static bool has_deletion(const BoundStatement& bound) {
    return std::ranges::any_of(bound.plan->writes,
                               [](const WritePlan& plan) { return plan.kind == WriteKind::kDelete; });
  }

  static bool has_timestamp_clause(const BoundStatement& bound) {
    return std::ranges::any_of(bound.plan->writes, [](const WritePlan& plan) { return plan.timestamp.has_value(); });
  }

  [[nodiscard]] bool has_counters() const {
    return std::ranges::any_of(statements_, [](const BoundStatement& bound) {
      return !bound.plan->writes.empty() && bound.plan->writes.front().schema->has_counters();
    });
  }

  // Sets evaluation_, and waits until the connection's order and the node's memory permit its mutations. They are freed
  // during such a wait.
  Coroutine<absl::Status> prepare_mutations() {
    while (true) {
      if (evaluation_ == nullptr) {
        evaluation_ = std::make_unique<Evaluation>(*this);
        co_await work_.run_computation(uses_worker_, [&] { build_mutations(*evaluation_); });
        if (!uses_worker_) charge_evaluation();
        if (evaluation_->evaluator.has_excess_work()) {
          uses_worker_ = true;
          evaluation_.reset();
          continue;
        }
      }
      is_single_partition_ = get_partitions().size() <= 1;
      TIDEMARK_CO_RETURN_IF_ERROR(check_evaluation());
      mutation_bytes_ = estimate_held_bytes(evaluation_->mutations, is_logged_);
      const ListAccesses accesses = list_accesses();
      const bool is_in_order = work_.try_start_list_accesses(accesses, nullptr);
      if (is_in_order && work_.try_reserve_state(mutation_bytes_)) co_return absl::OkStatus();
      evaluation_.reset();
      if (is_in_order) {
        TIDEMARK_CO_RETURN_IF_ERROR(co_await wait_for_memory());
      } else {
        has_waited_ = co_await wait_for_predecessor(accesses);
        // An old write fails at once, so that a long series of dependent writes ends soon after clock::kMaxWriteAge.
        if (get_age() > clock::kMaxWriteAge) co_return describe_timeout(Effect::kNone);
      }
    }
  }

  void charge_evaluation() {
    const size_t cost = evaluation_->evaluator.get_work_bytes() / Evaluator::kWorkBytesPerCostUnit;
    if (cost != 0) work_.charge_cost(static_cast<int64_t>(cost));
  }

  // Calls `visit_write(bound, write, inputs)` for each WritePlan of the request.
  template <typename Visitor>
  void visit_writes(Visitor visit_write) {
    size_t index = 0;
    for (const BoundStatement& bound : statements_) {
      for (const WritePlan& write : bound.plan->writes) {
        if (index == inputs_.size()) inputs_.emplace_back();
        visit_write(bound, write, inputs_[index++]);
      }
    }
  }

  void build_mutations(Evaluation& evaluation) {
    Evaluator& evaluator = evaluation.evaluator;
    // A late write may have started after any element that was visible at its arrival.
    evaluation.mutations.set_versions(
        {assigned_.version, assigned_.is_certain() ? assigned_.version : Version{assigned_.max_visible_micros + 1},
         assigned_.is_certain() ? 0 : assigned_.arrival_micros,
         request_id_.value_or(make_increment_id(assigned_.version)), get_max_predecessor()});
    if (std::ranges::any_of(statements_, has_timestamp_clause)) [[unlikely]] {
      evaluation.mutations.check_timestamp_overlaps(assigned_.start.micros);
    }
    visit_writes([&](const BoundStatement& bound, const WritePlan& write, WriteInputs& inputs) {
      if (!evaluator.get_status().ok()) return;
      if (precedes_generation(*write.schema)) [[unlikely]] {
        return discard_write(*write.schema, evaluation);
      }
      if (write.schema->store_name.generation > 1 &&
          assigned_.get_min_version().clock_micros <= write.schema->generation_start_micros) [[unlikely]] {
        evaluator.record_error(make_timeout_error(
            "The write was not executed: it may have arrived before its table was truncated or created again"));
        return;
      }
      evaluator.values = bound.values;
      evaluator.set_generated_values(&inputs.generated_values);
      if (!is_repetition(write, inputs)) {
        if (is_batch_committed_) evaluator.record_error(make_changed_write_error());
        return evaluation.mutations.add_write(write);
      }
      // The values of the sent plan stay valid when columns and fields are added. A new one may encode them
      // differently.
      evaluation.mutations.add_write(*inputs.sent_plan, write.schema);
      evaluation.has_added_columns |= assigns_added_column(*inputs.sent_plan, *write.schema);
    });
  }

  static bool is_repetition(const WritePlan& write, const WriteInputs& inputs) {
    return inputs.sent_plan != nullptr && inputs.sent_plan->schema->store_name == write.schema->store_name;
  }

  // Whether the write is ordered before the TRUNCATE or DROP that ended the table's previous generation.
  [[nodiscard]] bool precedes_generation(const TableSchema& table) const {
    if (table.store_name.generation > 1 && assigned_.version.clock_micros <= table.generation_start_micros) return true;
    if (written_tables_.empty()) return false;
    const auto written = written_tables_.find({table.keyspace, table.name});
    return written != written_tables_.end() && written->second != table.store_name;
  }

  void discard_write(const TableSchema& table, Evaluation& evaluation) const {
    evaluation.has_discarded_write = true;
    evaluation.has_discarded_history |= table.history_retention_seconds != 0;
    evaluation.removal_micros = std::max(evaluation.removal_micros, table.generation_start_micros);
    // Success needs a removal that overlapped the write. A DROP may have finished before it started.
    if (!table.is_truncated && !written_tables_.contains({table.keyspace, table.name}))
      evaluation.evaluator.record_error(make_timeout_error("The table was created again after the request started"));
    // In the new generation, the write could undo a later delete that the truncation has removed.
    if (evaluation.follows_truncation) {
      evaluation.evaluator.record_error(
          make_timeout_error("The write overlapped a preceding TRUNCATE of its connection; execute it again"));
    }
  }

  absl::Status check_evaluation() {
    if (work_.is_expired()) return make_expiry_error();
    if (!evaluation_->evaluator.get_status().ok()) return handle_error(evaluation_->evaluator.get_status());
    if (precedes_default_ttl()) [[unlikely]] {
      return make_timeout_error(
          "The write was not executed: it precedes a change of its table's default_time_to_live. An earlier attempt "
          "may have taken effect; execute it again");
    }
    // A restore to a time before the removal would show only the other writes.
    if (evaluation_->has_discarded_history && is_logged_ && !is_batch_committed_ && !get_partitions().empty())
      return make_timeout_error("The batch precedes a TRUNCATE of one of its tables, and was not executed");
    // Release 0.5 decides a removal before its time, and a recovery can set the cluster time back.
    if (evaluation_->has_discarded_write && context_.database.read_clock().value_or(0) < evaluation_->removal_micros) {
      return make_timeout_error(
          "The write precedes a TRUNCATE that is dated in the future. If this persists, truncate the table again");
    }
    return absl::OkStatus();
  }

  // Whether another attempt may have been acknowledged with the previous default TTL. A change that is dated in the
  // future is from before a recovery that has set the cluster time back.
  [[nodiscard]] bool precedes_default_ttl() const {
    const ClockMicros change_micros = evaluation_->mutations.get_default_ttl_change_micros();
    if (assigned_.version.clock_micros > change_micros) return false;
    const ClockMicros latest_micros = read_latest_micros();
    return assigned_.version.clock_micros <= latest_micros &&
           change_micros <= latest_micros + clock::kMaxTimestampLead / std::chrono::microseconds(1);
  }

  // Whether another attempt may have been acknowledged by now with the previous default TTL.
  [[nodiscard]] bool may_replace_default_ttl() const {
    const ClockMicros change_micros = evaluation_->mutations.get_default_ttl_change_micros();
    const ClockMicros version_micros = assigned_.version.clock_micros;
    if (change_micros == 0 || version_micros > change_micros + kDefaultTtlTransitionTime.count()) return false;
    const Duration wait = context_.database.get_hardware_time() - assigned_.start.arrival_time;
    return assigned_.is_ranked && version_micros < assigned_.max_visible_micros + wait / std::chrono::microseconds(1);
  }

  [[nodiscard]] ListAccesses list_accesses() const {
    const MutationSet& mutations = evaluation_->mutations;
    ListAccesses accesses = mutations.make_row_accesses(ListAccess::Kind::kPlainWrite);
    accesses.insert(accesses.end(), mutations.get_list_accesses().begin(), mutations.get_list_accesses().end());
    for (ListAccess& access : accesses) access.column_mask = mutations.get_column_mask();
    return accesses;
  }

  Coroutine<absl::Status> wait_for_memory() override {
    const auto try_reserve = [this] { return work_.try_reserve_state(mutation_bytes_); };
    const bool is_reserved = co_await work_.await_memory(MemoryUse::kState, kMemoryTimeout, try_reserve);
    co_return is_reserved ? absl::OkStatus() : make_expiry_error();
  }

  [[nodiscard]] absl::Span<PartitionWrite> get_partitions() const {
    return absl::MakeSpan(evaluation_->mutations.get_partitions());
  }
  [[nodiscard]] bool is_follower() const {
    return assigned_.is_ranked && (assigned_.version.logical_counter & kFollowerRank) != 0;
  }
  // See PlainWriteVersions::max_predecessor.
  [[nodiscard]] Version get_max_predecessor() const {
    return assigned_.has_uncertain_arrival() ? assigned_.get_min_version() : assigned_.version;
  }
  [[nodiscard]] bool needs_intents() const { return is_logged_ && get_partitions().size() > 1; }
  [[nodiscard]] Duration get_age() const { return context_.database.get_hardware_time() - assigned_.start.time; }
  [[nodiscard]] std::chrono::microseconds get_version_lead() const {
    return std::chrono::microseconds(assigned_.version.clock_micros - assigned_.start.micros);
  }
  [[nodiscard]] ClockMicros read_latest_micros() const {
    return context_.database.read_clock_reference().latest / std::chrono::microseconds(1);
  }

  Coroutine<> sleep_until_age(Duration age) {
    if (assigned_.min_version_micros != 0) age += assigned_.start.arrival_time - assigned_.start.time;
    co_await sleep_for(context_.scheduler, std::max(age - get_age(), Duration::zero()));
  }

  // A reservation keeps conditional writes and list edits from overtaking a slow write. A barrier refuses an overtaken
  // one, which is cheaper for the many late writes of an overload.
  [[nodiscard]] bool needs_reservation() const {
    if (needs_intents() || !list_rows_.empty() || has_waited_) return true;
    return assigned_.is_certain() ? is_delayed() && !has_counters() : !context_.database.has_barriers();
  }

  // A wait for the CPU does not count, because reservations would add to an overload.
  [[nodiscard]] bool is_delayed() const {
    return !uses_worker_ && work_.get_processing_time() >= kMinSuspensionTime &&
           read_latest_micros() >= assigned_.version.clock_micros;
  }

  Coroutine<absl::Status> reserve_cells() {
    serial::ReservationRequest request{assigned_.version, find_commutation(evaluation_->mutations),
                                       assigned_.start.connection_id};
    request.tenant_id = work_.get_tenant_id();
    request.meets_claims = !assigned_.has_uncertain_arrival();
    request.excludes_other_attempts =
        is_follower() && std::ranges::any_of(evaluation_->mutations.get_list_accesses(), [](const ListAccess& access) {
          return access.kind == ListAccess::Kind::kUpdateByIndex || access.kind == ListAccess::Kind::kOtherEdit;
        });
    for (const PartitionWrite& partition : get_partitions()) {
      if (!reserved_stores_.contains(partition.store_name))
        request.partitions.push_back(find_used_cells(partition, assigned_.version));
    }
    list_read_level_ = replication::ReadLevel::kStrong;
    if (request.partitions.empty()) co_return absl::OkStatus();
    const bool is_first_reservation = reserved_stores_.empty();
    for (const serial::PartitionCells& cells : request.partitions) reserved_stores_.insert(cells.store_name);
    serial::ReservationResult result = co_await await_callback<serial::ReservationResult>(
        [&](auto on_done) { context_.database.reserve_cells(std::move(request), std::move(on_done)); });
    if (result.outcome == Outcome::kTimeout) {
      co_return make_timeout_error(
          "The request was not executed: a conditional write or a list edit of the same columns overtook it, or an "
          "earlier write of its lists is unfinished. An earlier attempt may have taken effect; execute it again");
    }
    if (result.outcome != Outcome::kSuccess) co_return make_outcome_error(consistency_, result.outcome);
    if (is_first_reservation && result.has_raised_floor) list_read_level_ = replication::ReadLevel::kLocal;
    reservation_releases_.push_back(std::move(result.release_cells));
    co_return absl::OkStatus();
  }

  // Call it unless the write may still take effect.
  void release_cells() {
    for (Callback<bool>& release : std::exchange(reservation_releases_, {})) release(effect_ != Effect::kNone);
  }

  // Reads the lists that the write addresses by index or value, and evaluates it with their elements.
  Coroutine<absl::Status> resolve_list_edits() {
    std::vector<ListRows::value_type*> rows;
    for (ListRows::value_type& row : list_rows_) {
      if (!row.second) rows.push_back(&row);
    }
    if (rows.empty()) co_return absl::OkStatus();
    for (bool is_first_read = true;; is_first_read = false) {
      evaluation_.reset();
      TIDEMARK_CO_RETURN_IF_ERROR(co_await read_list_rows(rows));
      const absl::Status status = co_await prepare_mutations();
      if (!status.ok()) {
        // An index may be out of bounds only because of a later write.
        if (evaluation_ != nullptr && !evaluation_->evaluator.get_status().ok())
          TIDEMARK_CO_RETURN_IF_ERROR(co_await check_list_indexes(/*concurrent_micros=*/0));
        co_return status;
      }
      if (std::ranges::any_of(get_partitions(), &PartitionWrite::has_ambiguous_element))
        co_return describe_timeout(Effect::kNone);
      if (!is_first_read || std::ranges::none_of(get_partitions(), &PartitionWrite::removes_updated_element)) break;
      co_await sleep_until_age(kReplicationWait);
      list_read_level_ = replication::ReadLevel::kStrong;
      list_bytes_ = 0;
    }
    const ClockMicros concurrent_micros =
        assigned_.is_certain() && !assigned_.has_uncertain_arrival() ? get_version_lead().count() : 0;
    co_return co_await check_list_indexes(concurrent_micros);
  }

  Coroutine<absl::Status> read_list_rows(const std::vector<ListRows::value_type*>& rows) {
    std::map<StoreName, std::vector<CellRange>> list_cells;
    Outcome outcome = Outcome::kSuccess;
    bool is_oversized = false;
    for (ListRows::value_type* row : rows) {
      const auto store_row = [&, row](const replication::ReadResult& result) {
        ResultRow stored;
        list_bytes_ += result.rows.size();
        is_oversized |= result.rows == kOversizedResult;
        if (work_.get_permit().try_resize(MemoryUse::kResults, list_bytes_)) {
          ReadResultReader(result.rows).read_row(stored);
        } else {
          outcome = Outcome::kOverloaded;
        }
        row->second = row->first.clustering_key ? stored.cells : stored.static_cells;
        if (result.outcome != Outcome::kSuccess) outcome = result.outcome;
      };
      context_.database.read_rows(get_partition_shard(row->first.partition_key), list_read_level_,
                                  make_list_read(row->first, list_cells), operations_.make_callback(store_row));
    }
    co_await operations_.wait_for_all();
    if (is_oversized) {
      co_return make_invalid_error("The lists of a row that are changed by index or value exceed the limit of {} bytes",
                                   get_list_row_limit());
    }
    if (outcome == Outcome::kSuccess) co_return absl::OkStatus();
    for (const ListRows::value_type* row : rows) list_rows_.erase(ListRowKey(row->first));
    co_return outcome == Outcome::kFenced ? restart_attempt(Restart::kWithNewPlans)
                                          : make_outcome_error(consistency_, outcome);
  }

  // The indexes were resolved in the present lists. They are wrong if elements were shifted by a write that started
  // after another attempt of this one could be acknowledged, or that may have preceded this late one. The
  // writes up to `concurrent_micros` above this one's version do not count, unless they have an explicit timestamp.
  Coroutine<absl::Status> check_list_indexes(ClockMicros concurrent_micros) {
    const ClockMicros min_micros = assigned_.get_min_version().clock_micros;
    const Version max_concurrent_version{min_micros + concurrent_micros};
    if (read_latest_micros() <= min_micros) co_return absl::OkStatus();
    bool are_unchanged = true;
    const auto check_probe = [&](const clock::AssignedVersion& assigned, const batch::Part& probe,
                                 ClockMicros min_backdated_micros) {
      context_.database.rule_out_overwrites(
          assigned, probe, list_read_level_, min_backdated_micros,
          operations_.make_callback([&](bool is_unchanged) { are_unchanged &= is_unchanged; }));
    };
    for (PartitionWrite& partition : get_partitions()) {
      if (partition.index_probe)
        check_probe(assigned_, finish_part(partition, *partition.index_probe, max_concurrent_version), min_micros);
      if (!partition.removal_probe) continue;
      // No write is above this probe or tied with it, so only a backdated assignment refuses a removal by value. A
      // follower, or a request without a timestamp, is ordered after the tied ones.
      const bool counts_ties = assigned_.is_ranked && !is_follower();
      check_probe({}, finish_part(partition, *partition.removal_probe, Version{UINT64_MAX}),
                  get_max_predecessor().clock_micros + (counts_ties ? 0 : 1));
    }
    co_await operations_.wait_for_all();
    co_return are_unchanged ? absl::OkStatus() : describe_timeout(Effect::kNone);
  }

  [[nodiscard]] std::vector<CellRange> select_list_cells(const StoreName& store_name) const {
    std::vector<CellRange> ranges;
    for (const BoundStatement& bound : statements_) {
      for (const WritePlan& write : bound.plan->writes) {
        if (write.schema->store_name == store_name) append_list_ranges(write, ranges);
      }
    }
    normalize_cell_ranges(ranges);
    return ranges;
  }

  // The rows that are read together share the limit of one.
  [[nodiscard]] uint32_t get_list_row_limit() const {
    return static_cast<uint32_t>(context_.memory.limits.max_row_bytes / list_rows_.size());
  }

  // Reads at the version, so that all attempts see the same expiries. A cell is purged only after its expiry is closed,
  // which also refuses the write. `list_cells` caches the results of select_list_cells.
  [[nodiscard]] std::string make_list_read(const ListRowKey& key,
                                           std::map<StoreName, std::vector<CellRange>>& list_cells) const {
    const bool is_static = !key.clustering_key;
    if (!list_cells.contains(key.store_name)) list_cells[key.store_name] = select_list_cells(key.store_name);
    ReadRequest request{.store_name = key.store_name,
                        .partition_key = key.partition_key,
                        .ranges = {make_row_range(key.clustering_key.value_or(""))},
                        .reads_static_cells = is_static,
                        .returns_static_only_rows = is_static,
                        .cell_ranges = list_cells[key.store_name],
                        .row_cost_limit = get_list_row_limit(),
                        .now_micros = assigned_.version.clock_micros};
    request.tenant_id = work_.get_tenant_id();
    return encode_read_request(request);
  }

  Coroutine<absl::Status> check_explicit_timestamps() {
    if (!context_.database.has_explicit_timestamps())
      co_return make_invalid_error("USING TIMESTAMP needs format 5; run 'tidemark upgrade finalize' first");
    for (const TableSchema* table : evaluation_->mutations.get_timestamp_use().backfilled_tables) {
      absl::StatusOr<bool> is_confirmed =
          co_await context_.backfill_leases.confirm_mode(context_, *table, assigned_.version.clock_micros);
      if (!is_confirmed.ok())
        co_return make_unavailable_error(consistency_, std::string(is_confirmed.status().message()));
      if (!*is_confirmed) co_return restart_attempt(Restart::kWithNewPlans);
    }
    co_return absl::OkStatus();
  }

  // Call it just before the mutations are sent.
  bool try_order_write() {
    const absl::Span<PartitionWrite> partitions = get_partitions();
    absl::InlinedVector<uint64_t, 1> hashes;
    for (const PartitionWrite& partition : partitions)
      hashes.push_back(hash_table_partition(partition.store_name, partition.key));
    if (!work_.try_order_write(assigned_.version, hashes)) return false;
    if (!partitions.empty() && !evaluation_->has_discarded_write)
      work_.sample_partition(*statements_.front().plan->writes.front().schema, partitions.front().key);
    return true;
  }

  // Consumes the mutations. operations_ then ends with result_.
  absl::Status start_writes() {
    if (!try_order_write()) return make_timeout_error(std::string(kInvertedWriteMessage));
    has_intents_ = needs_intents();
    if (!is_single_partition_) work_.charge_cost(static_cast<int64_t>(get_partitions().size()));
    clock::AssignedVersion admitted = assigned_;
    if (evaluation_->mutations.is_ordered_by_explicit_timestamps()) admitted.max_visible_micros = 0;
    // It is checked as a late write, at least against those with its timestamp.
    if (may_replace_default_ttl())
      admitted.max_visible_micros = std::max(admitted.max_visible_micros, assigned_.version.clock_micros + 1);
    if (is_batch_committed_) admitted.max_visible_micros = 0;  // If it was late, it has passed its conflict search.
    if (evaluation_->has_discarded_write) {
      context_.database.discard_write(assigned_, make_result_callback(std::nullopt));
      // A late write is refused, and must have no effect on its other tables.
      if (!assigned_.is_certain()) return absl::OkStatus();
    } else if (is_batch_committed_) {
      context_.database.discard_write(admitted, make_result_callback(std::nullopt));
    }
    for (const ListRows::value_type& row : list_rows_) {
      context_.database.read_rows(get_partition_shard(row.first.partition_key), replication::ReadLevel::kPublishing, {},
                                  operations_.make_callback([](const replication::ReadResult& /*success*/) {}));
    }
    if (!is_batch_committed_ && has_intents_) {
      write_logged_batch(admitted);
    } else if (!is_batch_committed_ || evaluation_->has_added_columns) {
      // With the version of a committed batch, its mutations change only the added columns.
      write_mutations(admitted);
    }
    return absl::OkStatus();
  }

  void write_logged_batch(const clock::AssignedVersion& admitted) {
    std::vector<batch::Part> parts;
    for (PartitionWrite& partition : get_partitions()) {
      parts.push_back(finish_part(partition, partition.builder, assigned_.version));
      parts.back().revision_guards = make_revision_guards(partition.store_name);
    }
    context_.database.write_batch(admitted, std::move(parts), make_result_callback(std::nullopt));
  }

  batch::Part finish_guarded_part(PartitionWrite& partition) const {
    batch::Part part = finish_part(partition, partition.builder, assigned_.version);
    add_revision_guards(part.mutation, make_revision_guards(partition.store_name));
    return part;
  }

  void write_mutations(const clock::AssignedVersion& admitted) {
    const std::set<StoreName> skipped_stores = written_stores_;
    for (PartitionWrite& partition : get_partitions()) {
      if (skipped_stores.contains(partition.store_name)) continue;
      batch::Part part = finish_guarded_part(partition);
      context_.database.write_mutation(admitted, part.shard_id, std::move(part.mutation),
                                       make_result_callback(partition.store_name));
    }
  }

  // `store_name` is set for a single mutation.
  Callback<WriteResult> make_result_callback(std::optional<StoreName> store_name) {
    if (!store_name || is_single_partition_)  // Small enough for the callback's inline storage.
      return operations_.make_callback([this](const WriteResult& result) { record_result(result); });
    return operations_.make_callback([this, store_name = *store_name](const WriteResult& result) {
      record_result(result);
      if (result.outcome == Outcome::kFenced) fenced_stores_.insert(store_name);
      if (result.outcome == Outcome::kSuccess) written_stores_.insert(store_name);
    });
  }

  void record_result(const WriteResult& result) {
    prefetch_objects(*this);
    work_.prefetch_state();
    result_ = combine_results(result_.value_or(result), result);
    if (result.effect != Effect::kNone) effect_ = Effect::kUnknown;
    const bool commits_batch =
        has_intents_ && result.outcome == Outcome::kFenced && result.effect == Effect::kCommitted;
    is_batch_settled_ = commits_batch && !is_batch_committed_;
    is_batch_committed_ |= commits_batch;
  }

  absl::StatusOr<QueryResult> finish_attempt() {
    const WriteResult result = std::exchange(result_, std::nullopt).value_or(WriteResult{Outcome::kSuccess});
    if (result.outcome == Outcome::kSuccess) {
      release_cells();
      return QueryResult{.body = std::string(kVoidResultBody), .held_bytes = list_bytes_};
    }
    if (result.outcome == Outcome::kFenced) return prepare_repetition();
    if (result.outcome != Outcome::kTimeout) return make_outcome_error(consistency_, result.outcome);
    // The replicas write the missing parts of a committed batch later.
    if (result.effect == Effect::kCommitted && !has_intents_) release_cells();
    has_timed_out_ = true;
    const Effect earlier_effect = is_batch_committed_ ? Effect::kCommitted : effect_;
    return describe_timeout(result.effect == Effect::kNone ? earlier_effect : result.effect);
  }

  absl::Status prepare_repetition() {
    // The version keeps its clock reading. An aborted batch needs a new one, because its removed intents carry the old.
    if (has_intents_ && !is_batch_committed_ && !assigned_.prepare_repetition())
      return make_unavailable_error(consistency_, "The tables of the batch are being changed repeatedly");
    if (effect_ == Effect::kNone) {
      list_rows_.clear();
      fenced_stores_.clear();
      return restart_attempt(Restart::kWithNewPlans);
    }
    visit_writes([this](const BoundStatement& bound, const WritePlan& write, WriteInputs& inputs) {
      if (!is_repetition(write, inputs)) inputs.sent_plan = {bound.plan, &write};
      const TableSchema& table = *write.schema;
      if (written_stores_.contains(table.store_name)) written_tables_[{table.keyspace, table.name}] = table.store_name;
    });
    // A fence ends the whole store, so the next attempt repeats all writes to its table and no others.
    for (const StoreName& store_name : std::exchange(fenced_stores_, {})) written_stores_.erase(store_name);
    return restart_attempt(Restart::kWithNewPlans);
  }

  // An error that lets a driver retry would be wrong once a part has been written.
  absl::Status finish_failure(absl::Status error) override {
    if (effect_ == Effect::kNone || is_batch_settled_) release_cells();
    if (effect_ == Effect::kNone || has_timed_out_) return error;
    // `error` describes only the repetition.
    return make_timeout_error("The write may have taken effect in part: " +
                              absl::StrReplaceAll(error.message(), {{"not executed", "not repeated"}}));
  }

  [[nodiscard]] absl::Status describe_timeout(Effect effect) const {
    if (effect == Effect::kUnknown) {
      return make_timeout_error("Two replicas did not confirm the write in time; it may still take effect");
    }
    if (effect == Effect::kNone) {
      return make_timeout_error(fmt::format(
          "The request was delayed, or the client's clock is behind: it conflicts with a newer write, or is more "
          "than {} s old. It was not executed, but an earlier attempt may have been",
          clock::kMaxWriteAge / std::chrono::seconds(1)));
    }
    const std::string message = "The write is committed, but it may be ordered before writes that preceded its arrival";
    return has_intents_ ? make_write_timeout_error(consistency_, "BATCH", message) : make_timeout_error(message);
  }

  // Drivers resend a logged batch after the type BATCH_LOG, which could apply it twice.
  [[nodiscard]] absl::Status make_timeout_error(const std::string& message) const {
    if (has_counters()) return make_write_timeout_error(consistency_, "COUNTER", message);
    return make_write_timeout_error(consistency_, is_single_partition_ || is_logged_ ? "SIMPLE" : "UNLOGGED_BATCH",
                                    message);
  }

  const bool is_logged_;
  const std::optional<IncrementId> request_id_ = work_.get_request_id();
  clock::AssignedVersion assigned_;
  absl::InlinedVector<WriteInputs, 1> inputs_;  // In the order of visit_writes.
  ListRows list_rows_;
  size_t list_bytes_ = 0;
  replication::ReadLevel list_read_level_ = replication::ReadLevel::kStrong;
  bool has_waited_ = false;  // For an earlier request of the connection.
  std::set<StoreName> reserved_stores_;
  std::vector<Callback<bool>> reservation_releases_;

  // The results of all attempts so far.
  Effect effect_ = Effect::kNone;
  bool is_batch_committed_ = false;  // A fenced one was a logged batch, and has taken effect.
  bool is_batch_settled_ = false;    // All its parts are written, and nothing was sent since.
  bool has_timed_out_ = false;
  std::set<StoreName> written_stores_;
  std::map<std::pair<std::string, std::string>, StoreName> written_tables_;  // By keyspace and name; set at a fence.

  // Of the current attempt.
  std::unique_ptr<Evaluation> evaluation_;
  size_t mutation_bytes_ = 0;
  bool is_single_partition_ = true;
  bool has_intents_ = false;
  CallbackGroup operations_;
  std::optional<WriteResult> result_;
  std::set<StoreName> fenced_stores_;
};

}  // namespace

std::unique_ptr<Execution> create_write_execution(QueryContext& context, WorkScheduler& work, Consistency consistency,
                                                  bool is_logged) {
  return std::make_unique<WriteExecution>(context, work, consistency, is_logged);
}

bool try_send_single_write(QueryContext& context, WorkScheduler& work, Consistency consistency, BatchEntry entry,
                           WriteHandoff hand_off) {
  return WriteExecution(context, work, consistency, /*is_logged=*/false).try_send_write(std::move(entry), hand_off);
}

ResultCoroutine resume_single_write(QueryContext& context, WorkScheduler& work, Consistency consistency,
                                    BatchEntry entry, SentWrite sent, const WriteResult& result) {
  return WriteExecution::resume_write(std::make_unique<WriteExecution>(context, work, consistency, /*is_logged=*/false),
                                      std::move(entry), std::move(sent), result);
}

}  // namespace tidemark::cql
