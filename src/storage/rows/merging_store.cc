#include "storage/rows/merging_store.h"

#include <algorithm>

#include "base/check.h"
#include "base/status_macros.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/read_result.h"
#include "model/write_mark.h"
#include "storage/rows/purge_index.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {

ApplyResult MergingStore::apply_mutation(ShardId shard_id, std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  TIDEMARK_CHECK(header.store_name.table_id != 0, "shard {}: mutation of {} bytes has a malformed header",
                 to_underlying(shard_id), mutation.size());
  if (is_store_fenced(shard_id, header.store_name)) return ApplyResult::kFenced;

  indexes_->begin_write();
  key_.clear();
  append_partition_prefix(key_, shard_id, header.store_name, header.partition_key);
  const size_t prefix_bytes = key_.size();
  const bool is_well_formed = expand_mutation(
      mutation,
      [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
        key_.resize(prefix_bytes);
        key_.push_back(static_cast<char>(kind));
        key_.append(clustering_key);
        merge_indexed_record(shard_id, header.store_name, kind, key_, record);
        if (header.store_name == kFloorStore) floors_.add_record(header.partition_key, record);
      },
      format_gate_.get_store_format());
  TIDEMARK_CHECK(is_well_formed, "shard {}, store {}: mutation of {} bytes is malformed", to_underlying(shard_id),
                 format_store_name(header.store_name), mutation.size());
  if (const std::optional<StoreName> fenced_store = get_fenced_store(header)) handle_fence(shard_id, *fenced_store);
  const MutationExtensions extensions = read_mutation_extensions(mutation);
  if (extensions.has_explicit_timestamps) MergingStore::apply_mutation(shard_id, make_write_mark_mutation(header));
  if (!extensions.attachment.empty()) MergingStore::apply_mutation(shard_id, extensions.attachment);
  return floors_.is_any_stale(header.store_name, extensions.revision_guards) ? ApplyResult::kFenced
                                                                             : ApplyResult::kApplied;
}

bool MergingStore::is_fenced(ShardId shard_id, std::string_view mutation) {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (!header) return false;
  const MutationExtensions extensions = read_mutation_extensions(mutation);
  // A copy of the view would be one load of two recent stores, which waits until all earlier stores have completed.
  return is_request_fenced(shard_id, header->store_name,
                           {extensions.revision_guards.data(), extensions.revision_guards.size()});
}

bool MergingStore::is_request_fenced(ShardId shard_id, const StoreName& store_name, std::string_view revision_guards) {
  return is_store_fenced(shard_id, store_name) || floors_.is_any_stale(store_name, revision_guards);
}

void MergingStore::import_chunk(ShardId shard_id, std::string data, Callback<absl::Status> on_done) {
  finish_import(shard_id, merge_chunk(shard_id, data), std::move(on_done));
}

absl::Status MergingStore::merge_chunk(ShardId shard_id, std::string_view chunk_data) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, decode_chunk(shard_id, chunk_data));
  indexes_->begin_write();
  for (const ChunkRecord& record : records) import_record(shard_id, record);
  return absl::OkStatus();
}

void MergingStore::import_record(ShardId shard_id, const ChunkRecord& imported) {
  const auto& [key, parsed_key, record] = imported;
  if (is_store_fenced(shard_id, parsed_key.store_name)) return;
  merge_indexed_record(shard_id, parsed_key.store_name, parsed_key.kind, key, record);
  if (parsed_key.store_name == kFloorStore) floors_.add_record(parsed_key.partition_key, record);
  if (const std::optional<StoreName> fenced_store = get_fenced_store(parsed_key)) handle_fence(shard_id, *fenced_store);
}

void MergingStore::stage_chunk(ShardId shard_id, ImportId import_id, std::string data, Callback<absl::Status> on_done) {
  const absl::StatusOr<ChunkStores> stores = list_chunk_stores(data);
  // Fences take effect at once, and the records under them are omitted.
  if (!stores.ok() || stores->has_system_records || !can_stage_stores(shard_id, stores->written_stores)) {
    return import_chunk(shard_id, std::move(data), std::move(on_done));
  }
  // Staged keys ascend strictly. The pieces of a large record take the path of writes, which also splits it again.
  const auto previous = staged_chunks_.find(import_id);
  if (stores->has_repeated_key ||
      (previous != staged_chunks_.end() && previous->second.last_key == stores->first_key)) {
    return import_chunk(shard_id, std::move(data), std::move(on_done));
  }
  StagedImport& staged = staged_chunks_[import_id];
  if (!stores->last_key.empty()) staged.last_key = stores->last_key;
  staged.store_names.insert(staged.store_names.end(), stores->written_stores.begin(), stores->written_stores.end());
  get_staging().write_chunk(
      shard_id, import_id, std::move(data),
      [this, shard_id, on_done = std::move(on_done)](const absl::StatusOr<IndexedRecords>& records) mutable {
        if (!records.ok()) return on_done(records.status());
        if (records->empty()) return on_done(absl::OkStatus());
        for (const auto& [key, store_name, kind, index_time] : *records) {
          index_record(shard_id, store_name, kind, key, index_time);
        }
        finish_import(shard_id, absl::OkStatus(), std::move(on_done));
      });
}

void MergingStore::commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) {
  if (!staged_chunks_.contains(import_id)) return on_done(absl::OkStatus());
  get_staging().seal_import(import_id, [this, shard_id, import_id,
                                        on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (!status.ok()) return on_done(status);
    // A store that is fenced later is reclaimed after the merge, and one that is indexed later is backfilled.
    if (!can_stage_stores(shard_id, staged_chunks_.at(import_id).store_names)) {
      return on_done(absl::AbortedError("a store of the staged chunks has been fenced or indexed"));
    }
    staged_chunks_.erase(import_id);
    const auto ingestion = ingesting_shards_.insert(shard_id);
    get_staging().merge_import(import_id, [this, ingestion, on_done = std::move(on_done)](absl::Status result) mutable {
      ingesting_shards_.erase(ingestion);
      on_done(std::move(result));
    });
  });
}

void MergingStore::discard_chunks(ImportId import_id) {
  if (staged_chunks_.erase(import_id) > 0) get_staging().discard_import(import_id);
}

bool MergingStore::may_lack_fences(ShardId shard_id) const {
  const std::shared_ptr<const KeyRangeSet> ranges = get_damage().ranges;
  return ranges && (ranges->overlaps_range(get_store_range(shard_id, kFenceStore)) ||
                    ranges->overlaps_range(get_store_range(shard_id, kFloorStore)));
}

bool MergingStore::is_shard_damaged(ShardId shard_id) const {
  const std::shared_ptr<const KeyRangeSet> ranges = get_damage().ranges;
  return ranges && ranges->overlaps_range(get_shard_range(shard_id));
}

void MergingStore::accept_damage(ShardId shard_id, Task on_done) {
  const DamageReport damage = get_damage();
  finish_repair(damage.ranges ? damage.ranges->intersect_range(get_shard_range(shard_id)) : std::vector<KeyRange>(),
                damage.addition_count, std::move(on_done));
}

void MergingStore::begin_replacement(ShardId shard_id, KeyRange range) {
  captures_.insert_or_assign(shard_id, MergeCapture(std::move(range)));
}

bool MergingStore::remove_replaced_records(ShardId shard_id, const KeyRange& range) {
  const auto capture = captures_.extract(shard_id);
  if (!capture || !capture.mapped().is_complete()) return false;
  remove_records(shard_id, range);
  // The tombstones of a partition that continues after `range` are kept, and damage may have restored dropped ones.
  if (range.end.size() > kStorePrefixBytes) {
    ByteReader reader(std::string_view(range.end).substr(sizeof(ShardId)));
    const StoreName store_name = read_store_name(reader);
    if (is_store_fenced(shard_id, store_name)) reclaim_store(shard_id, store_name);
  }
  for (const auto& [key, record] : capture.mapped().get_records()) {
    if (key < range.end && !is_store_fenced(shard_id, parse_record_key(key).value_or(RecordKey{}).store_name))
      merge_record(shard_id, key, record, summarize_record(record).coverage);
  }
  finish_import(shard_id, absl::OkStatus(), [](const absl::Status&) {});
  return true;
}

bool MergingStore::can_stage_stores(ShardId shard_id, const std::vector<StoreName>& store_names) {
  return std::ranges::none_of(store_names, [&](const StoreName& store_name) {
    return is_store_fenced(shard_id, store_name) || indexes_->has_indexes(shard_id, store_name);
  });
}

void MergingStore::rebuild_indexes(const std::vector<KeyRange>& repaired_ranges) {
  std::set<ShardId> shard_ids;
  for (const KeyRange& range : repaired_ranges) shard_ids.insert(static_cast<ShardId>(range.start.front()));
  for (const ShardId shard_id : shard_ids) indexes_->handle_repaired_shard(shard_id);
}

std::string MergingStore::read_index_state(ShardId shard_id, const ReadRequest& request) {
  ReadResultWriter writer;
  if (!resolve_lookups(shard_id, request).empty()) writer.append_row({}, /*starts_partition=*/true);
  return writer.finish_result({});
}

void MergingStore::merge_indexed_record(ShardId shard_id, const StoreName& store_name, RecordKind kind,
                                        std::string_view key, std::string_view record) {
  indexes_->add_record(shard_id, store_name, kind, key, record);
  const RecordSummary summary = summarize_record(record);
  merge_record(shard_id, key, record, summary.coverage);
  if (const auto capture = captures_.find(shard_id); capture != captures_.end())
    capture->second.add_record(key, record);
  index_record(
      shard_id, store_name, kind, key,
      !is_purged_store(store_name) ? kNeverPurged : get_purge_index_time(key, record, summary, purge_interval_micros_));
}

void MergingStore::index_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                                ClockMicros index_time) {
  if (kind == RecordKind::kPartitionTombstones) handle_partition_tombstones(shard_id, store_name, key);
  if (index_time == kNeverPurged) return;
  merge_record(shard_id, make_purge_index_key(index_time, key), {}, {});
  handle_purge_index_entry(shard_id, index_time);
}

}  // namespace tidemark::storage
