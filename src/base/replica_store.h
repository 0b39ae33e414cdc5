#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/scheduler.h"

namespace tidemark {

enum class ApplyResult : uint8_t { kApplied, kFenced };

enum class FlushUrgency : uint8_t {
  kLazy,       // Waits for the store's next flush, which its own size and age limits trigger.
  kImmediate,  // Starts a flush.
};

struct ChunkRequest {
  std::string cursor;  // Empty for the first chunk.
  size_t max_bytes = SIZE_MAX;
  bool ends_after_system_stores = false;
  std::string end_cursor;       // Exclusive. Empty: no bound.
  bool permits_damage = false;  // Exports what remains of damaged ranges, which may include deleted rows.
};

struct SnapshotChunk {
  std::string data;
  std::string next_cursor;  // Empty after the last chunk. Otherwise bytewise above the request's cursor.
};

// Names a series of staged chunks. The caller chooses it, uniquely on its loop.
using ImportId = uint64_t;

// One event loop's handle on the node's data. Mutations, read requests and read results are opaque here; `model`
// defines them. Only the loop that owns a shard passes its id. No method blocks on the disk, and callbacks run on that
// loop. Applied data is volatile until a flush; after a crash, any subset of the unflushed mutations remains.
class ReplicaStore {
 public:
  virtual ~ReplicaStore() = default;

  // Merges `mutation` atomically; every later read sees it. Commutative and idempotent. Returns kFenced, having
  // changed nothing, if the mutation's store has a drop fence in this shard. Also returns kFenced if a revision
  // guard is below a floor; that mutation is merged all the same, because a replica without the floor merges it too.
  virtual ApplyResult apply_mutation(ShardId shard_id, std::string_view mutation) = 0;

  // Whether apply_mutation would return kFenced.
  [[nodiscard]] virtual bool is_fenced(ShardId shard_id, std::string_view mutation) = 0;

  // Reads one consistent view. May call `on_done` inside the call; copies `request` otherwise. Returns
  // FailedPrecondition if the store is fenced or a revision guard is stale, InvalidArgument for a malformed request
  // and another error for data that is unreadable or awaits repair. The store starts that repair itself.
  virtual void read_rows(ShardId shard_id, std::string_view request, Callback<absl::StatusOr<std::string>> on_done) = 0;

  // Exports about `max_bytes` of the shard's records, tombstones and fences from the request's cursor. A chunk
  // reflects at least the mutations applied before its call.
  virtual void export_chunk(ShardId shard_id, ChunkRequest request,
                            Callback<absl::StatusOr<SnapshotChunk>> on_done) = 0;

  // Merges the `data` of another replica's chunk into the shard.
  virtual void import_chunk(ShardId shard_id, std::string data, Callback<absl::Status> on_done) = 0;

  // A much faster import_chunk for consecutive chunks, which need not be merged before commit_chunks. For a shard that
  // does not purge, and that is imported again after a crash: the crash may leave records without their index entries.
  // An import has one call in progress at a time. After an error, the caller calls discard_chunks.
  virtual void stage_chunk(ShardId shard_id, ImportId import_id, std::string data, Callback<absl::Status> on_done) = 0;

  // Merges the staged chunks; the id can then be used again. Returns Aborted if a store that they hold has been fenced
  // meanwhile. May call `on_done` inside the call.
  virtual void commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) = 0;

  // Drops the staged chunks, if there are any.
  virtual void discard_chunks(ImportId import_id) = 0;

  // Removes everything that the shard holds: records, fences, system stores, checkpoint and purge horizon. Durable
  // after the next wait_for_flush.
  virtual void clear_shard(ShardId shard_id) = 0;

  // Replaces the shard's replication checkpoint. It survives a crash only if all mutations applied to the shard and all
  // imports completed before this call do.
  virtual void put_checkpoint(ShardId shard_id, std::string_view checkpoint) = 0;

  // Returns the checkpoint that was found at start-up, or an empty string.
  [[nodiscard]] virtual std::string get_checkpoint(ShardId shard_id) = 0;

  // Calls `on_flushed`, never inside the call, once everything that this loop stored before the call is durable.
  virtual void wait_for_flush(FlushUrgency urgency, Task on_flushed) = 0;

  // No mutation with a version at or below `horizon` will be applied to the shard again, so tombstones up to it may be
  // purged together with the data that they cover.
  virtual void set_purge_horizon(ShardId shard_id, ClockMicros horizon) = 0;

  // True while damage may have removed drop fences or revision floors of the shard; the caller then acknowledges no
  // write.
  [[nodiscard]] virtual bool may_lack_fences(ShardId shard_id) const = 0;

  // Whether a key range of the shard awaits repair.
  [[nodiscard]] virtual bool is_shard_damaged(ShardId shard_id) const = 0;

  // Durably treats what remains of the shard's damaged ranges as intact, unless further damage is found meanwhile.
  virtual void accept_damage(ShardId shard_id, Task on_done) = 0;

  // True while flushes or compactions are too far behind or the disk is full; the caller then refuses new writes.
  [[nodiscard]] virtual bool is_overloaded() const = 0;

  // True from shortly before is_overloaded; the caller then accepts only a little of each table's writes.
  [[nodiscard]] virtual bool is_backlogged() const = 0;

  // True from well before is_overloaded; the caller then slows down the work that no client waits for.
  [[nodiscard]] virtual bool is_congested() const = 0;
};

}  // namespace tidemark
