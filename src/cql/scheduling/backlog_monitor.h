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
  // A request that has waited for this long is refused while the tenant sheds load.
  static constexpr Duration kMaxSheddingDelay = std::chrono::milliseconds(50);
  // Arriving requests are refused while the oldest one of their connection has waited for this long.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(20);

  // `send_time` is when the client sent the request, which may have waited in a socket since.
  void record_arrival(MonotonicTime send_time);
  void record_answer() { ++answer_count_; }
  // Call often while the queue is not empty. Its next request was sent `oldest_age` ago.
  void update_state(Duration oldest_age, MonotonicTime now);
  // Shedding ends soon after the last of these calls.
  void record_refusal(MonotonicTime now) { refusal_time_ = now; }

  [[nodiscard]] bool is_shedding(MonotonicTime now) const;

 private:
  // The totals of the requests that had been answered at `time`, and of those that had been sent.
  struct Sample {
    MonotonicTime time;
    uint64_t answer_count = 0;
    uint64_t sent_count = 0;  // Known once a request that was sent later has been read.
  };

  [[nodiscard]] bool will_exceed_age_limit(MonotonicTime now) const;

  uint64_t arrival_count_ = 0;
  uint64_t answer_count_ = 0;
  std::vector<Sample> samples_;  // Of the current backlog, oldest first.
  size_t complete_count_ = 0;    // Of the samples, those with a sent_count.
  MonotonicTime shedding_end_time_;
  MonotonicTime refusal_time_;
};

}  // namespace tidemark::cql
