#pragma once

#include <algorithm>

#include "base/scheduler.h"

namespace tidemark::replication {

// Limits the hedges and resends of one event loop that only a delay has prompted to a share of its writes. On a busy
// cluster every write is delayed, and they would multiply the load. A proven failure needs no budget.
class RetryBudget {
 public:
  // Covers the writes that wait for a node at the moment of its failure.
  static constexpr size_t kMaxRetryCount = 512;
  static constexpr size_t kWritesPerRetry = 32;

  // Whether a delay may be a failure that nothing else reveals, which needs no budget either.
  static constexpr bool is_overdue(Duration delay, Duration usual_latency) {
    return delay >= std::max<Duration>(std::chrono::milliseconds(900), 4 * usual_latency);
  }

  void record_write() { credit_ = std::min(credit_ + 1, kMaxCredit); }

  // Returns false, and takes nothing, if the budget is exhausted.
  bool try_take_retries(size_t retry_count, MonotonicTime now) {
    const int64_t interval_count = (now - refill_time_) / kRefillInterval;
    refill_time_ += interval_count * kRefillInterval;
    credit_ = std::min(credit_ + interval_count, kMaxCredit);
    if (credit_ <= 0) return false;
    credit_ -= static_cast<int64_t>(std::min(retry_count, kMaxRetryCount) * kWritesPerRetry);
    return true;
  }

 private:
  static constexpr int64_t kMaxCredit = kMaxRetryCount * kWritesPerRetry;
  // Counts as a write, so that an idle loop recovers its budget too.
  static constexpr Duration kRefillInterval = std::chrono::milliseconds(4);

  int64_t credit_ = kMaxCredit;  // In writes.
  MonotonicTime refill_time_;
};

}  // namespace tidemark::replication
