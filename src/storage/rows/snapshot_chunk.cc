#include "storage/rows/snapshot_chunk.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/status_macros.h"
#include "storage/rows/purge_pass.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {
namespace {

constexpr uint8_t kChunkFormat = 1;
constexpr size_t kShardOffset = 1;
constexpr size_t kMaxReservedBytes = size_t{4} << 20;

// A record that is not split stays whole if a message has room for it.
constexpr size_t kMaxWholeRecordBytes = size_t{63} << 20;
// The first chunk ends before a larger record, because its message also carries the pending entries of a handover.
constexpr size_t kMaxFirstChunkRecordBytes = size_t{16} << 20;

absl::Status make_chunk_error(ShardId shard_id, std::string_view chunk_data, std::string_view problem) {
  return absl::DataLossError(
      fmt::format("shard {}: snapshot chunk of {} bytes {}", to_underlying(shard_id), chunk_data.size(), problem));
}

// Checks the frame of a chunk. `visit_record` takes a key and a record, and returns false if they are malformed.
template <typename Visitor>
absl::Status visit_chunk(ShardId shard_id, std::string_view chunk_data, Visitor visit_record) {
  ByteReader frame(chunk_data);
  const std::string_view payload = frame.read_bytes(chunk_data.size() - sizeof(uint64_t));
  if (frame.read_fixed<uint64_t>() != XXH3_64bits(payload.data(), payload.size())) {
    return make_chunk_error(shard_id, chunk_data, "has a checksum mismatch");
  }
  ByteReader reader(payload);
  if (reader.read_fixed<uint8_t>() != kChunkFormat || reader.read_fixed<ShardId>() != shard_id || !reader.is_ok()) {
    return make_chunk_error(shard_id, chunk_data, "has an unknown format or belongs to another shard");
  }
  while (!reader.is_at_end()) {
    const std::string_view key = reader.read_sized();
    const std::string_view record = reader.read_sized();
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (!parsed || static_cast<ShardId>(key.front()) != shard_id || parsed->store_name.table_id == 0 ||
        !is_supported_store_format(parsed->store_name.format) || record.empty() || is_split_record(record) ||
        !visit_record(ChunkRecord{.key = key, .parsed_key = *parsed, .record = record})) {
      return make_chunk_error(shard_id, chunk_data, "has a malformed record");
    }
  }
  return absl::OkStatus();
}

void append_chunk_header(std::string& chunk_data, ShardId shard_id) {
  append_fixed(chunk_data, kChunkFormat);
  append_fixed(chunk_data, shard_id);
}

void append_checksum(std::string& chunk_data) {
  append_fixed<uint64_t>(chunk_data, XXH3_64bits(chunk_data.data(), chunk_data.size()));
}

}  // namespace

std::string encode_records(ShardId shard_id, const std::vector<std::pair<std::string, std::string>>& records) {
  std::string chunk_data;
  append_chunk_header(chunk_data, shard_id);
  for (const auto& [key, record] : records) {
    append_sized(chunk_data, key);
    append_sized(chunk_data, record);
  }
  append_checksum(chunk_data);
  return chunk_data;
}

absl::StatusOr<SnapshotChunk> encode_chunk(RecordSource& source, ShardId shard_id, const ChunkRequest& request) {
  SnapshotChunk chunk;
  if (request.max_bytes <= kMaxReservedBytes) chunk.data.reserve(request.max_bytes + request.max_bytes / 8);
  append_chunk_header(chunk.data, shard_id);
  std::string covered_record;
  std::string deferred_cursor;
  const auto append_record = [&](const ScannedRecord& scanned) {
    std::string_view record = scanned.record;
    if (request.cursor.empty() && deferred_cursor.empty() && !scanned.is_later_piece &&
        record.size() > std::max(kMaxFirstChunkRecordBytes, request.max_bytes)) {
      deferred_cursor = encode_record_cursor({.key = scanned.key});
    }
    if (!deferred_cursor.empty()) return true;
    if (scanned.covering_version != Version{}) {
      if (!cover_record(record, scanned.covering_version, covered_record)) return false;
      record = covered_record;
    }
    append_sized(chunk.data, scanned.key);
    append_sized(chunk.data, record);
    return is_valid_record(record);
  };
  KeyRange cursors{.start = request.cursor, .end = request.end_cursor};
  if (request.ends_after_system_stores) {
    cursors.end = make_store_prefix(shard_id, {.table_id = kFirstUserTableId, .format = 0});
  }
  const ShardScanLimits limits{.max_bytes = request.max_bytes, .max_record_bytes = kMaxWholeRecordBytes};
  TIDEMARK_ASSIGN_OR_RETURN(chunk.next_cursor, scan_shard(source, shard_id, cursors, limits, append_record));
  if (!deferred_cursor.empty()) chunk.next_cursor = std::move(deferred_cursor);
  append_checksum(chunk.data);
  return chunk;
}

absl::StatusOr<std::vector<ChunkRecord>> decode_chunk(ShardId shard_id, std::string_view chunk_data) {
  std::vector<ChunkRecord> records;
  TIDEMARK_RETURN_IF_ERROR(visit_chunk(shard_id, chunk_data, [&records](const ChunkRecord& record) {
    records.push_back(record);
    return is_valid_record(record.record);
  }));
  return records;
}

IndexedRecords list_indexed_records(const std::vector<ChunkRecord>& records, ClockMicros purge_interval_micros) {
  IndexedRecords indexed_records;
  for (const auto& [key, parsed_key, record] : records) {
    const ClockMicros index_time = get_purge_index_time(key, record, summarize_record(record), purge_interval_micros);
    if (index_time == kNeverPurged && parsed_key.kind != RecordKind::kPartitionTombstones) continue;
    indexed_records.push_back({std::string(key), parsed_key.store_name, parsed_key.kind, index_time});
  }
  return indexed_records;
}

absl::StatusOr<ChunkStores> list_chunk_stores(std::string_view chunk_data) {
  const auto shard_id = static_cast<ShardId>(chunk_data.size() > kShardOffset ? chunk_data[kShardOffset] : 0);
  ChunkStores stores;
  std::string_view last_key;
  TIDEMARK_RETURN_IF_ERROR(visit_chunk(shard_id, chunk_data, [&](const ChunkRecord& record) {
    if (last_key.empty()) stores.first_key = record.key;
    stores.has_repeated_key |= std::exchange(last_key, record.key) == record.key;
    const StoreName& store_name = record.parsed_key.store_name;
    if (is_system_store(store_name)) {
      stores.has_system_records = true;
      if (const auto fenced_store = get_fenced_store(record.parsed_key)) stores.fenced_stores.push_back(*fenced_store);
    } else if (stores.written_stores.empty() || stores.written_stores.back() != store_name) {
      stores.written_stores.push_back(store_name);
    }
    return true;
  }));
  stores.last_key = last_key;
  return stores;
}

}  // namespace tidemark::storage
