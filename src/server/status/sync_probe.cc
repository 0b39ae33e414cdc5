#include "server/status/sync_probe.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/log/aligned_buffer.h"

namespace tidemark::server {
namespace {

constexpr Duration kMinProbeInterval = std::chrono::seconds(2);
// Exceeds the delay between the two checks of `status --can-stop`.
constexpr Duration kMaxResultAge = std::chrono::seconds(5);
// Exceeds the latency from which a disk is too slow for a commit, and is below the timeout of a status request.
constexpr Duration kMaxWaitDuration = std::chrono::seconds(1);

}  // namespace

Duration SyncProbe::measure_latency() {
  MonotonicTime now = std::chrono::steady_clock::now();
  MutexLock lock(mutex_);
  if (!start_time_ && now - end_time_ >= kMinProbeInterval) {
    start_time_ = now;
    worker_.post_task([this] {
      write_block().IgnoreError();  // The log reports a disk that fails or is full.
      const MutexLock result_lock(mutex_);
      end_time_ = std::chrono::steady_clock::now();
      latency_ = end_time_ - *std::exchange(start_time_, std::nullopt);
      write_ended_.notify_all();
    });
  }
  while (start_time_ && now - end_time_ >= kMaxResultAge && now < *start_time_ + kMaxWaitDuration) {
    write_ended_.wait_until(lock, *start_time_ + kMaxWaitDuration);
    now = std::chrono::steady_clock::now();
  }
  return std::max(now - start_time_.value_or(now), now - end_time_ < kMaxResultAge ? latency_ : Duration{});
}

absl::Status SyncProbe::write_block() {
  if (file_ == nullptr) {
    TIDEMARK_ASSIGN_OR_RETURN(file_, file_system_.open_file(path_, storage::OpenMode::kDirectWrite));
    TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(path_));
  }
  storage::AlignedBuffer buffer;
  const std::span<char> block = buffer.acquire_bytes(storage::kBlockBytes);
  std::ranges::fill(block, '\0');
  return file_->write_at(0, {block.data(), block.size()});
}

}  // namespace tidemark::server
