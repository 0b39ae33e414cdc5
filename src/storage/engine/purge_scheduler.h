#pragma once

#include <array>
#include <memory>

#include "storage/engine/fence_set.h"
#include "storage/engine/write_pipeline.h"
#include "storage/rows/purge_pass.h"

namespace tidemark::storage {

void append_replacements(const std::vector<RecordReplacement>& replacements, rocksdb::WriteBatch& batch);

// Runs the purge passes and index sweeps of one loop's shards on its writer thread, between the batches of live writes.
// Called on the loop. Must outlive the writer thread's completions, which the LoopChannel guarantees.
class PurgeScheduler {
 public:
  // A purged fence is removed from `fences`.
  PurgeScheduler(Engine& engine, WritePipeline& pipeline, FenceSet& fences)
      : engine_(engine), pipeline_(pipeline), fences_(fences) {}

  // Called periodically. Each call also runs one step of the shard's sweep, which limits its rate.
  void set_horizon(ShardId shard_id, ClockMicros horizon);

  // The shard's purge index has gained an entry.
  void add_index_time(ShardId shard_id, ClockMicros index_time);

  // Removes the store's records, and schedules the removal of their index entries, which resumes after a crash.
  void remove_fenced_store(ShardId shard_id, const StoreName& store_name);

  // Whether the writer thread may be purging the shard.
  [[nodiscard]] bool is_purging(ShardId shard_id) const { return shards_[to_underlying(shard_id)].pass != nullptr; }

  // Forgets the shard's horizon and cancels its pass and sweep.
  void reset_shard(ShardId shard_id) { shards_[to_underlying(shard_id)] = {}; }

 private:
  struct Shard {
    ClockMicros horizon = 0;
    ClockMicros first_index_time = 0;  // A lower bound on the entries that no running pass will see.
    std::shared_ptr<PurgePass> pass;
    bool has_new_sweep_markers = true;  // An earlier boot may have left some.
    std::shared_ptr<IndexSweep> sweep;
    bool is_sweep_step_running = false;
  };

  void start_pass(ShardId shard_id);
  void continue_pass(ShardId shard_id, const std::shared_ptr<PurgePass>& pass);
  void remove_purged_fences(ShardId shard_id, const std::vector<StoreName>& store_names);
  void continue_sweep(ShardId shard_id);
  // `on_done` receives whether a read failed. The next set_horizon then starts again.
  void submit_step(WritePipeline::BatchBuilder build_batch, Callback<bool> on_done);

  Engine& engine_;
  WritePipeline& pipeline_;
  FenceSet& fences_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace tidemark::storage
