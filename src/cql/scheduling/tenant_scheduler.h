#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cql/scheduling/admission_control.h"
#include "cql/scheduling/dominance_detector.h"
#include "cql/scheduling/node_load.h"
#include "cql/scheduling/tenant.h"

namespace tidemark::cql {

// Decides when the requests of one event loop start and continue, by deficit round robin between tenants.
//
// A tenant starts requests at once while it has credit. The rest wait in its queue, and get one quantum of credit per
// round. A round begins only when every loop of the node has caught up with the work of the previous ones, so the
// backlog of a tenant that exceeds the node's capacity stays out of the queues that it shares with others. A request is
// refused with kOverloaded at kMaxRequestAge, or as soon as its tenant's BacklogMonitor demands. A dominant tenant gets
// its credit from an OverloadPacer instead.
class TenantScheduler {
 public:
  using RequestRunner = void (*)(ScheduledPointer);
  // Runs the first task on another thread, then the second on the loop.
  using WorkerRunner = std::function<void(Task, Task)>;

  TenantScheduler(Scheduler& scheduler, AdmissionControl& admission, TenantAccounts& accounts,
                  const TenantQuotas& default_quotas, std::function<NodeLoad()> get_node_load,
                  std::function<void(MonotonicTime)> enable_preemption, WorkerRunner run_on_worker,
                  RateQuota::DemandReporter report_demand, RequestRunner run_request);
  ~TenantScheduler();

  // Creates the tenant on first use.
  const std::shared_ptr<Tenant>& get_tenant(const std::string& name);
  // Returns the system tenant until a statement of `keyspace` has been compiled, so that no wrong name creates a
  // tenant.
  const std::shared_ptr<Tenant>& find_keyspace_tenant(std::string_view keyspace);

  // Whether some tenant may be shedding load or throttling retries. Only then may the next two functions be called.
  [[nodiscard]] bool may_shed_requests() {
    if (!refusal_end_time_) [[likely]] {
      return false;
    }
    frame_time_ = scheduler_.get_time();
    if (frame_time_ >= *refusal_end_time_) refusal_end_time_.reset();
    return refusal_end_time_.has_value();
  }
  // Returns true if the caller must refuse the request of `tenant` that has just arrived, instead of submitting it.
  [[nodiscard]] bool shed_request(Tenant& tenant, const void* connection_id, bool is_late, bool is_retry);
  // The same for a retried write; see RetryThrottle.
  [[nodiscard]] bool throttle_retry(Tenant& tenant);

  // From now on no request waits for longer than kMaxQueueDelay, so that all are answered before the node stops.
  void start_draining() { is_draining_ = true; }

  // Starts, queues or refuses `request`, whose tenant is set.
  void submit_request(ScheduledPointer request);

  // Raises the cost of a started request that turned out to be a schema statement.
  void charge_schema_statement(ScheduledRequest& request);

  // As in WorkScheduler. A tenant's computations run one at a time, so that it cannot occupy all worker threads.
  void charge_cost(Tenant& tenant, int64_t cost);
  void schedule_step(const std::shared_ptr<Tenant>& tenant, Task step);
  void run_on_worker(const std::shared_ptr<Tenant>& tenant, Task computation, Task on_done);

  // Called once for each request that was started.
  void finish_request(const ScheduledRequest& request, const absl::Status& status, size_t response_bytes,
                      MonotonicTime now);

  [[nodiscard]] bool is_dominant(const Tenant& tenant) const { return dominance_detector_.is_dominant(tenant); }
  [[nodiscard]] bool is_paced(const Tenant& tenant) const { return dominance_detector_.is_paced(tenant); }

  [[nodiscard]] std::map<std::string, TenantCounters> get_tenant_counters() const;

 private:
  bool is_node_busy(MonotonicTime now);
  bool may_add_late_write(const ScheduledRequest& request, MonotonicTime now);
  // Whether the limits on running requests permit `request` to start.
  bool has_room(const ScheduledRequest& request, MonotonicTime now);
  void extend_refusals(MonotonicTime now);
  void record_refusal(Tenant& tenant, bool is_retry, MonotonicTime now);
  void refuse_request(ScheduledRequest& request, MonotonicTime now);
  bool admit_request(const ScheduledRequest& request, MonotonicTime now);
  bool take_quota_token(Tenant& tenant, MonotonicTime now);
  void start_request(ScheduledPointer request);
  void start_computation(const std::shared_ptr<Tenant>& tenant);
  void add_waiting_tenant(const std::shared_ptr<Tenant>& tenant, MonotonicTime now);
  // Both start requests until total_cost_ reaches `end_cost`.
  void serve_tenant(Tenant& tenant, int64_t end_cost, MonotonicTime now);
  void serve_queue(Tenant& tenant, int64_t end_cost, MonotonicTime now);
  void schedule_round(Duration delay);
  void run_round();
  void remove_idle_tenants();

  Scheduler& scheduler_;
  AdmissionControl& admission_;
  TenantAccounts& accounts_;
  const TenantQuotas& default_quotas_;
  std::function<NodeLoad()> get_node_load_;
  std::function<void(MonotonicTime)> enable_preemption_;
  MonotonicTime preemption_renewal_time_;
  WorkerRunner run_on_worker_;
  RateQuota::DemandReporter report_demand_;
  RequestRunner run_request_;
  absl::flat_hash_map<std::string, std::shared_ptr<Tenant>> tenants_;
  // Those with queued requests or steps. A timer is pending unless it is empty.
  std::vector<std::shared_ptr<Tenant>> waiting_tenants_;
  DominanceDetector dominance_detector_;
  std::optional<MonotonicTime> refusal_end_time_;  // No tenant sheds load or throttles retries after it.
  MonotonicTime frame_time_;                       // Of the latest may_shed_requests.
  MonotonicTime round_time_;                       // Of the latest round, or of the first wait after it.
  bool is_draining_ = false;
  // The latest sample of is_node_busy.
  MonotonicTime load_sample_time_;
  Duration sampled_blocked_time_{};
  bool is_node_busy_ = false;
  int64_t total_cost_ = 0;
  size_t immediate_start_count_ =
      0;  // Of the requests that have started without a round in this iteration of the loop.
};

}  // namespace tidemark::cql
