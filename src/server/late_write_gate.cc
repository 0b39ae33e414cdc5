#include "server/late_write_gate.h"

#include "server/conflict_search.h"
#include "server/write_readback.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

// The interval between two polls of the SearchPacer grows with the wait, within these limits.
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 50ms;
// A conflict ends when a later write replaces the concurrent write, so the search is repeated.
constexpr Duration kMinSearchInterval = 100ms;

ShardId get_first_shard(const std::vector<batch::Part>& parts) {
  return parts.empty() ? ShardId{} : parts.front().shard_id;
}

}  // namespace

struct LateWriteGate::HeldWrite {
  ClockMicros max_visible_micros = 0;
  MonotonicTime hold_time;
  Callback<Admission> on_done;
  std::shared_ptr<std::vector<batch::Part>> parts;
};

void LateWriteGate::admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                                Callback<Admission> on_done) {
  if (!pacer_.try_start_search(get_first_shard(parts), scheduler_.get_time()))
    return on_done({Outcome::kSuccess, std::move(parts), /*needs_confirmation=*/true});
  start_search(
      std::make_shared<HeldWrite>(HeldWrite{assigned.max_visible_micros, scheduler_.get_time(), std::move(on_done),
                                            std::make_shared<std::vector<batch::Part>>(std::move(parts))}));
}

void LateWriteGate::confirm_write(ClockMicros max_visible_micros, const SharedParts& parts, Callback<bool> on_done) {
  read_back_write(shard_client_, parts, max_visible_micros,
                  [this, max_visible_micros, parts, on_done = std::move(on_done)](bool is_confirmed) mutable {
                    if (is_confirmed) return on_done(true);
                    auto on_searched = [on_done = std::move(on_done)](const Admission& admission) mutable {
                      on_done(admission.outcome == Outcome::kSuccess);
                    };
                    start_search_when_allowed(std::make_shared<HeldWrite>(
                        HeldWrite{max_visible_micros, scheduler_.get_time(), std::move(on_searched),
                                  std::make_shared<std::vector<batch::Part>>(*parts)}));
                  });
}

void LateWriteGate::start_search_when_allowed(const std::shared_ptr<HeldWrite>& write) {
  const MonotonicTime now = scheduler_.get_time();
  if (pacer_.try_start_search(get_first_shard(*write->parts), now)) return start_search(write);
  const Duration wait = now - write->hold_time;
  if (wait > clock::kMaxWriteAge) return write->on_done({Outcome::kOverloaded});
  scheduler_.schedule_task(std::clamp(wait / 2, kMinPollInterval, kMaxPollInterval),
                           [this, write] { start_search_when_allowed(write); });
}

void LateWriteGate::start_search(const std::shared_ptr<HeldWrite>& write) {
  search_conflicts(shard_client_, write->parts, write->max_visible_micros, [this, write](const ConflictReport& report) {
    // A search that failed proves nothing about the replica.
    if (report.outcome == Outcome::kSuccess || report.surplus_bytes > 0) {
      pacer_.record_search(get_first_shard(*write->parts), report.surplus_bytes);
    }
    handle_report(write, report);
  });
}

void LateWriteGate::handle_report(const std::shared_ptr<HeldWrite>& write, const ConflictReport& report) {
  if (report.outcome == Outcome::kSuccess && !report.has_conflict) {
    Admission admission{Outcome::kSuccess};
    for (size_t index = 0; index < write->parts->size(); ++index) {
      if (!report.superseded_parts[index]) admission.parts.push_back(std::move((*write->parts)[index]));
    }
    return write->on_done(std::move(admission));
  }
  const Duration wait = scheduler_.get_time() - write->hold_time;
  if (wait >= kEvidenceTimeout) return write->on_done({report.has_conflict ? Outcome::kTimeout : report.outcome});
  scheduler_.schedule_task(std::min(std::max(kMinSearchInterval, wait), kEvidenceTimeout - wait),
                           [this, write] { start_search_when_allowed(write); });
}

}  // namespace tidemark::server
