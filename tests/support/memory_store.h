#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "model/read_request.h"
#include "storage/rows/guarded_source.h"
#include "storage/rows/merging_store.h"
#include "storage/rows/purge_pass.h"
#include "storage/rows/split_policy.h"

namespace tidemark::storage {

inline constexpr SplitLimits kTinySplitLimits{.max_element_bytes = 48,
                                              .max_range_bytes = 32,
                                              .max_retained_element_bytes = 30,
                                              .max_value_bytes = 512,
                                              .min_moved_value_bytes = 3,
                                              .batch_bytes = 200};

struct MemoryStoreOptions {
  Duration immediate_flush_delay = std::chrono::milliseconds(1);
  Duration lazy_flush_delay = std::chrono::milliseconds(200);
  // commit_chunks takes immediate_flush_delay, up to this limit.
  Duration max_commit_delay = Duration::max();

  // Zero answers read_rows inside the call. Otherwise half of the answers take a random time up to this long.
  Duration max_read_delay{};
  Duration export_delay{};

  const format::FormatGate* format_gate = &format::kOldestFormatGate;

  // Apply from format 3 on. So small that tests split most records with elements or range tombstones.
  SplitLimits split_limits = kTinySplitLimits;

  // So small that tests resume passes, and sweep often.
  IndexOptions indexes{.step_bytes = 100, .min_sweep_change_count = 8};
  Duration index_step_delay = std::chrono::milliseconds(2);
};

// A deterministic, in-memory StoreHandle for one loop. It shares the production code for merging, reading, snapshots,
// digests, splitting and purging, and purges as soon as the horizon allows.
class MemoryStore final : public MergingStore, private ChunkStaging {
 public:
  explicit MemoryStore(Scheduler& scheduler, MemoryStoreOptions options = {});

  // Keeps the flushed data and a random legal subset of the rest. Pending callbacks never run.
  void simulate_crash();

  // Returns the store of a restarted node: a copy on `scheduler`, after simulate_crash. Does not use this store's
  // scheduler. Unless `is_flushing`, no unflushed write survives.
  [[nodiscard]] std::unique_ptr<MemoryStore> clone_after_crash(Scheduler& scheduler, bool is_flushing = true) const;

  // As RowStoreOptions::before_flush. A flush is postponed while `before_flush` returns false.
  void set_before_flush(std::function<bool()> before_flush) { before_flush_ = std::move(before_flush); }

  void set_backlogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Imitates a lost block that held up to `key_count` consecutive keys of the shard: each loses its record or returns
  // to an earlier one, also if it has been purged. Checkpoints stay intact, as the engine has a copy of them. Does
  // nothing unless `is_permitted` accepts the range that needs repair.
  void lose_block(ShardId shard_id, size_t key_count, const std::function<bool(const KeyRange&)>& is_permitted);

  // The next `count` reads fail with an I/O error.
  void fail_reads(size_t count) { failing_read_count_ = count; }

  // Includes tombstones, fences, checkpoints and purge index entries.
  [[nodiscard]] size_t get_record_count() const { return records_.size(); }

  ApplyResult apply_mutation(ShardId shard_id, std::string_view mutation) override;
  void read_rows(ShardId shard_id, std::string_view request, Callback<absl::StatusOr<std::string>> on_done) override;
  void export_chunk(ShardId shard_id, ChunkRequest request, Callback<absl::StatusOr<SnapshotChunk>> on_done) override;
  void put_checkpoint(ShardId shard_id, std::string_view checkpoint) override;
  [[nodiscard]] std::string get_checkpoint(ShardId shard_id) override;
  void wait_for_flush(FlushUrgency urgency, Task on_flushed) override;
  void set_purge_horizon(ShardId shard_id, ClockMicros horizon) override;
  [[nodiscard]] bool is_overloaded() const override { return is_overloaded_; }
  [[nodiscard]] bool is_backlogged() const override { return is_backlogged_ || is_overloaded_; }
  [[nodiscard]] bool is_congested() const override { return is_overloaded_; }
  [[nodiscard]] bool is_store_fenced(ShardId shard_id, const StoreName& store_name) override;
  void list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) override;
  void reclaim_store(ShardId shard_id, const StoreName& store_name) override;
  void wait_for_reclamation(Task on_done) override { run_later({}, std::move(on_done)); }
  void clear_shard(ShardId shard_id) override;
  void pin_shard(ShardId shard_id, Callback<std::unique_ptr<PinnedShard>> on_done) override;
  void compute_digest(ShardId shard_id, DigestRequest request, Callback<absl::StatusOr<DigestResult>> on_done) override;

 private:
  using RecordMap = std::map<std::string, std::string, std::less<>>;

  enum class WriteKind : uint8_t {
    kMerge,    // Survives a crash independently.
    kReplace,  // Survives only with all earlier writes of its shard.
    kRemove,   // As kReplace, and no later write of its shard survives without it.
  };

  struct Write {
    ShardId shard_id{};
    WriteKind kind = WriteKind::kMerge;
    std::vector<RecordReplacement> changes;
    KeyRange removed_range;
  };

  static void apply_write(const Write& write, RecordMap& records);
  void commit_write(Write write);
  // Commits merged_records_, and splits some of them.
  void commit_merges(ShardId shard_id);
  void run_later(Duration delay, Task task);

  template <typename Result>
  void answer_later(Duration delay, Callback<Result> on_done, Result result) {
    run_later(delay,
              [on_done = std::move(on_done), result = std::move(result)]() mutable { on_done(std::move(result)); });
  }

  // Returns the result of `read` on the shard, or an injected I/O error.
  template <typename Read>
  auto read_shard(ShardId shard_id, PermittedDamage permitted_damage, Read read);

  absl::StatusOr<std::string> read_source_page(RecordSource& source, ShardId shard_id, const ReadRequest& request);

  // Opens the snapshot if `request` asks for that.
  absl::StatusOr<std::string> read_snapshot_page(ShardId shard_id, const ReadRequest& request);

  [[nodiscard]] DamageReport get_damage() const override { return damage_; }
  void remove_records(ShardId shard_id, const KeyRange& range) override;
  void finish_repair(std::vector<KeyRange> ranges, uint64_t addition_count, Task on_done) override;

  ChunkStaging& get_staging() override { return *this; }
  void finish_import(ShardId shard_id, absl::Status status, Callback<absl::Status> on_done) override;
  void write_chunk(ShardId shard_id, ImportId import_id, std::string data,
                   Callback<absl::StatusOr<IndexedRecords>> on_done) override;
  void seal_import(ImportId import_id, Callback<absl::Status> on_done) override;
  void merge_import(ImportId import_id, Callback<absl::Status> on_done) override;
  void discard_import(ImportId import_id) override { staged_imports_.erase(import_id); }

  void merge_record(ShardId shard_id, std::string_view key, std::string_view record, RecordCoverage coverage) override;
  void handle_partition_tombstones(ShardId /*shard_id*/, const StoreName& /*store_name*/,
                                   std::string_view /*key*/) override {}
  void handle_fence(ShardId /*shard_id*/, const StoreName& /*store_name*/) override {}
  void handle_purge_index_entry(ShardId /*shard_id*/, ClockMicros /*index_time*/) override {}

  void remove_index_keys(ShardId shard_id, const KeyRange& range) override;
  void run_index_step(ShardId shard_id, IndexStep step, Callback<bool> on_done) override;
  void schedule_index_task(Duration delay, Task task) override { run_later(delay, std::move(task)); }
  [[nodiscard]] MonotonicTime get_time() const override { return scheduler_.get_time(); }

  Scheduler& scheduler_;
  MemoryStoreOptions options_;
  RecordMap records_;
  RecordMap durable_records_;
  RecordMap first_records_;                       // The first record that this boot merged into each key.
  std::map<uint64_t, RecordMap> read_snapshots_;  // Each has one shard's records. They do not expire.
  DamageReport damage_;
  size_t failing_read_count_ = 0;
  std::vector<Write> unflushed_writes_;
  std::vector<RecordReplacement> merged_records_;  // Of the current mutation or chunk.
  std::map<ImportId, Write> staged_imports_;
  std::array<std::string, kShardCount> boot_checkpoints_;
  std::function<bool()> before_flush_ = [] { return true; };
  bool is_backlogged_ = false;
  bool is_overloaded_ = false;
  std::shared_ptr<bool> boot_token_ = std::make_shared<bool>();  // Timers hold it weakly.
};

}  // namespace tidemark::storage
