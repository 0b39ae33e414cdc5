#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "replication/lease/lease_timeouts.h"
#include "replication/messages.h"

namespace tidemark::replication {

// Decides when a coordinator may acknowledge a write without contradicting its home replica's read lease (P10).
class LeaseWait {
 public:
  // `reply` says that its sender has logged or committed the write.
  void record_reply(const WriteReplyMessage& reply, RegionIndex home_region, MonotonicTime now) {
    if (!reply.lease) return;
    if (reply.lease->sender_region != home_region) return record_report(*reply.lease, reply.epoch, home_region, now);
    if (reply.state == WriteState::kCommitted) skip_wait();
  }

  // `lease` is from a remote replica.
  void record_report(const LeaseReport& lease, uint64_t epoch, RegionIndex home_region, MonotonicTime now) {
    // A peer's later grants include the write, so its first report of an epoch is the best.
    std::optional<Report>& report = reports_[lease.sender_region == get_other_regions(home_region)[0] ? 0 : 1];
    if (report && report->epoch == epoch) return;
    report = {epoch, now + add_drift_allowance(std::chrono::microseconds(lease.remaining_micros))};
  }

  void skip_wait() { is_skipped_ = true; }
  // True if the home replica has applied the write, or need not.
  [[nodiscard]] bool is_skipped() const { return is_skipped_; }

  // From the result on, every valid lease covers the write, which was durable on two replicas at `durable_time`.
  [[nodiscard]] MonotonicTime get_end_time(MonotonicTime durable_time, Duration max_wait = kMaxLeaseDuration) const {
    if (is_skipped_) return durable_time;
    const MonotonicTime latest_time = durable_time + add_drift_allowance(max_wait);
    // A replica that was replaced without knowing it cannot speak for its successor.
    if (!reports_[0] || !reports_[1] || reports_[0]->epoch != reports_[1]->epoch) return latest_time;
    return std::min(latest_time, std::max(reports_[0]->expiry_time, reports_[1]->expiry_time));
  }

 private:
  struct Report {
    uint64_t epoch = 0;
    MonotonicTime expiry_time;
  };

  std::array<std::optional<Report>, 2> reports_;  // Of the two remote replicas.
  bool is_skipped_ = false;
};

}  // namespace tidemark::replication
