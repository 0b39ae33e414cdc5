#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "coordination/quota_service.h"

namespace tidemark::cql {

// One node's part of a tenant's rate quota, which holds for the whole region. A node that has not been told its share
// admits the whole quota. Thread-safe. Each `quota_rate` is nonzero, in requests per second.
class RateQuota {
 public:
  // As QuotaService::report_demand.
  using DemandReporter = std::function<void(const coordination::QuotaDemand&, Callback<uint32_t>)>;

  // Takes one request from a token bucket that holds 100 ms of the node's share.
  bool take_token(MonotonicTime now, uint32_t quota_rate);

  // Returns the node's demand if the caller must report it now.
  std::optional<uint32_t> take_demand(MonotonicTime now, uint32_t quota_rate);
  void set_share(uint32_t rate) { share_rate_ = rate; }

 private:
  std::atomic<MonotonicTime> bucket_full_time_{};
  std::atomic<uint32_t> share_rate_ = UINT32_MAX;
  std::atomic<MonotonicTime> interval_start_time_{};
  std::atomic<uint64_t> token_count_ = 0;  // Taken in that interval.
  std::atomic<bool> has_backlog_ = false;  // A request has found no token in that interval.
};

}  // namespace tidemark::cql
