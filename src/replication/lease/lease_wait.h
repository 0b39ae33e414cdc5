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
    if (reply.lease->sender_region == home_region) {
      if (reply.state == WriteState::kCommitted) skip_wait();
    } else if (reply.state == WriteState::kLogged) {
      receipts_[get_peer_index(reply.lease->sender_region, home_region)] = {
          reply.sequence, make_report(*reply.lease, reply.epoch, now)};
    } else {
      record_report(*reply.lease, reply.epoch, home_region, now);
    }
  }

  // A seal may void the entry of a receipt, which its sender's later grants then lack. So its report counts only once
  // that entry is committed, or is one of the two that have made the write durable.
  void confirm_receipt(RegionIndex region, Sequence sequence, RegionIndex home_region) {
    if (region == home_region) return;
    const size_t index = get_peer_index(region, home_region);
    if (receipts_[index] && receipts_[index]->sequence == sequence) add_report(index, receipts_[index]->report);
  }

  // `lease` is from a remote replica whose later grants include the write.
  void record_report(const LeaseReport& lease, uint64_t epoch, RegionIndex home_region, MonotonicTime now) {
    add_report(get_peer_index(lease.sender_region, home_region), make_report(lease, epoch, now));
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
  struct Receipt {
    Sequence sequence = 0;
    Report report;
  };

  static size_t get_peer_index(RegionIndex region, RegionIndex home_region) {
    return region == get_other_regions(home_region)[0] ? 0 : 1;
  }

  static Report make_report(const LeaseReport& lease, uint64_t epoch, MonotonicTime now) {
    return {epoch, now + add_drift_allowance(std::chrono::microseconds(lease.remaining_micros))};
  }

  void add_report(size_t index, const Report& report) {
    std::optional<Report>& best = reports_[index];
    if (!best || best->epoch != report.epoch || report.expiry_time < best->expiry_time) best = report;
  }

  // Of the two remote replicas.
  std::array<std::optional<Report>, 2> reports_;
  std::array<std::optional<Receipt>, 2> receipts_;
  bool is_skipped_ = false;
};

}  // namespace tidemark::replication
