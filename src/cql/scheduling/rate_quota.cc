#include "cql/scheduling/rate_quota.h"

#include <algorithm>

namespace tidemark::cql {
namespace {

using coordination::QuotaService;

constexpr Duration kBucketCapacity = std::chrono::milliseconds(100);
// A node does not report a demand below this fraction of the quota, so 100 nodes exceed it by at most a tenth.
constexpr double kMinReportedFraction = 0.001;

}  // namespace

bool RateQuota::take_token(MonotonicTime now, uint32_t quota_rate) {
  const Duration token_interval =
      Duration(std::chrono::seconds(1)) / std::min(quota_rate, share_rate_.load(std::memory_order_relaxed));
  MonotonicTime full_time = bucket_full_time_.load(std::memory_order_relaxed);
  do {
    if (full_time > now + kBucketCapacity) {
      has_backlog_.store(true, std::memory_order_relaxed);
      return false;
    }
  } while (!bucket_full_time_.compare_exchange_weak(full_time, std::max(full_time, now) + token_interval,
                                                    std::memory_order_relaxed));
  token_count_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

std::optional<uint32_t> RateQuota::take_demand(MonotonicTime now, uint32_t quota_rate) {
  MonotonicTime start_time = interval_start_time_.load(std::memory_order_relaxed);
  if (now - start_time < QuotaService::kReportInterval ||
      !interval_start_time_.compare_exchange_strong(start_time, now))
    return std::nullopt;
  const double rate =
      static_cast<double>(token_count_.exchange(0)) / std::chrono::duration<double>(now - start_time).count();
  if (has_backlog_.exchange(false)) return quota_rate;
  // The replica forgets the demand of a node that is nearly idle, whose share is then outdated.
  const bool is_negligible =
      rate < kMinReportedFraction * quota_rate || now - start_time > QuotaService::kDemandLifetime;
  if (!is_negligible) return static_cast<uint32_t>(std::min<double>(rate, quota_rate));
  share_rate_ = UINT32_MAX;
  return std::nullopt;
}

}  // namespace tidemark::cql
