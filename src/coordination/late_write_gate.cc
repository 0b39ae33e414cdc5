#include "coordination/late_write_gate.h"

#include "base/counter.h"
#include "clock/timeouts.h"
#include "coordination/conflict_search.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"

namespace tidemark::coordination {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

// A conflict ends when a later write replaces the concurrent write, so the search is repeated.
constexpr Duration kMinSearchInterval = 100ms;

// The first raises the read floor.
constexpr std::array kPublicationLevels{replication::ReadLevel::kStrong, replication::ReadLevel::kPublishing};

const Counter kShedWrites("shed_late_writes_total", "Late writes whose search found no spare CPU time.");

LateWriteGate::Admission admit_remaining_parts(std::vector<batch::Part> parts, const ConflictReport& report) {
  LateWriteGate::Admission admission{Outcome::kSuccess};
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!report.superseded_parts[index]) admission.parts.push_back(std::move(parts[index]));
  }
  return admission;
}

// Returns a callback that calls `on_done`, unless that has been called with kTimeout at `deadline`.
Callback<ConflictReport> add_deadline(Scheduler& scheduler, MonotonicTime deadline, Callback<ConflictReport> on_done) {
  auto pending = std::make_shared<Callback<ConflictReport>>(std::move(on_done));
  scheduler.schedule_task(std::max(deadline - scheduler.get_time(), Duration::zero()),
                          [weak_pending = std::weak_ptr(pending)] {
                            if (const auto live = weak_pending.lock(); live && *live)
                              std::exchange(*live, nullptr)({.outcome = Outcome::kTimeout});
                          });
  return [pending = std::move(pending)](ConflictReport report) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(report));
  };
}

}  // namespace

void LateWriteGate::admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                                Duration queue_timeout, Duration timeout, bool is_redundant,
                                Callback<Admission> on_done) {
  const bool keeps_history = std::ranges::any_of(
      parts, [](const batch::Part& part) { return read_mutation_extensions(part.mutation).history_tag.has_value(); });
  // A restore to a time before the successor would show the batch without its superseded part.
  auto refuse_incomplete_batch = [keeps_history, part_count = parts.size(),
                                  on_done = std::move(on_done)](Admission admission) mutable {
    const bool is_incomplete = !admission.parts.empty() && admission.parts.size() < part_count;
    on_done(keeps_history && is_incomplete ? Admission{Outcome::kTimeout} : std::move(admission));
  };
  start_coroutine(check_parts(assigned, std::move(parts), queue_timeout, timeout, is_redundant),
                  std::move(refuse_incomplete_batch));
}

void LateWriteGate::confirm_write(clock::AssignedVersion assigned, ClockMicros max_visible_micros,
                                  std::vector<batch::Part> parts, Callback<bool> on_done) {
  assigned.max_visible_micros = max_visible_micros;
  assigned.is_ranked = false;  // Its ties were decided when it was logged.
  start_coroutine(
      check_parts(assigned, std::move(parts), kEvidenceTimeout, clock::kMaxWriteAge, /*is_redundant=*/false),
      [on_done = std::move(on_done)](const Admission& admission) mutable {
        on_done(admission.outcome == Outcome::kSuccess);
      });
}

std::shared_ptr<ConflictDetector> LateWriteGate::create_detector(const clock::AssignedVersion& assigned,
                                                                 std::string_view mutation) const {
  const auto has_same_connection = [this, assigned](const Version& version) {
    return send_order_.has_same_connection(version, assigned);
  };
  if (assigned.has_uncertain_arrival()) {
    // The order among the writes of one connection does not depend on their arrivals.
    auto detector = std::make_shared<ConflictDetector>(mutation, assigned.max_visible_micros);
    detector->ignore_ordered_writes(has_same_connection);
    return detector;
  }
  auto detector = std::make_shared<ConflictDetector>(
      mutation, assigned.max_visible_micros,
      [this, assigned](const Version& version) { return send_order_.is_sent_later(version, assigned); });
  if (assigned.is_ranked) detector->count_tied_writes(has_same_connection);
  return detector;
}

Coroutine<LateWriteGate::Admission> LateWriteGate::check_parts(clock::AssignedVersion assigned,
                                                               std::vector<batch::Part> parts, Duration queue_timeout,
                                                               Duration timeout, bool is_redundant) {
  const MonotonicTime deadline = scheduler_.get_time() + timeout;
  const MutationHeader header = read_mutation_header(parts.front().mutation).value_or(MutationHeader{});
  const SearchQueue::Search search{header.store_name.table_id, parts.size(), scheduler_.get_time() + queue_timeout,
                                   is_redundant};
  const auto shared_parts = std::make_shared<std::vector<batch::Part>>(std::move(parts));
  const DetectorFactory create_detector = std::bind_front(&LateWriteGate::create_detector, this, assigned);
  std::optional<MonotonicTime> start_time;
  while (true) {
    const bool may_search =
        co_await await_callback<bool>([&](auto on_done) { queue_.enqueue_search(search, std::move(on_done)); });
    if (!may_search) {
      kShedWrites.add_count();
      co_return Admission{Outcome::kOverloaded};
    }
    if (!start_time) start_time = scheduler_.get_time();
    const ConflictReport report = co_await await_callback<ConflictReport>([&](auto on_done) {
      search_conflicts(shard_client_, shared_parts, create_detector,
                       add_deadline(scheduler_, deadline, std::move(on_done)));
    });
    queue_.finish_search(search);
    if (report.outcome == Outcome::kSuccess && !report.has_conflict) {
      // The write may hide an equal one of another connection from the searches of its own connection's next writes.
      if (assigned.has_uncertain_arrival() ? !report.overwritten_shard_ids.empty() : report.overwrites_tied_write)
        send_order_.forget_write(assigned.version);
      const Outcome outcome = co_await publish_committed_writes(report.overwritten_shard_ids);
      if (outcome != Outcome::kSuccess) co_return Admission{outcome};
      co_return admit_remaining_parts(std::move(*shared_parts), report);
    }
    const Duration wait = scheduler_.get_time() - *start_time;
    if (wait >= kEvidenceTimeout || scheduler_.get_time() >= deadline)
      co_return Admission{report.has_conflict ? Outcome::kTimeout : report.outcome};
    const Duration delay = std::min(std::max(kMinSearchInterval, wait), kEvidenceTimeout - wait);
    co_await sleep_for(scheduler_, delay);
  }
}

Coroutine<Outcome> LateWriteGate::publish_committed_writes(const std::set<ShardId>& shard_ids) {
  bool has_failed = false;
  CallbackGroup reads;
  for (const replication::ReadLevel level : kPublicationLevels) {
    for (const ShardId shard_id : shard_ids) {
      shard_client_.read_rows(shard_id, level, {}, reads.make_callback([&](const replication::ReadResult& result) {
        has_failed |= result.outcome != Outcome::kSuccess;
      }));
    }
    co_await reads.wait_for_all();
    if (has_failed) co_return Outcome::kUnavailable;
  }
  co_return Outcome::kSuccess;
}

}  // namespace tidemark::coordination
