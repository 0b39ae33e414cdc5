#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "base/tenant_id.h"
#include "catalog/descriptors.pb.h"
#include "cql/scheduling/backlog_monitor.h"
#include "cql/scheduling/limits.h"
#include "cql/scheduling/rate_quota.h"
#include "cql/scheduling/request_queue.h"
#include "cql/scheduling/retry_throttle.h"
#include "cql/scheduling/tenant_counters.h"

namespace tidemark::cql {

// Charged for a superuser's statements outside any keyspace.
inline constexpr const char* kSystemTenantName = "system";

inline std::string get_keyspace_tenant_name(std::string_view keyspace) {
  return std::string("keyspace:").append(keyspace);
}

// A tenant's use of the whole node. Thread-safe.
struct TenantAccount {
  RateQuota rate_quota;
  std::atomic<uint32_t> connection_count = 0;
  std::atomic<MonotonicTime> last_request_time{};  // Coarse, so that loops rarely write it.
  // Its parts of the node's memory budgets.
  alignas(64) std::atomic<size_t> large_request_bytes = 0;
  std::atomic<size_t> partial_frame_bytes = 0;
  std::atomic<size_t> queued_bytes = 0;
  std::atomic<size_t> evaluating_write_bytes = 0;  // Of its writes that wait for a worker thread.
  TenantMemory memory{};
};

// Finds the account of a tenant, which lives while some loop refers to it. Thread-safe.
class TenantAccounts {
 public:
  std::shared_ptr<TenantAccount> get_account(const std::string& tenant_name);
  void remove_unused_accounts();

  // Whether a tenant other than `tenant_name` and the system tenant has sent a request after `start_time`.
  bool has_other_active_tenant(const std::string& tenant_name, MonotonicTime start_time);

 private:
  Mutex mutex_;
  absl::flat_hash_map<std::string, std::shared_ptr<TenantAccount>> accounts_ ABSL_GUARDED_BY(mutex_);
};

// A tenant's state on one event loop.
struct Tenant {
  struct Computation {
    Task compute;
    Task on_done;
  };

  std::string name;  // "role:NAME", "keyspace:NAME", or kSystemTenantName.
  std::shared_ptr<TenantAccount> account;
  TenantQuotas quotas;
  TenantId id{};

  RequestQueue queue;
  size_t queued_bytes = 0;
  BacklogMonitor backlog;
  RetryThrottle retry_throttle;
  std::list<Task> steps;                // Continuations of started requests that wait for credit.
  std::list<Computation> computations;  // The first is running on a worker thread.
  // Set while the tenant waits for a round: when it began to wait, or its latest round.
  std::optional<MonotonicTime> waiting_time;
  size_t running_weight = 0;          // The sum over the started requests.
  size_t late_write_count = 0;        // Of the started requests.
  size_t extra_late_write_count = 0;  // How many may run beyond the minimum.
  int64_t credit = 0;                 // In units of request cost. Requests start while it is positive.
  MonotonicTime refill_time;
  size_t running_bytes = 0;     // The sum over the started requests.
  uint64_t write_position = 0;  // Advances by the bytes of each write that AdmissionControl paces.
  // Separate, so that the size of a query's result does not count for the pacing and the window of writes.
  ResponseEstimate unprepared_response;
  ResponseEstimate unprepared_write_response;
  TenantCounters counters;
  // Since the previous TrafficSample.
  uint64_t recent_request_count = 0;
  uint64_t recent_failure_count = 0;
};

// Returns `defaults`, overridden by the quotas that `role` sets.
TenantQuotas get_role_quotas(const catalog::RoleDescriptor& role, TenantQuotas defaults);

}  // namespace tidemark::cql
