#include "replication/replica/integrity_check.h"

#include <algorithm>

#include "replication/repair/repair_timeouts.h"

namespace tidemark::replication {

void IntegrityCheck::handle_request(Task on_intact) {
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration idle_duration = now - std::exchange(request_time_, now);
  if (state_.is_checking_integrity || is_intact() || !state_.lifecycle.is_active()) return;
  if (idle_duration > kServedSnapshotTimeout) cursor_.clear();
  on_intact_ = std::move(on_intact);
  state_.queued_integrity_check = this;
  start_queued_checks();
}

bool IntegrityCheck::is_requested() const {
  return state_.lifecycle.is_active() && context_.scheduler.get_time() - request_time_ <= state_.get_status_timeout();
}

void IntegrityCheck::start_queued_checks() {
  const auto is_running = [](const ReplicaState* replica) {
    return replica != nullptr && replica->is_checking_integrity;
  };
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || replica->queued_integrity_check == nullptr) continue;
    const size_t running_count = std::ranges::count_if(context_.replicas, is_running);
    if (running_count >= context_.options.max_concurrent_snapshots) return;
    IntegrityCheck& check = *std::exchange(replica->queued_integrity_check, nullptr);
    if (check.is_requested()) check.read_next_chunk();
  }
}

bool IntegrityCheck::is_intact() const {
  return end_time_ && context_.scheduler.get_time() - *end_time_ <= state_.get_status_timeout();
}

void IntegrityCheck::read_next_chunk() {
  state_.is_checking_integrity = true;
  auto handle_chunk = [this](absl::StatusOr<SnapshotChunk> chunk) {
    state_.is_checking_integrity = false;
    // The store repairs the damage that it has found, and a later request resumes at the cursor.
    if (chunk.ok() && state_.lifecycle.is_active()) {
      cursor_ = std::move(chunk->next_cursor);
      if (cursor_.empty()) {
        end_time_ = context_.scheduler.get_time();
        std::exchange(on_intact_, {})();
      } else if (is_requested()) {
        return read_next_chunk();
      }
    }
    start_queued_checks();
  };
  context_.store.export_chunk(state_.shard_id, {.cursor = cursor_, .max_bytes = context_.options.snapshot_chunk_bytes},
                              state_.lifetime.guard_callback(std::move(handle_chunk)));
}

}  // namespace tidemark::replication
