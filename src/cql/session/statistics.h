#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "cql/scheduling/tenant_counters.h"

namespace tidemark::cql {

// From a request's arrival to its response, errors included, without its wait in the queue of a tenant that has a rate
// quota.
struct LatencyHistogram {
  // The inclusive upper bounds of all buckets but the last.
  static constexpr std::array<uint32_t, 22> kBoundsMicros = {
      100,    200,    500,    1'000,   2'000,   5'000,   10'000,  20'000,  40'000,    60'000,    65'000,
      70'000, 80'000, 85'000, 100'000, 125'000, 150'000, 250'000, 500'000, 1'000'000, 2'000'000, 5'000'000};

  std::array<uint64_t, kBoundsMicros.size() + 1> counts{};  // Not cumulative.
  Duration total_latency{};
};

inline constexpr Duration kSlowRequestThreshold = std::chrono::milliseconds(500);
// In the units of WorkScheduler::charge_cost.
inline constexpr uint64_t kMinCostlyRequestCost = 16;

// What the execution of a request knew of its first statement.
struct RequestDetails {
  std::string table_name;        // "keyspace.table"
  std::optional<int64_t> token;  // Of the first partition; absent for a scan.
  uint32_t sample_weight = 0;    // See TrafficSampler::draw_sample_weight.
  // These belong to the tenant.
  std::string partition_key;
  std::string values;
};

// A request that was slow or a failure.
struct SlowRequest {
  std::chrono::system_clock::time_point end_time;
  Duration latency{};
  Duration queue_delay{};
  Duration age{};  // By the client's timestamp.
  uint64_t cost = 0;
  std::string tenant_name;
  std::string statement;  // Without constants.
  RequestDetails details;
  std::string error_name;
  std::string error_message;  // May quote values.
};

struct PartitionSample {
  std::string key;
  std::string tenant_name;
  uint64_t sample_count = 0;
  uint64_t request_count = 0;  // Estimated.
};

struct StatementCost {
  uint64_t request_count = 0;
  uint64_t cost = 0;
};

struct Throttling {
  uint64_t throttled_count = 0;
  uint32_t max_requests_per_second = 0;
};

inline uint64_t hash_tenant_name(std::string_view name) { return std::hash<std::string_view>()(name); }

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
  std::vector<std::pair<uint64_t, TenantActivity>> tenant_activities;  // Of all tenants, by hash_tenant_name.
  std::map<std::string, Throttling> throttled_tenants;
  std::map<std::pair<std::string, int64_t>, PartitionSample> partitions;           // By table name and token.
  std::map<std::pair<std::string, std::string>, StatementCost> costly_statements;  // By tenant name and statement.
  uint64_t extra_cost = 0;                 // Of the costly requests, beyond one unit each.
  std::vector<SlowRequest> slow_requests;  // The first few, and at most two of a tenant.
};

// Of successful requests. Each page of a SELECT is one, and so is a batch.
struct RequestCounts {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
};
using KeyspaceCounts = absl::flat_hash_map<uint64_t, RequestCounts>;  // By keyspace id.

// The CQL activity of one event loop or, after merge_statistics, of a node. Names are the users' text.
struct SessionStatistics {
  static constexpr size_t kMaxTenantCount = 100;

  uint64_t connection_count = 0;
  uint64_t prepared_bytes = 0;
  uint64_t failure_count = 0;                                        // As in TrafficSample.
  std::array<LatencyHistogram, kRequestKindNames.size()> latencies;  // By RequestKind.
  std::map<std::string, uint64_t> error_counts;                      // By error name, such as "write_timeout".
  std::map<std::string, TenantCounters> tenants;                     // By "role:NAME", "keyspace:NAME" or "system".
};

// Sums the statistics of a node's loops. Keeps the kMaxTenantCount busiest tenants.
SessionStatistics merge_statistics(const std::vector<SessionStatistics>& loop_statistics);

}  // namespace tidemark::cql
