#include "server/late_write_gate.h"

#include "server/conflict_search.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

// The interval between two polls of a write grows with its wait, within these limits.
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 50ms;
// A conflict ends when a later write replaces the concurrent write, so the search is repeated.
constexpr Duration kMinSearchInterval = 100ms;
// An overloaded client makes many writes late, and a search costs more than a write. Beyond this many per loop, a
// search first waits for the timely request that makes it unnecessary.
constexpr size_t kMaxEagerSearchCount = 64;
constexpr Duration kMaxSearchDelay = 300ms;
static_assert(kMaxSearchDelay < LateWriteGate::kEvidenceTimeout);

ShardId get_first_shard(const std::vector<batch::Part>& parts) {
  return parts.empty() ? ShardId{} : parts.front().shard_id;
}

}  // namespace

struct LateWriteGate::HeldWrite {
  clock::AssignedVersion assigned;
  MonotonicTime hold_time;
  Callback<Admission> on_done;                      // Null once it has run.
  std::shared_ptr<std::vector<batch::Part>> parts;  // Null if no search can admit the write.
  MonotonicTime next_search_time = hold_time;
  bool is_searching = false;

  [[nodiscard]] MonotonicTime get_deadline() const { return hold_time + kEvidenceTimeout; }

  void release_write(Outcome outcome) {
    if (outcome == Outcome::kTimeout && assigned.start.late_writes) ++assigned.start.late_writes->refused_count;
    Admission admission{outcome};
    if (parts) admission.parts = std::move(*std::exchange(parts, nullptr));
    std::exchange(on_done, nullptr)(std::move(admission));
  }
};

void LateWriteGate::admit_write(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                                Callback<Admission> on_done) {
  const auto write =
      std::make_shared<HeldWrite>(HeldWrite{assigned, scheduler_.get_time(), std::move(on_done),
                                            std::make_shared<std::vector<batch::Part>>(std::move(parts))});
  // Deferred, because the next requests of the same read often make the start certain.
  scheduler_.defer_task([this, write] { poll_write(write); });
}

void LateWriteGate::await_certain_start(const clock::AssignedVersion& assigned, Callback<Admission> on_done) {
  poll_write(std::make_shared<HeldWrite>(HeldWrite{assigned, scheduler_.get_time(), std::move(on_done)}));
}

void LateWriteGate::poll_write(const std::shared_ptr<HeldWrite>& write) {
  if (!write->on_done) return;
  if (write->assigned.start.is_certain()) return write->release_write(Outcome::kSuccess);
  const MonotonicTime now = scheduler_.get_time();
  if (!write->parts && now >= write->get_deadline()) return write->release_write(Outcome::kTimeout);
  const Duration wait = now - write->hold_time;
  scheduler_.schedule_task(std::clamp(wait / 2, kMinPollInterval, kMaxPollInterval),
                           [this, write] { poll_write(write); });
  const bool is_search_due = write->parts && !write->is_searching && now >= write->next_search_time;
  if (is_search_due && (search_count_ < kMaxEagerSearchCount || wait >= kMaxSearchDelay) &&
      pacer_.try_start_search(get_first_shard(*write->parts), now)) {
    start_search(write);
  }
}

void LateWriteGate::start_search(const std::shared_ptr<HeldWrite>& write) {
  ++search_count_;
  write->is_searching = true;
  search_conflicts(shard_client_, write->parts, write->assigned.get_latest_start_micros(),
                   [this, write, shard_id = get_first_shard(*write->parts)](const ConflictReport& report) {
                     // A search that ended early proves nothing about the replica.
                     const bool is_complete = write->parts && report.outcome == Outcome::kSuccess;
                     if (is_complete || report.surplus_bytes > 0) pacer_.record_search(shard_id, report.surplus_bytes);
                     --search_count_;
                     write->is_searching = false;
                     if (write->on_done) handle_report(*write, report);
                   });
}

void LateWriteGate::handle_report(HeldWrite& write, const ConflictReport& report) {
  if (report.has_other_attempt && write.assigned.start.late_writes) write.assigned.start.late_writes->has_resend = true;
  // The search cannot see an earlier write that is still in flight, which would override a version that is too early.
  const bool may_conflict = report.has_conflict || write.assigned.start.is_ambiguous;
  if (report.outcome == Outcome::kSuccess && !may_conflict) {
    std::vector<batch::Part> parts = std::exchange(*write.parts, {});
    for (size_t index = 0; index < parts.size(); ++index) {
      if (!report.superseded_parts[index]) write.parts->push_back(std::move(parts[index]));
    }
    return write.release_write(Outcome::kSuccess);
  }
  const MonotonicTime now = scheduler_.get_time();
  if (now >= write.get_deadline()) return write.release_write(may_conflict ? Outcome::kTimeout : report.outcome);
  write.next_search_time = std::min(now + std::max(kMinSearchInterval, now - write.hold_time), write.get_deadline());
}

}  // namespace tidemark::server
