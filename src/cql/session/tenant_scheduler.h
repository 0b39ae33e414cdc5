#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "cql/session/client_request.h"
#include "cql/session/tenant.h"

namespace tidemark::cql {

// Decides when the requests of one event loop start. A request waits in its tenant's queue while the tenant is at its
// rate or concurrency limit, and is refused with kOverloaded if it waits too long.
class TenantScheduler {
 public:
  using RequestRunner = void (*)(const RequestPointer&);

  TenantScheduler(Scheduler& scheduler, TenantAccounts& accounts, const TenantQuotas& default_quotas,
                  RequestRunner run_request);
  ~TenantScheduler();

  // Creates the tenant on first use.
  const std::shared_ptr<Tenant>& get_tenant(const std::string& name);

  // Starts, queues or refuses `request`, whose tenant is set.
  void submit_request(const RequestPointer& request);

  // Called once for each request that was started.
  void finish_request(const ClientRequest& request);

 private:
  bool admit_request(Tenant& tenant, MonotonicTime now);
  void start_request(const RequestPointer& request);
  void serve_queue(Tenant& tenant);
  void serve_queues();
  void remove_idle_tenants();

  Scheduler& scheduler_;
  TenantAccounts& accounts_;
  const TenantQuotas& default_quotas_;
  RequestRunner run_request_;
  absl::flat_hash_map<std::string, std::shared_ptr<Tenant>> tenants_;
  std::vector<std::shared_ptr<Tenant>> waiting_tenants_;  // Those with a queue. A timer is pending unless it is empty.
};

}  // namespace tidemark::cql
