#pragma once

#include <cstddef>
#include <cstdint>

#include "cql/protocol/frame.h"
#include "cql/query/memory_permit.h"

namespace tidemark::cql {

// Limits of one tenant on one node. A tenant is a role; for superusers and without authentication it is a keyspace.
struct TenantQuotas {
  uint32_t max_requests_per_second = 0;  // For the whole region. Zero means no limit.
  uint32_t max_tables_per_keyspace = 10'000;
  uint32_t max_connections = 1000;
  size_t max_prepared_bytes = size_t{8} << 20;
};

// Bounds the memory of a node's requests. A request of any permitted size starts while the others are below a limit.
struct AdmissionLimits {
  size_t max_request_bytes = kMaxRequestBytes;   // The body of one frame.
  size_t max_running_bytes = size_t{256} << 20;  // Bodies and expected responses of the started requests.
  size_t max_input_bytes = size_t{64} << 20;     // Incomplete frames and queued requests.
  size_t max_output_bytes = size_t{256} << 20;   // Responses that clients have not read.
  StatementLimits statements;
};

}  // namespace tidemark::cql
