#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/indexes/entry_key.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// What one shard holds of secondary indexes at start-up.
struct StoredShardIndexes {
  std::vector<std::pair<uint64_t, std::string>> floor_records;  // By table id. Those with definitions.
  // By table id and index id: each index with a stored key, and the entry count of its marker, if it is built.
  std::map<std::pair<uint64_t, IndexId>, std::optional<uint64_t>> entry_counts;
};
using StoredIndexes = std::array<StoredShardIndexes, kShardCount>;

// Costs one seek for each index.
absl::Status load_stored_indexes(RecordSource& source, ShardId shard_id, StoredIndexes& stored);

}  // namespace tidemark::storage
