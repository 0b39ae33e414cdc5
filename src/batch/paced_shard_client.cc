#include "batch/paced_shard_client.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidemark::batch {
namespace {

using replication::Outcome;
using replication::WriteResult;

constexpr size_t kMaxWindowBytes = size_t{128} << 10;
// An estimate of the headers, acknowledgements and confirmations of one write.
constexpr size_t kWriteOverheadBytes = 256;
// Below the delays after which coordinators hedge a write and replicas offer it, which multiplies its traffic.
constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(200);
// Origins refuse a write other than a batch part once its version is older than Options::closed_timestamp_lag.
constexpr Duration kRemovalQueueTimeout = std::chrono::seconds(5);
constexpr int kMaxAttemptCount = 3;
// A failed write may still occupy the links. It counts as running for a random time of up to this much per byte.
constexpr std::chrono::nanoseconds kMaxDrainTimePerByte(4000);

size_t estimate_write_bytes(const replication::WriteRequest& request) {
  return request.mutation.size() + kWriteOverheadBytes;
}

}  // namespace

void PacedShardClient::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                      Callback<WriteResult> on_done) {
  if (running_bytes_ == 0) {
    window_bytes_ = std::min(window_bytes_, kInitialWindowBytes);
    base_latency_ = kMaxBaseLatency;
  }
  // The removal of an intent goes first, because its version expires while it waits.
  const auto position = request.is_batch_part ? waiting_writes_.end() : waiting_writes_.begin();
  waiting_writes_.insert(position, {shard_id, std::move(request), std::move(on_done), scheduler_.get_time()});
  start_writes();
}

void PacedShardClient::start_writes() {
  if (std::exchange(is_starting_, true)) return;
  while (!waiting_writes_.empty() && running_bytes_ < window_bytes_) {
    Write write = std::move(waiting_writes_.front());
    waiting_writes_.pop_front();
    const MonotonicTime now = scheduler_.get_time();
    if (!write.request.is_batch_part && now - write.start_time > kRemovalQueueTimeout) {
      write.on_done({Outcome::kTimeout});
      continue;
    }
    write.start_time = now;
    running_bytes_ += estimate_write_bytes(write.request);
    const ShardId shard_id = write.shard_id;
    replication::WriteRequest request = write.request;
    shard_client_.write_mutation(shard_id, std::move(request),
                                 [this, write = std::move(write)](const WriteResult& result) mutable {
                                   handle_result(std::move(write), result);
                                 });
  }
  is_starting_ = false;
}

void PacedShardClient::adjust_window(const Write& write, Outcome outcome) {
  // A write that was sent before the last decrease measures an earlier window.
  if (write.start_time < decrease_time_) return;
  const MonotonicTime now = scheduler_.get_time();
  const Duration latency = now - write.start_time;
  if (outcome == Outcome::kTimeout) {
    // Each attempt of the write stays pending at its origin, which resends it until the links have drained.
    window_bytes_ = 1;
    decrease_time_ = now;
    return;
  }
  if (window_bytes_ < kInitialWindowBytes) {
    window_bytes_ += kWriteOverheadBytes;
    return;
  }
  // The latency of a refusal does not measure the links.
  if (outcome == Outcome::kUnavailable || outcome == Outcome::kFenced) return;
  if (outcome != Outcome::kSuccess || latency > base_latency_ + kMaxQueueingDelay) {
    window_bytes_ = std::max(window_bytes_ / 2, kInitialWindowBytes);
    decrease_time_ = now;
    return;
  }
  base_latency_ = std::min(base_latency_, latency);
  if (running_bytes_ < window_bytes_) return;
  const size_t growth_bytes = kInitialWindowBytes * estimate_write_bytes(write.request) / running_bytes_;
  window_bytes_ = std::min(window_bytes_ + growth_bytes, kMaxWindowBytes);
}

void PacedShardClient::handle_result(Write write, const WriteResult& result) {
  adjust_window(write, result.outcome);
  const size_t size_bytes = estimate_write_bytes(write.request);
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
  if (!write.request.is_batch_part) return write.on_done(result);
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
