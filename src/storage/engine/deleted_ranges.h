#pragma once

#include <vector>

#include "storage/engine/dead_range_cache.h"

namespace tidemark::storage {

// Finds dead ranges without a read: a tombstone that is newer than every row of its partition leaves no live row in its
// range. They are cached apart from those that reads have found, because most hold few rows. Not thread-safe.
class DeletedRanges {
 public:
  // Must follow every write of the loop. `record` has no cell above `max_cell_micros`, and no table file of the shard
  // has one above `stored_micros`.
  void record_write(ShardId shard_id, std::string_view key, std::string_view record, ClockMicros max_cell_micros,
                    ClockMicros stored_micros);

  // Must follow writes that bypass record_write.
  void invalidate_shard(ShardId shard_id) { cache_.invalidate_shard(shard_id); }

  [[nodiscard]] const DeadRangeCache& get_cache() const { return cache_; }

 private:
  static constexpr size_t kPartitionGroupCount = 16384;

  void add_tombstones(ShardId shard_id, std::string_view partition_prefix, std::string_view record,
                      ClockMicros max_row_micros);

  DeadRangeCache cache_;
  // The highest clock reading that this process has written to each group of partitions.
  std::vector<ClockMicros> written_micros_ = std::vector<ClockMicros>(kPartitionGroupCount);
  // The latest write, which its element of written_micros_ may not include yet.
  ClockMicros* last_counter_ = written_micros_.data();
  ClockMicros last_write_micros_ = 0;
};

}  // namespace tidemark::storage
