#include "server/status/traffic.h"

#include <absl/algorithm/container.h>

#include <optional>

namespace tidemark::server {
namespace {

using BucketCounts = google::protobuf::RepeatedField<uint64_t>;

void add_buckets(const BucketCounts& counts, BucketCounts& sum) {
  sum.Resize(std::max(sum.size(), counts.size()), 0);
  for (int index = 0; index < counts.size(); ++index) sum[index] += counts[index];
}

std::optional<double> compute_p99_millis(const BucketCounts& counts) {
  double remaining_count = 0.99 * absl::c_accumulate(counts, 0.0);
  if (remaining_count == 0) return std::nullopt;
  const auto& bounds = cql::LatencyHistogram::kBoundsMicros;
  double lower_micros = 0;
  for (int index = 0; index < std::min<int>(counts.size(), bounds.size()); lower_micros = bounds[index++]) {
    const auto count = static_cast<double>(counts[index]);
    if (count >= remaining_count)
      return (lower_micros + (bounds[index] - lower_micros) * remaining_count / count) / 1e3;
    remaining_count -= count;
  }
  return lower_micros / 1e3;
}

double compute_rate(uint64_t count) { return static_cast<double>(count) / kTrafficWindow.count(); }

}  // namespace

TrafficCounts convert_sample(const cql::TrafficSample& sample) {
  TrafficCounts counts;
  counts.set_request_count(sample.request_count);
  counts.mutable_failure_counts()->insert(sample.failure_counts.begin(), sample.failure_counts.end());
  const auto& read_counts = sample.latency_counts[static_cast<size_t>(cql::RequestKind::kRead)];
  const auto& write_counts = sample.latency_counts[static_cast<size_t>(cql::RequestKind::kWrite)];
  counts.mutable_read_latency_counts()->Assign(read_counts.begin(), read_counts.end());
  counts.mutable_write_latency_counts()->Assign(write_counts.begin(), write_counts.end());
  for (const cql::TrafficSample::Tenant& tenant : sample.busiest_tenants) {
    TrafficCounts::Tenant& entry = (*counts.mutable_tenants())[tenant.name];
    entry.set_request_count(tenant.request_count);
    entry.set_failure_count(tenant.failure_count);
  }
  return counts;
}

void add_traffic(const TrafficCounts& counts, TrafficCounts& sum) {
  sum.set_request_count(sum.request_count() + counts.request_count());
  for (const auto& [name, count] : counts.failure_counts()) (*sum.mutable_failure_counts())[name] += count;
  add_buckets(counts.read_latency_counts(), *sum.mutable_read_latency_counts());
  add_buckets(counts.write_latency_counts(), *sum.mutable_write_latency_counts());
  sum.set_sync_count(sum.sync_count() + counts.sync_count());
  sum.set_sync_micros(sum.sync_micros() + counts.sync_micros());
  sum.set_connection_refusal_count(sum.connection_refusal_count() + counts.connection_refusal_count());
  for (const auto& [name, tenant] : counts.tenants()) {
    TrafficCounts::Tenant& total = (*sum.mutable_tenants())[name];
    total.set_request_count(total.request_count() + tenant.request_count());
    total.set_failure_count(total.failure_count() + tenant.failure_count());
  }
}

std::vector<TenantTraffic> list_busiest_tenants(const TrafficCounts& counts, size_t max_count) {
  std::vector<TenantTraffic> tenants;
  for (const auto& [name, tenant] : counts.tenants()) {
    TenantTraffic& entry = tenants.emplace_back();
    entry.set_tenant(name);
    entry.set_requests_per_second(compute_rate(tenant.request_count()));
    entry.set_failures_per_second(compute_rate(tenant.failure_count()));
  }
  std::ranges::sort(tenants, {}, [](const TenantTraffic& tenant) {
    return std::pair<double, std::string_view>(-tenant.requests_per_second(), tenant.tenant());
  });
  tenants.resize(std::min(tenants.size(), max_count));
  return tenants;
}

Traffic summarize_traffic(const TrafficCounts& counts) {
  Traffic traffic;
  uint64_t failure_count = 0;
  uint64_t main_error_count = 0;
  for (const auto& [name, count] : counts.failure_counts()) {
    failure_count += count;
    if (count <= main_error_count) continue;
    main_error_count = count;
    traffic.set_main_error(name);
  }
  traffic.set_requests_per_second(compute_rate(counts.request_count()));
  traffic.set_failures_per_second(compute_rate(failure_count));
  if (counts.request_count() > 0)
    traffic.set_failure_percent(100 * traffic.failures_per_second() / traffic.requests_per_second());
  if (const auto millis = compute_p99_millis(counts.read_latency_counts())) traffic.set_read_p99_millis(*millis);
  if (const auto millis = compute_p99_millis(counts.write_latency_counts())) traffic.set_write_p99_millis(*millis);
  return traffic;
}

std::optional<double> compute_sync_millis(const TrafficCounts& counts) {
  if (counts.sync_micros() == 0) return std::nullopt;
  return static_cast<double>(counts.sync_micros()) / 1e3 / std::max(1.0, static_cast<double>(counts.sync_count()));
}

bool has_frequent_failures(const Traffic& traffic) {
  return traffic.failure_percent() >= 1 && traffic.failures_per_second() >= 1;
}

}  // namespace tidemark::server
