#pragma once

#include <array>
#include <cstdint>
#include <numeric>

namespace tidemark::cql {

// A prepared or textual SELECT is a read; INSERT, UPDATE, DELETE and BATCH are writes, unless they have conditions.
enum class RequestKind : uint8_t { kRead, kWrite, kOther, kConditional };
inline constexpr std::array<const char*, 4> kRequestKindNames = {"read", "write", "other", "conditional"};

// Since the tenant's first request. A tenant without connections or prepared statements is forgotten after 10 minutes.
struct TenantCounters {
  std::array<uint64_t, kRequestKindNames.size()> request_counts{};  // By RequestKind, errors included.
  uint64_t error_count = 0;
  uint64_t throttled_count = 0;  // Errors of requests that exceeded the tenant's rate or share.

  [[nodiscard]] uint64_t get_request_count() const { return std::reduce(request_counts.begin(), request_counts.end()); }
};

// A tenant's requests that ended in an interval.
struct TenantActivity {
  uint32_t request_count = 0;
  uint32_t failure_count = 0;
  uint32_t throttled_count = 0;  // Refused or delayed for exceeding the tenant's rate or share.
  uint32_t max_latency_micros = 0;
  uint64_t total_latency_micros = 0;
};

}  // namespace tidemark::cql
