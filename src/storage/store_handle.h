#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/replica_store.h"
#include "model/store_name.h"
#include "storage/damage_repair.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Selects the partitions of a shard whose live data is hashed. Cursors are those of DigestResult.
struct DigestRequest {
  std::string start_cursor;  // Empty: the start of the shard.
  std::string end_cursor;    // Exclusive. Empty: the end of the shard.

  // The digest stops after about this many stored bytes. To compare replicas, limit one of them, and pass its
  // next_cursor to the others as `end_cursor` without a limit.
  size_t max_bytes = SIZE_MAX;

  ClockMicros now_micros = 0;  // Expiry is evaluated at this time, which must not precede any purge horizon.
};

// Independent of tombstones, of purging and of fenced stores' data. Includes fences and descriptors, but not
// the acceptor stores, which legitimately differ between replicas.
struct DigestResult {
  uint64_t digest = 0;  // A sum modulo 2^64 over rows. The digests of ranges that meet between rows add up.
  uint64_t row_count = 0;
  std::string next_cursor;  // Empty if the selection is exhausted.

  bool operator==(const DigestResult&) const = default;
};

// The records of one shard at one instant. While it exists, the space of what is overwritten or removed later stays in
// use. It must not outlive the RowStore.
class PinnedShard {
 public:
  virtual ~PinnedShard() = default;

  // Returns the result of `read`. Thread-safe. Blocks on the disk.
  virtual absl::Status read_records(absl::FunctionRef<absl::Status(RecordSource&)> read) = 0;
};

// A ReplicaStore with the operations that the table lifecycle, backups and `verify` need. The contract of ReplicaStore
// applies. The callbacks of these methods never run inside the call.
class StoreHandle : public ReplicaStore {
 public:
  [[nodiscard]] virtual bool is_store_fenced(ShardId shard_id, const StoreName& store_name) = 0;

  // Lists the user stores that have any record in the shard, fenced or not, in ascending order. Costs one seek each.
  virtual void list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) = 0;

  // Removes all records of the store from the shard. Idempotent. Durable after the next wait_for_flush. The purge index
  // entries of a fenced store follow in the background.
  virtual void reclaim_store(ShardId shard_id, const StoreName& store_name) = 0;

  // Runs `on_done` once the store has done the work of the earlier reclaim_store calls.
  virtual void wait_for_reclamation(Task on_done) = 0;

  // Pins the shard's state as of this call.
  virtual void pin_shard(ShardId shard_id, Callback<std::unique_ptr<PinnedShard>> on_done) = 0;

  virtual void compute_digest(ShardId shard_id, DigestRequest request,
                              Callback<absl::StatusOr<DigestResult>> on_done) = 0;

  virtual DamageRepair& get_damage_repair() = 0;
};

struct ChunkStores {
  std::vector<StoreName> written_stores;  // The user stores that have records in the chunk.
  std::vector<StoreName> fenced_stores;   // The stores that the chunk fences.
  bool has_system_records = false;
  bool has_repeated_key = false;  // The chunk holds several pieces of one record.
  std::string first_key;
  std::string last_key;
};

// Inspects SnapshotChunk::data. Returns DataLoss if its checksum does not match. Does not validate the records.
absl::StatusOr<ChunkStores> list_chunk_stores(std::string_view chunk_data);

}  // namespace tidemark::storage
