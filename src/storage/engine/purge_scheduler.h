#pragma once

#include <array>
#include <memory>

#include "storage/engine/write_pipeline.h"
#include "storage/rows/purge_pass.h"

namespace tidemark::storage {

// Runs the purge passes of one loop's shards on its writer thread, between the batches of live writes. Called on the
// loop. Must outlive the writer thread's completions, which the LoopChannel guarantees.
class PurgeScheduler {
 public:
  PurgeScheduler(Engine& engine, WritePipeline& pipeline) : engine_(engine), pipeline_(pipeline) {}

  void set_horizon(ShardId shard_id, ClockMicros horizon);

  // The shard's purge index has gained an entry.
  void add_index_time(ShardId shard_id, ClockMicros index_time);

  // Forgets the shard's horizon and cancels its pass.
  void reset_shard(ShardId shard_id) { shards_[to_underlying(shard_id)] = {}; }

 private:
  struct Shard {
    ClockMicros horizon = 0;
    ClockMicros first_index_time = 0;  // A lower bound on the entries that no running pass will see.
    std::shared_ptr<PurgePass> pass;
  };

  void start_pass(ShardId shard_id);
  void continue_pass(ShardId shard_id, const std::shared_ptr<PurgePass>& pass);

  Engine& engine_;
  WritePipeline& pipeline_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace tidemark::storage
