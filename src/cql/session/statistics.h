#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "cql/scheduling/tenant_counters.h"

namespace tidemark::cql {

// From a request's arrival to its response, errors included.
struct LatencyHistogram {
  // The inclusive upper bounds of all buckets but the last.
  static constexpr std::array<uint32_t, 22> kBoundsMicros = {
      100,    200,    500,    1'000,   2'000,   5'000,   10'000,  20'000,  40'000,    60'000,    65'000,
      70'000, 80'000, 85'000, 100'000, 125'000, 150'000, 250'000, 500'000, 1'000'000, 2'000'000, 5'000'000};

  std::array<uint64_t, kBoundsMicros.size() + 1> counts{};  // Not cumulative.
  Duration total_latency{};
};

// Holds no statement text and no value, which belong to the tenant.
struct SlowRequest {
  std::chrono::system_clock::time_point end_time;
  Duration latency{};
  RequestKind kind{};
  std::string tenant_name;
  std::string table_name;  // "keyspace.table", or empty.
  bool has_failed = false;
};

struct HotKey {
  std::string table_name;            // "keyspace.table"
  int64_t token = 0;                 // SELECT ... WHERE token(key) = <token> finds the partition.
  uint64_t requests_per_second = 0;  // Estimated from a sample of the last complete 10 s window.
};

// The requests that one event loop has finished since its previous sample. A failure is an error that neither the
// request itself nor a rate quota caused.
struct TrafficSample {
  static constexpr size_t kMaxTenantCount = 16;

  struct Tenant {
    std::string name;
    uint64_t request_count = 0;
    uint64_t failure_count = 0;
  };

  uint64_t request_count = 0;
  std::map<std::string, uint64_t> failure_counts;                                             // By error name.
  std::array<decltype(LatencyHistogram::counts), kRequestKindNames.size()> latency_counts{};  // By RequestKind.
  std::vector<Tenant> busiest_tenants;
};

// The CQL activity of one event loop or, after merge_statistics, of a node. Names are the users' text.
struct SessionStatistics {
  static constexpr size_t kMaxTenantCount = 100;
  static constexpr size_t kMaxSlowRequestCount = 32;
  static constexpr size_t kMaxHotKeyCount = 16;
  static constexpr Duration kSlowRequestThreshold = std::chrono::milliseconds(500);

  uint64_t connection_count = 0;
  uint64_t prepared_bytes = 0;
  uint64_t failure_count = 0;                                        // As in TrafficSample.
  std::array<LatencyHistogram, kRequestKindNames.size()> latencies;  // By RequestKind.
  std::map<std::string, uint64_t> error_counts;                      // By error name, such as "write_timeout".
  std::map<std::string, TenantCounters> tenants;                     // By "role:NAME", "keyspace:NAME" or "system".
  std::vector<SlowRequest> slow_requests;
  std::vector<HotKey> hot_keys;
};

// Sums the statistics of a node's loops. Keeps the busiest tenants, the latest slow requests (latest first) and the
// hottest keys (hottest first), up to the limits above.
SessionStatistics merge_statistics(const std::vector<SessionStatistics>& loop_statistics);

}  // namespace tidemark::cql
