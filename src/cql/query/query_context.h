#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <random>
#include <string>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "coordination/database.h"
#include "cql/query/backfill_leases.h"
#include "cql/query/memory_permit.h"
#include "cql/query/planned_schemas.h"
#include "cql/query/table_schema.h"

namespace tidemark::catalog {
class TableLookup;
}

namespace tidemark::cql {

// The state of uuid() and now(). now() returns increasing times, and low bits that differ between loops.
struct UuidSource {
  Mutex mutex;
  std::mt19937_64 random ABSL_GUARDED_BY(mutex){uint64_t{std::random_device()()} << 32 | std::random_device()()};
  uint64_t timeuuid_low_bits ABSL_GUARDED_BY(mutex) = random();
  int64_t last_timeuuid_ticks ABSL_GUARDED_BY(mutex) = 0;
};

// The state that the statements of one event loop share.
struct QueryContext {
  Scheduler& scheduler;
  coordination::Database& database;
  catalog::TableLookup& catalog;
  NodeMemory& memory;
  // By keyspace name, then table name.
  absl::flat_hash_map<std::string, absl::flat_hash_map<std::string, std::shared_ptr<const TableSchema>>> virtual_tables;
  PlannedSchemas planned_schemas;
  BackfillLeases backfill_leases;
  UuidSource uuid_source;  // With `memory`, the only member that worker threads use.
};

}  // namespace tidemark::cql
