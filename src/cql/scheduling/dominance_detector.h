#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "cql/scheduling/latency_gap.h"
#include "cql/scheduling/overload_pacer.h"
#include "cql/scheduling/tenant.h"

namespace tidemark::cql {

// Decides which tenant of one event loop is paced, if any.
//
// Pacing begins once a tenant has had a backlog and nearly all of the loop's cost for half a second, and another tenant
// uses the node. So neither a lone tenant, nor a burst, nor a skewed mix of many tenants loses capacity. It ends when
// the backlog or the other tenants are gone.
class DominanceDetector {
 public:
  explicit DominanceDetector(TenantAccounts& accounts) : accounts_(accounts) {}

  void record_cost(const Tenant& tenant, int64_t cost) {
    total_cost_ += cost;
    if (&tenant == candidate_.get()) candidate_cost_ += cost;
  }
  void record_schema_statement(const Tenant& tenant) {
    if (&tenant == candidate_.get()) ++candidate_schema_statement_count_;
  }
  void record_waiting(const Tenant& tenant, Duration duration) {
    if (&tenant == candidate_.get()) candidate_waiting_time_ += duration;
  }
  // For a small plain write.
  void record_write_latency(const Tenant& tenant, Duration latency, MonotonicTime now) {
    if (&tenant == candidate_.get()) return latency_gap_.record_own_write(latency, now);
    latency_gap_.record_other_write(latency, now);
  }
  // See LatencyGap::get_pressure. It concerns the paced tenant.
  [[nodiscard]] double get_replica_pressure(MonotonicTime now) const { return latency_gap_.get_pressure(now); }

  // Called at each round. `waiting_tenants` is not empty.
  void update_window(const std::vector<std::shared_ptr<Tenant>>& waiting_tenants, MonotonicTime now,
                     Duration blocked_time);

  [[nodiscard]] bool is_paced(const Tenant& tenant) const { return pacer_ && &tenant == candidate_.get(); }
  // Null unless `tenant` is paced.
  OverloadPacer* find_pacer(const Tenant& tenant) { return pacer_ && is_paced(tenant) ? &*pacer_ : nullptr; }

  // Whether `tenant` is paced, or had most of the cost up to the last window while another tenant was active.
  [[nodiscard]] bool is_dominant(const Tenant& tenant) const {
    return &tenant == dominant_tenant_.get() || is_paced(tenant);
  }

 private:
  void select_candidate(const std::vector<std::shared_ptr<Tenant>>& waiting_tenants);

  TenantAccounts& accounts_;
  std::shared_ptr<Tenant> dominant_tenant_;
  std::shared_ptr<Tenant> candidate_;  // The tenant that the window measures.
  std::optional<OverloadPacer> pacer_;
  LatencyGap latency_gap_;  // Of the candidate.
  MonotonicTime window_start_time_;
  MonotonicTime last_backlog_time_;
  Duration blocked_time_{};            // At window_start_time_.
  Duration candidate_waiting_time_{};  // In this window.
  Duration backlog_time_{};            // The consecutive windows in which the candidate had a backlog.
  // Sums over those windows, in which older ones decay. One window may hold no costly request at all.
  int64_t total_cost_ = 0;
  int64_t candidate_cost_ = 0;
  Duration measured_time_{};
  size_t candidate_schema_statement_count_ = 0;
};

}  // namespace tidemark::cql
