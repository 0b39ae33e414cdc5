#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>
#include <vector>

#include "storage/engine/purge_scheduler.h"
#include "storage/engine/write_pipeline.h"
#include "storage/rows/split_policy.h"

namespace tidemark::storage {

// Splits the large records of one loop's shards on its writer thread, from format 3 on. It learns of them from a sample
// of the writes and from reads, so the scrub converts the records of earlier formats. Called on the loop.
class SplitScheduler {
 public:
  // The arguments must outlive the writer thread.
  SplitScheduler(Engine& engine, WritePipeline& pipeline, PurgeScheduler& purge_scheduler, const LoopChannel& channel);

  [[nodiscard]] const SplitLimits& get_limits() const { return limits_; }

  // Follows WritePipeline::merge_record. A split runs right after the batch with this write, so writes cannot outpace
  // it.
  void sample_write(ShardId shard_id, std::string_view key, std::string_view record);

  // Takes the keys of records for which a read has found needs_split. Not called within a mutation.
  void request_splits(ShardId shard_id, const std::vector<std::string>& keys);

  // Starts deleting the fragments that the tombstones of the row at `key` cover, without waiting for the purge horizon.
  // Not called within a mutation.
  void request_removal(ShardId shard_id, const std::string& key);

 private:
  [[nodiscard]] bool is_enabled() const { return engine_.get_options().format_gate->is_active(format::kFormat3); }
  [[nodiscard]] bool is_buffered_record_large(ShardId shard_id, std::string_view key, size_t write_bytes);
  Task make_split_task(ShardId shard_id, std::string_view key);
  void continue_removal(const std::string& key, std::string cursor);

  Engine& engine_;
  WritePipeline& pipeline_;
  PurgeScheduler& purge_scheduler_;
  const LoopChannel& channel_;
  const SplitLimits limits_;
  uint64_t random_state_;
  absl::flat_hash_set<size_t> requested_key_hashes_;  // Of the last second's request_splits.
  absl::flat_hash_set<std::string> removal_keys_;     // Of the rows whose removal is in progress.
};

// Lists the records of another source that need a split.
class SplitDetectingSource final : public RecordSource {
 public:
  // The arguments must outlive the source.
  SplitDetectingSource(RecordSource& base, const SplitLimits& limits) : base_(base), limits_(limits) {}

  // Makes reads of fragments return Aborted. A record and its fragments are separate reads, which without a snapshot
  // could see a cell before a step of purging, and its tombstone's key after it. Likewise, they could
  // see a counter's sum before a split, and the split's fragments.
  void refuse_fragments() { refuses_fragments_ = true; }

  // `handler` receives the arguments of report_covered_fragments.
  void set_covered_row_handler(std::function<void(std::string_view key)> handler) {
    on_covered_row_ = std::move(handler);
  }

  std::vector<std::string>& get_keys() { return keys_; }

  absl::StatusOr<std::string_view> get_record(std::string_view key) override;
  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override;
  void report_covered_fragments(std::string_view key) override {
    if (on_covered_row_) on_covered_row_(key);
  }

 private:
  void check_record(std::string_view key, std::string_view record);

  RecordSource& base_;
  const SplitLimits& limits_;
  bool refuses_fragments_ = false;
  std::vector<std::string> keys_;
  std::function<void(std::string_view key)> on_covered_row_;
};

}  // namespace tidemark::storage
