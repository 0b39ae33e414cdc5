#pragma once

#include <memory>
#include <mutex>

#include "model/read_request.h"
#include "storage/engine/chunk_ingester.h"
#include "storage/engine/dead_range_cache.h"
#include "storage/engine/deleted_ranges.h"
#include "storage/engine/fence_set.h"
#include "storage/engine/kept_file_reader.h"
#include "storage/engine/purge_scheduler.h"
#include "storage/engine/read_snapshots.h"
#include "storage/engine/read_threads.h"
#include "storage/engine/row_cache.h"
#include "storage/engine/split_scheduler.h"
#include "storage/engine/tombstone_filter.h"
#include "storage/engine/write_pipeline.h"
#include "storage/rows/guarded_source.h"
#include "storage/rows/merging_store.h"

namespace tidemark::storage {

// What the store held when it was opened, and the loops need without waiting for the disk.
struct BootState {
  Checkpoints checkpoints;
  FenceSet fences;
  RevisionFloors floors;
  TombstoneFilter tombstone_filter;
  std::shared_ptr<StoredIndexes> indexes;
};

// One loop's handle on the Engine. A read first runs on the loop, within a work limit and without waiting for the disk;
// if that does not suffice, it runs again on a worker thread, over a snapshot.
class EngineHandle final : public MergingStore {
 public:
  EngineHandle(Engine& engine, BootState state, Scheduler& scheduler, std::function<void(Task)> post_task);

  ApplyResult apply_mutation(ShardId shard_id, std::string_view mutation) override;
  void read_rows(ShardId shard_id, std::string_view request, Callback<absl::StatusOr<std::string>> on_done) override;
  void export_chunk(ShardId shard_id, ChunkRequest request, Callback<absl::StatusOr<SnapshotChunk>> on_done) override;
  void commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) override;
  void put_checkpoint(ShardId shard_id, std::string_view checkpoint) override {
    latest_checkpoints_[to_underlying(shard_id)] = checkpoint;
    pipeline_.put_checkpoint(shard_id, checkpoint);
  }
  [[nodiscard]] std::string get_checkpoint(ShardId shard_id) override {
    return state_.checkpoints[to_underlying(shard_id)];
  }
  void wait_for_flush(FlushUrgency urgency, Task on_flushed) override {
    pipeline_.wait_for_flush(urgency, std::move(on_flushed));
  }
  void set_purge_horizon(ShardId shard_id, ClockMicros horizon) override {
    if (!is_shard_damaged(shard_id)) purge_scheduler_.set_horizon(shard_id, horizon);
    get_indexes().poll_shard(shard_id);
  }
  [[nodiscard]] bool is_overloaded() const override { return pipeline_.is_overloaded(); }
  [[nodiscard]] bool is_backlogged() const override { return pipeline_.is_backlogged(); }
  [[nodiscard]] bool is_congested() const override { return pipeline_.is_congested(); }
  [[nodiscard]] bool is_store_fenced(ShardId shard_id, const StoreName& store_name) override;
  void list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) override;
  void reclaim_store(ShardId shard_id, const StoreName& store_name) override;
  void wait_for_reclamation(Task on_done) override { pipeline_.submit_batch(nullptr, std::move(on_done)); }
  void clear_shard(ShardId shard_id) override;
  void pin_shard(ShardId shard_id, Callback<std::unique_ptr<PinnedShard>> on_done) override;
  void compute_digest(ShardId shard_id, DigestRequest request, Callback<absl::StatusOr<DigestResult>> on_done) override;

 private:
  // Returns nullopt if the read has to wait for the disk or is too large for the loop.
  std::optional<absl::StatusOr<std::string>> read_on_loop(ShardId shard_id, const ReadRequest& request);

  // These read on a worker: the current state, a new snapshot, and the snapshot that `request` names.
  void read_current_page(ShardId shard_id, ReadRequest request, Callback<absl::StatusOr<std::string>> on_done);
  void open_snapshot(ShardId shard_id, ReadRequest request, Callback<absl::StatusOr<std::string>> on_done);
  void read_snapshot_page(ShardId shard_id, ReadRequest request, Callback<absl::StatusOr<std::string>> on_done);

  struct WorkerPage {
    std::string rows;
    std::vector<DeadRange> dead_ranges;
    ResolvedLookups lookups;
  };
  void read_page_on_worker(ShardId shard_id, ReadRequest request, std::vector<KeyRange> dead_ranges,
                           ReadSnapshots::Slot snapshot, Callback<absl::StatusOr<WorkerPage>> on_done);
  static absl::StatusOr<WorkerPage> read_tracked_page(RecordSource& source, ShardId shard_id,
                                                      const ReadRequest& request);

  [[nodiscard]] std::vector<KeyRange> find_dead_ranges(ShardId shard_id, const ReadRequest& request) const;

  // Runs `read`, which takes a RecordSource and returns Result, on one of `threads`. The source has `snapshot` or, if
  // that is null, the current state of `range`.
  template <typename Result, typename Read>
  void read_on_worker(ReadThreads& threads, TenantId tenant_id, ShardId shard_id, const KeyRange& range, Read read,
                      Callback<Result> on_done, PermittedDamage permitted_damage = PermittedDamage::kNone,
                      ReadSnapshots::Slot snapshot = nullptr);

  [[nodiscard]] DamageReport get_damage() const override;
  void remove_records(ShardId shard_id, const KeyRange& range) override;
  void restore_readable_records(const std::vector<KeyRange>& ranges, Task on_done) override;
  void merge_stored_records(ShardId shard_id, BlockEntries records);
  void invalidate_caches(ShardId shard_id);
  void finish_repair(std::vector<KeyRange> ranges, uint64_t addition_count, Task on_done) override;

  ChunkStaging& get_staging() override { return chunk_ingester_; }
  void finish_import(ShardId shard_id, absl::Status status, Callback<absl::Status> on_done) override;
  void merge_record(ShardId shard_id, std::string_view key, std::string_view record, RecordCoverage coverage) override;
  void handle_partition_tombstones(ShardId shard_id, const StoreName& store_name, std::string_view key) override;
  void handle_fence(ShardId shard_id, const StoreName& store_name) override;
  void handle_purge_index_entry(ShardId shard_id, ClockMicros index_time) override;

  void remove_index_keys(ShardId shard_id, const KeyRange& range) override { pipeline_.remove_range(shard_id, range); }
  void run_index_step(ShardId shard_id, IndexStep step, Callback<bool> on_done) override;
  [[nodiscard]] bool is_nearly_overloaded() const override { return pipeline_.is_nearly_overloaded(); }
  void schedule_index_task(Duration delay, Task task) override { channel_.schedule_task(delay, std::move(task)); }
  [[nodiscard]] MonotonicTime get_time() const override { return channel_.get_time(); }

  Engine& engine_;
  BootState state_;  // The fences and the filter are kept up to date.
  Checkpoints latest_checkpoints_ = state_.checkpoints;
  RowCache row_cache_;
  DeadRangeCache dead_ranges_;
  DeletedRanges deleted_ranges_;
  ReadSnapshots read_snapshots_;
  KeptFileReader kept_file_reader_{engine_.get_damage_registry().get_directory()};  // Used by one scan at a time.
  std::mutex kept_file_mutex_;  // Guards kept_file_reader_, and orders the merges of its results.
  LoopChannel channel_;
  ReadThreads read_threads_;
  ReadThreads scan_threads_;  // Separate, so that scans do not delay partition reads.
  WritePipeline pipeline_;
  PurgeScheduler purge_scheduler_;
  SplitScheduler split_scheduler_;
  ChunkIngester chunk_ingester_;
};

}  // namespace tidemark::storage
