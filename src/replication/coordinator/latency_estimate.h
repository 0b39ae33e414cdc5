#pragma once

#include <utility>

#include "base/scheduler.h"

namespace tidemark::replication {

// An exponentially weighted moving average of a latency.
class LatencyEstimate {
 public:
  void add_sample(Duration sample) { average_ += (sample - average_) / (average_ == Duration{} ? 1 : kWeight); }
  [[nodiscard]] Duration get_average() const { return average_; }

 private:
  static constexpr int kWeight = 32;
  Duration average_{};
};

// Forgets its samples a second after the last one. A token-aware driver makes a node forward only during faults, and
// one fault's latency must not delay the hedges in the next.
class RecentLatency {
 public:
  void add_sample(Duration sample, MonotonicTime now) {
    if (now >= std::exchange(expiry_time_, now + std::chrono::seconds(1))) estimate_ = {};
    estimate_.add_sample(sample);
  }
  [[nodiscard]] Duration get_average(MonotonicTime now) const {
    return now < expiry_time_ ? estimate_.get_average() : Duration{};
  }

 private:
  LatencyEstimate estimate_;
  MonotonicTime expiry_time_;
};

// The time that a slow WAN link needs for `size_bytes`. Sending them again any earlier would only lengthen its queue.
inline Duration get_transfer_allowance(size_t size_bytes) {
  constexpr Duration kTimePerByte = std::chrono::nanoseconds(250);
  return kTimePerByte * static_cast<Duration::rep>(size_bytes);
}

}  // namespace tidemark::replication
