#include "storage/engine/deleted_ranges.h"

#include "model/partition_tombstones.h"

namespace tidemark::storage {

void DeletedRanges::record_write(ShardId shard_id, std::string_view key, std::string_view record,
                                 ClockMicros max_cell_micros, ClockMicros stored_micros) {
  const std::optional<RecordKey> parsed = parse_record_key(key);
  if (!parsed || is_system_store(parsed->store_name)) return;
  const auto token_bits = ByteReader(key.substr(kStorePrefixBytes)).read_fixed<uint64_t>();
  // The token's first byte is the same throughout a shard.
  ClockMicros& written_micros =
      written_micros_[((token_bits >> 8) + parsed->store_name.table_id) % kPartitionGroupCount];
  // Each write is counted during the next call, by when its counter has reached the cache.
  __builtin_prefetch(&written_micros, 1);
  *last_counter_ = std::max(*last_counter_, last_write_micros_);
  if (parsed->kind == RecordKind::kPartitionTombstones) {
    return add_tombstones(shard_id, parsed->partition_prefix, record, std::max(written_micros, stored_micros));
  }
  last_counter_ = &written_micros;
  last_write_micros_ = max_cell_micros;
  cache_.record_write(shard_id, key);
}

void DeletedRanges::add_tombstones(ShardId shard_id, std::string_view partition_prefix, std::string_view record,
                                   ClockMicros max_row_micros) {
  RecordReader reader(record);
  if (reader.get_delete_version().clock_micros > max_row_micros) {
    cache_.add_range(shard_id, get_row_range(partition_prefix, {}, {}));
  }
  for (Cell cell; reader.read_cell(cell);) {
    const std::optional<RangeTombstone> range = read_range_tombstone(cell);
    if (range && range->version.clock_micros > max_row_micros) {
      cache_.add_range(shard_id, get_row_range(partition_prefix, range->start, range->end));
    }
  }
}

}  // namespace tidemark::storage
