// The writes of a WriteCoordinator whose home replica is on its own loop. They need no message, and no Write unless
// they are refused or slow. See journal/write-path.md.
#include <algorithm>

#include "base/callback_prefetch.h"
#include "replication/coordinator/write_coordinator.h"
#include "replication/replica/replica.h"

namespace tidemark::replication {

bool WriteCoordinator::is_local_write(ShardId shard_id, const WriteRequest& request) const {
  return shards_[to_underlying(shard_id)].routes[context_.region] == context_.node_id && request.version_micros != 0 &&
         !request.is_check() && !request.is_batch_part && request.checked_barriers.empty() && !context_.is_stopped;
}

void WriteCoordinator::start_local_write(ShardId shard_id, WriteRequest&& request, Callback<WriteResult>&& on_done) {
  context_.retry_budget.record_write();
  context_.replica_owners[to_underlying(shard_id)]->prefetch_members(context_.region, context_.region);
  // Deferred, because the caller may be a callback of the replica.
  unsent_local_writes_.add_item(first_local_index_ + local_writes_.size());
  local_writes_.emplace_back(context_.allocate_request_id(), shard_id, std::move(request), std::move(on_done));
}

void WriteCoordinator::send_local_writes(std::span<const LocalWriteIndex> indexes) {
  const auto get_replica = [this](const LocalWrite& write) -> Replica& {
    return *context_.replica_owners[to_underlying(write.shard_id)];
  };
  for (const LocalWriteIndex index : indexes) {
    const LocalWrite& write = *find_local_write(index);
    prefetch_bytes(write.request.mutation.data(), 4 * kCacheLineBytes);
    get_replica(write).prefetch_queues(context_.region, EntryStep::kArrival);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  for (const LocalWriteIndex index : indexes) {
    LocalWrite& write = *find_local_write(index);
    write.start_time = now;
    if (context_.is_stopped) continue;
    const WriteRequestMessage request{.request_id = write.id,
                                      .version_micros = write.request.version_micros,
                                      .mutation = write.request.mutation,
                                      .coordinator_region = context_.region};
    get_replica(write).handle_write(context_.node_id, request, {.now_micros = now_micros, .local_index = index});
  }
  if (!local_write_timer_.is_running()) convert_slow_local_writes();
}

void WriteCoordinator::finish_local_writes(std::span<const LocalCommit> commits) {
  if (context_.is_stopped) return;
  for (const LocalCommit& commit : commits) {
    if (commit.index >= first_local_index_) prefetch_objects(local_writes_[commit.index - first_local_index_]);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  for (const LocalCommit& commit : commits) {
    if (const LocalWrite* next = &commit == &commits.back() ? nullptr : find_local_write((&commit + 1)->index))
      prefetch_callback(next->on_done);
    LocalWrite* const write = find_local_write(commit.index);
    if (write == nullptr) {
      handle_reply(context_.node_id, {.request_id = commit.request_id,
                                      .state = WriteState::kCommitted,
                                      .region = context_.region,
                                      .sequence = commit.sequence,
                                      .clock_micros = commit.clock_micros,
                                      .lease = LeaseReport{context_.region}});
      continue;
    }
    shards_[to_underlying(write->shard_id)].record_commit(context_.region, commit.sequence);
    record_write_latency(now - *write->start_time);
    take_local_write(*write).on_done({Outcome::kSuccess, Effect::kCommitted, commit.clock_micros});
  }
}

WriteCoordinator::LocalWrite* WriteCoordinator::find_local_write(LocalWriteIndex index) {
  if (index < first_local_index_) return nullptr;
  LocalWrite& write = local_writes_[index - first_local_index_];
  return write.is_open ? &write : nullptr;
}

WriteCoordinator::LocalWrite WriteCoordinator::take_local_write(LocalWrite& write) {
  LocalWrite taken = std::move(write);
  write.is_open = false;  // NOLINT(bugprone-use-after-move)
  for (; !local_writes_.empty() && !local_writes_.front().is_open; ++first_local_index_) local_writes_.pop_front();
  return taken;
}

void WriteCoordinator::convert_local_write(RequestId id) {
  const auto write = std::ranges::lower_bound(local_writes_, id, {}, &LocalWrite::id);
  if (write == local_writes_.end() || write->id != id || !write->is_open || !write->start_time) return;
  LocalWrite local = take_local_write(*write);
  Write& converted = writes_.insert_request(
      id, {local.shard_id, std::move(local.request), std::move(local.on_done), *local.start_time});
  converted.attempt_count = 1;
  converted.open_attempts = 1;
  converted.is_tried[context_.region] = true;
  converted.is_local_attempt_open = true;
  wait_for_replies(id, converted, converted.start_time);
}

void WriteCoordinator::convert_slow_local_writes() {
  while (!local_writes_.empty() && local_writes_.front().start_time) {
    const MonotonicTime deadline =
        *local_writes_.front().start_time + std::min(kMinRetryDelay, context_.options.request_timeout);
    if (deadline > context_.coarse_clock.get_time()) return local_write_timer_.set_deadline(deadline);
    convert_local_write(local_writes_.front().id);
  }
}

}  // namespace tidemark::replication
