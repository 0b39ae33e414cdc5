#include "cql/session/request_recorder.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/session/client_state.h"
#include "cql/session/request_description.h"

namespace tidemark::cql {
namespace {

// About this many partitions are counted per TrafficSample, whatever the rate of requests.
constexpr uint32_t kTargetPartitionSampleCount = 64;
constexpr size_t kMaxCostlyStatementCount = 64;
constexpr size_t kMaxSlowRequestCount = 8;
constexpr ptrdiff_t kMaxTenantSlowRequestCount = 2;
// A request counts as throttled after this wait in the queue of a tenant with a rate quota, or in that of any tenant.
constexpr Duration kMinQuotaDelay = std::chrono::milliseconds(20);
constexpr Duration kMinShareDelay = kSlowRequestThreshold;
constexpr size_t kBytesPerCostUnit = 4096;

RequestKind get_request_kind(const ClientRequest& request) {
  if (request.is_conditional) return RequestKind::kConditional;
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

bool is_throttled(const ClientRequest& request) {
  return request.get_queue_delay() >=
         (request.tenant->quotas.max_requests_per_second != 0 ? kMinQuotaDelay : kMinShareDelay);
}

std::string describe_statement(const ClientRequest& request, std::string_view text) {
  if (request.opcode == Opcode::kPrepare) return "PREPARE";
  return (request.opcode == Opcode::kBatch ? "BATCH of " : "") + redact_statement(text);
}

SlowRequest describe_slow_request(const ClientRequest& request, const absl::Status& status) {
  SlowRequest entry{.end_time = std::chrono::system_clock::now(),
                    .queue_delay = request.get_queue_delay(),
                    .age = request.stamp.get_age()};
  if (request.details != nullptr) entry.details = *request.details;
  const std::string text = find_statement_text(request);
  entry.statement = describe_statement(request, text);
  // Only a statement that reached execution is known to be no role statement, which may hold a password.
  if (request.details != nullptr && entry.details.values.empty() && request.opcode != Opcode::kExecute)
    entry.details.values = truncate_text(text);
  if (!status.ok()) entry.error_name = get_error_name(get_error_code(status));
  if (request.details != nullptr) entry.error_message = truncate_text(std::string(status.message()));
  return entry;
}

}  // namespace

void TrafficSampler::count_request(const std::shared_ptr<Tenant>& tenant, RequestKind kind, uint32_t latency_micros,
                                   size_t latency_bucket, const char* failure_name) {
  TenantActivity& activity = tenant->recent_activity;
  if (activity.request_count++ == 0) active_tenants_.push_back(tenant);
  activity.total_latency_micros += latency_micros;
  activity.max_latency_micros = std::max(activity.max_latency_micros, latency_micros);
  ++sample_.request_count;
  ++sample_.latency_counts[to_underlying(kind)][latency_bucket];
  if (failure_name == nullptr) return;
  ++activity.failure_count;
  ++sample_.failure_counts[failure_name];
}

void TrafficSampler::count_partition(const Tenant& tenant, const RequestDetails& details) {
  PartitionSample& partition = sample_.partitions[{details.table_name, *details.token}];
  if (partition.sample_count++ == 0) {
    partition.key = details.partition_key;
    partition.tenant_name = tenant.name;
  }
  partition.request_count += details.sample_weight;
}

void TrafficSampler::count_costly_request(const Tenant& tenant, std::string statement, uint64_t cost) {
  sample_.extra_cost += cost - 1;
  auto& statements = sample_.costly_statements;
  StatementCost& total = statements[{tenant.name, std::move(statement)}];
  ++total.request_count;
  total.cost += cost;
  if (statements.size() > kMaxCostlyStatementCount)
    statements.erase(std::ranges::min_element(statements, {}, [](const auto& entry) { return entry.second.cost; }));
}

uint32_t TrafficSampler::draw_next_sample() {
  const uint32_t weight = mean_interval_;
  // After a rise of the rate, this bounds the samples of the current second.
  if (++drawn_count_ % (2 * kTargetPartitionSampleCount) == 0) mean_interval_ = std::min(8 * mean_interval_, 1U << 20);
  // A fixed interval could fall in step with a periodic workload.
  skip_count_ = 1 + random_() % (2 * mean_interval_ - 1);
  return weight;
}

bool TrafficSampler::accepts_slow_request(const Tenant& tenant) const {
  return sample_.slow_requests.size() < kMaxSlowRequestCount &&
         std::ranges::count(sample_.slow_requests, tenant.name, &SlowRequest::tenant_name) < kMaxTenantSlowRequestCount;
}

TrafficSample TrafficSampler::take_sample() {
  const auto end =
      active_tenants_.begin() + std::min<ptrdiff_t>(std::ssize(active_tenants_), TrafficSample::kMaxTenantCount);
  std::ranges::partial_sort(active_tenants_, end, std::greater(),
                            [](const auto& tenant) { return tenant->recent_activity.request_count; });
  std::for_each(active_tenants_.begin(), end, [this](const std::shared_ptr<Tenant>& tenant) {
    const TenantActivity& activity = tenant->recent_activity;
    sample_.busiest_tenants.push_back({tenant->name, activity.request_count, activity.failure_count});
  });
  sample_.tenant_activities.reserve(active_tenants_.size());
  for (const std::shared_ptr<Tenant>& tenant : active_tenants_) {
    const TenantActivity activity = std::exchange(tenant->recent_activity, {});
    sample_.tenant_activities.emplace_back(hash_tenant_name(tenant->name), activity);
    if (activity.throttled_count > 0)
      sample_.throttled_tenants[tenant->name] = {activity.throttled_count, tenant->quotas.max_requests_per_second};
  }
  active_tenants_.clear();
  mean_interval_ = std::max<uint32_t>(1, sample_.request_count / kTargetPartitionSampleCount);
  skip_count_ = std::min(skip_count_, 2 * mean_interval_ - 1);
  drawn_count_ = 0;
  return std::exchange(sample_, {});
}

void record_request(const ClientRequest& request, const absl::Status& status, Duration latency, size_t response_bytes,
                    SessionStatistics& statistics) {
  const RequestKind kind = get_request_kind(request);
  // The first statement of a keyspace was charged to the system tenant.
  const std::shared_ptr<Tenant>& tenant = kind == RequestKind::kOther || request.statement == nullptr
                                              ? request.tenant
                                              : request.client->select_tenant(request.statement.get());
  TenantCounters& counters = tenant->counters;
  ++counters.request_counts[to_underlying(kind)];
  const char* failure_name = nullptr;
  bool is_refused = false;
  if (!status.ok()) {
    const ErrorCode code = get_error_code(status);
    ++counters.error_count;
    ++statistics.error_counts[get_error_name(code)];
    is_refused = code == ErrorCode::kOverloaded && !request.is_started;
    counters.throttled_count += is_refused ? 1 : 0;
    if (is_failure(code, request)) failure_name = get_error_name(code);
    statistics.failure_count += failure_name != nullptr ? 1 : 0;
  } else if (request.keyspace_id != 0) {
    RequestCounts& counts = request.client->loop.keyspace_counts[request.keyspace_id];
    ++(kind == RequestKind::kRead ? counts.read_count : counts.write_count);
  }
  TrafficSampler& sampler = request.client->loop.traffic_sampler;
  tenant->recent_activity.throttled_count += is_refused || is_throttled(request) ? 1 : 0;
  if (request.details != nullptr && request.details->sample_weight != 0 && request.details->token) [[unlikely]] {
    sampler.count_partition(*tenant, *request.details);
  }
  const uint64_t cost =
      1 + request.get_charged_cost() + (request.get_size_bytes() + response_bytes) / kBytesPerCostUnit;
  if (cost >= kMinCostlyRequestCost && request.keyspace_id != 0 && request.is_started) [[unlikely]] {
    sampler.count_costly_request(*tenant, describe_statement(request, find_statement_text(request)), cost);
  }
  if ((latency >= kSlowRequestThreshold || failure_name != nullptr) && request.is_started &&
      sampler.accepts_slow_request(*tenant)) [[unlikely]] {
    SlowRequest entry = describe_slow_request(request, status);
    entry.latency = latency;
    entry.cost = cost;
    entry.tenant_name = tenant->name;
    sampler.add_slow_request(std::move(entry));
  }
  LatencyHistogram& histogram = statistics.latencies[to_underlying(kind)];
  const auto& bounds = LatencyHistogram::kBoundsMicros;
  const auto count_micros = [](Duration time) { return std::chrono::ceil<std::chrono::microseconds>(time).count(); };
  const int64_t latency_micros = count_micros(latency);
  // A tenant that exceeds its rate does not make the node slow.
  if (request.tenant->quotas.max_requests_per_second != 0) latency -= request.get_queue_delay();
  const size_t bucket = std::lower_bound(bounds.begin(), bounds.end(), count_micros(latency)) - bounds.begin();
  sampler.count_request(tenant, kind, std::min<int64_t>(latency_micros, UINT32_MAX), bucket, failure_name);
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
  ++tenant->recent_activity.throttled_count;
  loop.traffic_sampler.count_request(tenant, RequestKind::kOther, 0, 0, is_failure ? error_name : nullptr);
}

}  // namespace tidemark::cql
