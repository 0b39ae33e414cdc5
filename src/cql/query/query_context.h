#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>

#include "base/scheduler.h"
#include "cql/query/database.h"
#include "cql/query/table_schema.h"

namespace tidemark::catalog {
class TableLookup;
}

namespace tidemark::cql {

// The state that the statements of one event loop share.
struct QueryContext {
  Scheduler& scheduler;
  Database& database;
  catalog::TableLookup& catalog;
  // By keyspace name, then table name.
  absl::flat_hash_map<std::string, absl::flat_hash_map<std::string, std::shared_ptr<const TableSchema>>> virtual_tables;
  // now() returns increasing times, and low bits that differ between loops.
  int64_t last_timeuuid_ticks = 0;
  uint64_t timeuuid_low_bits = 0;
};

}  // namespace tidemark::cql
