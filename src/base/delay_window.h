#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "base/scheduler.h"

namespace tidemark {

// Limits the bytes in progress to what completes within a target latency. By Little's law that is the bytes that were
// in progress when an operation started, times the target, divided by the operation's latency. The target must lie
// above the latency without a queue. Thread-safe; of concurrent updates, one takes effect.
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
    record_latency(start_bytes, latency, target_latency_, kMinBytes);
  }

  // For an operation that has its own target, and may shrink the window to `min_bytes`.
  void record_latency(size_t start_bytes, Duration latency, Duration target_latency, size_t min_bytes) {
    const bool is_slow = latency > target_latency;
    const double factor = 2 * latency <= target_latency ? 2 : std::chrono::duration<double>(target_latency) / latency;
    const auto estimate_bytes = static_cast<size_t>(static_cast<double>(start_bytes) * factor);
    const size_t limit_bytes = std::clamp(estimate_bytes, std::min(min_bytes, max_bytes_ / 2), max_bytes_);
    if (is_slow ? limit_bytes < get_limit_bytes() : limit_bytes > get_limit_bytes()) {
      limit_bytes_.store(limit_bytes, std::memory_order_relaxed);
    }
  }

  // A later stage refused the operation for overload.
  void record_refusal(size_t start_bytes) { record_latency(start_bytes, 2 * target_latency_); }

 private:
  const Duration target_latency_;
  const size_t max_bytes_;
  std::atomic<size_t> limit_bytes_;
};

}  // namespace tidemark
