#include "storage/rows/snapshot_chunk.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/status_macros.h"
#include "model/record_filter.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {
namespace {

constexpr uint8_t kChunkFormat = 1;
constexpr size_t kShardOffset = 1;

}  // namespace

absl::StatusOr<SnapshotChunk> encode_chunk(RecordSource& source, ShardId shard_id, const std::string& cursor,
                                           size_t max_bytes) {
  SnapshotChunk chunk;
  append_fixed(chunk.data, kChunkFormat);
  append_fixed(chunk.data, shard_id);
  std::string covered_record;
  const auto append_record = [&](const ScannedRecord& scanned) {
    std::string_view record = scanned.record;
    if (scanned.covering_version != Version{}) {
      if (!cover_record(record, scanned.covering_version, covered_record)) return false;
      record = covered_record;
    }
    append_sized(chunk.data, scanned.key);
    append_sized(chunk.data, record);
    return is_valid_record(record);
  };
  TIDEMARK_ASSIGN_OR_RETURN(chunk.next_cursor,
                            scan_shard(source, shard_id, {.start = cursor}, max_bytes, append_record));
  chunk.is_past_system_stores =
      chunk.next_cursor.empty() ||
      chunk.next_cursor >= make_store_prefix(shard_id, {.table_id = kFirstUserTableId, .format = 0});
  append_fixed<uint64_t>(chunk.data, XXH3_64bits(chunk.data.data(), chunk.data.size()));
  return chunk;
}

absl::StatusOr<std::vector<ChunkRecord>> decode_chunk(ShardId shard_id, std::string_view chunk_data) {
  const auto make_error = [&](std::string_view problem) {
    return absl::DataLossError(
        fmt::format("shard {}: snapshot chunk of {} bytes {}", to_underlying(shard_id), chunk_data.size(), problem));
  };
  ByteReader frame(chunk_data);
  const std::string_view payload = frame.read_bytes(chunk_data.size() - sizeof(uint64_t));
  if (frame.read_fixed<uint64_t>() != XXH3_64bits(payload.data(), payload.size())) {
    return make_error("has a checksum mismatch");
  }
  ByteReader reader(payload);
  if (reader.read_fixed<uint8_t>() != kChunkFormat || reader.read_fixed<ShardId>() != shard_id || !reader.is_ok()) {
    return make_error("has an unknown format or belongs to another shard");
  }
  std::vector<ChunkRecord> records;
  while (!reader.is_at_end()) {
    const std::string_view key = reader.read_sized();
    const std::string_view record = reader.read_sized();
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (!parsed || static_cast<ShardId>(key.front()) != shard_id || parsed->store_name.table_id == 0 ||
        !is_supported_store_format(parsed->store_name.format) || record.empty() || !is_valid_record(record)) {
      return make_error("has a malformed record");
    }
    records.push_back({.key = key, .parsed_key = *parsed, .record = record});
  }
  return records;
}

absl::StatusOr<ChunkStores> list_chunk_stores(std::string_view chunk_data) {
  const auto shard_id = static_cast<ShardId>(chunk_data.size() > kShardOffset ? chunk_data[kShardOffset] : 0);
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, decode_chunk(shard_id, chunk_data));
  ChunkStores stores;
  for (const ChunkRecord& record : records) {
    const StoreName& store_name = record.parsed_key.store_name;
    if (const std::optional<StoreName> fenced_store = get_fenced_store(record.parsed_key)) {
      stores.fenced_stores.push_back(*fenced_store);
    } else if (!is_system_store(store_name) &&
               (stores.written_stores.empty() || stores.written_stores.back() != store_name)) {
      stores.written_stores.push_back(store_name);
    }
  }
  return stores;
}

}  // namespace tidemark::storage
