#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/ids.h"
#include "replication/lease/lease_timeouts.h"
#include "replication/messages.h"

namespace tidemark::replication {

// The read leases that a replica has granted to the other regions. They are not stored, so the replica assumes that its
// previous boot or its predecessor granted the longest possible ones.
class LeaseGrants {
 public:
  // Call at any time after the replica has started to vote. Only the first call counts.
  void start_granting(MonotonicTime now) {
    if (!expiry_times_) expiry_times_.emplace().fill(now + add_drift_allowance(kMaxLeaseDuration));
  }

  void record_grant(RegionIndex holder_region, MonotonicTime now, Duration duration,
                    const std::optional<WitnessSet>& witnesses = std::nullopt) {
    start_granting(now);
    MonotonicTime& expiry_time = (*expiry_times_)[holder_region];
    if (std::exchange(witnesses_[holder_region], witnesses) != witnesses)
      other_expiry_times_[holder_region] = expiry_time;
    expiry_time = std::max(expiry_time, now + add_drift_allowance(duration));
  }

  // Call after voiding entries. A renewal that is in flight may precede the other copies of their writes.
  void suspend_grants(MonotonicTime now) { resumption_time_ = now + add_drift_allowance(kMaxLeaseDuration); }
  [[nodiscard]] bool is_suspended(MonotonicTime now) const { return now < resumption_time_; }

  // The time after which no lease that was granted so far is valid in `holder_region`.
  [[nodiscard]] Duration get_remaining_time(RegionIndex holder_region, MonotonicTime now) const {
    if (!expiry_times_) return add_drift_allowance(kMaxLeaseDuration);
    return std::max(Duration{}, (*expiry_times_)[holder_region] - now);
  }

  // Returns nullopt unless a revocation at witnesses can shorten that time.
  [[nodiscard]] std::optional<WitnessReport> report_witnesses(RegionIndex holder_region, MonotonicTime now) const {
    const Duration remaining = std::max(Duration{}, other_expiry_times_[holder_region] - now);
    if (!witnesses_[holder_region] || remaining >= get_remaining_time(holder_region, now)) return std::nullopt;
    return WitnessReport{*witnesses_[holder_region], ceil_to_micros(remaining)};
  }

  // What a holder must have applied under each further grant, whichever region wrote it. The first call starts with
  // `logged`, which covers the floors that were published to an earlier boot or to a predecessor.
  Vector& get_published(const Vector& logged) { return published_ ? *published_ : published_.emplace(logged); }

 private:
  std::optional<Vector> published_;
  MonotonicTime resumption_time_;
  std::optional<std::array<MonotonicTime, kReplicaCount>> expiry_times_;
  // By region: what the latest grant has named, and the end of the grants that named anything else.
  std::array<std::optional<WitnessSet>, kReplicaCount> witnesses_;
  std::array<MonotonicTime, kReplicaCount> other_expiry_times_{};
};

}  // namespace tidemark::replication
