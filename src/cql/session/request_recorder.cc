#include "cql/session/request_recorder.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/session/client_state.h"

namespace tidemark::cql {
namespace {

RequestKind get_request_kind(const ClientRequest& request) {
  if (request.opcode == Opcode::kBatch) return RequestKind::kWrite;
  const CompiledStatement* statement = request.statement.get();
  if (statement == nullptr || statement->keyspace_tenant == nullptr) return RequestKind::kOther;
  return statement->dml->is_select() ? RequestKind::kRead : RequestKind::kWrite;
}

const char* get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kIsBootstrapping:
      return "unavailable";
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kWriteTimeout:
      return "write_timeout";
    case ErrorCode::kReadTimeout:
      return "read_timeout";
    case ErrorCode::kUnauthorized:
      return "unauthorized";
    case ErrorCode::kUnprepared:
      return "unprepared";
    case ErrorCode::kServerError:
    case ErrorCode::kReadFailure:
      return "server_error";
    default:
      return "invalid";
  }
}

bool is_failure(ErrorCode code, const ClientRequest& request) {
  if (code == ErrorCode::kOverloaded) return request.is_started || request.tenant->quotas.max_requests_per_second == 0;
  return code == ErrorCode::kUnavailable || code == ErrorCode::kWriteTimeout || code == ErrorCode::kReadTimeout ||
         code == ErrorCode::kServerError || code == ErrorCode::kReadFailure;
}

void record_slow_request(const ClientRequest& request, SlowRequest entry, std::vector<SlowRequest>& entries) {
  if (request.statement != nullptr && request.statement->keyspace_tenant != nullptr) {
    const QualifiedName& table = request.statement->dml->get_accesses().front().table;
    entry.table_name = table.keyspace + "." + table.name;
  }
  if (entries.size() == SessionStatistics::kMaxSlowRequestCount) entries.erase(entries.begin());
  entries.push_back(std::move(entry));
}

}  // namespace

void TrafficSampler::count_request(const std::shared_ptr<Tenant>& tenant, RequestKind kind, size_t latency_bucket,
                                   const char* failure_name) {
  if (tenant->recent_request_count == 0) active_tenants_.push_back(tenant);
  ++tenant->recent_request_count;
  ++sample_.request_count;
  ++sample_.latency_counts[to_underlying(kind)][latency_bucket];
  if (failure_name == nullptr) return;
  ++tenant->recent_failure_count;
  ++sample_.failure_counts[failure_name];
}

TrafficSample TrafficSampler::take_sample() {
  const auto end =
      active_tenants_.begin() + std::min<ptrdiff_t>(std::ssize(active_tenants_), TrafficSample::kMaxTenantCount);
  std::ranges::partial_sort(active_tenants_, end, std::greater(), &Tenant::recent_request_count);
  std::for_each(active_tenants_.begin(), end, [this](const std::shared_ptr<Tenant>& tenant) {
    sample_.busiest_tenants.push_back({tenant->name, tenant->recent_request_count, tenant->recent_failure_count});
  });
  for (const std::shared_ptr<Tenant>& tenant : active_tenants_)
    tenant->recent_request_count = tenant->recent_failure_count = 0;
  active_tenants_.clear();
  return std::exchange(sample_, {});
}

void record_request(const ClientRequest& request, const absl::Status& status, Duration latency,
                    SessionStatistics& statistics) {
  const RequestKind kind = get_request_kind(request);
  // The first statement of a keyspace was charged to the system tenant.
  const std::shared_ptr<Tenant>& tenant = kind == RequestKind::kOther || request.statement == nullptr
                                              ? request.tenant
                                              : request.client->select_tenant(request.statement.get());
  TenantCounters& counters = tenant->counters;
  ++counters.request_counts[to_underlying(kind)];
  const char* failure_name = nullptr;
  if (!status.ok()) {
    const ErrorCode code = get_error_code(status);
    ++counters.error_count;
    ++statistics.error_counts[get_error_name(code)];
    counters.throttled_count += code == ErrorCode::kOverloaded && !request.is_started ? 1 : 0;
    if (is_failure(code, request)) failure_name = get_error_name(code);
    statistics.failure_count += failure_name != nullptr ? 1 : 0;
  }
  if (request.is_started && latency >= SessionStatistics::kSlowRequestThreshold) {
    record_slow_request(request, {std::chrono::system_clock::now(), latency, kind, tenant->name, "", !status.ok()},
                        statistics.slow_requests);
  }
  LatencyHistogram& histogram = statistics.latencies[to_underlying(kind)];
  const auto& bounds = LatencyHistogram::kBoundsMicros;
  const int64_t latency_micros = std::chrono::ceil<std::chrono::microseconds>(latency).count();
  const size_t bucket = std::lower_bound(bounds.begin(), bounds.end(), latency_micros) - bounds.begin();
  request.client->loop.traffic_sampler.count_request(tenant, kind, bucket, failure_name);
  ++histogram.counts[bucket];
  histogram.total_latency += latency;
}

void record_refusal(LoopState& loop, const std::shared_ptr<Tenant>& tenant) {
  const char* error_name = get_error_name(ErrorCode::kOverloaded);
  const bool is_failure = tenant->quotas.max_requests_per_second == 0;
  ++tenant->counters.request_counts[to_underlying(RequestKind::kOther)];
  ++tenant->counters.error_count;
  ++tenant->counters.throttled_count;
  ++loop.statistics.latencies[to_underlying(RequestKind::kOther)].counts.front();
  ++loop.statistics.error_counts[error_name];
  loop.statistics.failure_count += is_failure ? 1 : 0;
  loop.traffic_sampler.count_request(tenant, RequestKind::kOther, 0, is_failure ? error_name : nullptr);
}

}  // namespace tidemark::cql
