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

void record_slow_request(const ClientRequest& request, SlowRequest entry, std::vector<SlowRequest>& entries) {
  if (request.statement != nullptr && request.statement->keyspace_tenant != nullptr) {
    const QualifiedName& table = request.statement->dml->get_accesses().front().table;
    entry.table_name = table.keyspace + "." + table.name;
  }
  if (entries.size() == SessionStatistics::kMaxSlowRequestCount) entries.erase(entries.begin());
  entries.push_back(std::move(entry));
}

}  // namespace

void record_request(const ClientRequest& request, const absl::Status& status, Duration latency,
                    SessionStatistics& statistics) {
  const RequestKind kind = get_request_kind(request);
  // A superuser's statement was queued before its keyspace was known.
  Tenant& tenant = kind == RequestKind::kOther || request.statement == nullptr
                       ? *request.tenant
                       : *request.client->select_tenant(request.statement.get());
  TenantCounters& counters = tenant.counters;
  ++counters.request_counts[to_underlying(kind)];
  if (!status.ok()) {
    ++counters.error_count;
    ++statistics.error_counts[request.is_started ? get_error_name(get_error_code(status)) : "overloaded"];
  }
  if (!request.is_started) {
    ++counters.throttled_count;
  } else if (latency >= SessionStatistics::kSlowRequestThreshold) {
    record_slow_request(request, {std::chrono::system_clock::now(), latency, kind, tenant.name, "", !status.ok()},
                        statistics.slow_requests);
  }
  LatencyHistogram& histogram = statistics.latencies[to_underlying(kind)];
  const auto& bounds = LatencyHistogram::kBoundsMicros;
  const int64_t latency_micros = std::chrono::ceil<std::chrono::microseconds>(latency).count();
  ++histogram.counts[std::lower_bound(bounds.begin(), bounds.end(), latency_micros) - bounds.begin()];
  histogram.total_latency += latency;
}

}  // namespace tidemark::cql
