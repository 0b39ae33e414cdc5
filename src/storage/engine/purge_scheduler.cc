#include "storage/engine/purge_scheduler.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/engine/engine_source.h"

namespace tidemark::storage {
namespace {

constexpr size_t kStepRecordCount = 256;

absl::Status build_purge_batch(Engine& engine, PurgePass& pass, rocksdb::WriteBatch& batch,
                               std::vector<StoreName>& unfenced_stores) {
  EngineSource source(engine, nullptr);
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<RecordReplacement> replacements, pass.run_step(source, kStepRecordCount));
  append_replacements(replacements, batch);
  for (const RecordReplacement& replacement : replacements) {
    if (replacement.record) continue;
    engine.count_purged_key();
    if (const std::optional<StoreName> store_name =
            get_fenced_store(parse_record_key(replacement.key).value_or(RecordKey{})))
      unfenced_stores.push_back(*store_name);
  }
  return absl::OkStatus();
}

absl::Status build_sweep_batch(Engine& engine, IndexSweep& sweep, rocksdb::WriteBatch& batch) {
  EngineSource source(engine, nullptr);
  source.bypass_cache();
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> keys, sweep.run_step(source));
  for (const std::string& key : keys) batch.Delete(key);
  return absl::OkStatus();
}

}  // namespace

void append_replacements(const std::vector<RecordReplacement>& replacements, rocksdb::WriteBatch& batch) {
  for (const auto& [key, record, is_merged] : replacements) {
    !record ? batch.Delete(key) : is_merged ? batch.Merge(key, *record) : batch.Put(key, *record);
  }
}

void PurgeScheduler::set_horizon(ShardId shard_id, ClockMicros horizon) {
  Shard& shard = shards_[to_underlying(shard_id)];
  shard.horizon = std::max(shard.horizon, horizon);
  start_pass(shard_id);
  continue_sweep(shard_id);
}

void PurgeScheduler::remove_fenced_store(ShardId shard_id, const StoreName& store_name) {
  pipeline_.remove_range(shard_id, get_store_range(shard_id, store_name), make_sweep_marker_key(shard_id, store_name));
  shards_[to_underlying(shard_id)].has_new_sweep_markers = true;
}

void PurgeScheduler::continue_sweep(ShardId shard_id) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (!shard.sweep && std::exchange(shard.has_new_sweep_markers, false)) {
    // A purge pass removes the earlier entries.
    shard.sweep = std::make_shared<IndexSweep>(shard_id, shard.horizon);
  }
  if (!shard.sweep || std::exchange(shard.is_sweep_step_running, true)) return;
  submit_step([&engine = engine_,
               sweep = shard.sweep](rocksdb::WriteBatch& batch) { return build_sweep_batch(engine, *sweep, batch); },
              [&shard, sweep = shard.sweep](bool has_failed) {
                if (shard.sweep != sweep) return;
                shard.is_sweep_step_running = false;
                shard.has_new_sweep_markers |= has_failed;
                if (has_failed || sweep->is_finished()) shard.sweep = nullptr;
              });
}

void PurgeScheduler::submit_step(WritePipeline::BatchBuilder build_batch, Callback<bool> on_done) {
  const auto has_failed = std::make_shared<bool>();
  pipeline_.submit_batch(
      [has_failed, build_batch = std::move(build_batch)](rocksdb::WriteBatch& batch) mutable {
        *has_failed = !build_batch(batch).ok();
        return absl::OkStatus();
      },
      [has_failed, on_done = std::move(on_done)]() mutable { on_done(*has_failed); });
}

void PurgeScheduler::add_index_time(ShardId shard_id, ClockMicros index_time) {
  Shard& shard = shards_[to_underlying(shard_id)];
  shard.first_index_time = std::min(shard.first_index_time, index_time);
}

void PurgeScheduler::start_pass(ShardId shard_id) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (shard.pass || shard.horizon == 0 || shard.first_index_time > shard.horizon ||
      shard.first_index_time == kNeverPurged)
    return;
  shard.pass = std::make_shared<PurgePass>(shard_id, std::exchange(shard.first_index_time, kNeverPurged), shard.horizon,
                                           engine_.get_options().purge_interval_micros);
  // Buffered data may lie under the tombstones. The pass starts once RocksDB holds it and reads no longer merge it.
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(nullptr, [this, shard_id, pass = shard.pass] { continue_pass(shard_id, pass); });
}

void PurgeScheduler::continue_pass(ShardId shard_id, const std::shared_ptr<PurgePass>& pass) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (shard.pass != pass) return;
  if (pass->is_finished()) {
    add_index_time(shard_id, pass->get_next_index_time());
    shard.pass = nullptr;
    return start_pass(shard_id);
  }
  const auto unfenced_stores = std::make_shared<std::vector<StoreName>>();
  submit_step([&engine = engine_, pass, unfenced_stores](
                  rocksdb::WriteBatch& batch) { return build_purge_batch(engine, *pass, batch, *unfenced_stores); },
              [this, &shard, shard_id, pass, unfenced_stores](bool has_failed) {
                if (shard.pass == pass) remove_purged_fences(shard_id, *unfenced_stores);
                if (!has_failed || shard.pass != pass) return continue_pass(shard_id, pass);
                shard.pass = nullptr;
                shard.first_index_time = 0;
              });
}

void PurgeScheduler::remove_purged_fences(ShardId shard_id, const std::vector<StoreName>& store_names) {
  for (const StoreName& store_name : store_names) {
    // The buffers hold every write that follows the purge step, such as a repetition of the fence.
    const auto has_fence = [key = make_fence_key(shard_id, store_name)](const auto& buffer) {
      return buffer->find_row(key) != nullptr;
    };
    if (std::ranges::none_of(pipeline_.get_buffers(shard_id), has_fence)) fences_.remove_fence(shard_id, store_name);
  }
}

}  // namespace tidemark::storage
