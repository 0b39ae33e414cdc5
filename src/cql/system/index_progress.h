#pragma once

#include "base/coroutine.h"
#include "coordination/database.h"
#include "cql/query/virtual_table.h"
#include "cql/query/work_scheduler.h"
#include "cql/schema/catalog_reader.h"

namespace tidemark::cql {

// Returns the rows of system.index_builds for the tables of `page`. Asks this region's replica of every shard.
Coroutine<absl::StatusOr<VirtualRows>> read_index_progress(coordination::Database& database, WorkScheduler& work,
                                                           SchemaPage page);

}  // namespace tidemark::cql
