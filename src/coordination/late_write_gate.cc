#include "coordination/late_write_gate.h"

#include "coordination/conflict_search.h"

namespace tidemark::coordination {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

// A conflict ends when a later write replaces the concurrent write, so the search is repeated.
constexpr Duration kMinSearchInterval = 100ms;

}  // namespace

struct LateWriteGate::HeldWrite {
  ClockMicros max_visible_micros = 0;
  MonotonicTime hold_time;
  Callback<Admission> on_done;
  std::shared_ptr<std::vector<batch::Part>> parts;
};

void LateWriteGate::admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                                Callback<Admission> on_done) {
  start_search(
      std::make_shared<HeldWrite>(HeldWrite{assigned.max_visible_micros, scheduler_.get_time(), std::move(on_done),
                                            std::make_shared<std::vector<batch::Part>>(std::move(parts))}));
}

void LateWriteGate::confirm_write(ClockMicros max_visible_micros, const SharedParts& parts, Callback<bool> on_done) {
  auto on_searched = [on_done = std::move(on_done)](const Admission& admission) mutable {
    on_done(admission.outcome == Outcome::kSuccess);
  };
  start_search(std::make_shared<HeldWrite>(HeldWrite{max_visible_micros, scheduler_.get_time(), std::move(on_searched),
                                                     std::make_shared<std::vector<batch::Part>>(*parts)}));
}

void LateWriteGate::start_search(const std::shared_ptr<HeldWrite>& write) {
  search_conflicts(shard_client_, write->parts, write->max_visible_micros,
                   [this, write](const ConflictReport& report) { handle_report(write, report); });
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
                           [this, write] { start_search(write); });
}

}  // namespace tidemark::coordination
