#pragma once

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

}  // namespace tidemark::replication
