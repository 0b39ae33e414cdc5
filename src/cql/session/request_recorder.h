#pragma once

#include <absl/status/status.h>

#include <random>

#include "cql/session/client_request.h"
#include "cql/session/statistics.h"

namespace tidemark::cql {

struct LoopState;

// Accumulates the next TrafficSample of one event loop, at a cost that follows the active tenants.
class TrafficSampler {
 public:
  // `failure_name` is null unless the request is a failure.
  void count_request(const std::shared_ptr<Tenant>& tenant, RequestKind kind, uint32_t latency_micros,
                     size_t latency_bucket, const char* failure_name);
  void count_partition(const Tenant& tenant, const RequestDetails& details);
  void count_costly_request(const Tenant& tenant, std::string statement, uint64_t cost);

  // Draws whether the partition of the next statement is counted. Returns how many statements it stands for, or zero.
  uint32_t draw_sample_weight() {
    if (--skip_count_ > 0) [[likely]] {
      return 0;
    }
    return draw_next_sample();
  }

  [[nodiscard]] bool accepts_slow_request(const Tenant& tenant) const;
  void add_slow_request(SlowRequest request) { sample_.slow_requests.push_back(std::move(request)); }

  TrafficSample take_sample();

 private:
  uint32_t draw_next_sample();

  TrafficSample sample_;
  std::vector<std::shared_ptr<Tenant>> active_tenants_;
  std::minstd_rand random_{static_cast<uint32_t>(std::hash<const void*>()(this))};  // Affects only statistics.
  uint32_t mean_interval_ = 1;  // Between the statements whose partitions are counted.
  uint32_t skip_count_ = 1;
  uint32_t drawn_count_ = 0;  // Since mean_interval_ was set.
};

// Counts a finished statement request in `statistics`, its loop's TrafficSampler and its tenant's counters.
void record_request(const ClientRequest& request, const absl::Status& status, Duration latency, size_t response_bytes,
                    SessionStatistics& statistics);

// Counts a request of `tenant` that was refused for overload without being decoded.
void record_refusal(LoopState& loop, const std::shared_ptr<Tenant>& tenant);

}  // namespace tidemark::cql
