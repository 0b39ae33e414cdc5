#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "base/scheduler.h"

namespace tidemark {

// Limits the bytes in progress to what completes within a target latency. By Little's law that is the bytes that were
// in progress when an operation started, times the target, divided by the operation's latency. The target lies far
// above any round trip, so only a queue can reach it. Thread-safe; of concurrent updates, one takes effect.
class DelayWindow {
 public:
  // Admits one value of a megabyte, or a few thousand small writes. A smaller window shrinks to half of `max_bytes`.
  static constexpr size_t kMinBytes = size_t{768} << 10;

  DelayWindow(Duration target_latency, size_t initial_bytes, size_t max_bytes)
      : target_latency_(target_latency), max_bytes_(max_bytes), limit_bytes_(std::min(initial_bytes, max_bytes)) {}

  // An operation of any size may start while fewer bytes are in progress.
  [[nodiscard]] size_t get_limit_bytes() const { return limit_bytes_.load(std::memory_order_relaxed); }

  // `start_bytes` were in progress when the operation started, its own included.
  void record_latency(size_t start_bytes, Duration latency) {
    const bool is_slow = latency > target_latency_;
    const size_t estimate_bytes = 2 * latency <= target_latency_ ? 2 * start_bytes : scale_bytes(start_bytes, latency);
    const size_t limit_bytes = std::clamp(estimate_bytes, std::min(kMinBytes, max_bytes_ / 2), max_bytes_);
    if (is_slow ? limit_bytes < get_limit_bytes() : limit_bytes > get_limit_bytes()) {
      limit_bytes_.store(limit_bytes, std::memory_order_relaxed);
    }
  }

  // A later stage refused the operation for overload.
  void record_refusal(size_t start_bytes) { record_latency(start_bytes, 2 * target_latency_); }

 private:
  [[nodiscard]] size_t scale_bytes(size_t size_bytes, Duration latency) const {
    return static_cast<size_t>(static_cast<double>(size_bytes) *
                               (std::chrono::duration<double>(target_latency_) / latency));
  }

  const Duration target_latency_;
  const size_t max_bytes_;
  std::atomic<size_t> limit_bytes_;
};

}  // namespace tidemark
