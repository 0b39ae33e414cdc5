#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemark::cql {

// The slowly decaying maximum of the sizes of recent responses.
struct ResponseEstimate {
  size_t size_bytes = 0;
  bool is_measured = false;
  size_t body_bytes = 0;  // Nonzero if a write of this size has built size_bytes. A smaller one builds less.
};

// What earlier executions of a prepared statement predict for the next one.
struct StatementProfile {
  int64_t last_response_cost = 0;
  ResponseEstimate response;
};

}  // namespace tidemark::cql
