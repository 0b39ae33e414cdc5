#include "server/memory_plan.h"

#include <algorithm>

#include "cql/query/limits.h"

namespace tidemark::server {
namespace {

// Machine code, thread stacks, the allocator's own data, the state of 256 replicas, and the smallest useful buffers.
constexpr size_t kFixedBytes = size_t{56} << 20;
constexpr size_t kFixedBytesPerLoop = size_t{4} << 20;
constexpr size_t kMinSharedBytes = size_t{56} << 20;
// A full queue drops messages, so it must hold a few pages of rows.
constexpr size_t kMinMessageQueueBytes = size_t{4} << 20;

}  // namespace

size_t get_min_memory_limit_bytes(size_t loop_count) {
  return kFixedBytes + kFixedBytesPerLoop * loop_count + kMinSharedBytes;
}

MemoryPlan::MemoryPlan(size_t limit_bytes, size_t loop_count) {
  const size_t fixed_bytes = kFixedBytes + kFixedBytesPerLoop * loop_count;
  const size_t cache_percent_bytes = (limit_bytes - fixed_bytes) / 100;
  row_store_bytes = 45 * cache_percent_bytes;
  catalog_cache_bytes = 10 * cache_percent_bytes;
  prepared_statement_bytes = 6 * cache_percent_bytes;
  // The buffers of requests can spill, so they are overcommitted by half of the fixed part.
  const size_t percent_bytes = (limit_bytes - fixed_bytes / 2) / 100;
  // A running write has up to eight copies on a node, those for the other replicas included. The bounds of the queues
  // that hold the copies are therefore reached only when other nodes send more than this one admits.
  admission = {.max_request_bytes = std::min(cql::kMaxRequestBytes, 4 * percent_bytes),
               .max_running_bytes = 2 * percent_bytes,
               .max_input_bytes = 4 * percent_bytes,
               .max_output_bytes = 10 * percent_bytes};
  // A row that one request wrote can be read, and a page of results has room for it behind its other rows.
  cql::StatementLimits& statements = admission.statements;
  statements.max_row_bytes = std::min(statements.max_row_bytes, 5 * percent_bytes);
  statements.max_result_bytes =
      std::clamp(7 * percent_bytes, statements.max_row_bytes + cql::kTargetPageBytes, statements.max_result_bytes);
  statements.max_reserved_bytes = 4 * percent_bytes;
  log_queue_bytes = 3 * admission.max_running_bytes;
  // A hot key puts all running requests on one loop.
  pending_entry_bytes = std::max(3 * admission.max_running_bytes / loop_count, admission.max_running_bytes / 2);
  waiting_read_bytes = pending_entry_bytes;
  message_queue_bytes = std::max(pending_entry_bytes, kMinMessageQueueBytes);
  connection_bytes = 12 * percent_bytes / loop_count;
  transfer_bytes = 6 * percent_bytes / loop_count;
}

}  // namespace tidemark::server
