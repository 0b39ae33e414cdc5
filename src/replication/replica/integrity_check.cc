#include "replication/replica/integrity_check.h"

#include <algorithm>

#include "replication/repair/repair_timeouts.h"

namespace tidemark::replication {

void IntegrityCheck::handle_request(Task on_intact) {
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration idle_duration = now - std::exchange(request_time_, now);
  if (state_.is_checking_integrity || is_intact() || !state_.lifecycle.is_active()) return;
  if (idle_duration > kServedSnapshotTimeout) cursor_.clear();
  const size_t running_count = std::ranges::count_if(context_.replicas, [](const ReplicaState* replica) {
    return replica != nullptr && replica->is_checking_integrity;
  });
  if (running_count < context_.options.max_concurrent_snapshots) read_next_chunk(std::move(on_intact));
}

bool IntegrityCheck::is_intact() const {
  return end_time_ && context_.scheduler.get_time() - *end_time_ <= state_.get_status_timeout();
}

void IntegrityCheck::read_next_chunk(Task on_intact) {
  state_.is_checking_integrity = true;
  auto handle_chunk = [this, on_intact = std::move(on_intact)](absl::StatusOr<SnapshotChunk> chunk) mutable {
    state_.is_checking_integrity = false;
    // The store repairs the damage that it has found, and a later request resumes at the cursor.
    if (!chunk.ok() || !state_.lifecycle.is_active()) return;
    const MonotonicTime now = context_.scheduler.get_time();
    cursor_ = std::move(chunk->next_cursor);
    if (cursor_.empty()) {
      end_time_ = now;
      on_intact();
    } else if (now - request_time_ <= state_.get_status_timeout()) {
      read_next_chunk(std::move(on_intact));
    }
  };
  context_.store.export_chunk(state_.shard_id, {.cursor = cursor_, .max_bytes = context_.options.snapshot_chunk_bytes},
                              state_.lifetime.guard_callback(std::move(handle_chunk)));
}

}  // namespace tidemark::replication
