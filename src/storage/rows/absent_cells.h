// Finds the cells of one copy of a shard that another copy lacks, because it may have purged their tombstones.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Returns a chunk with a tombstone, of the same version, for each cell of `chunk_data` that is live at `purge_horizon`
// and has a version up to it.
absl::StatusOr<std::string> make_tombstone_chunk(ShardId shard_id, std::string_view chunk_data,
                                                 ClockMicros purge_horizon);

// Returns the cells of `chunk_data` for which `source` has no cell, no covering tombstone and no fence.
absl::StatusOr<std::string> select_absent_cells(RecordSource& source, ShardId shard_id, std::string_view chunk_data);

}  // namespace tidemark::storage
