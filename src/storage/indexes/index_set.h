#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <tuple>

#include "base/byte_budget.h"
#include "base/scheduler.h"
#include "storage/indexes/index_options.h"
#include "storage/indexes/index_reader.h"
#include "storage/indexes/stored_indexes.h"

namespace tidemark::storage {

using IndexStep = absl::AnyInvocable<absl::StatusOr<std::vector<RecordReplacement>>(RecordSource&)>;

// The store beneath an IndexSet. It keeps the writes of each shard in the order of these calls, also across a crash.
class IndexStorage {
 public:
  virtual ~IndexStorage() = default;

  virtual void merge_index_entry(ShardId shard_id, std::string_view key) = 0;
  virtual void remove_index_keys(ShardId shard_id, const KeyRange& range) = 0;
  // Runs `step` on all earlier writes of the shard, and stores its changes before any later one. `on_done` receives
  // whether it has succeeded, never inside the call.
  virtual void run_index_step(ShardId shard_id, IndexStep step, Callback<bool> on_done) = 0;
  [[nodiscard]] virtual bool can_run_index_step(ShardId shard_id) const = 0;
  // Whether the store is about to refuse writes.
  [[nodiscard]] virtual bool is_nearly_overloaded() const = 0;
  virtual void schedule_index_task(Duration delay, Task task) = 0;
  [[nodiscard]] virtual MonotonicTime get_time() const = 0;
};

// Keeps the secondary indexes of one loop's shards (docs/indexes.md). Each replica derives the entries from the records
// that it merges, whatever their origin. Passes run for at most a quarter of the time, and tables take
// turns.
class IndexSet {
 public:
  // `storage` must outlive the set. The sets of all loops share `stored`, and take the shards that they are called for.
  IndexSet(IndexStorage& storage, const IndexOptions& options, std::shared_ptr<StoredIndexes> stored)
      : storage_(storage), options_(options), stored_(std::move(stored)) {}

  // Must precede the records of each mutation and chunk.
  void begin_write() { write_entry_bytes_ = write_record_bytes_ = 0; }

  // Must precede the merge of every record.
  void add_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                  std::string_view record) {
    if (!is_unindexed_[to_underlying(shard_id)] || store_name == kFloorStore) [[unlikely]]
      handle_record(shard_id, store_name, kind, key, record);
  }

  // The records of such a store must not bypass add_record.
  [[nodiscard]] bool has_indexes(ShardId shard_id, const StoreName& store_name);

  // Returns those lookups of `request` whose indexes are built.
  [[nodiscard]] ResolvedLookups resolve_lookups(ShardId shard_id, const ReadRequest& request);
  // Removes their stale entries in the background.
  void finish_lookups(ResolvedLookups lookups);

  // Called periodically. Resumes the passes that could not run, and starts those that are due.
  void poll_shard(ShardId shard_id);

  // Each follows the change of the shard's records that it names.
  void handle_reclaimed_store(ShardId shard_id, const StoreName& store_name);
  void handle_cleared_shard(ShardId shard_id);
  void handle_repaired_shard(ShardId shard_id);

 private:
  struct IndexState {
    ShardIndex index;
    bool is_built = false;
    bool is_suspended = false;           // It has omitted entries, and adds none until it is built again.
    uint64_t entry_count = 0;            // As of the last complete pass.
    uint64_t change_count = 0;           // Since that pass began.
    ByteBudget::Charge deferral_charge;  // Of the keys of its deferred rows.
  };
  struct Table {
    Version version;  // Of its definitions.
    TenantId tenant_id{};
    std::vector<IndexState> indexes;
  };
  struct Shard {
    bool is_loaded = false;
    absl::flat_hash_map<uint64_t, Table> tables;
    MonotonicTime sweep_time;  // Of the next sweep of all its indexes.
  };
  // The steps that run together.
  struct Round {
    MonotonicTime start_time;
    size_t step_count = 0;  // Of those that have not finished.
    bool has_failed = false;
  };
  using PassKey = std::tuple<uint64_t, IndexPass::Kind, ShardId, IndexId>;  // Starts with the table id.

  Shard& load_shard(ShardId shard_id);
  IndexState* find_index(ShardId shard_id, uint64_t table_id, IndexId index_id);
  void handle_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                     std::string_view record);
  // Returns the indexes that the record of kFloorStore adds to the table, after removing those that it drops.
  std::vector<IndexState*> apply_definitions(ShardId shard_id, uint64_t table_id, std::string_view record);
  std::shared_ptr<const TermEncoder> compile_definition(std::string_view definition);

  void add_entries(IndexState& state, RecordKind kind, std::string_view key, std::string_view record);
  [[nodiscard]] bool has_entry_room() const;
  void defer_row(IndexState& state, std::string_view key);
  void suspend_index(IndexState& state);
  void cancel_passes(const ShardIndex& index);
  void remove_index_keys(const ShardIndex& index);
  void rebuild_index(IndexState& state);
  void add_pass(const ShardIndex& index, IndexPass::Kind kind, KeyRange partial_range = {});
  void schedule_step(Duration delay);
  void run_step();
  void submit_step(const PassKey& key, const std::shared_ptr<IndexPass>& pass, size_t max_bytes);
  void finish_step(const PassKey& key, const std::shared_ptr<IndexPass>& pass);

  IndexStorage& storage_;
  const IndexOptions options_;
  const std::shared_ptr<StoredIndexes> stored_;
  std::bitset<kShardCount> is_unindexed_;  // The shard is loaded, and no table has had definitions.
  std::array<Shard, kShardCount> shards_;
  absl::flat_hash_map<IndexId, std::weak_ptr<const TermEncoder>> encoders_;
  std::map<PassKey, std::shared_ptr<IndexPass>> passes_;  // Null until the first step.
  ByteBudget deferral_budget_{options_.max_write_entry_bytes / 16};
  Round round_;
  uint64_t last_table_id_ = 0;  // Of the last step.
  bool is_step_pending_ = false;
  size_t write_entry_bytes_ = 0;
  size_t write_record_bytes_ = 0;
  // Over all shards. The tenants together get 1.5 times this limit.
  ByteBudget index_budget_{std::min<size_t>(options_.max_index_count, UINT32_MAX) * kShardIndexBytes * 2 / 3};
};

}  // namespace tidemark::storage
