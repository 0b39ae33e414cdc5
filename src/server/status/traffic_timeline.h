#pragma once

#include <map>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "server/status/status.pb.h"

namespace tidemark::server {

// The last ten minutes of a node's traffic. Thread-safe.
class TrafficTimeline {
 public:
  static constexpr int kWindowCount = 120;

  // Adds what one event loop has counted in the second that has just ended.
  void add_sample(MonotonicTime now, TrafficCounts counts);

  // The last kTrafficWindow, with the busiest tenants.
  [[nodiscard]] TrafficCounts get_latest_window(MonotonicTime now) const;

  // kWindowCount windows without tenants, or as many as have passed since the first sample.
  [[nodiscard]] TrafficHistory get_history(MonotonicTime now) const;

 private:
  using Samples = std::map<int64_t, TrafficCounts>;  // By the second of the monotonic clock at which each ends.

  static TrafficCounts sum_window(const Samples& samples, int64_t last_second);

  mutable Mutex mutex_;
  Samples recent_samples_ ABSL_GUARDED_BY(mutex_);
  Samples samples_without_tenants_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
