#include "cql/session/tenant_scheduler.h"

#include "cql/error.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

// Well below the shortest default timeout of a driver, 2 s, so that no abandoned request starts.
constexpr Duration kMaxQueueDelay = 500ms;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
constexpr size_t kMaxRunningCount = 16384;
constexpr Duration kQueuePollInterval = 500us;
constexpr Duration kCleanupInterval = 10min;

const absl::Status& get_overloaded_error() {
  static const absl::Status kError =
      make_error(ErrorCode::kOverloaded,
                 "The tenant exceeds its request rate quota or its share of the node; the request was not executed");
  return kError;
}

}  // namespace

TenantScheduler::TenantScheduler(Scheduler& scheduler, TenantAccounts& accounts, const TenantQuotas& default_quotas,
                                 RequestRunner run_request)
    : scheduler_(scheduler), accounts_(accounts), default_quotas_(default_quotas), run_request_(run_request) {
  scheduler_.schedule_task(kCleanupInterval, [this] { remove_idle_tenants(); });
}

TenantScheduler::~TenantScheduler() {
  // A queued request refers to its tenant.
  for (const std::shared_ptr<Tenant>& tenant : waiting_tenants_) tenant->queue.clear();
}

const std::shared_ptr<Tenant>& TenantScheduler::get_tenant(const std::string& name) {
  std::shared_ptr<Tenant>& tenant = tenants_[name];
  if (tenant == nullptr) tenant = std::make_shared<Tenant>(Tenant{name, accounts_.get_account(name), default_quotas_});
  return tenant;
}

void TenantScheduler::submit_request(const RequestPointer& request) {
  Tenant& tenant = *request->tenant;
  if (tenant.queue.empty() && admit_request(tenant, request->arrival_time)) [[likely]] {
    return start_request(request);
  }
  if (tenant.queued_bytes > kMaxQueuedBytes) return request->send_error(get_overloaded_error());
  if (waiting_tenants_.empty()) scheduler_.schedule_task(kQueuePollInterval, [this] { serve_queues(); });
  if (tenant.queue.empty()) waiting_tenants_.push_back(request->tenant);
  request->retain_body();
  tenant.queued_bytes += request->get_size_bytes();
  tenant.queue.push_back(request);
}

void TenantScheduler::finish_request(const ClientRequest& request) { --request.tenant->running_count; }

bool TenantScheduler::admit_request(Tenant& tenant, MonotonicTime now) {
  const uint32_t max_rate = tenant.quotas.max_requests_per_second;
  return tenant.running_count < kMaxRunningCount &&
         (max_rate == 0 || tenant.account->take_request_token(now, max_rate));
}

void TenantScheduler::start_request(const RequestPointer& request) {
  ++request->tenant->running_count;
  request->is_started = true;
  run_request_(request);
}

void TenantScheduler::serve_queue(Tenant& tenant) {
  const MonotonicTime now = scheduler_.get_time();
  while (!tenant.queue.empty()) {
    const bool is_expired = now - tenant.queue.front()->arrival_time > kMaxQueueDelay;
    if (!is_expired && !admit_request(tenant, now)) return;
    const RequestPointer request = std::move(tenant.queue.front());
    tenant.queue.pop_front();
    tenant.queued_bytes -= request->get_size_bytes();
    if (is_expired) {
      request->send_error(get_overloaded_error());
    } else {
      start_request(request);
    }
  }
}

void TenantScheduler::serve_queues() {
  for (const std::shared_ptr<Tenant>& tenant : waiting_tenants_) serve_queue(*tenant);
  std::erase_if(waiting_tenants_, [](const std::shared_ptr<Tenant>& tenant) { return tenant->queue.empty(); });
  if (!waiting_tenants_.empty()) scheduler_.schedule_task(kQueuePollInterval, [this] { serve_queues(); });
}

void TenantScheduler::remove_idle_tenants() {
  absl::erase_if(tenants_, [](const auto& entry) { return entry.second.use_count() == 1; });
  accounts_.remove_unused_accounts();
  scheduler_.schedule_task(kCleanupInterval, [this] { remove_idle_tenants(); });
}

}  // namespace tidemark::cql
