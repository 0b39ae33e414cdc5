#pragma once

#include <rocksdb/db.h>

#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Reads RocksDB. Corruption and read errors are DataLoss.
class EngineSource final : public RecordSource {
 public:
  // Reads the latest state if `snapshot` is null. `database` and `snapshot` must outlive the source.
  EngineSource(rocksdb::DB& database, const rocksdb::Snapshot* snapshot);

  // Makes a scan return ResourceExhausted instead of passing more than this many consecutive removed keys.
  void limit_skipped_keys(uint64_t max_key_count) { options_.max_skippable_internal_keys = max_key_count; }

  // Keeps bulk reads from evicting the block cache.
  void bypass_cache() { options_.fill_cache = false; }

  absl::StatusOr<std::string_view> get_record(std::string_view key) override;
  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override;

 private:
  rocksdb::DB& database_;
  rocksdb::ReadOptions options_;
  rocksdb::PinnableSlice value_;
};

}  // namespace tidemark::storage
