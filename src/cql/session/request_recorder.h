#pragma once

#include <absl/status/status.h>

#include "cql/session/client_request.h"
#include "cql/session/statistics.h"

namespace tidemark::cql {

struct LoopState;

// Accumulates the next TrafficSample of one event loop, at a cost that follows the active tenants.
class TrafficSampler {
 public:
  // `failure_name` is null unless the request is a failure.
  void count_request(const std::shared_ptr<Tenant>& tenant, RequestKind kind, size_t latency_bucket,
                     const char* failure_name);

  TrafficSample take_sample();

 private:
  TrafficSample sample_;
  std::vector<std::shared_ptr<Tenant>> active_tenants_;
};

// Counts a finished statement request in `statistics`, its loop's TrafficSampler and its tenant's counters.
void record_request(const ClientRequest& request, const absl::Status& status, Duration latency,
                    SessionStatistics& statistics);

// Counts a request of `tenant` that was refused for overload without being decoded.
void record_refusal(LoopState& loop, const std::shared_ptr<Tenant>& tenant);

}  // namespace tidemark::cql
