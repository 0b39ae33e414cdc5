#pragma once

#include <cstdint>

#include "base/scheduler.h"

namespace tidemark::net {

// Decides from the loss rate whether two copies of each datagram suffice. When both are lost, the stream stalls until
// the retransmission arrives, so the stalled share of the time grows with the rate of datagrams.
class StallEstimate {
 public:
  // The counts are totals, and `stall_duration` is the cost of losing both copies.
  void record_counts(MonotonicTime now, uint32_t received_count, uint32_t missing_count, Duration stall_duration) {
    if (now - start_time_ < kMinInterval) return;
    const double interval_missing_count = missing_count - missing_count_;
    const double loss_rate = interval_missing_count / (interval_missing_count + (received_count - received_count_) + 1);
    // Without the subtraction, the square of a small count would be too high on average.
    const double stalled_share = (interval_missing_count - 1) * loss_rate * stall_duration / (now - start_time_);
    needs_third_copy_ = stalled_share > kMaxStalledShare && loss_rate < kMaxRandomLossRate;
    start_time_ = now;
    received_count_ = received_count;
    missing_count_ = missing_count;
  }

  [[nodiscard]] bool needs_third_copy() const { return needs_third_copy_; }

 private:
  static constexpr Duration kMinInterval = std::chrono::seconds(1);
  static constexpr double kMaxStalledShare = 0.001;
  // A higher loss rate suggests congestion, which more copies would worsen.
  static constexpr double kMaxRandomLossRate = 0.02;

  MonotonicTime start_time_;
  uint32_t received_count_ = 0;
  uint32_t missing_count_ = 0;
  bool needs_third_copy_ = false;
};

}  // namespace tidemark::net
