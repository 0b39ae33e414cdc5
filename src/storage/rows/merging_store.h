#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/format_gate.h"
#include "model/record_filter.h"
#include "model/revision_floor.h"
#include "model/row_key.h"
#include "storage/indexes/index_set.h"
#include "storage/rows/chunk_staging.h"
#include "storage/rows/range_replacement.h"
#include "storage/store_handle.h"

namespace tidemark::storage {

struct ChunkRecord;

// The part of a StoreHandle that turns mutations and snapshot chunks into keyed records and index entries, and
// enforces fences and revision floors. A subclass stores the records.
class MergingStore : public StoreHandle, protected DamageRepair, private IndexStorage {
 public:
  // Ends the process if `mutation` is malformed, since skipping it would lose a logged write.
  ApplyResult apply_mutation(ShardId shard_id, std::string_view mutation) override;
  [[nodiscard]] bool is_fenced(ShardId shard_id, std::string_view mutation) override;
  void import_chunk(ShardId shard_id, std::string data, Callback<absl::Status> on_done) override;
  void stage_chunk(ShardId shard_id, ImportId import_id, std::string data, Callback<absl::Status> on_done) override;
  void commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) override;
  void discard_chunks(ImportId import_id) override;
  [[nodiscard]] bool may_lack_fences(ShardId shard_id) const override;
  [[nodiscard]] bool is_shard_damaged(ShardId shard_id) const override;
  void accept_damage(ShardId shard_id, Task on_done) override;
  DamageRepair& get_damage_repair() override { return *this; }

 protected:
  // Purge times are rounded up to multiples of `purge_interval_micros`.
  MergingStore(ClockMicros purge_interval_micros, const format::FormatGate& format_gate)
      : purge_interval_micros_(purge_interval_micros), format_gate_(format_gate) {}

  [[nodiscard]] ClockMicros get_purge_interval_micros() const { return purge_interval_micros_; }

  // `floors` are those that the stored records hold at start-up.
  void set_floors(RevisionFloors floors) { floors_ = std::move(floors); }

  // Must precede the first write. A subclass also tells the set of the changes that do not pass through this class.
  void open_indexes(const IndexOptions& options, std::shared_ptr<StoredIndexes> stored) {
    indexes_ = std::make_unique<IndexSet>(static_cast<IndexStorage&>(*this), options, std::move(stored));
  }
  IndexSet& get_indexes() { return *indexes_; }
  void rebuild_indexes(const std::vector<KeyRange>& repaired_ranges);

  // Returns nothing while the shard is damaged, since a scan may not reach the damage.
  ResolvedLookups resolve_lookups(ShardId shard_id, const ReadRequest& request) {
    if (request.index_lookups.empty() || is_shard_damaged(shard_id)) return {};
    return indexes_->resolve_lookups(shard_id, request);
  }
  // Answers a request with reads_index_state.
  std::string read_index_state(ShardId shard_id, const ReadRequest& request);

  // Whether the store has a drop fence, or one of `revision_guards` is below a floor.
  [[nodiscard]] bool is_request_fenced(ShardId shard_id, const StoreName& store_name, std::string_view revision_guards);

  // Merges a well-formed record, unless its store is fenced.
  void import_record(ShardId shard_id, const ChunkRecord& imported);

  void begin_replacement(ShardId shard_id, KeyRange range) override;
  [[nodiscard]] bool remove_replaced_records(ShardId shard_id, const KeyRange& range) override;
  void cancel_replacement(ShardId shard_id) override { captures_.erase(shard_id); }

  // Removes the keys that list_stored_ranges returns for `range`.
  virtual void remove_records(ShardId shard_id, const KeyRange& range) = 0;

  virtual ChunkStaging& get_staging() = 0;

  // Follows the merge_record calls of a chunk. Passes `status` to `on_done`, never inside the call.
  virtual void finish_import(ShardId shard_id, absl::Status status, Callback<absl::Status> on_done) = 0;

  // Merges the well-formed `record` into what is stored for `key`. `coverage` is that of `record`.
  virtual void merge_record(ShardId shard_id, std::string_view key, std::string_view record,
                            RecordCoverage coverage) = 0;

  // Follows the merge_record call that stored a partition's tombstone record at `key`.
  virtual void handle_partition_tombstones(ShardId shard_id, const StoreName& store_name, std::string_view key) = 0;

  // Follows the merge_record call that stored the fence of `store_name`.
  virtual void handle_fence(ShardId shard_id, const StoreName& store_name) = 0;

  // Follows the merge_record call that stored a purge index entry.
  virtual void handle_purge_index_entry(ShardId shard_id, ClockMicros index_time) = 0;

 private:
  struct StagedImport {
    std::vector<StoreName> store_names;
    std::string last_key;
  };

  // Merges the records of a chunk, or returns DataLoss and changes nothing.
  absl::Status merge_chunk(ShardId shard_id, std::string_view chunk_data);
  void merge_indexed_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                            std::string_view record);
  void index_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                    ClockMicros index_time);
  // Staged records would remain in a fenced store, and would lack their entries in an indexed one.
  [[nodiscard]] bool can_stage_stores(ShardId shard_id, const std::vector<StoreName>& store_names);

  void merge_index_entry(ShardId shard_id, std::string_view key) override { merge_record(shard_id, key, {}, {}); }
  [[nodiscard]] bool can_run_index_step(ShardId shard_id) const override {
    return !is_congested() && !is_shard_damaged(shard_id) && !ingesting_shards_.contains(shard_id);
  }
  [[nodiscard]] bool is_nearly_overloaded() const override { return is_overloaded(); }

  ClockMicros purge_interval_micros_;
  const format::FormatGate& format_gate_;
  RevisionFloors floors_;
  std::unique_ptr<IndexSet> indexes_;
  std::multiset<ShardId> ingesting_shards_;  // A backfill could miss the records that are being merged.
  std::map<ShardId, MergeCapture> captures_;
  std::string key_;                                 // Reused by apply_mutation.
  std::map<ImportId, StagedImport> staged_chunks_;  // Of the imports that get_staging holds.
};

}  // namespace tidemark::storage
