#include "cql/scheduling/tenant_scheduler.h"

#include <algorithm>

#include "base/ids.h"
#include "cql/error.h"
#include "model/token.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRunningWeight = 16384;
// A schema statement may write to every shard.
constexpr size_t kSchemaStatementWeight = kShardCount;
// A late write may reserve its cells and read them strongly, so its cost falls mainly on the replicas. A tenant may run
// more than the minimum while it needs them and they finish within the target.
constexpr int64_t kLateWriteCost = 4;
// The write window limits larger ones.
constexpr size_t kMaxLateWriteBytes = size_t{8} << 10;
constexpr size_t kMinLateWriteCount = 128;
constexpr size_t kMaxExtraLateWriteCount = 2048;
constexpr Duration kTargetLateWriteLatency = 250ms;
// A claim adds the version lead and a round trip to the farthest replica, so that 250 ms pass even on idle replicas.
// The target stays below the 600 ms after which a claim seals a silent replica.
constexpr Duration kTargetClaimedWriteLatency = 500ms;
constexpr Duration kCleanupInterval = 10min;

// A request costs one unit, plus one for each kBytesPerCostUnit of its body and of its response.
constexpr size_t kBytesPerCostUnit = 4096;
// journal/fair-scheduling.md has the measurements behind these values.
constexpr int64_t kQuantum = 64;
// What all tenants together may start in one iteration of the loop, on arrival and again in its round. Otherwise many
// tenants would start requests faster than the loop finishes them.
constexpr int64_t kIterationBudget = 4 * kQuantum;
// The waiting tenants share that budget, so that each is served in every round, but no turn is shorter than this.
constexpr int64_t kMinTurnCost = 4;
// Rounds pause while a loop is this far behind. Of eight busy loops, one nearly always exceeds the lag that pauses a
// dominant tenant, which would hold all tenants to one quantum per kMaxRoundInterval; see journal/peak.md.
constexpr Duration kMaxNodeLag = 2ms;
constexpr Duration kMaxDominantNodeLag = 200us;
// A tenant without a queue regains its quantum after this interval, without waiting for a round.
constexpr Duration kRefillInterval = 1ms;
// A tenant with a queue gets a quantum at least this often, even if other tenants keep the node lagging.
constexpr Duration kMaxRoundInterval = 5ms;
// The delay of the next round if the node lags or no queue waits for credit.
constexpr Duration kRoundRetryDelay = 200us;

// A paced tenant's largest burst. Its rounds are kRoundRetryDelay apart.
constexpr int64_t kPacedQuantum = 32;
// For this long after a dominant tenant had to wait, the others' requests preempt its work.
constexpr Duration kPreemptionDuration = 2s;
// While a tenant has this many steps and computations waiting, it starts no request.
constexpr size_t kMaxWaitingStepCount = 16;
// Keeps a round short for a tenant with many connections. The next one continues with the following lanes.
constexpr size_t kMaxSkippedLaneCount = 32;
// Keeps a round short when a long queue begins to shed load.
constexpr size_t kMaxRoundRefusalCount = 1024;
// Loops write TenantAccount::last_request_time at most this often.
constexpr Duration kActivityResolution = 100ms;
// A node is busy if NodeLoad::blocked_time grows faster than an OverloadPacer permits.
constexpr Duration kLoadSampleInterval = 100ms;
constexpr int kBusyShareDivisor = 25;

int64_t get_size_cost(size_t size_bytes) { return static_cast<int64_t>(size_bytes / kBytesPerCostUnit); }

bool has_room_for_late_write(const Tenant& tenant) {
  return tenant.late_write_count < kMinLateWriteCount + tenant.extra_late_write_count;
}

// While its tenant sheds load, a late write starts at once or is refused, since it may repeat a running attempt. Some
// must start, in case all writes of the tenant are late.
bool can_start_late_write(const Tenant& tenant) { return tenant.queue.empty() && has_room_for_late_write(tenant); }

bool has_turn(const Tenant& tenant) {
  return tenant.credit > 0 && tenant.steps.size() + tenant.computations.size() < kMaxWaitingStepCount;
}

void finish_late_write(const ScheduledRequest& request, MonotonicTime now) {
  Tenant& tenant = *request.tenant;
  const Duration target_latency = request.needs_claim ? kTargetClaimedWriteLatency : kTargetLateWriteLatency;
  size_t& extra_count = tenant.extra_late_write_count;
  if (now - request.start_time <= target_latency && !tenant.queue.empty()) {
    extra_count = std::min(extra_count + 1, kMaxExtraLateWriteCount);
  } else if (extra_count > 0) {
    --extra_count;
  }
  --tenant.late_write_count;
}

void add_quanta(Tenant& tenant, int64_t count, MonotonicTime now) {
  tenant.credit = std::min(tenant.credit + count * kQuantum, kQuantum);
  tenant.refill_time = now;
}

}  // namespace

TenantScheduler::TenantScheduler(Scheduler& scheduler, AdmissionControl& admission, TenantAccounts& accounts,
                                 const TenantQuotas& default_quotas, std::function<NodeLoad()> get_node_load,
                                 std::function<void(MonotonicTime)> enable_preemption, WorkerRunner run_on_worker,
                                 RateQuota::DemandReporter report_demand, RequestRunner run_request)
    : scheduler_(scheduler),
      admission_(admission),
      accounts_(accounts),
      default_quotas_(default_quotas),
      get_node_load_(std::move(get_node_load)),
      enable_preemption_(std::move(enable_preemption)),
      run_on_worker_(std::move(run_on_worker)),
      report_demand_(std::move(report_demand)),
      run_request_(run_request),
      dominance_detector_(accounts) {
  scheduler_.schedule_task(kCleanupInterval, [this] { remove_idle_tenants(); });
}

TenantScheduler::~TenantScheduler() {
  // A queued request refers to its tenant.
  for (const auto& [name, tenant] : tenants_) {
    tenant->queue = {};
    tenant->steps.clear();
    tenant->computations.clear();
  }
}

const std::shared_ptr<Tenant>& TenantScheduler::get_tenant(const std::string& name) {
  std::shared_ptr<Tenant>& tenant = tenants_[name];
  if (tenant == nullptr) {
    const TenantId id{static_cast<uint64_t>(compute_token(name))};
    tenant = std::make_shared<Tenant>(Tenant{name, accounts_.get_account(name), default_quotas_, id});
  }
  return tenant;
}

const std::shared_ptr<Tenant>& TenantScheduler::find_keyspace_tenant(std::string_view keyspace) {
  const auto entry = tenants_.find(get_keyspace_tenant_name(keyspace));
  return entry != tenants_.end() ? entry->second : get_tenant(kSystemTenantName);
}

bool TenantScheduler::shed_request(Tenant& tenant, const void* connection_id, bool is_late, bool is_retry) {
  if (!tenant.backlog.is_shedding(frame_time_)) return false;
  if (is_late) {
    if (can_start_late_write(tenant)) return false;
  } else {
    if (tenant.queue.empty()) return false;
    // If a round cannot serve all tenants, even one request in each lane may wait too long, so a tenant's lanes share
    // it.
    const size_t min_length = std::ssize(waiting_tenants_) > kIterationBudget / kMinTurnCost ? 1 : 0;
    const size_t lane_length = tenant.queue.get_lane_length(connection_id, /*is_late=*/false);
    if (!tenant.backlog.is_lane_full(std::max(lane_length, min_length))) return false;
  }
  record_refusal(tenant, is_retry, frame_time_);
  return true;
}

bool TenantScheduler::throttle_retry(Tenant& tenant) {
  RetryThrottle& throttle = tenant.retry_throttle;
  return throttle.is_throttling(frame_time_) && is_node_busy(frame_time_) && !throttle.take_sample();
}

bool TenantScheduler::is_node_busy(MonotonicTime now) {
  if (const Duration interval = now - load_sample_time_; interval >= kLoadSampleInterval) {
    const Duration blocked_time = get_node_load_().blocked_time;
    is_node_busy_ = kBusyShareDivisor * (blocked_time - std::exchange(sampled_blocked_time_, blocked_time)) > interval;
    load_sample_time_ = now;
  }
  return is_node_busy_;
}

void TenantScheduler::submit_request(ScheduledPointer request) {
  Tenant& tenant = *request->tenant;
  const MonotonicTime now = request->arrival_time;
  std::atomic<MonotonicTime>& last_request_time = tenant.account->last_request_time;
  if (now - last_request_time.load(std::memory_order_relaxed) > kActivityResolution)
    last_request_time.store(now, std::memory_order_relaxed);
  request->is_late &= request->may_be_write && request->get_size_bytes() <= kMaxLateWriteBytes;
  if (request->is_late && tenant.backlog.is_shedding(now) && !can_start_late_write(tenant))
    return refuse_request(*request, now);
  if (tenant.queue.empty()) [[likely]] {
    const int64_t count = (now - tenant.refill_time) / kRefillInterval;
    if (count > 0 && !is_paced(tenant)) add_quanta(tenant, count, now);
    if (immediate_start_count_ < kIterationBudget && admit_request(*request, now)) {
      if (immediate_start_count_++ == 0) scheduler_.defer_task([this] { immediate_start_count_ = 0; });
      tenant.backlog.record_arrival(now);
      return start_request(std::move(request));
    }
  }
  request->send_time = request->estimate_send_time();
  if (!admission_.may_grow_queue(*request)) return refuse_request(*request, now);
  tenant.backlog.record_arrival(request->send_time);
  add_waiting_tenant(request->tenant, now);
  request->retain_body();
  tenant.queued_bytes += request->get_size_bytes();
  tenant.queue.push_request(std::move(request)).handle_enqueue();
}

void TenantScheduler::charge_schema_statement(ScheduledRequest& request) {
  request.tenant->running_weight += kSchemaStatementWeight - std::exchange(request.weight, kSchemaStatementWeight);
  charge_cost(*request.tenant, kSchemaStatementWeight);
}

void TenantScheduler::charge_cost(Tenant& tenant, int64_t cost) {
  tenant.credit -= cost;
  total_cost_ += cost;
  dominance_detector_.record_cost(tenant, cost);
}

void TenantScheduler::schedule_step(const std::shared_ptr<Tenant>& tenant, Task step) {
  tenant->steps.push_back(std::move(step));
  add_waiting_tenant(tenant, scheduler_.get_time());
}

void TenantScheduler::run_on_worker(const std::shared_ptr<Tenant>& tenant, Task computation, Task on_done) {
  tenant->computations.push_back({std::move(computation), std::move(on_done)});
  if (tenant->computations.size() == 1) start_computation(tenant);
}

void TenantScheduler::start_computation(const std::shared_ptr<Tenant>& tenant) {
  run_on_worker_(std::move(tenant->computations.front().compute), [this, tenant] {
    Task on_done = std::move(tenant->computations.front().on_done);
    tenant->computations.pop_front();
    if (!tenant->computations.empty()) start_computation(tenant);
    on_done();
  });
}

void TenantScheduler::add_waiting_tenant(const std::shared_ptr<Tenant>& tenant, MonotonicTime now) {
  if (tenant->waiting_time) return;
  tenant->waiting_time = now;
  if (waiting_tenants_.empty()) {
    round_time_ = now;
    schedule_round(0ns);
  }
  waiting_tenants_.push_back(tenant);
}

void TenantScheduler::finish_request(const ScheduledRequest& request, const absl::Status& status, size_t response_bytes,
                                     MonotonicTime now) {
  request.tenant->running_weight -= request.weight;
  request.tenant->backlog.record_answer();
  if (request.is_retry && request.may_be_write) [[unlikely]] {
    if (!status.ok() && get_error_code(status) == ErrorCode::kOverloaded) {
      record_refusal(*request.tenant, /*is_retry=*/true, now);
    } else {
      request.tenant->retry_throttle.record_completion();
    }
  }
  if (request.is_late) {
    finish_late_write(request, now);
  } else if (request.may_be_write && !request.has_several_steps && !request.is_large) {
    dominance_detector_.record_write_latency(*request.tenant, now - request.start_time, now);
  }
  const int64_t response_cost = get_size_cost(response_bytes);
  if (response_cost == request.prepaid_cost) return;
  charge_cost(*request.tenant, response_cost - request.prepaid_cost);
  if (request.profile != nullptr) request.profile->last_response_cost = response_cost;
}

std::map<std::string, TenantCounters> TenantScheduler::get_tenant_counters() const {
  std::map<std::string, TenantCounters> counters;
  for (const auto& [name, tenant] : tenants_) counters[name] = tenant->counters;
  return counters;
}

void TenantScheduler::extend_refusals(MonotonicTime now) {
  static_assert(RetryThrottle::kBackoffDuration <= BacklogMonitor::kRefusalTimeout);
  refusal_end_time_ = now + BacklogMonitor::kRefusalTimeout;
}

void TenantScheduler::record_refusal(Tenant& tenant, bool is_retry, MonotonicTime now) {
  // Retries outlast an overload, so their refusals must not prolong the shedding of first attempts.
  if (is_retry) {
    tenant.retry_throttle.record_refusal(now);
  } else if (tenant.backlog.is_shedding(now)) {
    tenant.backlog.record_refusal(now);
  } else {
    return;
  }
  extend_refusals(now);
}

void TenantScheduler::refuse_request(ScheduledRequest& request, MonotonicTime now) {
  record_refusal(*request.tenant, request.is_retry, now);
  request.send_refusal();
}

bool TenantScheduler::may_add_late_write(const ScheduledRequest& request, MonotonicTime now) {
  const Tenant& tenant = *request.tenant;
  // A claim waits for the slowest replica, so its latency indicates an overload only while this node is busy.
  return has_room_for_late_write(tenant) ||
         (request.needs_claim && tenant.late_write_count < kMinLateWriteCount + kMaxExtraLateWriteCount &&
          !is_node_busy(now));
}

bool TenantScheduler::has_room(const ScheduledRequest& request, MonotonicTime now) {
  const Tenant& tenant = *request.tenant;
  // The requests that have passed a late write may wait for it while they fill the limits, so one always has room.
  return (request.is_late && tenant.late_write_count == 0) ||
         (tenant.running_weight < kMaxRunningWeight && (!request.is_late || may_add_late_write(request, now)) &&
          admission_.may_start_request(request, now)) ||
         // So may those of other tenants on its connection. One request at a time then starts beyond every limit.
         request.blocks_later_request();
}

bool TenantScheduler::admit_request(const ScheduledRequest& request, MonotonicTime now) {
  Tenant& tenant = *request.tenant;
  return has_turn(tenant) && has_room(request, now) &&
         (tenant.quotas.max_requests_per_second == 0 || take_quota_token(tenant, now));
}

bool TenantScheduler::take_quota_token(Tenant& tenant, MonotonicTime now) {
  RateQuota& quota = tenant.account->rate_quota;
  const uint32_t quota_rate = tenant.quotas.max_requests_per_second;
  const bool has_token = quota.take_token(now, quota_rate);
  if (const std::optional<uint32_t> demand_rate = quota.take_demand(now, quota_rate)) {
    report_demand_({tenant.name, quota_rate, *demand_rate},
                   [account = tenant.account](uint32_t share_rate) { account->rate_quota.set_share(share_rate); });
  }
  return has_token;
}

void TenantScheduler::start_request(ScheduledPointer request) {
  admission_.start_request(*request);
  request->tenant->running_weight += request->weight;
  request->tenant->late_write_count += request->is_late ? 1 : 0;
  // In advance, or a whole quantum of scans would start before the first is charged.
  if (request->profile != nullptr) request->prepaid_cost = request->profile->last_response_cost;
  charge_cost(*request->tenant, (request->is_late ? kLateWriteCost : 1) + get_size_cost(request->get_body().size()) +
                                    request->prepaid_cost);
  request->is_started = true;
  run_request_(std::move(request));
}

// New requests go first, but one step runs in any round that begins with credit, so neither kind starves the other.
void TenantScheduler::serve_tenant(Tenant& tenant, int64_t end_cost, MonotonicTime now) {
  bool has_credit = tenant.credit > 0;
  const size_t step_count = tenant.steps.size();
  serve_queue(tenant, end_cost, now);
  for (size_t index = 0; index < step_count && has_credit; ++index) {
    Task step = std::move(tenant.steps.front());
    tenant.steps.pop_front();
    charge_cost(tenant, 1);
    step();
    has_credit = tenant.credit > 0;
  }
}

void TenantScheduler::serve_queue(Tenant& tenant, int64_t end_cost, MonotonicTime now) {
  const bool is_shedding = tenant.backlog.is_shedding(now);
  const Duration max_delay = is_shedding    ? BacklogMonitor::kMaxSheddingDelay
                             : is_draining_ ? kMaxQueueDelay
                                            : kMaxRequestAge;
  size_t skip_count = 0;
  for (size_t refusal_count = 0;
       !tenant.queue.empty() && refusal_count < kMaxRoundRefusalCount && total_cost_ < end_cost;) {
    const ScheduledRequest& next = tenant.queue.get_next_request();
    const Duration delay = now - next.arrival_time;
    // The replicas soon forget the attempt that a retry could join, and it would then need a search.
    const bool is_overdue = now - next.send_time > kMaxRequestAge || delay > max_delay ||
                            (next.is_late && next.is_retry && delay > kMaxQueueDelay);
    const bool is_expired = is_overdue && (is_draining_ || !next.is_topology_query());
    if (!is_expired && !admit_request(next, now)) {
      // Another lane may have room. A whole rotation restores the order.
      if (!has_turn(tenant) || has_room(next, now)) return;
      tenant.queue.skip_lane();
      if (++skip_count >= std::min(tenant.queue.get_lane_count(), kMaxSkippedLaneCount)) return;
      continue;
    }
    skip_count = 0;
    if (is_shedding && !next.is_late) tenant.backlog.record_delay(delay, tenant.queue.get_lane_count());
    tenant.queued_bytes -= next.get_size_bytes();
    ScheduledPointer request = tenant.queue.pop_request();
    request->handle_dequeue();
    if (is_expired) {
      ++refusal_count;
      tenant.backlog.record_answer();
      refuse_request(*request, now);
    } else {
      start_request(std::move(request));
    }
  }
}

void TenantScheduler::schedule_round(Duration delay) {
  scheduler_.schedule_task(delay, [this] { run_round(); });
}

void TenantScheduler::run_round() {
  const MonotonicTime now = round_time_ = scheduler_.get_time();
  const NodeLoad load = get_node_load_();
  const int64_t max_total_cost = total_cost_ + kIterationBudget;
  const int64_t turn_cost = std::max<int64_t>(kIterationBudget / std::ssize(waiting_tenants_), kMinTurnCost);
  bool needs_credit = false;
  size_t served_count = 0;
  // By index, because a request that starts may add a tenant.
  for (; served_count < waiting_tenants_.size() && total_cost_ < max_total_cost; ++served_count) {
    Tenant& tenant = *waiting_tenants_[served_count];
    const Duration waiting_duration = now - std::exchange(tenant.waiting_time, now).value_or(now);
    // A tenant with credit that waits for its rate quota does not saturate the node.
    if (tenant.quotas.max_requests_per_second == 0 || tenant.credit <= 0)
      dominance_detector_.record_waiting(tenant, waiting_duration);
    if (is_dominant(tenant) && now >= preemption_renewal_time_) {
      preemption_renewal_time_ = now + kPreemptionDuration / 2;
      enable_preemption_(now + kPreemptionDuration);
    }
    OverloadPacer* const pacer = dominance_detector_.find_pacer(tenant);
    const bool is_lagging = load.lag > (dominance_detector_.is_dominant(tenant) ? kMaxDominantNodeLag : kMaxNodeLag);
    const bool is_due = !is_lagging || now - tenant.refill_time >= kMaxRoundInterval;
    if (is_due && pacer == nullptr) {
      add_quanta(tenant, 1, now);
    } else if (is_due) {
      const int64_t max_credit = is_lagging ? kQuantum : kPacedQuantum;
      const int64_t credit = pacer->take_credit(now, load.blocked_time, dominance_detector_.get_replica_pressure(now));
      tenant.credit = std::min(tenant.credit + credit, max_credit);
      tenant.refill_time = now;
    }
    const int64_t end_cost = total_cost_ + turn_cost;
    serve_tenant(tenant, end_cost, now);
    needs_credit |= total_cost_ >= end_cost && tenant.credit > 0;
    needs_credit |=
        pacer == nullptr && !is_lagging && (!tenant.steps.empty() || (!tenant.queue.empty() && tenant.credit <= 0));
  }
  needs_credit |= served_count < waiting_tenants_.size();
  // The next round continues where this one ended, or else the tenants take turns at being first.
  const auto first_index = static_cast<ptrdiff_t>(served_count < waiting_tenants_.size() ? served_count : 1);
  std::rotate(waiting_tenants_.begin(), waiting_tenants_.begin() + first_index, waiting_tenants_.end());
  dominance_detector_.update_window(waiting_tenants_, now, load.blocked_time);
  std::erase_if(waiting_tenants_, [](const std::shared_ptr<Tenant>& tenant) {
    if (tenant->queue.empty() && tenant->steps.empty()) tenant->waiting_time.reset();
    return !tenant->waiting_time;
  });
  if (waiting_tenants_.empty()) return;
  for (const std::shared_ptr<Tenant>& tenant : waiting_tenants_) {
    if (!tenant->queue.empty() && tenant->backlog.needs_sample(now))
      tenant->backlog.add_sample(now - tenant->queue.get_next_request().send_time, now);
    if (tenant->backlog.is_shedding(now)) extend_refusals(now);
  }
  schedule_round(needs_credit ? 0ns : kRoundRetryDelay);
}

void TenantScheduler::remove_idle_tenants() {
  absl::erase_if(tenants_, [](const auto& entry) { return entry.second.use_count() == 1; });
  accounts_.remove_unused_accounts();
  scheduler_.schedule_task(kCleanupInterval, [this] { remove_idle_tenants(); });
}

}  // namespace tidemark::cql
