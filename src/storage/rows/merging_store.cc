#include "storage/rows/merging_store.h"

#include "base/check.h"
#include "base/status_macros.h"
#include "model/mutation.h"
#include "storage/rows/purge_index.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {

ApplyResult MergingStore::apply_mutation(ShardId shard_id, std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  TIDEMARK_CHECK(header.store_name.table_id != 0, "shard {}: mutation of {} bytes has a malformed header",
                 to_underlying(shard_id), mutation.size());
  if (is_store_fenced(shard_id, header.store_name)) return ApplyResult::kFenced;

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
      },
      format_gate_.get_store_format());
  TIDEMARK_CHECK(is_well_formed, "shard {}, store {}: mutation of {} bytes is malformed", to_underlying(shard_id),
                 format_store_name(header.store_name), mutation.size());
  if (const std::optional<StoreName> fenced_store = get_fenced_store(header)) handle_fence(shard_id, *fenced_store);
  return ApplyResult::kApplied;
}

bool MergingStore::is_fenced(ShardId shard_id, std::string_view mutation) {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  return header && is_store_fenced(shard_id, header->store_name);
}

absl::Status MergingStore::merge_chunk(ShardId shard_id, std::string_view chunk_data) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, decode_chunk(shard_id, chunk_data));
  for (const auto& [key, parsed_key, record] : records) {
    if (is_store_fenced(shard_id, parsed_key.store_name)) continue;
    merge_indexed_record(shard_id, parsed_key.store_name, parsed_key.kind, key, record);
    if (const std::optional<StoreName> fenced_store = get_fenced_store(parsed_key))
      handle_fence(shard_id, *fenced_store);
  }
  return absl::OkStatus();
}

void MergingStore::merge_indexed_record(ShardId shard_id, const StoreName& store_name, RecordKind kind,
                                        std::string_view key, std::string_view record) {
  merge_record(shard_id, key, record);
  if (kind == RecordKind::kPartitionTombstones) handle_partition_tombstones(shard_id, store_name, key);
  if (!is_purged_store(store_name)) return;
  const ClockMicros index_time = get_purge_index_time(record, purge_interval_micros_);
  if (index_time == kNeverPurged) return;
  merge_record(shard_id, make_purge_index_key(index_time, key), {});
  handle_purge_index_entry(shard_id, index_time);
}

}  // namespace tidemark::storage
