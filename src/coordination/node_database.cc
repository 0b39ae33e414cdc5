#include "coordination/node_database.h"

#include "base/callback_prefetch.h"
#include "base/counter.h"
#include "clock/timeouts.h"
#include "coordination/conflict_search.h"
#include "coordination/successor_wait.h"
#include "model/mutation.h"
#include "model/token.h"
#include "replication/environment.h"
#include "replication/write_timeouts.h"
#include "serial/claim_client.h"
#include "serial/timeouts.h"

namespace tidemark::coordination {
namespace {

using clock::AssignedVersion;
using replication::Effect;
using replication::LateCheck;
using replication::Outcome;
using replication::to_micros;
using replication::WriteResult;

// How long a conditional write waits for the cluster time to pass its version.
constexpr Duration kVersionWaitTimeout = std::chrono::seconds(1);
constexpr Duration kVersionPollInterval = std::chrono::milliseconds(10);
// A search that ends at a greater age may have missed a purged tombstone.
constexpr Duration kMaxSearchAge = clock::kMaxWriteAge + LateWriteGate::kEvidenceTimeout;
static_assert(kMaxSearchAge + replication::Options{}.request_timeout < replication::Options{}.closed_timestamp_lag);
// A copy up to the first size is about as large as the rest of a request's state. Larger ones share the second, per
// loop.
constexpr size_t kMaxUncountedCopyBytes = 1024;
constexpr size_t kMaxCopiedBytes = size_t{2} << 20;

const Counter kLateWrites("late_writes_total", "Mutations and batches that needed a search because they were late.");
const Counter kJoinedWrites("joined_writes_total", "Repeated attempts that shared the entry of an earlier one.");
const Counter kUncontestedWrites("uncontested_late_writes_total",
                                 "Late writes that two replicas cleared without a search.");
const Counter kPrematureRetries("premature_retries_total",
                                "Retries that were refused because the usual write took as long as their delay.");
const Counter kPollWaits("clock_poll_waits_total", "Intervals for which a committed write waited for a clock poll.");
const Counter kClockWaitMicros("clock_wait_microseconds_total",
                               "How long committed writes waited for the clock, estimated from a sample.");
constexpr uint64_t kClockWaitSamplePeriod = 31;

// Returns the upper bound at the assignment that a later poll confirms, if it exceeds what the version lead covers.
std::optional<ClockMicros> find_raised_upper_bound(const clock::VersionClock& version_clock,
                                                   const AssignedVersion& assigned) {
  const ClockMicros covered_micros = assigned.arrival_micros + to_micros(version_clock.get_version_lead());
  // The first step is just below the lead, of which get_acknowledgement_delay deducts the rate error.
  for (Duration excess = -std::chrono::milliseconds(1); excess <= clock::kClockLease;
       excess += clock::kMaxSynchronizationError) {
    const ClockMicros max_micros = covered_micros + excess / std::chrono::microseconds(1);
    if (version_clock.is_upper_bound_confirmed(assigned.assignment_time, max_micros))
      return excess > Duration::zero() ? std::optional(max_micros) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

std::optional<AssignedVersion> NodeDatabase::assign_version(const clock::RequestStart& start, ClockMicros min_micros) {
  return environment_.version_assigner.assign_version(
      start, min_micros,
      /*ranks_ties=*/environment_.format_gate.is_active(format::kFormat5));
}

clock::ClockReference NodeDatabase::read_clock_reference() const {
  clock::ClockReference reference = environment_.clock.read_reference();
  if (!environment_.format_gate.is_active(format::kFormat5))
    reference.max_timestamp_lead = clock::kMaxSynchronizationError;
  return reference;
}

std::optional<Version> NodeDatabase::assign_removal_version() {
  const std::optional<AssignedVersion> assigned = assign_current_version();
  return assigned ? std::optional(assigned->version) : std::nullopt;
}

bool NodeDatabase::is_too_old(const AssignedVersion& assigned) const {
  TIDEMARK_CHECK(assigned.is_dated, "a write has no version");
  return get_age(assigned) > clock::kMaxWriteAge;
}

void NodeDatabase::write_mutation(const AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                                  Callback<WriteResult> on_done) {
  batch::Part part{shard_id, std::move(mutation)};
  if (assigned.is_certain() && !assigned.has_uncertain_arrival()) [[likely]] {
    if (!try_begin_write(assigned)) return on_done({Outcome::kTimeout, Effect::kNone});
    return send_mutation(PendingPointer(new PendingWrite{std::move(on_done), assigned, copy_parts({&part, 1})}), part);
  }
  std::vector<batch::Part> parts;
  parts.push_back(std::move(part));
  start_coroutine(run_write(assigned, std::move(parts), /*is_batch=*/false, std::move(on_done)));
}

void NodeDatabase::write_batch(const AssignedVersion& assigned, std::vector<batch::Part> parts,
                               Callback<WriteResult> on_done) {
  start_coroutine(run_write(assigned, std::move(parts), /*is_batch=*/true, std::move(on_done)));
}

bool NodeDatabase::try_begin_write(const AssignedVersion& assigned) {
  if (is_too_old(assigned)) return false;
  environment_.clock.report_use();
  late_write_gate_.record_write(assigned);
  return true;
}

Coroutine<> NodeDatabase::run_write(AssignedVersion assigned, std::vector<batch::Part> parts, bool is_batch,
                                    Callback<WriteResult> on_done) {
  if (!try_begin_write(assigned)) co_return on_done({Outcome::kTimeout, Effect::kNone});
  if (assigned.has_uncertain_arrival()) [[unlikely]] {
    const Outcome outcome = co_await check_arrival_interval(assigned, parts, is_batch);
    if (outcome != Outcome::kSuccess) co_return on_done({outcome, Effect::kNone});
  }
  WriteResult result;
  if (!assigned.is_certain() && !is_batch && environment_.format_gate.is_active(format::kFormat5)) [[unlikely]] {
    result = co_await join_earlier_attempt(assigned, parts.front());
    if (result.outcome == Outcome::kOverloaded) co_return on_done({Outcome::kOverloaded, Effect::kNone});
    if (result.outcome == Outcome::kSuccess) {
      // Its order does not rest on this node's upper bound, so no replica's clock has to confirm that.
      co_return acknowledge_write(std::make_unique<PendingWrite>(PendingWrite{std::move(on_done), assigned}));
    }
  }
  PartsCopy copy = copy_parts(parts);
  if (!assigned.is_certain() && result.late_check != LateCheck::kUncontested) [[unlikely]] {
    const Outcome outcome = co_await admit_late_parts(assigned, parts, result.late_check);
    if (outcome != Outcome::kSuccess) co_return on_done({outcome, Effect::kNone});
  }
  auto write = std::make_unique<PendingWrite>(PendingWrite{std::move(on_done), assigned, std::move(copy)});
  if (parts.empty()) co_return make_result_callback(std::move(write))(WriteResult{Outcome::kSuccess});
  if (!is_batch) co_return send_mutation(std::move(write), parts.front());
  batch_writer_.write_batch(assigned.version, std::move(parts), make_result_callback(std::move(write)));
}

void NodeDatabase::send_mutation(PendingPointer write, batch::Part& part) {
  replication::WriteRequest request{std::move(part.mutation), write->assigned.version.clock_micros};
  write->shard_id = part.shard_id;
  // Each callback fits the inline storage, and its first capture is what prefetch_callback loads.
  environment_.shard_client.write_mutation(
      part.shard_id, std::move(request), [write = std::move(write), this](WriteResult result) mutable {
        prefetch_objects(*write);
        prefetch_callback(write->on_done);
        const ShardId shard_id = write->shard_id;
        guarded_client_.check_result(shard_id, std::move(result), make_result_callback(std::move(write)));
      });
}

Callback<WriteResult> NodeDatabase::make_result_callback(PendingPointer write) {
  return [write = std::move(write), this](WriteResult result) mutable {
    if (result.outcome != Outcome::kSuccess) return write->on_done(std::move(result));
    // A late write that later ones have superseded reaches no replica, whose clock would reveal a stop of this node's.
    write->assigned.is_suspect |= result.replica_clock_micros == 0 && !write->assigned.is_certain();
    acknowledge_write(std::move(write), result.replica_clock_micros);
  };
}

Coroutine<WriteResult> NodeDatabase::join_earlier_attempt(const AssignedVersion& assigned, const batch::Part& part) {
  WriteResult result = co_await await_callback<WriteResult>([&](auto on_done) {
    guarded_client_.write_mutation(part.shard_id,
                                   {.mutation = part.mutation,
                                    .version_micros = assigned.version.clock_micros,
                                    .max_visible_micros = assigned.max_visible_micros,
                                    .is_retry = assigned.start.is_retry},
                                   std::move(on_done));
  });
  if (result.outcome == Outcome::kSuccess) {
    kJoinedWrites.add_count();
  } else if (result.late_check == LateCheck::kUncontested) {
    kUncontestedWrites.add_count();
  } else if (result.outcome == Outcome::kOverloaded) {
    kPrematureRetries.add_count();
  }
  co_return result;
}

Coroutine<Outcome> NodeDatabase::admit_late_parts(const AssignedVersion& assigned, std::vector<batch::Part>& parts,
                                                  LateCheck late_check) {
  kLateWrites.add_count();
  const bool is_redundant = late_check == LateCheck::kRedundant;
  // Stale retries would use the spare CPU time for seconds after a fault, whereas a bulk loader only has to slow down.
  const Duration queue_timeout = is_redundant || assigned.start.is_retry ? LateWriteGate::kEvidenceTimeout
                                                                         : clock::kMaxWriteAge - get_age(assigned);
  LateWriteGate::Admission admission = co_await await_callback<LateWriteGate::Admission>([&](auto on_done) {
    const auto pending = std::make_shared<Callback<LateWriteGate::Admission>>(std::move(on_done));
    const auto finish_once = [pending](LateWriteGate::Admission result) {
      if (*pending) std::exchange(*pending, nullptr)(std::move(result));
    };
    // Without the home replica, each search takes several round trips to other regions.
    if (late_check == LateCheck::kContestedRemotely && environment_.format_gate.is_active(format::kFormat6)) {
      await_successor(environment_.shard_client, assigned, parts.front(),
                      [finish_once] { finish_once({Outcome::kSuccess}); });
    }
    late_write_gate_.admit_write(assigned, std::move(parts), queue_timeout, kMaxSearchAge - get_age(assigned),
                                 is_redundant, finish_once);
  });
  parts = std::move(admission.parts);
  co_return admission.outcome == Outcome::kSuccess&& get_age(assigned) > kMaxSearchAge ? Outcome::kTimeout
                                                                                       : admission.outcome;
}

Coroutine<Outcome> NodeDatabase::claim_interval(AssignedVersion assigned, std::vector<batch::Part> parts,
                                                bool is_conditional) {
  // The writes that waited in this node's other sockets are sent only after the stall.
  const MonotonicTime start_time =
      assigned.get_replication_time() + (assigned.assignment_time - assigned.start.arrival_time);
  co_await sleep_for(environment_.scheduler, std::max(start_time - get_hardware_time(), Duration::zero()));
  if (!has_barriers()) co_return Outcome::kSuccess;
  const serial::SerialClient client{environment_.region, environment_.scheduler, environment_.shard_client};
  co_return co_await serial::claim_interval(client, assigned, parts, is_conditional);
}

Coroutine<Outcome> NodeDatabase::check_arrival_interval(AssignedVersion assigned, std::vector<batch::Part> parts,
                                                        bool is_batch) {
  const Outcome outcome = co_await claim_interval(assigned, parts, /*is_conditional=*/false);
  if (outcome != Outcome::kSuccess) co_return outcome;
  // The check is that of a late write which starts at the lower bound, and has no successor below the upper one.
  assigned.max_visible_micros = assigned.version.clock_micros;
  assigned.version = assigned.get_min_version();
  for (batch::Part& part : parts) stamp_mutation(part.mutation, assigned.version);
  if (!is_batch) {
    const WriteResult result = co_await join_earlier_attempt(assigned, parts.front());
    if (result.outcome == Outcome::kOverloaded) co_return Outcome::kOverloaded;
    if (result.late_check == LateCheck::kUncontested) co_return Outcome::kSuccess;
  }
  co_return co_await admit_late_parts(assigned, parts, LateCheck::kUnknown);
}

NodeDatabase::PartsCopy NodeDatabase::copy_parts(std::span<const batch::Part> parts) {
  size_t size_bytes = 0;
  for (const batch::Part& part : parts) size_bytes += sizeof(part) + part.mutation.size();
  if (size_bytes <= kMaxUncountedCopyBytes) return {{parts.begin(), parts.end()}};
  if (*copied_bytes_ + size_bytes > kMaxCopiedBytes) return {};
  *copied_bytes_ += size_bytes;
  return {{parts.begin(), parts.end()},
          {nullptr, [copied_bytes = copied_bytes_, size_bytes](void*) { *copied_bytes -= size_bytes; }}};
}

void NodeDatabase::acknowledge_write(PendingPointer write, ClockMicros replica_clock_micros) {
  AssignedVersion& assigned = write->assigned;
  const std::optional<Duration> delay =
      environment_.version_assigner.get_acknowledgement_delay(assigned, replica_clock_micros);
  if (!delay) return write->on_done({Outcome::kTimeout, Effect::kCommitted});
  if (!assigned.is_suspect) {
    if (*delay <= Duration::zero()) return write->on_done({Outcome::kSuccess});
    if (assigned.arrival_micros % kClockWaitSamplePeriod == 0)
      kClockWaitMicros.add_count(kClockWaitSamplePeriod * to_micros(*delay));
    write->copy = PartsCopy();
    return environment_.scheduler.schedule_task(*delay,
                                                [write = std::move(write)] { write->on_done({Outcome::kSuccess}); });
  }
  const auto polled_micros =
      !write->copy.parts.empty() ? find_raised_upper_bound(environment_.clock, assigned) : std::nullopt;
  // A slower link and a stop of the hardware clock give the same polls, so the write is checked as a late one.
  if (polled_micros)
    return confirm_write(std::move(write), *polled_micros + to_micros(clock::kMaxSynchronizationError));
  kPollWaits.add_count();
  environment_.scheduler.schedule_task(
      *delay, [write = std::move(write), this]() mutable { acknowledge_write(std::move(write)); });
}

void NodeDatabase::confirm_write(PendingPointer write, ClockMicros max_visible_micros) {
  const AssignedVersion assigned = write->assigned;
  std::vector<batch::Part> parts(write->copy.parts.begin(), write->copy.parts.end());
  late_write_gate_.confirm_write(assigned, max_visible_micros, std::move(parts),
                                 [write = std::move(write), this, max_visible_micros](bool is_confirmed) mutable {
                                   if (is_confirmed && get_age(write->assigned) <= clock::kMaxWriteAge) {
                                     write->assigned.arrival_micros = max_visible_micros;
                                   } else {
                                     write->copy = PartsCopy();  // A faster poll may still confirm the old bound.
                                   }
                                   acknowledge_write(std::move(write));
                                 });
}

void NodeDatabase::discard_write(AssignedVersion assigned, Callback<WriteResult> on_done) {
  // A late write may have started after the removal.
  if (is_too_old(assigned) || !assigned.is_certain()) return on_done({Outcome::kTimeout, Effect::kNone});
  // No replica's clock vouches for the version.
  assigned.is_suspect = true;
  acknowledge_write(std::make_unique<PendingWrite>(PendingWrite{std::move(on_done), assigned}));
}

void NodeDatabase::run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                                      Callback<serial::SerialResult> on_done) {
  start_coroutine(decide_request(times, std::move(request)), std::move(on_done));
}

Coroutine<serial::SerialResult> NodeDatabase::decide_request(serial::RequestTimes times,
                                                             serial::SerialRequest request) {
  if (times.arrival_micros > times.start_micros + serial::kOperationLifetime.count())
    co_return serial::SerialResult{Outcome::kTimeout};
  environment_.clock.report_use();
  const ClockMicros version_micros = request.start_version.clock_micros;
  times.is_in_ramp = environment_.clock.read_reference().schedule.has_ramp(
      version_micros, version_micros + serial::kConcurrencyWindow.count());
  const ShardId shard_id = get_partition_shard(request.read_request.partition_key.value_or(""));
  const serial::SerialClient client{environment_.region, environment_.scheduler, environment_.shard_client,
                                    &pending_conditional_writes_};
  serial::SerialResult result;
  if (request.needs_idle_partition) {
    const MonotonicTime start_time = environment_.scheduler.get_time();
    result.is_busy = !environment_.format_gate.is_active(format::kFormat6);
    if (!result.is_busy) {
      result = co_await await_callback<serial::SerialResult>(
          [&](auto on_done) { client.run_request(shard_id, request, times, std::move(on_done)); });
    }
    if (result.is_busy) {
      // A write that the first attempt has preempted needs time too.
      const Duration age = std::min(environment_.scheduler.get_time() - start_time, serial::kSettlementDelay / 2);
      co_await sleep_for(environment_.scheduler, serial::kSettlementDelay - age);
      times.start_micros += to_micros(environment_.scheduler.get_time() - start_time);
    }
  }
  if (!std::exchange(request.needs_idle_partition, false) || result.is_busy) {
    result = co_await await_callback<serial::SerialResult>(
        [&](auto on_done) { client.run_request(shard_id, std::move(request), times, std::move(on_done)); });
  }
  // The result is reported once the cluster time has passed its version.
  const MonotonicTime deadline = get_hardware_time() + kVersionWaitTimeout;
  while (result.version != Version{}) {
    const clock::ClockBounds bounds = environment_.clock.get_bounds();
    const MonotonicTime now = get_hardware_time();
    const ClockMicros earliest_micros = now < bounds.expiry_time ? bounds.get_earliest(now) : 0;
    if (earliest_micros > result.version.clock_micros) break;
    if (now >= deadline) co_return serial::SerialResult{Outcome::kTimeout};
    const std::chrono::microseconds remaining(result.version.clock_micros - earliest_micros + 2);
    co_await sleep_for(environment_.scheduler, std::min<Duration>(remaining, kVersionPollInterval));
  }
  co_return result;
}

void NodeDatabase::rule_out_overwrites(const AssignedVersion& assigned, const batch::Part& part,
                                       replication::ReadLevel level, ClockMicros min_backdated_micros,
                                       Callback<bool> on_done) {
  // A part above the write's version skips the concurrent writes. One of another connection with the same timestamp
  // still counts, because it may have followed another attempt there.
  const Version part_version = read_mutation_header(part.mutation).value_or(MutationHeader{}).version;
  const bool skips_concurrent_writes = assigned.is_ranked && part_version > assigned.version;
  batch::Part probe = part;
  if (skips_concurrent_writes) stamp_mutation(probe.mutation, Version{assigned.version.clock_micros});
  const auto detector = std::make_shared<ConflictDetector>(probe.mutation);
  if (skips_concurrent_writes) {
    detector->ignore_ordered_writes([this, assigned, part_version](const Version& version) {
      return version.clock_micros == assigned.version.clock_micros
                 ? late_write_gate_.get_send_order().has_same_connection(version, assigned)
                 : version <= part_version;
    });
  } else if (assigned.min_version_micros != 0) {
    detector->count_list_additions(assigned.version.clock_micros);
    detector->ignore_ordered_writes([this, assigned](const Version& version) {
      return version < assigned.version && late_write_gate_.get_send_order().has_same_connection(version, assigned);
    });
  }
  coordination::rule_out_overwrites(environment_.shard_client, probe, level, detector, min_backdated_micros,
                                    std::move(on_done));
}

void NodeDatabase::rule_out_store_writes(const StoreName& store_name, ClockMicros start_micros,
                                         Callback<bool> on_done) {
  coordination::rule_out_store_writes(environment_.shard_client, store_name, start_micros, std::move(on_done));
}

void NodeDatabase::read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                             Callback<replication::ReadResult> on_done) {
  environment_.shard_client.read_rows(shard_id, level, std::move(request), std::move(on_done));
}

}  // namespace tidemark::coordination
