#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <string>
#include <string_view>

#include "storage/engine/write_pipeline.h"

namespace tidemark::storage {

// Before format 3 a row is one record, which reads and compactions hold whole. This finds the rows of one loop that
// have outgrown the memory, from a sample of the writes, so that they stop growing until they can be split. Called on
// the loop.
class GrowthLimiter {
 public:
  // The arguments must outlive the writer thread.
  GrowthLimiter(Engine& engine, WritePipeline& pipeline, const LoopChannel& channel);

  // Follows WritePipeline::merge_record.
  void sample_write(ShardId shard_id, std::string_view key, std::string_view record) {
    unsampled_bytes_ -= static_cast<int64_t>(record.size());
    if (unsampled_bytes_ <= 0) check_written_row(shard_id, key);
  }

  // Implements ReplicaStore::grows_oversized_row.
  [[nodiscard]] bool grows_oversized_row(ShardId shard_id, std::string_view mutation);

 private:
  struct OversizedRow {
    MonotonicTime check_time;
    size_t min_size_bytes = SIZE_MAX;  // Of all checks.
    // A tombstone may replace a larger element, so tombstones are refused only after they have enlarged the row.
    bool accepts_tombstones = true;
  };

  [[nodiscard]] bool is_enabled() const { return !engine_.get_options().format_gate->is_active(format::kFormat3); }
  void check_written_row(ShardId shard_id, std::string_view key);
  Task make_check_task(std::string_view key);
  void record_size(const std::string& key, size_t size_bytes);

  Engine& engine_;
  WritePipeline& pipeline_;
  const LoopChannel& channel_;
  const size_t max_row_bytes_;
  std::minstd_rand random_{std::random_device()()};
  int64_t unsampled_bytes_ = 0;
  absl::flat_hash_map<std::string, OversizedRow> oversized_rows_;  // By key.
};

}  // namespace tidemark::storage
