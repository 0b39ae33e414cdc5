#include "batch/paced_shard_client.h"

#include <utility>
#include <vector>

namespace tidemark::batch {
namespace {

using replication::Outcome;
using replication::WriteResult;

// The write that reaches this limit may exceed it.
constexpr size_t kMaxRunningBytes = size_t{128} << 10;
constexpr int kMaxAttemptCount = 3;
// A failed write may still occupy the links. It counts as running for a random time of up to this much per byte.
constexpr std::chrono::nanoseconds kMaxDrainTimePerByte(4000);

}  // namespace

void PacedShardClient::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                      Callback<WriteResult> on_done) {
  // The version of any other write expires while it waits.
  if (!request.is_batch_part) return shard_client_.write_mutation(shard_id, std::move(request), std::move(on_done));
  waiting_writes_.push_back({shard_id, std::move(request), std::move(on_done)});
  start_writes();
}

void PacedShardClient::start_writes() {
  if (std::exchange(is_starting_, true)) return;
  while (!waiting_writes_.empty() && running_bytes_ < kMaxRunningBytes) {
    Write write = std::move(waiting_writes_.front());
    waiting_writes_.pop_front();
    running_bytes_ += write.request.mutation.size();
    const ShardId shard_id = write.shard_id;
    replication::WriteRequest request = write.request;
    shard_client_.write_mutation(shard_id, std::move(request),
                                 [this, write = std::move(write)](const WriteResult& result) mutable {
                                   handle_result(std::move(write), result);
                                 });
  }
  is_starting_ = false;
}

void PacedShardClient::handle_result(Write write, const WriteResult& result) {
  const size_t size_bytes = write.request.mutation.size();
  const auto release_bytes = [this, size_bytes] {
    running_bytes_ -= size_bytes;
    start_writes();
  };
  if (result.outcome == Outcome::kSuccess || result.outcome == Outcome::kFenced) {
    write.on_done(result);
    return release_bytes();
  }
  const auto drained_bytes = static_cast<int64_t>(scheduler_.generate_random() % size_bytes);
  scheduler_.schedule_task(kMaxDrainTimePerByte * drained_bytes, release_bytes);
  if (++write.attempt_count < kMaxAttemptCount) return waiting_writes_.push_front(std::move(write));
  // The batch's other parts in this shard would fail too, and delay those of other shards.
  std::vector<Callback<WriteResult>> callbacks;
  callbacks.push_back(std::move(write.on_done));
  for (Write& other : std::exchange(waiting_writes_, {})) {
    if (other.shard_id == write.shard_id && other.request.version_micros == write.request.version_micros) {
      callbacks.push_back(std::move(other.on_done));
    } else {
      waiting_writes_.push_back(std::move(other));
    }
  }
  for (Callback<WriteResult>& on_done : callbacks) on_done({Outcome::kTimeout});
}

}  // namespace tidemark::batch
