#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "base/coroutine.h"
#include "cql/query/table_schema.h"

namespace tidemark::cql {

struct QueryContext;

// Bounds the versions of the writes that rely on a table's backfill mode, so that purging can begin after the mode has
// ended (model/explicit_timestamp.h). Belongs to one event loop.
class BackfillLeases {
 public:
  // Yields whether a write to `table` with `version_micros` may have cells of any age. It may not if the table has
  // changed. Reads the descriptor strongly unless a recent read covers the write.
  Coroutine<absl::StatusOr<bool>> confirm_mode(QueryContext& context, const TableSchema& table,
                                               ClockMicros version_micros);

 private:
  absl::flat_hash_map<StoreName, ClockMicros> end_micros_;
};

}  // namespace tidemark::cql
