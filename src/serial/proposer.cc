#include "serial/proposer.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"
#include "model/mutation.h"
#include "serial/footprint.h"
#include "serial/operation_order.h"
#include "serial/serial_client.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

constexpr Duration kContentionPeriod = std::chrono::seconds(5);
// Applies while two regions both consider themselves the leader.
constexpr Backoff kPreemptionBackoff{std::chrono::milliseconds(4), std::chrono::milliseconds(256)};
constexpr Duration kRivalTimeout = std::chrono::milliseconds(1200);
constexpr Duration kRivalPollInterval = std::chrono::milliseconds(5);
// A remote client's retry takes two round trips, one of which raises its node's read floor, and this margin.
constexpr Duration kTurnMargin = std::chrono::milliseconds(30);
constexpr Duration kMaxTurnDelay = std::chrono::milliseconds(310);

constexpr size_t kMaxRoundOperationCount = 128;
constexpr size_t kMaxRoundBytes = size_t{1} << 20;
// Small operations have their own budget, so that a few large ones do not starve them.
constexpr size_t kMaxSmallOperationBytes = size_t{8} << 10;
constexpr uint32_t kMaxArrivalRowBytes = uint32_t{8} << 10;

size_t estimate_memory_bytes(const Operation& operation) { return operation.ByteSizeLong() + 1024; }

ClockMicros find_first_write_start(const std::list<PendingOperation>& queue) {
  ClockMicros start_micros = UINT64_MAX;
  for (const PendingOperation& pending : queue) {
    if (!pending.operation.mutation().empty())
      start_micros = std::min(start_micros, get_start_version(pending.operation).clock_micros);
  }
  return start_micros;
}

}  // namespace

void Proposer::submit_operation(ShardId shard_id, const std::string& instance_key, ClockMicros closed_micros,
                                NodeId caller_id, Operation operation, Callback<std::string> reply) {
  PendingOperation pending{std::move(operation), std::move(reply), caller_id == environment_.node_id};
  if (const auto header = read_mutation_header(pending.operation.mutation()))
    ++pending_counts_[header->store_name.table_id];
  const size_t size_bytes = estimate_memory_bytes(pending.operation);
  ByteBudget& budget = size_bytes > kMaxSmallOperationBytes ? large_operation_budget_ : small_operation_budget_;
  if (budget.is_exhausted(pending.get_tenant_id())) return answer_operation(pending, OperationResult::OVERLOADED);
  pending.charge = budget.charge_bytes(pending.get_tenant_id(), size_bytes);

  if (pending.operation.needs_idle_partition() && !is_idle(shard_id, instance_key))
    return answer_operation(pending, OperationResult::BUSY);
  const Key key{shard_id, instance_key};
  Instance& instance = instances_[key];
  if (try_redirect_operation(instance, pending)) return;
  // The leader keeps the instance, and with it the turns, between the rounds of a contended partition.
  if (environment_.region == 0 && pending.operation.coordinator_region() != 0) mark_contended(key);
  instance.closed_micros = std::max(instance.closed_micros, closed_micros);
  if (instance.is_running && !pending.operation.mutation().empty()) read_arrival_rows(key, pending);
  instance.queue.push_back(std::move(pending));
  if (!std::exchange(instance.is_running, true)) environment_.scheduler.defer_task([this, key] { start_round(key); });
}

std::vector<uint64_t> Proposer::list_pending_tables() const {
  std::vector<uint64_t> table_ids;
  for (const auto& [table_id, count] : pending_counts_) table_ids.push_back(table_id);
  return table_ids;
}

bool Proposer::is_idle(ShardId shard_id, const std::string& instance_key) const {
  const Key key{shard_id, instance_key};
  if (unsettled_keys_.contains(key)) return false;
  const auto found = instances_.find(key);
  if (found == instances_.end()) return true;
  const Instance& instance = found->second;
  return !instance.is_contended && !instance.has_running_write && find_first_write_start(instance.queue) == UINT64_MAX;
}

void Proposer::settle_instance(ShardId shard_id, const std::string& instance_key) {
  const auto instance = instances_.find({shard_id, instance_key});
  if (instance != instances_.end() && instance->second.is_running) return;
  Operation operation;
  operation.set_leader_region(environment_.region);
  submit_operation(shard_id, instance_key, 0, environment_.node_id, std::move(operation),
                   [](const std::string& /*result*/) {});
}

// A later write may satisfy the condition of a waiting operation, as the release of a lock does. The operation must not
// undo that write, and these rows let it answer "not applied" instead of failing.
void Proposer::read_arrival_rows(const Key& key, PendingOperation& pending) {
  // The read has no barrier, so it may show a write without a lower one that is slow enough to need a reservation.
  const auto tests_reserved_cells = [this, key, min_micros = pending.operation.min_micros(),
                                     tested_cells = environment_.find_tested_cells(pending.operation.condition())] {
    Footprint cells;
    reservations_.find_reserved_cells(key.first, key.second, min_micros, {.has_lower_writes = true}, cells);
    return do_footprints_overlap(tested_cells, cells);
  };
  absl::StatusOr<ReadRequest> request = decode_read_request(pending.operation.read_request());
  if (!request.ok() || arrival_row_budget_.is_exhausted(pending.get_tenant_id()) || tests_reserved_cells()) return;
  request->now_micros = std::max<ClockMicros>(environment_.read_clock().value_or(0), pending.operation.min_micros());
  request->byte_limit = request->row_cost_limit = kMaxArrivalRowBytes;
  pending.arrival_rows = std::make_shared<ArrivalRows>();
  pending.arrival_rows->charge =
      arrival_row_budget_.charge_bytes(pending.get_tenant_id(), size_t{2} * kMaxArrivalRowBytes);
  environment_.shard_client.read_rows(
      key.first, replication::ReadLevel::kStrong, encode_read_request(*request),
      [arrival_rows = pending.arrival_rows, request = *request, tests_reserved_cells](replication::ReadResult result) {
        if (result.outcome == replication::Outcome::kSuccess && is_complete_result(request, result.rows) &&
            !tests_reserved_cells()) {
          arrival_rows->rows = std::move(result.rows);
        }
      });
}

void Proposer::start_round(const Key& key) {
  Instance& instance = instances_.at(key);
  TIDEMARK_CHECK(instance.is_running, "shard {}: a round starts on an idle instance", to_underlying(key.first));
  RoundInput input{key.first, key.second, instance.closed_micros, instance.promised_micros, max_round_trip_};
  input.favored_region = std::exchange(instance.favored_region, std::nullopt);
  instance.queue.sort([](const PendingOperation& left, const PendingOperation& right) {
    return get_start_version(left.operation) < get_start_version(right.operation);
  });
  for (size_t size_bytes = 0;
       !instance.queue.empty() && input.operations.size() < kMaxRoundOperationCount && size_bytes < kMaxRoundBytes;
       instance.queue.pop_front()) {
    PendingOperation& pending = instance.queue.front();
    size_bytes += pending.operation.mutation().size();
    instance.has_running_write |= !pending.operation.mutation().empty();
    input.operations.push_back(std::move(pending));
  }
  if (!input.operations.empty()) {
    input.find_first_queued_start = [this, key] { return find_first_write_start(instances_.at(key).queue); };
    return run_round(environment_, reservations_, row_budget_, std::move(input),
                     [this, key](RoundOutput output) { finish_round(key, std::move(output)); });
  }
  instance.is_running = false;
  if (!instance.is_contended) instances_.erase(key);
}

void Proposer::finish_round(const Key& key, RoundOutput output) {
  Instance& instance = instances_.at(key);
  instance.promised_micros = std::max(instance.promised_micros, output.promised_micros);
  instance.has_running_write = false;
  if (output.result == PhaseResult::kSuccess)
    instance.favored_region = instance.turns.record_round(output.operations, environment_.scheduler.get_time());
  const auto first_waiting = instance.queue.begin();
  for (PendingOperation& pending : output.operations) {
    if (pending.result) {
      if (pending.result->is_superseded()) mark_unsettled(key);
      answer_operation(pending, pending.result->code());
    } else if (output.result == PhaseResult::kFenced) {
      answer_operation(pending, OperationResult::FENCED);
    } else if (output.result == PhaseResult::kNoQuorum || (output.result == PhaseResult::kPreempted &&
                                                           instance.promised_micros > pending.operation.max_micros())) {
      answer_operation(pending, OperationResult::UNAVAILABLE);
    } else {
      instance.queue.insert(first_waiting, std::move(pending));
    }
  }

  if (output.result != PhaseResult::kPreempted) {
    instance.preemption_count = 0;
    const Duration delay =
        instance.favored_region ? std::min(2 * max_round_trip_ + kTurnMargin, kMaxTurnDelay) : Duration{};
    return environment_.scheduler.schedule_task(delay, [this, key] { start_round(key); });
  }
  mark_contended(key);
  instance.queue.remove_if([&](PendingOperation& pending) { return try_redirect_operation(instance, pending); });
  const Duration delay =
      kPreemptionBackoff.draw_delay(environment_.scheduler, uint64_t{2} * instance.preemption_count++);
  environment_.scheduler.schedule_task(delay, [this, key, rival_micros = output.rival_micros] {
    await_rival_commit(key, rival_micros, environment_.scheduler.get_time() + kRivalTimeout);
  });
}

// No backoff suits every duration of a round, and two proposers that retry too early preempt each other indefinitely.
void Proposer::await_rival_commit(const Key& key, ClockMicros rival_micros, MonotonicTime deadline) {
  environment_.store.read_rows(
      key.first, make_ballot_read(key.second), [=, this](const absl::StatusOr<std::string>& rows) {
        const absl::StatusOr<InstanceState> state = decode_instance(rows);
        if (!state.ok() || state->committed_version.clock_micros >= rival_micros ||
            environment_.scheduler.get_time() >= deadline) {
          return start_round(key);
        }
        environment_.scheduler.schedule_task(kRivalPollInterval,
                                             [=, this] { await_rival_commit(key, rival_micros, deadline); });
      });
}

bool Proposer::try_redirect_operation(Instance& instance, PendingOperation& pending) {
  if (!instance.is_contended || pending.operation.leader_region() == environment_.region) return false;
  instance.has_redirected = true;
  answer_operation(pending, OperationResult::CONTENDED);
  return true;
}

void Proposer::mark_contended(const Key& key) {
  if (std::exchange(instances_.at(key).is_contended, true)) return;
  schedule_contention_end(key);
}

void Proposer::schedule_contention_end(const Key& key) {
  environment_.scheduler.schedule_task(kContentionPeriod, [this, key] {
    Instance& instance = instances_.at(key);
    // A round of this proposer would preempt the leader again.
    if (std::exchange(instance.has_redirected, false)) return schedule_contention_end(key);
    instance.is_contended = false;
    if (!instance.is_running) instances_.erase(key);
  });
}

void Proposer::mark_unsettled(const Key& key) {
  if (!unsettled_keys_.insert(key).second) return;
  environment_.scheduler.schedule_task(kSettlementPeriod, [this, key] { unsettled_keys_.erase(key); });
}

void Proposer::answer_operation(PendingOperation& pending, OperationResult::Code code) {
  const std::optional<MutationHeader> header = read_mutation_header(pending.operation.mutation());
  if (header && --pending_counts_.at(header->store_name.table_id) == 0)
    pending_counts_.erase(header->store_name.table_id);
  OperationResult result = std::move(pending.result).value_or(OperationResult());
  result.set_code(code);
  result.set_is_proposed(pending.is_proposed);
  result.set_is_local(pending.is_local);
  result.set_has_remote_rows(pending.has_remote_rows);
  if (pending.refutation) *result.mutable_refutation() = *std::move(pending.refutation);
  pending.reply(result.SerializeAsString());
}

}  // namespace tidemark::serial
