#pragma once

#include <algorithm>

#include "base/scheduler.h"

namespace tidemark::cql {

// Decides whether an event loop of a busy node refuses a tenant's retried writes before it decodes them.
//
// A retry that its replica, the search queue or the tenant's queue refuses has cost about half a write, and a driver
// sends two for each slow write. While those stages refuse over kRefusalsPerCompletion retries for each that they
// complete, only a sample reaches them. So the retries that one failed node needs pass even beside those that one
// overloaded replica refuses. See journal/retry-throttle.md.
class RetryThrottle {
 public:
  // The throttling ends at this time after the last refusal by a later stage.
  static constexpr Duration kBackoffDuration = std::chrono::milliseconds(200);
  // One of this many retries passes, to find out whether they succeed again.
  static constexpr int kSamplePeriod = 32;
  static constexpr int kRefusalsPerCompletion = 4;
  // The throttling begins once the refusals exceed that rate by this many.
  static constexpr int kMaxBalance = 64;

  void record_completion() { balance_ = std::min(balance_ + kRefusalsPerCompletion, kMaxBalance); }
  void record_refusal(MonotonicTime now) {
    balance_ = std::max(balance_ - 1, -kMaxBalance);
    end_time_ = now + kBackoffDuration;
  }

  [[nodiscard]] bool is_throttling(MonotonicTime now) const { return balance_ <= 0 && now < end_time_; }
  // Whether the next retry passes despite the throttling.
  bool take_sample() { return ++retry_count_ % kSamplePeriod == 0; }

 private:
  int balance_ = kMaxBalance;
  unsigned retry_count_ = 0;
  MonotonicTime end_time_;
};

}  // namespace tidemark::cql
