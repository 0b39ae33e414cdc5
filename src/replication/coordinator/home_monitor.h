#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "replication/messages.h"

namespace tidemark::replication {

// A late timer shows that the coordinator's own loop is busy, so the awaited reply may only be unread, and hedging
// would add to the load. Returns how much longer to wait for the home replica.
inline std::optional<Duration> find_hedge_postponement(MonotonicTime start_time, MonotonicTime timer_time,
                                                       MonotonicTime now) {
  constexpr Duration kMinLateness = std::chrono::milliseconds(1);
  constexpr Duration kMaxWait = std::chrono::milliseconds(200);
  if (now - timer_time < kMinLateness || now - start_time > kMaxWait) return std::nullopt;
  return 2 * (now - timer_time);
}

// What a coordinator has observed of another node in its region that holds home replicas. It only decides when requests
// are hedged, so a wrong guess costs work and never correctness. See journal/write-latency.md.
class HomeMonitor {
 public:
  // Whether a write should go to the remote replicas at once, without waiting for the receipt.
  [[nodiscard]] bool is_suspected(MonotonicTime now) const { return failure_time_ || now < recovery_deadline_; }

  // Whether it has missed a receipt, and sent none since.
  [[nodiscard]] bool has_failed() const { return failure_time_.has_value(); }

  [[nodiscard]] bool is_silent_since(MonotonicTime time) const { return last_reply_time_ <= time; }

  // Whether its silence is too long to be that of a busy node.
  [[nodiscard]] bool has_stopped(MonotonicTime now, Duration usual_latency) const {
    return failure_time_ && now - std::max(*failure_time_, last_reply_time_) >= std::max(kStopDuration, usual_latency);
  }

  void record_reply(MonotonicTime now) { last_reply_time_ = now; }

  // Whether a read should also go to a remote replica at once.
  [[nodiscard]] bool is_suspected_for_reads() const { return is_suspected_for_reads_; }

  void record_read_failure() { is_suspected_for_reads_ = true; }
  void record_read_reply(MonotonicTime now) {
    record_reply(now);
    is_suspected_for_reads_ = false;
  }

  void record_failure(MonotonicTime now) {
    if (failure_time_) return;
    failure_time_ = now;
    is_suspected_for_reads_ = true;
  }

  // A node that returns still has to reconnect to its peers. The suspicion lasts as long again as the failure did, so
  // that a short stall adds little work.
  void record_receipt(MonotonicTime now) {
    if (!failure_time_) return;
    const Duration failure_duration = now - *std::exchange(failure_time_, std::nullopt);
    recovery_deadline_ = std::max(recovery_deadline_, now + std::min(failure_duration, kMaxRecoveryDuration));
  }

  // The writes that only this node was sent and has logged, oldest first. Some may have finished.
  std::deque<RequestId>& get_unhedged_writes() { return unhedged_writes_; }

 private:
  static constexpr Duration kStopDuration = std::chrono::milliseconds(150);
  static constexpr Duration kMaxRecoveryDuration = std::chrono::seconds(1);

  MonotonicTime last_reply_time_;
  std::optional<MonotonicTime> failure_time_;
  bool is_suspected_for_reads_ = false;
  MonotonicTime recovery_deadline_;
  std::deque<RequestId> unhedged_writes_;
};

}  // namespace tidemark::replication
