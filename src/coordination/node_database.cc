#include "coordination/node_database.h"

#include "base/counter.h"
#include "clock/timeouts.h"
#include "coordination/conflict_search.h"
#include "model/token.h"
#include "replication/environment.h"
#include "replication/write_timeouts.h"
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
const Counter kPollWaits("clock_poll_waits_total", "Intervals for which a committed write waited for a clock poll.");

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

void NodeDatabase::write_mutation(const AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                                  Callback<WriteResult> on_done) {
  if (refuse_old_version(assigned, on_done)) return;
  if (!assigned.is_certain()) [[unlikely]] {
    return check_late_mutation(assigned, {shard_id, std::move(mutation)}, std::move(on_done));
  }
  send_mutation(assigned, {shard_id, std::move(mutation)}, std::move(on_done));
}

void NodeDatabase::send_mutation(const AssignedVersion& assigned, batch::Part part, Callback<WriteResult> on_done) {
  LateWriteGate::SharedParts copy = reserve_copy(part.mutation.size());
  if (copy != nullptr) copy->push_back(part);
  guarded_client_.write_mutation(part.shard_id, {std::move(part.mutation), assigned.version.clock_micros},
                                 acknowledge_on_success(assigned, std::move(copy), std::move(on_done)));
}

void NodeDatabase::check_late_mutation(const AssignedVersion& assigned, batch::Part part,
                                       Callback<WriteResult> on_done) {
  // Only a ranked version is the same in all attempts.
  if (!assigned.is_ranked)
    return write_late_parts(assigned, {std::move(part)}, LateWriteKind::kMutation, std::move(on_done));
  environment_.clock.report_use();
  const ShardId shard_id = part.shard_id;
  replication::WriteRequest request{.mutation = part.mutation,
                                    .version_micros = assigned.version.clock_micros,
                                    .max_visible_micros = assigned.max_visible_micros};
  guarded_client_.write_mutation(
      shard_id, std::move(request),
      [this, assigned, part = std::move(part), on_done = std::move(on_done)](const WriteResult& result) mutable {
        if (result.outcome == Outcome::kSuccess) {
          kJoinedWrites.add_count();
          // Its order does not rest on this node's upper bound, so no replica's clock has to confirm that.
          return acknowledge_write(assigned, 0, /*copy=*/nullptr, std::move(on_done));
        }
        if (result.late_check == LateCheck::kUncontested) {
          kUncontestedWrites.add_count();
          return send_mutation(assigned, std::move(part), std::move(on_done));
        }
        const bool is_redundant = result.late_check == LateCheck::kRedundant;
        write_late_parts(assigned, {std::move(part)},
                         is_redundant ? LateWriteKind::kRedundantMutation : LateWriteKind::kMutation,
                         std::move(on_done));
      });
}

void NodeDatabase::write_batch(const AssignedVersion& assigned, std::vector<batch::Part> parts,
                               Callback<WriteResult> on_done) {
  if (refuse_old_version(assigned, on_done)) return;
  if (!assigned.is_certain())
    return write_late_parts(assigned, std::move(parts), LateWriteKind::kLoggedBatch, std::move(on_done));
  on_done = acknowledge_on_success(assigned, copy_parts(parts), std::move(on_done));
  batch_writer_.write_batch(assigned.version, std::move(parts), std::move(on_done));
}

void NodeDatabase::write_late_parts(const AssignedVersion& assigned, std::vector<batch::Part> parts, LateWriteKind kind,
                                    Callback<WriteResult> on_done) {
  kLateWrites.add_count();
  on_done = acknowledge_on_success(assigned, copy_parts(parts), std::move(on_done));
  const bool is_redundant = kind == LateWriteKind::kRedundantMutation;
  // Stale retries would use the spare CPU time for seconds after a fault, whereas a bulk loader only has to slow down.
  const Duration queue_timeout = is_redundant || assigned.start.is_retry ? LateWriteGate::kEvidenceTimeout
                                                                         : clock::kMaxWriteAge - get_age(assigned);
  late_write_gate_.admit_write(
      assigned, std::move(parts), queue_timeout, is_redundant,
      [this, assigned, kind, on_done = std::move(on_done)](LateWriteGate::Admission admission) mutable {
        if (admission.outcome != Outcome::kSuccess) return on_done({admission.outcome, Effect::kNone});
        if (get_age(assigned) > kMaxSearchAge) return on_done({Outcome::kTimeout, Effect::kNone});
        if (admission.parts.empty()) return on_done({Outcome::kSuccess});
        if (kind == LateWriteKind::kLoggedBatch)
          return batch_writer_.write_batch(assigned.version, std::move(admission.parts), std::move(on_done));
        batch::Part& part = admission.parts.front();
        guarded_client_.write_mutation(part.shard_id, {std::move(part.mutation), assigned.version.clock_micros},
                                       std::move(on_done));
      });
}

void NodeDatabase::discard_write(AssignedVersion assigned, Callback<WriteResult> on_done) {
  if (refuse_old_version(assigned, on_done)) return;
  // The write may have started after the removal.
  if (!assigned.is_certain()) return on_done({Outcome::kTimeout, Effect::kNone});
  // No replica's clock vouches for the version.
  assigned.is_suspect = true;
  acknowledge_write(assigned, 0, /*copy=*/nullptr, std::move(on_done));
}

void NodeDatabase::run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                                      Callback<serial::SerialResult> on_done) {
  if (times.arrival_micros > times.start_micros + serial::kOperationLifetime.count())
    return on_done({Outcome::kTimeout});
  environment_.clock.report_use();
  const ShardId shard_id = get_partition_shard(request.read_request.partition_key.value_or(""));
  const serial::SerialClient client{environment_.region, environment_.scheduler, environment_.shard_client,
                                    &pending_conditional_writes_};
  client.run_request(
      shard_id, std::move(request), times, [this, on_done = std::move(on_done)](serial::SerialResult result) mutable {
        wait_for_version(std::move(result), get_hardware_time() + kVersionWaitTimeout, std::move(on_done));
      });
}

void NodeDatabase::wait_for_version(serial::SerialResult result, MonotonicTime deadline,
                                    Callback<serial::SerialResult> on_done) {
  const clock::ClockBounds bounds = environment_.clock.get_bounds();
  const MonotonicTime now = get_hardware_time();
  const ClockMicros earliest_micros = now < bounds.expiry_time ? bounds.get_earliest(now) : 0;
  if (result.version == Version{} || earliest_micros > result.version.clock_micros) return on_done(std::move(result));
  if (now >= deadline) return on_done({Outcome::kTimeout});
  const Duration delay = std::min<Duration>(
      std::chrono::microseconds(result.version.clock_micros - earliest_micros + 2), kVersionPollInterval);
  environment_.scheduler.schedule_task(
      delay, [this, result = std::move(result), deadline, on_done = std::move(on_done)]() mutable {
        wait_for_version(std::move(result), deadline, std::move(on_done));
      });
}

bool NodeDatabase::refuse_old_version(const AssignedVersion& assigned, Callback<WriteResult>& on_done) const {
  TIDEMARK_CHECK(assigned.is_dated, "a write has no version");
  if (get_age(assigned) <= clock::kMaxWriteAge) return false;
  std::exchange(on_done, nullptr)({Outcome::kTimeout, Effect::kNone});
  return true;
}

LateWriteGate::SharedParts NodeDatabase::copy_parts(const std::vector<batch::Part>& parts) {
  size_t size_bytes = 0;
  for (const batch::Part& part : parts) size_bytes += sizeof(part) + part.mutation.size();
  LateWriteGate::SharedParts copy = reserve_copy(size_bytes);
  if (copy != nullptr) *copy = parts;
  return copy;
}

LateWriteGate::SharedParts NodeDatabase::reserve_copy(size_t size_bytes) {
  using Parts = std::vector<batch::Part>;
  if (size_bytes <= kMaxUncountedCopyBytes) return std::make_shared<Parts>();
  if (*copied_bytes_ + size_bytes > kMaxCopiedBytes) return nullptr;
  *copied_bytes_ += size_bytes;
  return {std::make_unique<Parts>().release(), [copied_bytes = copied_bytes_, size_bytes](Parts* parts) {
            *copied_bytes -= size_bytes;
            std::default_delete<Parts>()(parts);
          }};
}

Callback<WriteResult> NodeDatabase::acknowledge_on_success(const AssignedVersion& assigned,
                                                           LateWriteGate::SharedParts copy,
                                                           Callback<WriteResult> on_done) {
  environment_.clock.report_use();
  return [this, assigned, copy = std::move(copy), on_done = std::move(on_done)](const WriteResult& result) mutable {
    if (result.outcome != Outcome::kSuccess) return on_done(result);
    // A late write that later ones have superseded reaches no replica, whose clock would reveal a stop of this node's.
    AssignedVersion committed = assigned;
    committed.is_suspect |= result.replica_clock_micros == 0 && !assigned.is_certain();
    acknowledge_write(committed, result.replica_clock_micros, std::move(copy), std::move(on_done));
  };
}

void NodeDatabase::acknowledge_write(AssignedVersion assigned, ClockMicros replica_clock_micros,
                                     LateWriteGate::SharedParts copy, Callback<WriteResult> on_done) {
  const std::optional<Duration> delay =
      environment_.version_assigner.get_acknowledgement_delay(assigned, replica_clock_micros);
  if (!delay) {
    on_done({Outcome::kTimeout, Effect::kCommitted});
  } else if (assigned.is_suspect) {
    if (const auto polled_micros =
            copy != nullptr ? find_raised_upper_bound(environment_.clock, assigned) : std::nullopt) {
      // A slower link and a stop of the hardware clock give the same polls, so the write is checked as a late one.
      const ClockMicros max_visible_micros = *polled_micros + to_micros(clock::kMaxSynchronizationError);
      return late_write_gate_.confirm_write(
          max_visible_micros, copy,
          [this, assigned, max_visible_micros, copy, on_done = std::move(on_done)](bool is_confirmed) mutable {
            if (is_confirmed && get_age(assigned) <= clock::kMaxWriteAge) {
              assigned.arrival_micros = max_visible_micros;
            } else {
              copy.reset();  // A faster poll may still confirm the old bound.
            }
            acknowledge_write(assigned, 0, std::move(copy), std::move(on_done));
          });
    }
    kPollWaits.add_count();
    environment_.scheduler.schedule_task(
        *delay, [this, assigned, copy = std::move(copy), on_done = std::move(on_done)]() mutable {
          acknowledge_write(assigned, 0, std::move(copy), std::move(on_done));
        });
  } else if (*delay <= Duration::zero()) {
    on_done({Outcome::kSuccess});
  } else {
    environment_.scheduler.schedule_task(*delay,
                                         [on_done = std::move(on_done)]() mutable { on_done({Outcome::kSuccess}); });
  }
}

void NodeDatabase::rule_out_overwrites(batch::Part part, Callback<bool> on_done) {
  coordination::rule_out_overwrites(environment_.shard_client, std::move(part), std::move(on_done));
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
