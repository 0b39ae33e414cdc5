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
      return;
    }
    Report report = make_report(*reply.lease, reply.epoch, now);
    if (reply.witness_report && !witnesses_) witnesses_ = reply.witness_report->witnesses;
    if (reply.witness_report && witnesses_ == reply.witness_report->witnesses)
      report.unwitnessed_expiry_time = get_expiry_time(reply.witness_report->remaining_micros, now);
    const size_t index = get_peer_index(reply.lease->sender_region, home_region);
    if (reply.state != WriteState::kLogged) return add_report(index, report);
    receipts_[index] = {reply.sequence, report};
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

  // Whether begin_revocation can shorten the wait.
  [[nodiscard]] bool can_revoke_grants() const {
    return witnesses_ && !is_revoking_ && !is_skipped_ && has_both_reports();
  }
  // Call only once the write is durable, and send the revocations afterwards.
  const WitnessSet& begin_revocation() {
    is_revoking_ = true;
    return *witnesses_;
  }
  void record_revocation(const GrantRevocationReplyMessage& reply, MonotonicTime now) {
    for (size_t index = 0; is_revoking_ && index < grant_expiry_times_.size(); ++index) {
      if (witnesses_->tokens[index] == reply.token)
        grant_expiry_times_[index] = get_expiry_time(reply.remaining_micros, now);
    }
  }
  // MonotonicTime::max() until both witnesses have answered.
  [[nodiscard]] MonotonicTime get_grant_end_time() const { return std::ranges::max(grant_expiry_times_); }

  void skip_wait() { is_skipped_ = true; }
  // True if the home replica has applied the write, or need not.
  [[nodiscard]] bool is_skipped() const { return is_skipped_; }

  // From the result on, every valid lease covers the write, which was durable on two replicas at `durable_time`.
  [[nodiscard]] MonotonicTime get_end_time(MonotonicTime durable_time, Duration max_wait = kMaxLeaseDuration) const {
    if (is_skipped_) return durable_time;
    const MonotonicTime latest_time = durable_time + add_drift_allowance(max_wait);
    if (!has_both_reports()) return latest_time;
    const auto get_lease_end = [this](const Report& report) {
      return std::min(report.expiry_time, std::max(report.unwitnessed_expiry_time, get_grant_end_time()));
    };
    return std::min(latest_time, std::max(get_lease_end(*reports_[0]), get_lease_end(*reports_[1])));
  }

 private:
  struct Report {
    uint64_t epoch = 0;
    MonotonicTime expiry_time;
    MonotonicTime unwitnessed_expiry_time = expiry_time;  // Of the leases that do not name witnesses_.
  };
  struct Receipt {
    Sequence sequence = 0;
    Report report;
  };

  static size_t get_peer_index(RegionIndex region, RegionIndex home_region) {
    return region == get_other_regions(home_region)[0] ? 0 : 1;
  }

  static Report make_report(const LeaseReport& lease, uint64_t epoch, MonotonicTime now) {
    return {epoch, get_expiry_time(lease.remaining_micros, now)};
  }

  static MonotonicTime get_expiry_time(uint32_t remaining_micros, MonotonicTime now) {
    return now + add_drift_allowance(std::chrono::microseconds(remaining_micros));
  }

  // A replica that was replaced without knowing it cannot speak for its successor.
  [[nodiscard]] bool has_both_reports() const {
    return reports_[0] && reports_[1] && reports_[0]->epoch == reports_[1]->epoch;
  }

  void add_report(size_t index, const Report& report) {
    std::optional<Report>& best = reports_[index];
    if (!best || best->epoch != report.epoch || report.expiry_time < best->expiry_time) best = report;
  }

  // Of the two remote replicas.
  std::array<std::optional<Report>, 2> reports_;
  std::array<std::optional<Receipt>, 2> receipts_;
  std::optional<WitnessSet> witnesses_;  // The first that a peer has reported.
  std::array<MonotonicTime, 2> grant_expiry_times_{MonotonicTime::max(), MonotonicTime::max()};
  bool is_revoking_ = false;
  bool is_skipped_ = false;
};

}  // namespace tidemark::replication
