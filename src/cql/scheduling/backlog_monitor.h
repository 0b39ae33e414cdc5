#pragma once

#include <cstdint>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::cql {

// Decides whether one tenant's queue on one event loop sheds load.
//
// Clients that limit their requests in flight form a closed loop: they slow down when their requests wait, so the queue
// may hold them until they are too old to execute. The backlog of an open loop grows until all its answers are useless.
// Once a tenant's is about to, its queue is kept short, and the excess is refused at once. journal/admission.md has
// the measurements.
class BacklogMonitor {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
  // A request that has waited for this long is refused while the tenant sheds load.
  static constexpr Duration kMaxSheddingDelay = std::chrono::milliseconds(250);
  // Meanwhile the lanes of its queue are limited to the length at which half of the requests wait for this long.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(25);
  // Shedding ends at this time after its last refusal.
  static constexpr Duration kRefusalTimeout = std::chrono::seconds(1);

  // `send_time` is when the client sent the request, which may have waited in a socket since.
  void record_arrival(MonotonicTime send_time);
  void record_answer() { ++answer_count_; }
  [[nodiscard]] bool needs_sample(MonotonicTime now) const {
    return samples_.empty() || now - samples_.back().time >= kSampleInterval;
  }
  // Call whenever needs_sample and the queue is not empty. Its next request was sent `oldest_age` ago.
  void add_sample(Duration oldest_age, MonotonicTime now);
  // Shedding ends soon after the last of these calls.
  void record_refusal(MonotonicTime now) { refusal_time_ = now; }

  // Call while the tenant sheds load, for each request that leaves one of `lane_count` lanes after `delay`.
  void record_delay(Duration delay, size_t lane_count);

  [[nodiscard]] bool is_shedding(MonotonicTime now) const {
    return now < shedding_end_time_ && now < refusal_time_ + kRefusalTimeout;
  }
  // A limit on the age would admit all requests of one read, and refusing them later costs ten times as much.
  [[nodiscard]] bool is_lane_full(size_t length) const { return length >= static_cast<size_t>(max_lane_length_); }

 private:
  // The total of the requests that had been answered at `time`, and those that were sent since the previous sample.
  struct Sample {
    MonotonicTime time;
    uint64_t answer_count = 0;
    uint64_t sent_count = 0;  // Complete once all connections have been read that far.
  };

  [[nodiscard]] bool is_backlog_growing() const;
  [[nodiscard]] bool will_exceed_age_limit(MonotonicTime now) const;

  uint64_t arrival_count_ = 0;
  uint64_t unsampled_count_ = 0;                        // Of the requests that were sent after the last sample.
  MonotonicTime min_send_time_ = MonotonicTime::max();  // Of the requests that were read after it.
  uint64_t answer_count_ = 0;
  std::vector<Sample> samples_;  // Of the current backlog, oldest first.
  size_t complete_count_ = 0;    // Of the samples, those with a complete sent_count.
  MonotonicTime shedding_end_time_;
  MonotonicTime refusal_time_;
  double max_lane_length_ = 1;
};

}  // namespace tidemark::cql
