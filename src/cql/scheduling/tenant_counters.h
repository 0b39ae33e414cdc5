#pragma once

#include <array>
#include <cstdint>
#include <numeric>

namespace tidemark::cql {

// A prepared or textual SELECT is a read; INSERT, UPDATE, DELETE and BATCH are writes.
enum class RequestKind : uint8_t { kRead, kWrite, kOther };
inline constexpr std::array<const char*, 3> kRequestKindNames = {"read", "write", "other"};

// Since the tenant's first request. A tenant without connections or prepared statements is forgotten after 10 minutes.
struct TenantCounters {
  std::array<uint64_t, kRequestKindNames.size()> request_counts{};  // By RequestKind, errors included.
  uint64_t error_count = 0;
  uint64_t throttled_count = 0;  // Errors of requests that exceeded the tenant's rate or share.

  [[nodiscard]] uint64_t get_request_count() const { return std::reduce(request_counts.begin(), request_counts.end()); }
};

}  // namespace tidemark::cql
