#include "catalog/fence_queue.h"

#include "catalog/shard_broadcast.h"
#include "catalog/timeouts.h"

namespace tidemark::catalog {
namespace {

// At a round trip of 100 ms, this many saturate a loop.
constexpr size_t kMaxRunningCount = 32;

}  // namespace

void FenceQueue::write_fence(uint64_t keyspace_id, std::string mutation, StatusCallback on_done) {
  auto send_requests = [this, mutation = std::move(mutation)](StatusCallback on_written) mutable {
    write_to_all_shards(environment_, std::move(mutation), std::move(on_written));
  };
  run_fence(keyspace_id, std::move(send_requests), std::move(on_done));
}

void FenceQueue::run_fence(uint64_t keyspace_id, Callback<StatusCallback> send_requests, StatusCallback on_done) {
  queues_[keyspace_id].push_back(
      {std::move(send_requests), environment_.scheduler.get_time() + kBroadcastTimeout, std::move(on_done)});
  start_fences();
}

void FenceQueue::continue_fence(uint64_t keyspace_id, Callback<StatusCallback> send_requests, StatusCallback on_done) {
  queues_[keyspace_id].push_front(
      {std::move(send_requests), environment_.scheduler.get_time() + kBroadcastTimeout, std::move(on_done)});
  start_fences();
}

FenceQueue::WaitingFence FenceQueue::take_next_fence() {
  auto queue = queues_.upper_bound(last_keyspace_id_);
  if (queue == queues_.end()) queue = queues_.begin();
  last_keyspace_id_ = queue->first;
  WaitingFence fence = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  return fence;
}

void FenceQueue::start_fences() {
  while (running_count_ < kMaxRunningCount && !queues_.empty()) {
    WaitingFence fence = take_next_fence();
    if (environment_.scheduler.get_time() > fence.deadline) {
      fence.on_done(absl::UnavailableError("too many tables are being dropped or truncated at once"));
      continue;
    }
    ++running_count_;
    fence.send_requests([this, on_done = std::move(fence.on_done)](const absl::Status& status) mutable {
      --running_count_;
      on_done(status);
      start_fences();
    });
  }
  if (queues_.empty()) skips_surveys_ = false;
}

}  // namespace tidemark::catalog
