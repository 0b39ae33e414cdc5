#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "storage/rows/record_source.h"

namespace tidemark::storage {

// A store whose table files hold at most this much of a shard is measured exactly.
inline constexpr uint64_t kMaxScannedFileBytes = uint64_t{256} << 10;

// Returns about how many bytes of the table files hold the keys of `range`.
using FileSizeEstimator = absl::FunctionRef<uint64_t(const KeyRange& range)>;

// Returns the uncompressed size of the keys and merged records of each of `store_names`, which ascend, in one shard.
// For a store above kMaxScannedFileBytes, it scales the size in the files by the ratios of several samples.
// A store without records costs no seek of its own.
absl::StatusOr<std::vector<uint64_t>> measure_stores(RecordSource& source, ShardId shard_id,
                                                     std::span<const StoreName> store_names,
                                                     FileSizeEstimator estimate_file_bytes);

}  // namespace tidemark::storage
