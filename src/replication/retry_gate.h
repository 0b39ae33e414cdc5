#pragma once

#include <algorithm>
#include <utility>

#include "replication/retry_budget.h"

namespace tidemark::replication {

// Decides which of the drivers' retries the home replicas of one event loop check.
//
// Once writes take about as long as the drivers wait, each is sent several times, and that work would keep the latency
// up. A retry that is younger than the usual write at its commit shows no failure, so only a budget of those passes.
// That applies only while writes wait before they reach the replica. If only its disk or its links are slow, the nodes
// have the CPU time for retries. All ages count from the version, and so include the queues of the coordinators. See
// journal/overload-recovery.md.
class RetryGate {
 public:
  // For this long after a refusal, the coordinator refuses the retries for that home replica itself.
  static constexpr Duration kBackoffDuration = std::chrono::milliseconds(200);

  void record_commit(Duration append_age, Duration age, MonotonicTime now) {
    budget_.record_write();
    if (now - std::exchange(commit_time_, now) > kMaxSampleAge) median_age_ = median_append_age_ = {};
    update_median(median_age_, age);
    update_median(median_append_age_, append_age);
  }

  // `age` is that of the retry at its arrival at its coordinator.
  bool try_admit_retry(Duration age, MonotonicTime now) {
    const bool is_premature = median_age_ > kMaxHealthyAge && median_append_age_ > kMaxHealthyAppendAge &&
                              now - commit_time_ <= kMaxSampleAge && age < median_age_ * 3 / 2;
    return !is_premature || budget_.try_take_retries(1, now);
  }

 private:
  // With the default version lead, the latency is then 100 ms.
  static constexpr Duration kMaxHealthyAge = std::chrono::milliseconds(70);
  // A write has then waited for 35 ms.
  static constexpr Duration kMaxHealthyAppendAge = std::chrono::milliseconds(5);
  static constexpr Duration kMaxSampleAge = std::chrono::seconds(1);
  static constexpr int kStepDivisor = 32;

  // Each sample moves it by a step. Unlike a mean, it ignores the minority that a failed node has delayed.
  static void update_median(Duration& median, Duration age) {
    const Duration step = std::max(median, kMaxHealthyAge) / kStepDivisor;
    median = std::max(median + (age > median ? step : -step), Duration{});
  }

  Duration median_age_{};
  Duration median_append_age_{};
  MonotonicTime commit_time_;
  RetryBudget budget_;
};

}  // namespace tidemark::replication
