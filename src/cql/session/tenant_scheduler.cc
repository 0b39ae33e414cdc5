#include "cql/session/tenant_scheduler.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/session/client_state.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

// Below the shortest default timeout of a driver, 2 s, so that no abandoned request starts.
constexpr Duration kMaxQueueDelay = 1s;
constexpr size_t kMaxRunningWeight = 16384;
// A schema statement may write to every shard.
constexpr size_t kSchemaStatementWeight = kShardCount;
constexpr Duration kCleanupInterval = 10min;

// A request costs one unit, plus one for each kBytesPerCostUnit of its body and of its response.
constexpr size_t kBytesPerCostUnit = 4096;
// journal/fair-scheduling.md has the measurements behind these values.
constexpr int64_t kQuantum = 64;
constexpr Duration kMaxNodeLag = 200us;
// A tenant without a queue regains its quantum after this interval, without waiting for a round.
constexpr Duration kRefillInterval = 1ms;
// A tenant with a queue gets a quantum at least this often, even if other tenants keep the node lagging.
constexpr Duration kMaxRoundInterval = 5ms;
// The delay of the next round if the node lags or no queue waits for credit.
constexpr Duration kRoundRetryDelay = 200us;

// A tenant is paced while it has a queue, had kDominantPercent of the loop's cost in the last kPacingWindow, and
// another tenant has used the node within kActivityTimeout.
constexpr int64_t kDominantPercent = 80;
constexpr Duration kPacingWindow = 100ms;
constexpr Duration kActivityTimeout = 2s;

void refuse_request(ClientRequest& request) {
  static const absl::Status kError =
      make_error(ErrorCode::kOverloaded,
                 "The tenant exceeds its request rate quota or its share of the node; the request was not executed");
  static const std::string kBody = encode_error(kError);
  request.send_encoded_error(kError, kBody);
}

int64_t get_size_cost(size_t size_bytes) { return static_cast<int64_t>(size_bytes / kBytesPerCostUnit); }

void add_quanta(Tenant& tenant, int64_t count, MonotonicTime now) {
  tenant.credit = std::min(tenant.credit + count * kQuantum, kQuantum);
  tenant.refill_time = now;
}

}  // namespace

TenantScheduler::TenantScheduler(Scheduler& scheduler, AdmissionControl& admission, TenantAccounts& accounts,
                                 const TenantQuotas& default_quotas, std::function<Duration()> get_node_lag,
                                 RequestRunner run_request)
    : scheduler_(scheduler),
      admission_(admission),
      accounts_(accounts),
      default_quotas_(default_quotas),
      get_node_lag_(std::move(get_node_lag)),
      run_request_(run_request) {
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
  const MonotonicTime now = request->arrival_time;
  std::atomic<MonotonicTime>& last_request_time = tenant.account->last_request_time;
  if (now - last_request_time.load(std::memory_order_relaxed) > kPacingWindow)
    last_request_time.store(now, std::memory_order_relaxed);
  if (tenant.queue.empty()) [[likely]] {
    if (const int64_t count = (now - tenant.refill_time) / kRefillInterval; count > 0) add_quanta(tenant, count, now);
    if (admit_request(*request, now)) return start_request(request);
  }
  if (!admission_.may_grow_queue(tenant.queued_bytes)) return refuse_request(*request);
  if (tenant.queue.empty()) {
    if (waiting_tenants_.empty()) schedule_round(0ns);
    waiting_tenants_.push_back(request->tenant);
  }
  request->retain_body();
  tenant.queued_bytes += request->get_size_bytes();
  tenant.queue.push_back(request);
  request->client->add_queued_request(request->get_size_bytes());
}

void TenantScheduler::charge_schema_statement(ClientRequest& request) {
  request.tenant->running_weight += kSchemaStatementWeight - std::exchange(request.weight, kSchemaStatementWeight);
  request.tenant->credit -= kQuantum;
}

void TenantScheduler::finish_request(const ClientRequest& request, size_t response_bytes) {
  request.tenant->running_weight -= request.weight;
  const int64_t response_cost = get_size_cost(response_bytes);
  if (response_cost == request.prepaid_cost) return;
  request.tenant->credit -= response_cost - request.prepaid_cost;
  if (request.statement != nullptr) request.statement->last_response_cost = response_cost;
}

std::map<std::string, TenantCounters> TenantScheduler::get_tenant_counters() const {
  std::map<std::string, TenantCounters> counters;
  for (const auto& [name, tenant] : tenants_) counters[name] = tenant->counters;
  return counters;
}

bool TenantScheduler::admit_request(const ClientRequest& request, MonotonicTime now) {
  Tenant& tenant = *request.tenant;
  const uint32_t max_rate = tenant.quotas.max_requests_per_second;
  return tenant.credit > 0 && tenant.running_weight < kMaxRunningWeight && admission_.may_start_request(request, now) &&
         (max_rate == 0 || tenant.account->take_request_token(now, max_rate));
}

void TenantScheduler::start_request(const RequestPointer& request) {
  admission_.start_request(*request);
  request->tenant->running_weight += request->weight;
  // In advance, or a whole quantum of scans would start before the first is charged.
  if (request->statement != nullptr) request->prepaid_cost = request->statement->last_response_cost;
  const int64_t cost = 1 + get_size_cost(request->get_body().size()) + request->prepaid_cost;
  request->tenant->credit -= cost;
  window_cost_ += cost;
  if (request->tenant == window_tenant_) window_tenant_cost_ += cost;
  request->is_started = true;
  run_request_(request);
}

void TenantScheduler::serve_queue(Tenant& tenant, MonotonicTime now) {
  while (!tenant.queue.empty()) {
    const ClientRequest& oldest = *tenant.queue.front();
    const bool is_expired = now - oldest.arrival_time > kMaxQueueDelay;
    if (!is_expired && !admit_request(oldest, now)) return;
    tenant.queued_bytes -= oldest.get_size_bytes();
    const RequestPointer request = std::move(tenant.queue.front());
    tenant.queue.pop_front();
    request->client->remove_queued_request(request->get_size_bytes());
    if (is_expired) {
      refuse_request(*request);
    } else {
      start_request(request);
    }
  }
}

void TenantScheduler::schedule_round(Duration delay) {
  scheduler_.schedule_task(delay, [this, due_time = scheduler_.get_time() + delay] { run_round(due_time); });
}

void TenantScheduler::select_paced_tenant(MonotonicTime now) {
  const auto has_shorter_queue = [](const auto& left, const auto& right) {
    return left->queued_bytes < right->queued_bytes;
  };
  const std::shared_ptr<Tenant>& tenant =
      *std::max_element(waiting_tenants_.begin(), waiting_tenants_.end(), has_shorter_queue);
  is_paced_ = tenant == window_tenant_ && now - window_start_time_ < 2 * kPacingWindow &&
              100 * window_tenant_cost_ >= kDominantPercent * window_cost_ &&
              accounts_.has_other_active_tenant(tenant->name, now - kActivityTimeout);
  window_tenant_ = tenant;
  window_start_time_ = now;
  window_cost_ = window_tenant_cost_ = 0;
}

void TenantScheduler::run_round(MonotonicTime due_time) {
  const MonotonicTime now = scheduler_.get_time();
  if (now - window_start_time_ >= kPacingWindow) select_paced_tenant(now);
  const Duration lag = get_node_lag_();
  bool needs_credit = false;
  for (const std::shared_ptr<Tenant>& tenant : waiting_tenants_) {
    const bool is_paced = is_paced_ && tenant == window_tenant_;
    const bool is_due = is_paced ? pacer_.allow_round(now, std::max(lag, now - due_time)) : lag <= kMaxNodeLag;
    if (is_due || now - tenant->refill_time >= kMaxRoundInterval) add_quanta(*tenant, 1, now);
    serve_queue(*tenant, now);
    needs_credit |= !is_paced && !tenant->queue.empty() && tenant->credit <= 0;
  }
  std::erase_if(waiting_tenants_, [](const std::shared_ptr<Tenant>& tenant) { return tenant->queue.empty(); });
  if (waiting_tenants_.empty()) return;
  // The tenants take turns at being first for what AdmissionControl admits.
  std::rotate(waiting_tenants_.begin(), waiting_tenants_.begin() + 1, waiting_tenants_.end());
  schedule_round(needs_credit && lag <= kMaxNodeLag ? 0ns : kRoundRetryDelay);
}

void TenantScheduler::remove_idle_tenants() {
  absl::erase_if(tenants_, [](const auto& entry) { return entry.second.use_count() == 1; });
  accounts_.remove_unused_accounts();
  scheduler_.schedule_task(kCleanupInterval, [this] { remove_idle_tenants(); });
}

}  // namespace tidemark::cql
