#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cql/session/admission_control.h"
#include "cql/session/client_request.h"
#include "cql/session/overload_pacer.h"
#include "cql/session/tenant.h"

namespace tidemark::cql {

// Decides when the requests of one event loop start, by deficit round robin between tenants.
//
// A tenant starts requests at once while it has credit. The rest wait in its queue, and get one quantum of credit per
// round. A round begins only when every loop of the node has caught up with the work of the previous ones, so the
// backlog of a tenant that exceeds the node's capacity stays out of the queues that it shares with others. A connection
// with many queued requests is not read, so that the excess costs the node nothing. A request that waits too long, for
// credit or for the tenant's rate quota, is refused with kOverloaded. OverloadPacer further slows a dominant tenant.
class TenantScheduler {
 public:
  using RequestRunner = void (*)(const RequestPointer&);

  TenantScheduler(Scheduler& scheduler, AdmissionControl& admission, TenantAccounts& accounts,
                  const TenantQuotas& default_quotas, std::function<Duration()> get_node_lag,
                  RequestRunner run_request);
  ~TenantScheduler();

  // Creates the tenant on first use.
  const std::shared_ptr<Tenant>& get_tenant(const std::string& name);

  // Starts, queues or refuses `request`, whose tenant is set.
  void submit_request(const RequestPointer& request);

  // Raises the cost of a started request that turned out to be a schema statement.
  static void charge_schema_statement(ClientRequest& request);

  // Called once for each request that was started.
  static void finish_request(const ClientRequest& request, size_t response_bytes);

  [[nodiscard]] std::map<std::string, TenantCounters> get_tenant_counters() const;

 private:
  bool admit_request(const ClientRequest& request, MonotonicTime now);
  void start_request(const RequestPointer& request);
  void serve_queue(Tenant& tenant, MonotonicTime now);
  void schedule_round(Duration delay);
  void select_paced_tenant(MonotonicTime now);
  void run_round(MonotonicTime due_time);
  void remove_idle_tenants();

  Scheduler& scheduler_;
  AdmissionControl& admission_;
  TenantAccounts& accounts_;
  const TenantQuotas& default_quotas_;
  std::function<Duration()> get_node_lag_;
  RequestRunner run_request_;
  absl::flat_hash_map<std::string, std::shared_ptr<Tenant>> tenants_;
  std::vector<std::shared_ptr<Tenant>> waiting_tenants_;  // Those with a queue. A timer is pending unless it is empty.
  MonotonicTime window_start_time_;
  int64_t window_cost_ = 0;
  std::shared_ptr<Tenant> window_tenant_;  // The tenant whose cost the window measures.
  int64_t window_tenant_cost_ = 0;
  bool is_paced_ = false;  // Whether pacer_ applies to window_tenant_.
  OverloadPacer pacer_;
};

}  // namespace tidemark::cql
