#pragma once

#include <chrono>
#include <optional>

#include "cql/session/statistics.h"
#include "server/status/status.pb.h"

namespace tidemark::server {

// The interval over which rates and percentiles are computed.
inline constexpr std::chrono::seconds kTrafficWindow{5};

TrafficCounts convert_sample(const cql::TrafficSample& sample);

void add_traffic(const TrafficCounts& counts, TrafficCounts& sum);

// Returns at most `max_count` tenants, the busiest first.
std::vector<TenantTraffic> list_busiest_tenants(const TrafficCounts& counts, size_t max_count);

// `counts` covers one kTrafficWindow. Percentiles are interpolated within a bucket.
Traffic summarize_traffic(const TrafficCounts& counts);

// The mean latency of one node's syncs, or the age of a sync that has not ended.
std::optional<double> compute_sync_millis(const TrafficCounts& counts);

// Whether failures are too frequent to be isolated ones: at least 1%, and one per second.
bool has_frequent_failures(const Traffic& traffic);

}  // namespace tidemark::server
