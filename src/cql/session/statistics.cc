#include "cql/session/statistics.h"

#include <algorithm>

namespace tidemark::cql {
namespace {

template <typename Element, typename KeyFunction>
void keep_largest(std::vector<Element>& elements, size_t max_count, KeyFunction get_key) {
  std::stable_sort(elements.begin(), elements.end(),
                   [&](const Element& left, const Element& right) { return get_key(left) > get_key(right); });
  if (elements.size() > max_count) elements.resize(max_count);
}

void add_counters(const TenantCounters& counters, TenantCounters& sum) {
  for (size_t kind = 0; kind < sum.request_counts.size(); ++kind)
    sum.request_counts[kind] += counters.request_counts[kind];
  sum.error_count += counters.error_count;
  sum.throttled_count += counters.throttled_count;
}

void add_histogram(const LatencyHistogram& histogram, LatencyHistogram& sum) {
  for (size_t bucket = 0; bucket < sum.counts.size(); ++bucket) sum.counts[bucket] += histogram.counts[bucket];
  sum.total_latency += histogram.total_latency;
}

}  // namespace

SessionStatistics merge_statistics(const std::vector<SessionStatistics>& loop_statistics) {
  SessionStatistics merged;
  std::map<std::pair<std::string, int64_t>, uint64_t> key_rates;
  for (const SessionStatistics& loop : loop_statistics) {
    merged.connection_count += loop.connection_count;
    merged.failure_count += loop.failure_count;
    merged.prepared_bytes += loop.prepared_bytes;
    for (size_t kind = 0; kind < merged.latencies.size(); ++kind)
      add_histogram(loop.latencies[kind], merged.latencies[kind]);
    for (const auto& [name, count] : loop.error_counts) merged.error_counts[name] += count;
    for (const auto& [name, counters] : loop.tenants) add_counters(counters, merged.tenants[name]);
    merged.slow_requests.insert(merged.slow_requests.end(), loop.slow_requests.begin(), loop.slow_requests.end());
    for (const HotKey& key : loop.hot_keys) key_rates[{key.table_name, key.token}] += key.requests_per_second;
  }
  for (const auto& [key, rate] : key_rates) merged.hot_keys.push_back({key.first, key.second, rate});
  keep_largest(merged.hot_keys, SessionStatistics::kMaxHotKeyCount,
               [](const HotKey& key) { return key.requests_per_second; });
  keep_largest(merged.slow_requests, SessionStatistics::kMaxSlowRequestCount,
               [](const SlowRequest& request) { return request.end_time; });
  std::vector<std::pair<std::string, TenantCounters>> tenants(merged.tenants.begin(), merged.tenants.end());
  keep_largest(tenants, SessionStatistics::kMaxTenantCount,
               [](const auto& tenant) { return tenant.second.get_request_count(); });
  merged.tenants = {tenants.begin(), tenants.end()};
  return merged;
}

}  // namespace tidemark::cql
