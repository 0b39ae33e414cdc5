#pragma once

#include <absl/container/flat_hash_map.h>
#include <rocksdb/db.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "storage/engine/engine_file_system.h"
#include "storage/engine/flush_marks.h"
#include "storage/engine/import_partitioner.h"
#include "storage/engine/large_read_scope.h"
#include "storage/engine/level0_compactor.h"
#include "storage/engine/memory_budget.h"
#include "storage/engine/salvage_thread.h"
#include "storage/engine/stored_versions.h"
#include "storage/engine/write_pressure.h"
#include "storage/row_store.h"

namespace tidemark::storage {

// RocksDB's count of written keys. A crash keeps a prefix of the write batches.
using Sequence = uint64_t;

// The node's RocksDB instance, without a write-ahead log. Thread-safe.
class Engine {
 public:
  // Reads what start-up needs. It is called again after a read of a table file has failed.
  using BootReader = absl::FunctionRef<absl::Status(Engine&)>;

  // Salvages the damaged table files that it meets. Returns DataLoss if flushed data is absent, or if both copies of
  // the MANIFEST or of a checkpoint are damaged.
  static absl::StatusOr<std::unique_ptr<Engine>> open_engine(const RowStoreOptions& options,
                                                             BootReader read_boot_state);

  explicit Engine(RowStoreOptions options);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine();

  [[nodiscard]] rocksdb::DB& get_database() const { return *database_; }
  [[nodiscard]] const RowStoreOptions& get_options() const { return options_; }
  [[nodiscard]] const MemoryBudget& get_budget() const { return budget_; }

  // The flushed checkpoints.
  [[nodiscard]] Checkpoints get_checkpoints() const { return flush_marks_.get_tracker()->get_checkpoints(); }

  [[nodiscard]] const DamageRegistry& get_damage_registry() const { return damage_registry_; }
  [[nodiscard]] uint64_t get_read_failure_count() const { return salvage_thread_.get_read_failure_count(); }

  [[nodiscard]] const EngineFileSystem& get_file_system() const { return *file_system_; }

  [[nodiscard]] const StoredVersions& get_stored_versions() const { return *stored_versions_; }

  // Voids the repairs in progress.
  void restart_repairs() { damage_registry_.add_ranges({}); }

  // Ends the damage of `ranges`, whose repair is flushed, unless `addition_count` is outdated. Does not block.
  void mark_repaired(const std::vector<KeyRange>& ranges, uint64_t addition_count);

  [[nodiscard]] LargeReadPermits& get_large_read_permits() { return large_read_permits_; }
  [[nodiscard]] WritePressure& get_write_pressure() { return write_pressure_; }

  // Writes `batch` atomically, waiting while RocksDB stalls. Returns false if `is_cancelled` became true first, or if
  // the engine has failed.
  [[nodiscard]] bool write_batch(rocksdb::WriteBatch& batch, const std::atomic<bool>& is_cancelled);

  // Returns an unused path for a table file that ingest_file may adopt. Opening the engine removes such files.
  [[nodiscard]] std::string allocate_staging_path();

  // Converts the status of writing or ingesting such a file. Fails the engine after an I/O error other than a full
  // disk.
  absl::Status check_staging_status(const rocksdb::Status& status);

  // Durably adds the synced table file at `path`, as if its records were written now. Blocks, as do other writes.
  absl::Status ingest_file(const std::string& path);

  // Counts the staged files that are about to be ingested.
  [[nodiscard]] std::atomic<int>& get_admitted_file_count() { return admitted_file_count_; }

  [[nodiscard]] std::atomic<int>& get_pinned_shard_count() { return pinned_shard_count_; }

  [[nodiscard]] ImportPartitionerFactory& get_import_partitioner() const { return *import_partitioner_; }

  // Ends the waits for disk space, and stops reporting failures.
  void begin_closing();

  // Starts a flush after `delay`, unless `sequence` is durable by then. Does not block.
  void request_flush(Sequence sequence, Duration delay);

  // Rewrites every table file that overlaps the keys from `start` to `end`. Blocks.
  absl::Status compact_range(rocksdb::Slice start, rocksdb::Slice end);

  [[nodiscard]] Sequence get_durable_sequence() const { return durable_sequence_; }

  // `on_flush` runs on a background thread whenever the durable sequence has advanced, until remove_flush_listener.
  void add_flush_listener(const void* owner, std::function<void()> on_flush);
  void remove_flush_listener(const void* owner);

  void count_purged_key() { ++purged_key_count_; }
  [[nodiscard]] uint64_t get_purged_key_count() const { return purged_key_count_; }

  // Stops all later writes and flush notifications, and passes `status` to RowStoreOptions::on_failure.
  void fail_engine(const absl::Status& status);

  // A stall of RocksDB does not count: it shows as a backlog of sealed buffers if it lasts.
  [[nodiscard]] bool refuses_writes() const { return has_failed_ || file_system_->is_disk_full(); }

 private:
  class Listener;

  rocksdb::Options make_options();
  absl::Status open_database();
  absl::Status load_checkpoints();
  absl::Status remove_staged_files();
  absl::Status start_background_work();
  void advance_durable_sequence(Sequence sequence);
  void update_pressure(rocksdb::DB& database);
  void request_level0_update();

  const RowStoreOptions options_;
  const MemoryBudget budget_;
  const std::shared_ptr<EngineFileSystem> file_system_;
  const std::unique_ptr<rocksdb::Env> environment_;
  FlushMarks flush_marks_{*environment_, options_.directory};
  DamageRegistry damage_registry_{get_posix_file_system(), options_.directory};
  TableSalvager salvager_{options_.salvage, *file_system_, damage_registry_};
  SalvageThread salvage_thread_{salvager_, damage_registry_};
  const std::shared_ptr<StoredVersions> stored_versions_ = std::make_shared<StoredVersions>();
  const std::shared_ptr<ImportPartitionerFactory> import_partitioner_ = std::make_shared<ImportPartitionerFactory>();

  std::atomic<uint64_t> staged_file_count_ = 0;
  std::atomic<int> admitted_file_count_ = 0;
  std::atomic<int> pinned_shard_count_ = 0;
  std::atomic<Sequence> durable_sequence_ = 0;
  std::atomic<uint64_t> purged_key_count_ = 0;
  std::atomic<bool> is_flushing_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_closing_ = false;

  LargeReadPermits large_read_permits_{.free_count = budget_.large_read_count};
  WritePressure write_pressure_;
  Mutex pressure_mutex_;
  WritePressure::Contribution database_pressure_ ABSL_GUARDED_BY(pressure_mutex_){write_pressure_};

  Mutex listener_mutex_;
  absl::flat_hash_map<const void*, std::function<void()>> flush_listeners_ ABSL_GUARDED_BY(listener_mutex_);

  Level0Compactor level0_compactor_;
  WorkerPool level0_thread_{"store-level0", 1};
  WorkerPool flush_thread_{"store-flush", 1};
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace tidemark::storage
