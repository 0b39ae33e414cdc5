#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <vector>

namespace tidemark::storage {

// Carries out plan_level0.
class Level0Compactor {
 public:
  // RocksDB's trigger while it must not compact level 0. It applies only if the merges fall behind.
  static constexpr int kSuspendedFileCount = 12;

  // Thread-safe.
  void record_flush(bool is_memtable_full) { was_memtable_full_ = is_memtable_full; }

  // Thread-safe. Makes the next update set the trigger even if it is unchanged, on which RocksDB computes the levels'
  // scores again and schedules their compactions.
  void request_scheduling() { trigger_file_count_ = 0; }

  // Blocks. Call on one thread after each flush, ingestion and compaction. The memtables hold no key at or below
  // `durable_sequence`. `input_paths` receives the files of a merge.
  rocksdb::Status update_level0(rocksdb::DB& database, uint64_t durable_sequence,
                                std::vector<std::string>& input_paths);

 private:
  std::atomic<size_t> trigger_file_count_ = kSuspendedFileCount;
  std::atomic<bool> was_memtable_full_ = false;
};

}  // namespace tidemark::storage
