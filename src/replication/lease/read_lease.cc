#include "replication/lease/read_lease.h"

#include <algorithm>

#include "replication/lease/lease_timeouts.h"

namespace tidemark::replication {
namespace {

constexpr size_t kMaxRenewalCount = kMaxLeaseDuration / kBusyRenewalInterval;

}  // namespace

void ReadLease::start_renewal(RequestId request_id, uint64_t epoch, const Vector& own_logged, MonotonicTime now,
                              Duration duration) {
  if (renewals_.size() == kMaxRenewalCount) renewals_.erase(renewals_.begin());
  renewals_.push_back({request_id, epoch, own_logged, now, now + duration});
}

bool ReadLease::record_reply(const ProbeReplyMessage& reply) {
  const auto renewal = std::ranges::find(renewals_, reply.request_id, &Renewal::request_id);
  if (renewal == renewals_.end()) return false;
  if (!reply.is_refused && reply.epoch == renewal->epoch && reply.region < kReplicaCount) {
    raise_vector(renewal->targets[reply.region].emplace(reply.logged), renewal->own_logged);
    raise_vector(renewal->published, reply.published.value_or(Vector{}));
  }
  return true;
}

bool ReadLease::Renewal::is_complete(const Vector& applied) const {
  return std::ranges::any_of(targets, [&](const auto& target) { return target && covers_vector(applied, *target); });
}

bool ReadLease::was_last_renewal_granted() const {
  return !renewals_.empty() &&
         std::ranges::any_of(renewals_.back().targets, [](const auto& target) { return target.has_value(); });
}

void ReadLease::retain_complete_renewal(const Vector& applied) {
  for (const Renewal& renewal : renewals_) {
    if (renewal.start_time > retained_renewal_.start_time && renewal.is_complete(applied)) retained_renewal_ = renewal;
  }
}

bool ReadLease::covers_time(MonotonicTime time, const Vector& applied) const {
  const auto is_proof = [&](const Renewal& renewal) {
    return renewal.start_time >= time && renewal.is_complete(applied);
  };
  return is_proof(retained_renewal_) || std::ranges::any_of(renewals_, is_proof);
}

void ReadLease::discard_voided_grants(MonotonicTime now, absl::FunctionRef<bool(const Vector&)> has_skipped) {
  if (now < expiry_time_) return;
  for (Renewal& renewal : renewals_) {
    for (std::optional<Vector>& target : renewal.targets) {
      if (target && has_skipped(*target)) target.reset();
    }
  }
}

void ReadLease::discard_leases(RequestId request_id) {
  expiry_time_ = {};
  for (Renewal& renewal : renewals_) {
    if (renewal.request_id <= request_id) renewal.expiry_time = {};
  }
}

bool ReadLease::is_valid(MonotonicTime now, const Vector& applied) {
  if (now < expiry_time_) return true;
  for (const Renewal& renewal : renewals_) {
    if (!renewal.is_complete(applied)) continue;
    expiry_time_ = std::max(expiry_time_, renewal.expiry_time);
    max_expiry_time_ = std::max(max_expiry_time_, renewal.start_time + kMaxLeasedWriteLag);
  }
  return now < expiry_time_;
}

bool ReadLease::is_valid_for_region(MonotonicTime now, const Vector& applied, const Vector& applied_for_region) {
  for (const Renewal& renewal : renewals_) {
    if (renewal.is_complete(applied_for_region) && covers_vector(applied, renewal.published))
      expiry_time_ = std::max(expiry_time_, std::min(renewal.expiry_time, max_expiry_time_));
  }
  return now < expiry_time_;
}

}  // namespace tidemark::replication
