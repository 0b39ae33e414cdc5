#pragma once

#include <map>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "server/status/status.pb.h"

namespace tidemark::server {

// The last seconds of a node's traffic. Thread-safe.
class TrafficTimeline {
 public:
  // Adds what one event loop has counted in the second that has just ended.
  void add_sample(MonotonicTime now, const TrafficCounts& counts);

  // The last kTrafficWindow, with the busiest tenants.
  [[nodiscard]] TrafficCounts get_latest_window(MonotonicTime now) const;

 private:
  mutable Mutex mutex_;
  // By the second of the monotonic clock at which each ends.
  std::map<int64_t, TrafficCounts> samples_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
