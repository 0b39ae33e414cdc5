#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace tidemark::cql {

// Limits of one tenant on one node. A tenant is a role; for superusers and without authentication it is a keyspace.
struct TenantQuotas {
  uint32_t max_requests_per_second = 0;  // Zero means no limit other than fair scheduling.
  uint32_t max_tables_per_keyspace = 10'000;
  uint32_t max_connections = 1000;
  size_t max_prepared_bytes = size_t{8} << 20;
};

struct SessionOptions {
  bool is_authentication_enabled = false;
  // The initial superuser, which exists on every node without a catalog entry. Required with authentication.
  std::string superuser_name;
  std::string superuser_password;
  size_t max_prepared_bytes = size_t{256} << 20;  // Of all tenants together.
  TenantQuotas tenant_quotas;
};

}  // namespace tidemark::cql
