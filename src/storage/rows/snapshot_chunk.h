#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "base/replica_store.h"
#include "model/record_filter.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Implements ReplicaStore::export_chunk. Each row carries the partition or range tombstone that covers it, so a chunk
// never reveals deleted data, whichever other chunks the receiver has merged or purged.
absl::StatusOr<SnapshotChunk> encode_chunk(RecordSource& source, ShardId shard_id, const ChunkRequest& request);

// Returns a chunk of `records`, which are pairs of a key and a nonempty record that is not split.
std::string encode_records(ShardId shard_id, const std::vector<std::pair<std::string, std::string>>& records);

// The views point into the chunk.
struct ChunkRecord {
  std::string_view key;
  RecordKey parsed_key;
  std::string_view record;
};

// Returns the validated records of a chunk of `shard_id`; fences precede the records that they could apply to. Returns
// DataLoss if the checksum does not match, a record is malformed or the chunk is of another shard.
absl::StatusOr<std::vector<ChunkRecord>> decode_chunk(ShardId shard_id, std::string_view chunk_data);

// A record that needs an entry in the purge index or in the tombstone filter.
struct IndexedRecord {
  std::string key;
  StoreName store_name;
  RecordKind kind = RecordKind::kRow;
  ClockMicros index_time = kNeverPurged;
};
using IndexedRecords = std::vector<IndexedRecord>;

// `records` are of user stores.
IndexedRecords list_indexed_records(const std::vector<ChunkRecord>& records, ClockMicros purge_interval_micros);

}  // namespace tidemark::storage
