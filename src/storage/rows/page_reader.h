#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "model/read_request.h"
#include "storage/rows/dead_ranges.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Resolves tombstones and expiry, and returns one page in the encoding of model/read_result.h. Reads a partition's
// tombstones before its rows, the reverse of the order in which purging removes them, so it tolerates a concurrent
// purge. Returns InvalidArgument for a malformed resume position, DataLoss for a malformed record, OutOfRange for a row
// above kMaxRowCostBytes, and the errors of `source`. Passes the dead rows to `tracker` unless that is null. A source
// that does more work than its records show adds it to `extra_row_count`, which counts toward
// ReadRequest::dead_row_limit.
absl::StatusOr<std::string> read_page(RecordSource& source, ShardId shard_id, const ReadRequest& request,
                                      DeadRangeTracker* tracker = nullptr, const size_t* extra_row_count = nullptr);

// Returns the error of a read from a fenced store.
absl::Status make_fenced_error(const StoreName& store_name);

// Returns the error of a read whose ReadRequest::snapshot_id the store does not hold.
inline absl::Status make_lost_snapshot_error() { return absl::UnavailableError("the read's snapshot is not open"); }

}  // namespace tidemark::storage
