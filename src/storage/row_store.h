#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/scheduler.h"
#include "format/format_gate.h"
#include "storage/indexes/index_options.h"
#include "storage/rows/split_policy.h"
#include "storage/salvage/salvage_options.h"
#include "storage/store_handle.h"

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace tidemark::storage {

struct RowStoreOptions {
  std::filesystem::path directory;

  // True creates an empty store, unless `directory` already holds one. False requires an existing store.
  bool creates_if_missing = false;

  // Bounds the write buffers, memtables and caches together, without allocator overhead. Memory is allocated on use.
  size_t memory_budget_bytes = size_t{512} << 20;

  size_t loop_count = 1;
  size_t worker_count = 16;  // The most threads of each loop that serve one tenant's reads from the disk.

  // A read of a user's table that has waited this long for a worker returns ResourceExhausted. This bounds the queue,
  // and the write buffers that it keeps alive, when reads arrive faster than the disk serves them. So does one that is
  // still within a large row after twice this time.
  Duration max_read_queue_delay = Duration::max();

  // Applied data is flushed at most about this long after a lazy wait_for_flush.
  Duration max_flush_delay = std::chrono::seconds(30);

  // Tombstones are purged in groups, at most this long after the purge horizon has passed them.
  ClockMicros purge_interval_micros = 10'000'000;

  std::optional<SplitLimits> split_limits;  // Absent: derived from the memory budget.

  SalvageOptions salvage;
  IndexOptions indexes;

  // Selects the encoding of new records and of those that compactions rewrite. Must outlive the store.
  const format::FormatGate* format_gate = &format::kOldestFormatGate;

  // Replaces the file system that RocksDB writes to. For fault injection.
  std::shared_ptr<rocksdb::FileSystem> file_system;

  // Optional. Called on a background thread before data that was applied earlier reaches the disk. May block.
  std::function<void()> before_flush;

  // Called once, on any thread, when the store has stopped: with Aborted if opening it again continues the repair of a
  // damaged file, and with Internal after a failed write or sync.
  std::function<void(const absl::Status&)> on_failure;
};

struct RowStoreStatistics {
  uint64_t disk_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t pending_compaction_bytes = 0;
  uint64_t purged_key_count = 0;     // Since the store was opened. Records and their entries in the purge index.
  uint64_t written_bytes = 0;        // Since the store was opened. Of all its files.
  uint64_t disk_read_count = 0;      // Since the store was opened. Blocks for which a read or scan may have waited.
  uint64_t read_failure_count = 0;   // Since the store was opened. I/O errors and checksum mismatches.
  uint64_t damaged_range_count = 0;  // That await repair.
};

// A node's rows: one RocksDB instance that all event loops share. Thread-safe. Closing it does not flush.
class RowStore {
 public:
  // Blocks on the disk. Damaged and missing table files become ranges for DamageRepair. Returns DataLoss if the store
  // cannot tell what it has lost.
  static absl::StatusOr<std::unique_ptr<RowStore>> open_store(RowStoreOptions options);

  // Destroy all handles first.
  virtual ~RowStore() = default;

  // Returns the handle of one loop; call it once for each. May be called on any thread. `post_task` is thread-safe and
  // runs its task on that loop; it and `scheduler` must remain usable until the handle is destroyed. Destroy the handle
  // on its loop or after the loop has stopped; the destructor waits for the handle's background work and drops pending
  // callbacks.
  virtual std::unique_ptr<StoreHandle> create_handle(Scheduler& scheduler, std::function<void(Task)> post_task) = 0;

  // Rewrites the table files that hold the shards from `first_id` to `last_id`, inclusive. Blocks; the store stays in
  // use.
  virtual absl::Status compact_shards(ShardId first_id, ShardId last_id) = 0;

  // From 0 while flushes and compactions keep up, to 1 when the store is about to refuse writes. The caller slows its
  // clients down accordingly. Zero on a full disk, which slower writes would not remedy. Does not block.
  [[nodiscard]] virtual double get_write_pressure() const = 0;

  [[nodiscard]] virtual RowStoreStatistics get_statistics() const = 0;
};

}  // namespace tidemark::storage
