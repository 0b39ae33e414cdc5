#pragma once

#include <algorithm>

#include "base/scheduler.h"

namespace tidemark::cql {

// Compares the latency of one tenant's small plain writes on one event loop with that of all other tenants. The
// difference is a queue at that tenant's replicas, which no local signal shows if they are on other nodes. A failed
// region or a busy machine slows down both sides.
class LatencyGap {
 public:
  void record_own_write(Duration latency, MonotonicTime now) { own_.add_sample(latency, now); }
  void record_other_write(Duration latency, MonotonicTime now) { others_.add_sample(latency, now); }
  void reset_own_writes() { own_ = {}; }

  // Returns the difference as a multiple of the acceptable one, or zero unless both sides have written recently.
  [[nodiscard]] double get_pressure(MonotonicTime now) const {
    if (now >= std::min(own_.expiry_time, others_.expiry_time)) return 0;
    const std::chrono::duration<double> gap = own_.latency - others_.latency;
    return std::max(gap / std::max(others_.latency / kGapDivisor, kMinGap), 0.0);
  }

 private:
  static constexpr int kGapDivisor = 20;
  static constexpr Duration kMinGap = std::chrono::milliseconds(2);

  struct Average {
    static constexpr int kWeight = 16;
    static constexpr Duration kLifetime = std::chrono::seconds(2);

    // One write that times out counts little.
    void add_sample(Duration sample, MonotonicTime now) {
      latency = now >= expiry_time ? sample : latency + std::min(sample - latency, latency + kMinGap) / kWeight;
      expiry_time = now + kLifetime;
    }

    Duration latency{};
    MonotonicTime expiry_time;
  };

  Average own_;
  Average others_;
};

}  // namespace tidemark::cql
