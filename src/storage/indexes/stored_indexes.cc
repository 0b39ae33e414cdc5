#include "storage/indexes/stored_indexes.h"

#include "base/status_macros.h"
#include "model/big_endian.h"
#include "storage/indexes/shard_index.h"

namespace tidemark::storage {

absl::Status load_stored_indexes(RecordSource& source, ShardId shard_id, StoredIndexes& stored) {
  StoredShardIndexes& shard = stored[to_underlying(shard_id)];
  const auto add_floor_record = [&](std::string_view key, std::string_view record) {
    const std::optional<RecordKey> parsed = parse_record_key(key);
    Cell cell;
    if (parsed && parsed->clustering_key.empty() && RecordReader(record).read_cell(cell) &&
        cell.attribute_id == kIndexDefinitionsId) {
      shard.floor_records.emplace_back(ByteReader(parsed->partition_key).read_fixed<uint64_t>(), record);
    }
    return true;
  };
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(get_store_range(shard_id, kFloorStore), ScanDirection::kAscending, add_floor_record));
  for (KeyRange range = get_store_range(shard_id, kIndexEntryStore); !range.start.empty();) {
    std::string next_start;
    TIDEMARK_RETURN_IF_ERROR(
        source.scan_records(range, ScanDirection::kAscending, [&](std::string_view key, std::string_view value) {
          ByteReader reader(key.substr(kStorePrefixBytes));
          const auto table_id = read_big_endian<uint64_t>(reader);
          std::optional<uint64_t>& entry_count = shard.entry_counts[{table_id, read_big_endian<IndexId>(reader)}];
          if (is_marker_key(key)) entry_count = decode_marker(value);
          next_start = get_prefix_end(key.substr(0, kIndexPrefixBytes));
          return false;
        }));
    range.start = std::move(next_start);
  }
  return absl::OkStatus();
}

}  // namespace tidemark::storage
