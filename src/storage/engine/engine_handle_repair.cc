// EngineHandle's implementation of DamageRepair.

#include "storage/engine/engine_handle.h"
#include "storage/engine/engine_source.h"

namespace tidemark::storage {

DamageReport EngineHandle::get_damage() const {
  const uint64_t addition_count = engine_.get_damage_registry().get_addition_count();
  return {.ranges = engine_.get_damage_registry().get_ranges(), .addition_count = addition_count};
}

void EngineHandle::remove_records(ShardId shard_id, const KeyRange& range) {
  row_cache_.invalidate_shard(shard_id);
  dead_ranges_.invalidate_shard(shard_id);
  deleted_ranges_.invalidate_shard(shard_id);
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
  for (const KeyRange& range : ranges) {
    const auto shard_id = static_cast<ShardId>(range.start.front());
    if (range.start >= get_local_range(shard_id).end) continue;
    for (const std::string& key : state_.tombstone_filter.list_keys(shard_id))
      pipeline_.merge_record(shard_id, key, {});
    pipeline_.put_checkpoint(shard_id, latest_checkpoints_[to_underlying(shard_id)]);
  }
  wait_for_flush(FlushUrgency::kImmediate,
                 [this, ranges = std::move(ranges), addition_count, on_done = std::move(on_done)]() mutable {
                   engine_.mark_repaired(ranges, addition_count);
                   on_done();
                 });
}

}  // namespace tidemark::storage
