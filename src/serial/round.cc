#include "serial/round.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>

#include "base/check.h"
#include "base/concurrent_steps.h"
#include "base/fan_in.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "serial/barrier_client.h"
#include "serial/decision_builder.h"
#include "serial/footprint.h"
#include "serial/operation_order.h"
#include "serial/serial_client.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;
using replication::ReadLevel;
using replication::ReadResult;

// Further operations wait for the next round.
constexpr size_t kMaxReadBytes = size_t{1} << 20;
// Smaller results are never refused, so that large ones do not starve them.
constexpr size_t kMinRefusedRowBytes = size_t{4} << 10;
constexpr size_t kMaxConcurrentSearchCount = 4;
// Higher writes wait for the ballot meanwhile, and preempt it after 600 ms.
constexpr Duration kLowerWriteTimeout = std::chrono::milliseconds(550);
constexpr Duration kLowerWritePollInterval = std::chrono::milliseconds(10);
// A later answer would save a read nothing.
constexpr Duration kIdleQueryTimeout = kSettlementDelay;

std::optional<OperationResult::Code> find_read_error(const Operation& operation, const ReadRequest& request,
                                                     const ReadResult& result) {
  if (result.outcome == Outcome::kFenced) return OperationResult::FENCED;
  if (result.outcome != Outcome::kSuccess) return OperationResult::UNAVAILABLE;
  if (!operation.mutation().empty() && !is_complete_result(request, result.rows)) return OperationResult::TOO_LARGE;
  return std::nullopt;
}

std::string stamp_with_start_version(const Operation& operation) {
  std::string mutation = operation.mutation();
  stamp_mutation(mutation, get_start_version(operation));
  return mutation;
}

// The lowest version of a write that `operation` must not undo.
ClockMicros get_first_later_micros(const Operation& operation) {
  const ClockMicros start_micros =
      operation.min_start_micros() != 0 ? operation.min_start_micros() : get_start_version(operation).clock_micros;
  return start_micros + get_concurrency_micros(operation) + 1;
}

// Returns nullopt if all operations are reads.
std::optional<replication::PartitionHash> find_written_partition(const std::vector<PendingOperation>& operations) {
  for (const PendingOperation& pending : operations) {
    if (const std::optional<MutationHeader> header = read_mutation_header(pending.operation.mutation()))
      return replication::hash_written_partition(*header);
  }
  return std::nullopt;
}

class Round : public std::enable_shared_from_this<Round> {
 public:
  Round(const Environment& environment, const ReservationTable& reservations, ByteBudget& row_budget, RoundInput input,
        Callback<RoundOutput> on_done)
      : environment_(environment),
        reservations_(reservations),
        row_budget_(row_budget),
        input_(std::move(input)),
        on_done_(std::move(on_done)) {}

  void read_local_state() {
    environment_.store.read_rows(input_.shard_id, make_ballot_read(input_.instance_key),
                                 [self = shared_from_this()](const absl::StatusOr<std::string>& rows) {
                                   const absl::StatusOr<InstanceState> state = decode_instance(rows);
                                   state.ok() ? self->start_ballot(*state) : self->finish_round(PhaseResult::kNoQuorum);
                                 });
  }

 private:
  // The state of an operation whose rows have been read.
  struct Evaluation {
    std::optional<OperationResult> result;  // Valid once the decision is committed.
    OrderCheck order = OrderCheck::kPassed;
    bool is_validated = false;               // Requires kPassed.
    ClockMicros max_overwritten_micros = 0;  // See LaterWrites.
    bool has_later_tested_write = false;     // Requires kSuperseded. See check_superseded_condition.
  };

  void start_ballot(const InstanceState& state) {
    committed_version_ = state.committed_version;
    ClockMicros clock_micros = std::max(
        {environment_.read_clock().value_or(0), input_.promised_micros + 1, state.promised_ballot.clock_micros + 1});
    // Reads show no version that is ahead of the clock, so this one leaves little time for another higher write.
    const ClockMicros barrier_end_micros =
        environment_.read_clock().value_or(0) + input_.max_round_trip / std::chrono::microseconds(1);
    for (const PendingOperation& pending : input_.operations) {
      clock_micros = std::max<ClockMicros>(clock_micros, pending.operation.min_micros());
      if (pending.has_read_later_write) clock_micros = std::max(clock_micros, barrier_end_micros);
    }
    ballot_ = std::make_shared<Ballot>(
        environment_, input_.shard_id, input_.instance_key, input_.operations.front().get_tenant_id(),
        Version{.clock_micros = clock_micros,
                .writer_id = make_ballot_writer_id(environment_.scheduler.generate_random())});
    first_phase_.add_operation();
    const std::optional<replication::PartitionHash> partition = find_written_partition(input_.operations);
    if (environment_.format_gate.is_active(format::kFormat5)) barrier_partition_ = partition;
    ballot_->run_prepare(make_prepare(),
                         [self = shared_from_this()](PhaseResult result) { self->join_first_phase(result); });
    if (!on_done_) return;
    if (barrier_partition_) return schedule_barrier();
    if (partition) {
      schedule_second_read();
    } else if (std::ranges::any_of(input_.operations,
                                   [](auto& pending) { return pending.operation.needs_idle_partition(); })) {
      first_phase_.add_operation();
      environment_.scheduler.schedule_task(get_barrier_delay(), [self = shared_from_this()] { self->ask_if_idle(); });
    }
    raise_read_floor([self = shared_from_this()](PhaseResult result) { self->join_first_phase(result); });
  }

  [[nodiscard]] Prepare make_prepare() const {
    Prepare prepare;
    if (!barrier_partition_) return prepare;
    prepare.set_partition_hash(*barrier_partition_);
    ClockMicros first_micros = UINT64_MAX;
    for (const PendingOperation& pending : input_.operations) {
      if (!pending.operation.stored_element_hashes().empty())
        first_micros = std::min(first_micros, get_first_later_micros(pending.operation));
    }
    if (first_micros != UINT64_MAX) prepare.set_first_removal_micros(first_micros);
    return prepare;
  }

  [[nodiscard]] Duration get_time_until_ballot() const {
    const ClockMicros ballot_micros = ballot_->get_version().clock_micros;
    const ClockMicros now_micros = std::min(environment_.read_clock().value_or(ballot_micros), ballot_micros);
    return std::min(std::chrono::microseconds(ballot_micros - now_micros), kOperationLifetime);
  }

  // A plain write with a version below the ballot precedes the mutations, but may be in flight during the first strong
  // read. The conditions must therefore also hold in a read that starts once such writes have had time to arrive.
  void schedule_second_read() {
    validation_start_.add_operation();
    environment_.scheduler.schedule_task(get_time_until_ballot() + kConcurrencyWindow, [self = shared_from_this()] {
      if (!self->on_done_) return;
      self->raise_read_floor([self](PhaseResult result) {
        self->second_read_result_ = result;
        self->join_validation();
      });
    });
  }

  // The barrier should end when the clock passes the ballot. An earlier one refuses more writes that are slightly
  // delayed, and after a later one the conditions read more writes above the ballot.
  [[nodiscard]] Duration get_barrier_delay() const {
    return std::max(get_time_until_ballot() - input_.max_round_trip, Duration::zero());
  }

  void schedule_barrier() {
    environment_.scheduler.schedule_task(get_barrier_delay(), [self = shared_from_this()] { self->start_barrier(); });
  }

  // By now every timely write that started before the reads has reached the proposer of its region.
  void ask_if_idle() {
    if (!on_done_) return;
    Request request;
    request.set_instance_key(input_.instance_key);
    request.set_asks_if_idle(true);
    const auto ask_proposer = [this, payload = request.SerializeAsString()](size_t region, StatusCallback on_answered) {
      environment_.shard_client.call_replica(
          input_.shard_id,
          {static_cast<RegionIndex>(region), replication::ServiceId::kSerial, payload, kIdleQueryTimeout},
          [on_answered = std::move(on_answered)](const absl::StatusOr<replication::CallReply>& reply) mutable {
            AcceptorReply answer;
            const bool is_idle = reply.ok() && answer.ParseFromString(reply->payload) && answer.is_idle();
            on_answered(is_idle ? absl::OkStatus() : absl::UnavailableError("a proposer may hold a write"));
          });
    };
    run_steps(kReplicaCount, kReplicaCount, ask_proposer, [self = shared_from_this()](const absl::Status& status) {
      self->is_partition_idle_ = status.ok();
      self->join_first_phase(PhaseResult::kSuccess);
    });
  }

  [[nodiscard]] SerialClient get_client() const {
    return {environment_.region, environment_.scheduler, environment_.shard_client};
  }

  void start_barrier() {
    if (!on_done_) return;
    Request request;
    request.set_instance_key(input_.instance_key);
    Barrier& barrier = *request.mutable_barrier();
    barrier.set_version(encode_version(ballot_->get_version()));
    Barrier::Partition& partition = *barrier.add_partitions();
    partition.set_hash(*barrier_partition_);
    for (const PendingOperation& pending : input_.operations) {
      const Operation& operation = pending.operation;
      if (operation.mutation().empty()) continue;
      *partition.add_footprints() = find_used_cells(operation);
      Barrier::Start& start = *partition.add_starts();
      start.set_clock_micros(get_start_version(operation).clock_micros);
      start.set_has_claim(operation.min_start_micros() != 0);
      if (operation.removed_element_hashes().empty()) continue;
      Barrier::Removal& removal = *partition.add_conditional_removals();
      removal.set_start_version(encode_version(get_start_version(operation)));
      *removal.mutable_element_hashes() = operation.removed_element_hashes();
    }
    raise_barrier(get_client(), input_.shard_id, request, nullptr,
                  std::bind_front(&Round::handle_raised_barrier, shared_from_this(), barrier));
  }

  void handle_raised_barrier(const Barrier& barrier, const RaisedBarrier& raised) {
    if (!on_done_) return;
    if (raised.replies.empty()) return join_first_phase(PhaseResult::kNoQuorum);
    unsettled_cells_.Clear();
    for (const AcceptorReply& reply : raised.replies) {
      merge_footprints(unsettled_cells_, reply.reserved_cells());
      overtaken_starts_.insert(reply.overtaken_start_micros().begin(), reply.overtaken_start_micros().end());
    }
    pass_barrier(get_client(), input_.shard_id, barrier, raised,
                 [this, self = shared_from_this()](const absl::StatusOr<CellsByPartition>& batch_cells) {
                   if (!on_done_) return;
                   if (!batch_cells.ok()) return join_first_phase(PhaseResult::kNoQuorum);
                   merge_footprints(unsettled_cells_, batch_cells->at(*barrier_partition_));
                   if (!must_wait_for_lower_writes()) return join_first_phase(PhaseResult::kSuccess);
                   environment_.scheduler.schedule_task(kLowerWritePollInterval, [self] { self->start_barrier(); });
                 });
  }

  // With each new ballot, further list edits are lower, so they could block an operation until it expires. Its first
  // round does not wait, because a lower write that has seen the promise waits for the decision.
  [[nodiscard]] bool must_wait_for_lower_writes() const {
    return environment_.scheduler.get_time() - start_time_ < kLowerWriteTimeout &&
           std::ranges::any_of(input_.operations, [this](const PendingOperation& pending) {
             return pending.was_blocked && do_footprints_overlap(find_used_cells(pending.operation), unsettled_cells_);
           });
  }

  // Returns the cells that `operation` tests or changes.
  [[nodiscard]] Footprint find_used_cells(const Operation& operation) const {
    Footprint cells = environment_.find_tested_cells(operation.condition());
    add_to_footprint(cells, stamp_with_start_version(operation));
    return cells;
  }

  // Whether the rows may lack a lower write, so that the condition cannot even be refuted.
  [[nodiscard]] bool tests_unsettled_cells(const Operation& operation) const {
    return unsettled_cells_.ByteSizeLong() > 0 &&
           do_footprints_overlap(environment_.find_tested_cells(operation.condition()), unsettled_cells_);
  }

  void raise_read_floor(Callback<PhaseResult> on_done) {
    environment_.shard_client.read_rows(
        input_.shard_id, ReadLevel::kStrong, make_ballot_read(input_.instance_key),
        [on_done = std::move(on_done)](const ReadResult& result) mutable {
          on_done(result.outcome == Outcome::kSuccess ? PhaseResult::kSuccess : PhaseResult::kNoQuorum);
        });
  }

  void join_first_phase(PhaseResult result) {
    if (!on_done_) return;
    if (result != PhaseResult::kSuccess) return finish_round(result);
    if (!first_phase_.finish_operation()) return;

    const AcceptorReply& promise = ballot_->get_latest_promise();
    const Version previous_version = decode_version(promise.decision_version());
    // The versions within a decision differ only in their logical counters.
    if (previous_version.clock_micros >= ballot_->get_version().clock_micros)
      return finish_round(PhaseResult::kPreempted);
    if (previous_version <= committed_version_ || previous_version.clock_micros <= input_.closed_micros)
      return read_verdicts();
    if (!promise.decision().empty()) {
      return ballot_->run_accept(
          promise.decision(), [self = shared_from_this()](PhaseResult completion) { self->finish_round(completion); });
    }
    // The previous decision may have been committed after the first strong read began.
    raise_read_floor([self = shared_from_this()](PhaseResult barrier) {
      barrier == PhaseResult::kSuccess ? self->read_verdicts() : self->finish_round(barrier);
    });
  }

  void read_verdicts() {
    std::vector<uint64_t> operation_ids;
    for (const PendingOperation& pending : input_.operations) {
      operation_ids.push_back(pending.operation.id());
      std::ranges::copy(pending.operation.predecessor_ids(), std::back_inserter(operation_ids));
    }
    environment_.shard_client.read_rows(
        input_.shard_id, ReadLevel::kUnprobed, make_verdict_read(input_.instance_key, std::move(operation_ids)),
        [this, self = shared_from_this()](ReadResult result) {
          absl::StatusOr<InstanceState> state = decode_instance(std::move(result.rows));
          if (result.outcome != Outcome::kSuccess || !state.ok()) return finish_round(PhaseResult::kNoQuorum);
          builder_ = std::make_unique<DecisionBuilder>(environment_.evaluate_condition, ballot_->get_version(),
                                                       std::move(state->verdicts));
          latest_starts_ = state->latest_starts;
          read_rows_from(0);
        });
  }

  void read_rows_from(size_t index) {
    for (; index < input_.operations.size() && read_bytes_ <= kMaxReadBytes; ++index) {
      PendingOperation& pending = input_.operations[index];
      pending.result = builder_->find_applied_result(pending.operation);
      if (pending.operation.needs_idle_partition() && !is_partition_idle_)
        pending.result.emplace().set_code(OperationResult::BUSY);
      if (pending.result) continue;
      absl::StatusOr<ReadRequest> request = decode_read_request(pending.operation.read_request());
      if (!request.ok() || ballot_->get_version().clock_micros > pending.operation.max_micros()) {
        pending.result.emplace().set_code(request.ok() ? OperationResult::OVERLOADED : OperationResult::UNAVAILABLE);
      } else if (!builder_->has_rows(pending.operation)) {
        request->now_micros = ballot_->get_version().clock_micros;
        return environment_.shard_client.read_rows(
            input_.shard_id, ReadLevel::kUnprobed, encode_read_request(*request),
            [self = shared_from_this(), index, request = *request](ReadResult result) {
              self->handle_rows(index, request, std::move(result));
            });
      }
    }
    evaluate_operations(index);
  }

  void handle_rows(size_t index, const ReadRequest& request, ReadResult result) {
    PendingOperation& pending = input_.operations[index];
    read_bytes_ += result.rows.size();
    if (result.replica_id != environment_.node_id) {
      // Operations share their reads.
      for (PendingOperation& other : input_.operations) other.has_remote_rows = true;
    }
    if (const auto error = find_read_error(pending.operation, request, result)) {
      pending.result.emplace().set_code(*error);
    } else if (result.rows.size() >= kMinRefusedRowBytes && row_budget_.is_exhausted(pending.get_tenant_id())) {
      pending.result.emplace().set_code(OperationResult::OVERLOADED);
    } else {
      row_charges_.push_back(row_budget_.charge_bytes(pending.get_tenant_id(), result.rows.size()));
      builder_->add_rows(pending.operation, request, std::move(result.rows));
    }
    read_rows_from(index + 1);
  }

  [[nodiscard]] bool is_undecided(size_t index) const {
    return !input_.operations[index].result && (index >= evaluations_.size() || !evaluations_[index].result);
  }

  [[nodiscard]] bool has_undecided_predecessor(const Operation& operation) const {
    return std::ranges::any_of(operation.predecessor_ids(),
                               [this](uint64_t id) { return builder_->find_verdict(id) == nullptr; });
  }

  [[nodiscard]] bool has_applied_predecessor(const Operation& operation) const {
    return std::ranges::any_of(operation.predecessor_ids(), [this](uint64_t id) {
      const Verdict* verdict = builder_->find_verdict(id);
      return verdict != nullptr && verdict->is_applied;
    });
  }

  // Returns an operation to its coordinator if one predecessor is neither decided nor ahead of it in two consecutive
  // rounds. A returned operation misses the next round, so after one round its successors would be returned in turn.
  void reject_out_of_order_operations() {
    std::set<uint64_t> earlier_ids;
    const auto is_missing = [&](uint64_t id) {
      return !earlier_ids.contains(id) && builder_->find_verdict(id) == nullptr;
    };
    for (PendingOperation& pending : input_.operations) {
      if (pending.result) {
        if (pending.result->code() == OperationResult::OVERLOADED && !pending.operation.mutation().empty())
          builder_->record_refusal(pending.operation);
        continue;
      }
      const std::vector<uint64_t> missed_ids = std::exchange(pending.missing_ids, {});
      std::ranges::copy_if(pending.operation.predecessor_ids(), std::back_inserter(pending.missing_ids), is_missing);
      if (std::ranges::find_first_of(missed_ids, pending.missing_ids) != missed_ids.end())
        pending.result.emplace().set_code(OperationResult::OUT_OF_ORDER);
      earlier_ids.insert(pending.operation.id());
    }
  }

  // Decides the first `operation_count` operations. Those that change nothing are ordered first, and need no overlay,
  // unless they must follow another operation.
  void evaluate_operations(size_t operation_count) {
    reject_out_of_order_operations();
    evaluations_.resize(operation_count);
    ClockMicros first_write_micros = input_.find_first_queued_start();
    for (size_t index = 0; index < input_.operations.size(); ++index) {
      const Operation& operation = input_.operations[index].operation;
      if (operation.mutation().empty() || !is_undecided(index)) continue;
      if (index < operation_count && !has_undecided_predecessor(operation) && !tests_unsettled_cells(operation))
        evaluations_[index].result = builder_->run_operation(operation, /*may_apply=*/false);
      if (is_undecided(index))
        first_write_micros = std::min(first_write_micros, get_start_version(operation).clock_micros);
    }
    for (size_t index = 0; index < operation_count; ++index) {
      const Operation& operation = input_.operations[index].operation;
      // A read that must follow one of these writes waits for the next round.
      if (operation.mutation().empty() && is_undecided(index) && operation.fence_micros() <= first_write_micros)
        evaluations_[index].result = builder_->run_operation(operation, /*may_apply=*/false);
    }
    run_steps(
        operation_count, kMaxConcurrentSearchCount,
        [self = shared_from_this()](size_t index, StatusCallback on_checked) {
          self->check_write_order(index, std::move(on_checked));
        },
        [self = shared_from_this()](const absl::Status& /*status*/) { self->await_concurrent_writes(); });
  }

  // A ballot in the microsecond of the operation's start is below it, and below other writes of that microsecond.
  [[nodiscard]] std::string stamp_for_search(const Operation& operation) const {
    std::string mutation = operation.mutation();
    stamp_mutation(mutation, std::min(get_start_version(operation), ballot_->get_version()));
    return mutation;
  }

  // The promises lack the removals of this round. Those with a lower start version are applied first.
  [[nodiscard]] bool would_undo_removal(const Operation& operation) const {
    if (operation.stored_element_hashes().empty()) return false;
    const auto is_undone = [&operation](ClockMicros removal_micros, uint32_t element_hash) {
      return removal_micros >= get_first_later_micros(operation) &&
             std::ranges::any_of(operation.stored_element_hashes(),
                                 std::bind_front(do_element_hashes_match, element_hash));
    };
    const auto is_reported_removal_undone = [&](const AcceptorReply::Removal& removal) {
      return is_undone(removal.version_micros(), removal.element_hash());
    };
    const auto is_pending_removal_undone = [&](const PendingOperation& other) {
      const Version start = get_start_version(other.operation);
      return start < get_start_version(operation) &&
             std::ranges::any_of(other.operation.removed_element_hashes(),
                                 std::bind_front(is_undone, start.clock_micros));
    };
    return std::ranges::any_of(ballot_->get_removals(), is_reported_removal_undone) ||
           (operation.min_start_micros() != 0 && std::ranges::any_of(input_.operations, is_pending_removal_undone));
  }

  void check_write_order(size_t index, StatusCallback on_checked) {
    const Operation& operation = input_.operations[index].operation;
    if (operation.mutation().empty() || !is_undecided(index)) return on_checked(absl::OkStatus());
    OrderCheck& check = evaluations_[index].order;
    if (overtaken_starts_.contains(get_start_version(operation).clock_micros)) check = OrderCheck::kSuperseded;
    if (would_undo_removal(operation)) check = OrderCheck::kSuperseded;
    if (check == OrderCheck::kSuperseded) return on_checked(absl::OkStatus());
    environment_.find_later_writes(input_.shard_id, stamp_for_search(operation),
                                   [this, self = shared_from_this(), index, on_checked = std::move(on_checked)](
                                       const absl::StatusOr<LaterWrites>& later_writes) mutable {
                                     record_later_writes(index, later_writes);
                                     on_checked(later_writes.status());
                                   });
  }

  void record_later_writes(size_t index, const absl::StatusOr<LaterWrites>& later_writes) {
    PendingOperation& pending = input_.operations[index];
    if (!later_writes.ok()) return pending.result.emplace().set_code(OperationResult::UNAVAILABLE);
    const OrderResult order = check_order(pending.operation, ballot_->get_version(), latest_starts_, *later_writes);
    evaluations_[index].order = order.check;
    evaluations_[index].max_overwritten_micros = later_writes->max_overwritten_micros;
    input_.promised_micros = std::max(input_.promised_micros, order.conflict_micros);
  }

  [[nodiscard]] bool is_applicable(size_t index) const {
    return !input_.operations[index].operation.mutation().empty() && is_undecided(index) &&
           evaluations_[index].order == OrderCheck::kPassed;
  }

  // The barrier covers only the writes below the ballot. A condition that has read a higher one may have missed another
  // that precedes it.
  void check_tested_versions(size_t index, StatusCallback on_checked) {
    if (!is_applicable(index)) return on_checked(absl::OkStatus());
    PendingOperation& pending = input_.operations[index];
    // After one retry, the later write that made a row exist is below the ballot, and further ones need not count.
    // The plain writes of the ballot's own microsecond are above it.
    TestedCells cells{decode_read_request(pending.operation.read_request()).value(),
                      environment_.find_tested_cells(pending.operation.condition()),
                      ballot_->get_version().clock_micros - 1, !pending.has_read_later_write};
    environment_.find_later_version(
        input_.shard_id, std::move(cells),
        [this, self = shared_from_this(), index, &pending,
         on_checked = std::move(on_checked)](const absl::StatusOr<ClockMicros>& later_micros) mutable {
          if (!later_micros.ok()) {
            pending.result.emplace().set_code(OperationResult::UNAVAILABLE);
            return on_checked(later_micros.status());
          }
          evaluations_[index].is_validated = *later_micros == 0;
          pending.has_read_later_write |= *later_micros != 0;
          input_.promised_micros = std::max(input_.promised_micros, *later_micros);
          on_checked(absl::OkStatus());
        });
  }

  // The condition holds in this round's rows. Unless a later write has changed what it tests, that is due to the lower
  // writes, and the rows of the arrival can refute it only because they lack one.
  void check_superseded_condition(size_t index, StatusCallback on_checked) {
    const PendingOperation& pending = input_.operations[index];
    if (!is_undecided(index) || !pending.arrival_rows || pending.arrival_rows->rows.empty() ||
        environment_.evaluate_condition(pending.operation.condition(), pending.arrival_rows->rows)) {
      return on_checked(absl::OkStatus());
    }
    TestedCells cells{decode_read_request(pending.operation.read_request()).value(),
                      environment_.find_tested_cells(pending.operation.condition()),
                      get_start_version(pending.operation).clock_micros - 1,
                      /*includes_unread_cells=*/true};
    environment_.find_later_version(input_.shard_id, std::move(cells),
                                    [this, self = shared_from_this(), index, on_checked = std::move(on_checked)](
                                        const absl::StatusOr<ClockMicros>& later_micros) mutable {
                                      evaluations_[index].has_later_tested_write = later_micros.value_or(0) != 0;
                                      on_checked(absl::OkStatus());
                                    });
  }

  void await_concurrent_writes() {
    if (barrier_partition_) {
      return run_steps(
          evaluations_.size(), kMaxConcurrentSearchCount,
          [self = shared_from_this()](size_t index, StatusCallback on_checked) {
            if (self->evaluations_[index].order == OrderCheck::kSuperseded)
              return self->check_superseded_condition(index, std::move(on_checked));
            self->check_tested_versions(index, std::move(on_checked));
          },
          [self = shared_from_this()](const absl::Status& /*status*/) { self->propose_decision(); });
    }
    bool has_applicable_write = false;
    for (size_t index = 0; index < evaluations_.size(); ++index) has_applicable_write |= is_applicable(index);
    has_applicable_write ? join_validation() : propose_decision();
  }

  void join_validation() {
    if (!validation_start_.finish_operation()) return;
    second_read_result_ == PhaseResult::kSuccess ? validate_conditions_from(0) : finish_round(second_read_result_);
  }

  void validate_conditions_from(size_t index) {
    while (index < evaluations_.size() && (!is_applicable(index) || evaluations_[index].is_validated)) ++index;
    if (index == evaluations_.size()) return validate_write_orders();
    ReadRequest request = decode_read_request(input_.operations[index].operation.read_request()).value();
    request.now_micros = ballot_->get_version().clock_micros;
    environment_.shard_client.read_rows(input_.shard_id, ReadLevel::kUnprobed, encode_read_request(request),
                                        [self = shared_from_this(), index, request](const ReadResult& result) {
                                          self->validate_conditions(index, request, result);
                                        });
  }

  // Validates the operations that have the read request of the one at `first_index`.
  void validate_conditions(size_t first_index, const ReadRequest& request, const ReadResult& result) {
    const std::string& read_request = input_.operations[first_index].operation.read_request();
    for (size_t index = first_index; index < evaluations_.size(); ++index) {
      PendingOperation& pending = input_.operations[index];
      if (!is_applicable(index) || pending.operation.read_request() != read_request) continue;
      if (validated_bytes_ > kMaxReadBytes) return validate_write_orders();
      validated_bytes_ += result.rows.size() + pending.operation.condition().size();
      evaluations_[index].is_validated = true;
      if (const auto error = find_read_error(pending.operation, request, result)) {
        pending.result.emplace().set_code(*error);
      } else if (has_undecided_predecessor(pending.operation)) {
        // The predecessor may satisfy the condition. If the rows have changed, the next round evaluates that.
        evaluations_[index].is_validated = builder_->has_equal_rows(pending.operation, result.rows) ||
                                           environment_.evaluate_condition(pending.operation.condition(), result.rows);
      } else {
        evaluations_[index].result = builder_->refute_operation(pending.operation, result.rows);
      }
    }
    validate_conditions_from(first_index + 1);
  }

  // The ballot may exceed the version of a plain write that started after an operation, and that only the second strong
  // read covers.
  void validate_write_orders() {
    run_steps(
        evaluations_.size(), kMaxConcurrentSearchCount,
        [self = shared_from_this()](size_t index, StatusCallback on_checked) {
          self->validate_write_order(index, std::move(on_checked));
        },
        [self = shared_from_this()](const absl::Status& /*status*/) { self->propose_decision(); });
  }

  void validate_write_order(size_t index, StatusCallback on_checked) {
    if (!is_applicable(index) || !evaluations_[index].is_validated) return on_checked(absl::OkStatus());
    environment_.find_later_writes(input_.shard_id, stamp_for_search(input_.operations[index].operation),
                                   [this, self = shared_from_this(), index, on_checked = std::move(on_checked)](
                                       const absl::StatusOr<LaterWrites>& later_writes) mutable {
                                     // A write above the ballot may have hidden a lower one from the condition.
                                     record_later_writes(index, later_writes);
                                     evaluations_[index].is_validated = is_applicable(index);
                                     on_checked(later_writes.status());
                                   });
  }

  // The local reservations that followed the promise are not needed for safety, but their writes would be refused.
  [[nodiscard]] Footprint find_reserved_cells() const {
    Footprint cells = ballot_->get_reserved_cells();
    merge_footprints(cells, unsettled_cells_);
    reservations_.find_reserved_cells(input_.shard_id, input_.instance_key, ballot_->get_version().clock_micros,
                                      {.has_lower_writes = true}, cells);
    return cells;
  }

  void decide_write(PendingOperation& pending, Evaluation& evaluation, const Footprint& reserved_cells) {
    pending.was_blocked =
        reserved_cells.ByteSizeLong() > 0 && do_footprints_overlap(find_used_cells(pending.operation), reserved_cells);
    if (has_undecided_predecessor(pending.operation) || tests_unsettled_cells(pending.operation)) return;
    std::optional<OperationResult>& result = evaluation.result;
    const bool may_apply = evaluation.is_validated && !pending.was_blocked;
    result = builder_->run_operation(pending.operation, may_apply);
    if (result && result->code() == OperationResult::APPLIED) {
      pending.is_proposed = true;
      builder_->record_overwritten_write(evaluation.max_overwritten_micros);
    }
    if (result || evaluation.order != OrderCheck::kSuperseded) return;
    if (pending.arrival_rows && !pending.arrival_rows->rows.empty() && !has_applied_predecessor(pending.operation) &&
        (!barrier_partition_ || evaluation.has_later_tested_write) &&
        !builder_->has_missed_write(pending.operation, pending.arrival_rows->rows)) {
      result = builder_->refute_operation(pending.operation, pending.arrival_rows->rows);
    }
    if (result) return;
    builder_->record_refusal(pending.operation);
    OperationResult& refusal = pending.result.emplace();
    refusal.set_code(OperationResult::OVERLOADED);
    refusal.set_is_superseded(true);
  }

  // Another proposer may yet commit a decision that is not known to be chosen.
  void record_results(bool is_chosen) {
    for (size_t index = 0; index < evaluations_.size(); ++index) {
      std::optional<OperationResult>& result = evaluations_[index].result;
      PendingOperation& pending = input_.operations[index];
      if (!result) continue;
      if (is_chosen) {
        pending.result = std::move(result);
      } else if (result->code() == OperationResult::NOT_APPLIED) {
        pending.refutation = result->rows().size() < kMinRefusedRowBytes ? *std::move(result) : OperationResult();
      }
    }
  }

  // Returns the cells that no lower write may change after the decision. Without a barrier, a refutation has none.
  [[nodiscard]] Footprint find_decided_tests() const {
    Footprint cells;
    for (size_t index = 0; index < evaluations_.size(); ++index) {
      const std::optional<OperationResult>& result = evaluations_[index].result;
      const Operation& operation = input_.operations[index].operation;
      if (result && !operation.mutation().empty() && (barrier_partition_ || result->code() == OperationResult::APPLIED))
        merge_footprints(cells, environment_.find_tested_cells(operation.condition()));
    }
    return cells;
  }

  // Returns the index of the favored region's first write, if it may overtake the earlier ones. They must all have its
  // condition, and it must refute that, so that none of them can undo it.
  [[nodiscard]] std::optional<size_t> find_favored_write(ClockMicros first_waiting_micros) const {
    const Operation* first = nullptr;
    for (size_t index = 0; input_.favored_region && index < evaluations_.size(); ++index) {
      const Operation& operation = input_.operations[index].operation;
      if (operation.mutation().empty() || !is_undecided(index)) continue;
      if (first == nullptr) first = &operation;
      if (operation.condition() != first->condition() || operation.read_request() != first->read_request() ||
          could_supersede(operation, first_waiting_micros)) {
        break;
      }
      if (operation.coordinator_region() != input_.favored_region) continue;
      return builder_->refutes_own_condition(operation) ? std::optional(index) : std::nullopt;
    }
    return std::nullopt;
  }

  // Whether `operation` could supersede a write with that start which waits for the next round.
  static bool could_supersede(const Operation& operation, ClockMicros waiting_micros) {
    const ClockMicros start_micros = get_start_version(operation).clock_micros;
    return start_micros > std::min(start_micros, waiting_micros) + get_concurrency_micros(operation);
  }

  // Orders the refuted writes of other regions last, so that their clients retry with the newest values.
  void update_remote_refutations() {
    std::set<uint64_t> predecessor_ids;
    for (const PendingOperation& pending : input_.operations)
      predecessor_ids.insert(pending.operation.predecessor_ids().begin(), pending.operation.predecessor_ids().end());
    for (size_t index = 0; index < evaluations_.size(); ++index) {
      const Operation& operation = input_.operations[index].operation;
      std::optional<OperationResult>& result = evaluations_[index].result;
      if (!result || result->code() != OperationResult::NOT_APPLIED || operation.mutation().empty() ||
          !operation.has_coordinator_region() || operation.coordinator_region() == environment_.region ||
          predecessor_ids.contains(operation.id())) {
        continue;
      }
      if (std::optional<std::string> rows = builder_->find_refuting_rows(operation)) result->set_rows(*std::move(rows));
    }
  }

  void propose_decision() {
    const Footprint reserved_cells = find_reserved_cells();
    ClockMicros first_waiting_micros = input_.find_first_queued_start();
    if (const std::optional<size_t> index = find_favored_write(first_waiting_micros))
      decide_write(input_.operations[*index], evaluations_[*index], reserved_cells);
    for (size_t index = 0; index < evaluations_.size(); ++index) {
      PendingOperation& pending = input_.operations[index];
      if (pending.operation.mutation().empty() || !is_undecided(index)) continue;
      if (could_supersede(pending.operation, first_waiting_micros)) break;
      decide_write(pending, evaluations_[index], reserved_cells);
      if (is_undecided(index))
        first_waiting_micros = std::min(first_waiting_micros, get_start_version(pending.operation).clock_micros);
    }
    update_remote_refutations();
    ballot_->run_accept(std::exchange(builder_, nullptr)->build_decision(input_.instance_key, find_decided_tests()),
                        [this, self = shared_from_this()](PhaseResult result) {
                          record_results(result == PhaseResult::kSuccess);
                          finish_round(result);
                        });
  }

  void finish_round(PhaseResult result) {
    TIDEMARK_CHECK(on_done_ != nullptr, "a round in shard {} finished twice", to_underlying(input_.shard_id));
    const ClockMicros promised_micros =
        std::max(ballot_ != nullptr ? ballot_->get_promised_micros() : 0, input_.promised_micros);
    const bool has_rival = ballot_ != nullptr && ballot_->get_promised_micros() > ballot_->get_version().clock_micros;
    const ClockMicros rival_micros = has_rival ? ballot_->get_promised_micros() : 0;
    // The second read may keep this object alive.
    builder_.reset();
    evaluations_.clear();
    row_charges_.clear();
    ballot_.reset();
    std::exchange(on_done_, nullptr)({result, promised_micros, rival_micros, std::move(input_.operations)});
  }

  const Environment& environment_;
  const ReservationTable& reservations_;
  ByteBudget& row_budget_;
  std::vector<ByteBudget::Charge> row_charges_;
  RoundInput input_;
  Callback<RoundOutput> on_done_;  // Null once called.
  Version committed_version_;      // Of a decision that was committed before the round began.
  std::shared_ptr<Ballot> ballot_;
  FanIn first_phase_;
  std::unique_ptr<DecisionBuilder> builder_;
  size_t read_bytes_ = 0;
  size_t validated_bytes_ = 0;
  FanIn validation_start_;  // Joins the order checks and the second strong read.
  PhaseResult second_read_result_{};
  bool is_partition_idle_ = false;
  std::optional<replication::PartitionHash> barrier_partition_;  // Set if a barrier replaces both strong reads.
  Footprint unsettled_cells_;               // Those that lower writes may change in spite of the barrier.
  std::set<ClockMicros> overtaken_starts_;  // See AcceptorReply.overtaken_start_micros.
  const MonotonicTime start_time_ = environment_.scheduler.get_time();
  LatestStarts latest_starts_;           // Of the earlier decisions.
  std::vector<Evaluation> evaluations_;  // By index in input_.operations.
};

}  // namespace

void run_round(const Environment& environment, const ReservationTable& reservations, ByteBudget& row_budget,
               RoundInput input, Callback<RoundOutput> on_done) {
  std::make_shared<Round>(environment, reservations, row_budget, std::move(input), std::move(on_done))
      ->read_local_state();
}

}  // namespace tidemark::serial
