// A read takes the decimal scales of a clustering key from the row's newest cell (docs/formats/keys.md). A backup has
// no versions, and therefore gives those scales to all cells of the row.
#pragma once

#include <map>
#include <string>

#include "storage/rows/shard_scan.h"

namespace tidemark::backup {

using RowScales = std::map<std::string, std::string, std::less<>>;  // By record key.

// Returns the scales of the rows that scan_shard visits with these arguments, also if it visits only a part of one.
// `cursors` lie in a store that has clustering scales.
absl::StatusOr<RowScales> read_newest_scales(storage::RecordSource& source, ShardId shard_id,
                                             const storage::KeyRange& cursors, const storage::ShardScanLimits& limits,
                                             ClockMicros now_micros);

std::string replace_scales(std::string_view cell_value, std::string_view scales);

}  // namespace tidemark::backup
