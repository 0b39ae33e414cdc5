// EngineHandle's implementation of DamageRepair.

#include <spdlog/spdlog.h>

#include "storage/engine/engine_handle.h"
#include "storage/engine/engine_source.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {

DamageReport EngineHandle::get_damage() const {
  const uint64_t addition_count = engine_.get_damage_registry().get_addition_count();
  return {.ranges = engine_.get_damage_registry().get_ranges(), .addition_count = addition_count};
}

void EngineHandle::invalidate_caches(ShardId shard_id) {
  row_cache_.invalidate_shard(shard_id);
  dead_ranges_.invalidate_shard(shard_id);
  deleted_ranges_.invalidate_shard(shard_id);
}

void EngineHandle::restore_readable_records(const std::vector<KeyRange>& ranges, Task on_done) {
  scan_threads_.post_task(TenantId{}, [this, ranges = ranges, on_done = std::move(on_done)]() mutable {
    const std::scoped_lock lock(kept_file_mutex_);
    std::map<ShardId, BlockEntries> shard_records;
    for (BlockEntry& record : kept_file_reader_.read_new_records(ranges))
      shard_records[static_cast<ShardId>(record.key.front())].push_back(std::move(record));
    channel_.post_task([this, shard_records = std::move(shard_records), on_done = std::move(on_done)]() mutable {
      for (auto& [shard_id, records] : shard_records) merge_stored_records(shard_id, std::move(records));
      on_done();
    });
  });
}

void EngineHandle::merge_stored_records(ShardId shard_id, BlockEntries records) {
  spdlog::info("merging the records of a damaged file that are readable again: shard={} record_count={}",
               to_underlying(shard_id), records.size());
  BlockEntries split_records;  // With their fragments. They bypass the write buffers.
  for (BlockEntry& record : records) {
    ByteReader reader(std::string_view(record.key).substr(sizeof(ShardId)));
    if (record.key < get_local_range(shard_id).end || is_store_fenced(shard_id, read_store_name(reader))) continue;
    if (is_fragment_key(record.key) || is_split_record(record.value)) {
      split_records.push_back(std::move(record));
    } else if (const auto key = parse_record_key(record.key); key && is_valid_record(record.value)) {
      import_record(shard_id, {record.key, *key, record.value});
    }
  }
  if (split_records.empty()) return;
  invalidate_caches(shard_id);
  pipeline_.submit_removal(shard_id, get_shard_range(shard_id),
                           [records = std::move(split_records)](rocksdb::WriteBatch& batch) {
                             for (const BlockEntry& record : records) batch.Merge(record.key, record.value);
                             return absl::OkStatus();
                           });
}

void EngineHandle::remove_records(ShardId shard_id, const KeyRange& range) {
  invalidate_caches(shard_id);
  pipeline_.submit_removal(shard_id, get_shard_range(shard_id), [this, shard_id, range](rocksdb::WriteBatch& batch) {
    EngineSource source(engine_, nullptr);
    source.permit_damage(shard_id, PermittedDamage::kAll);
    const absl::StatusOr<std::vector<KeyRange>> stored_ranges = list_stored_ranges(source, range);
    if (!stored_ranges.ok()) engine_.restart_repairs();
    // Not key by key: a lost block that is still cached hides the older entries under its deletions.
    for (const KeyRange& stored : stored_ranges.value_or(std::vector<KeyRange>()))
      batch.DeleteRange(stored.start, stored.end);
    return absl::OkStatus();
  });
}

// Lost entries of the purge index are not restored. Their tombstones remain until their rows are next purged.
void EngineHandle::finish_repair(std::vector<KeyRange> ranges, uint64_t addition_count, Task on_done) {
  rebuild_indexes(ranges);
  for (const KeyRange& range : ranges) {
    const auto shard_id = static_cast<ShardId>(range.start.front());
    if (range.start >= get_local_range(shard_id).end) continue;
    for (const std::string& key : state_.tombstone_filter.list_keys(shard_id))
      pipeline_.merge_record(shard_id, key, {});
    pipeline_.put_checkpoint(shard_id, latest_checkpoints_[to_underlying(shard_id)]);
  }
  wait_for_flush(FlushUrgency::kImmediate,
                 [this, ranges = std::move(ranges), addition_count, on_done = std::move(on_done)]() mutable {
                   // An earlier snapshot still lacks the lost records.
                   for (const KeyRange& range : ranges)
                     read_snapshots_.remove_shard_snapshots(static_cast<ShardId>(range.start.front()));
                   engine_.mark_repaired(ranges, addition_count);
                   on_done();
                 });
}

}  // namespace tidemark::storage
