#pragma once

#include <cstddef>

#include "cql/session/session_options.h"

namespace tidemark::server {

// The lowest memory limit that a node with `loop_count` event loops can keep.
size_t get_min_memory_limit_bytes(size_t loop_count);

// Divides a node's memory limit among everything that grows with load or data. docs/memory.md explains the shares.
struct MemoryPlan {
  // `limit_bytes` is at least get_min_memory_limit_bytes(loop_count).
  MemoryPlan(size_t limit_bytes, size_t loop_count);

  // For the node.
  size_t row_store_bytes;
  size_t catalog_cache_bytes;
  size_t prepared_statement_bytes;
  size_t log_queue_bytes;
  cql::AdmissionLimits admission;

  // For each loop.
  size_t pending_entry_bytes;
  size_t waiting_read_bytes;
  size_t transfer_bytes;
  size_t connection_bytes;     // For the state of client connections.
  size_t message_queue_bytes;  // Of one peer link, or of the messages from other loops.
};

}  // namespace tidemark::server
