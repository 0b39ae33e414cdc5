#pragma once

#include <rocksdb/db.h>

#include "storage/engine/damage_registry.h"
#include "storage/rows/guarded_source.h"

namespace tidemark::storage {

class Engine;

// Reads RocksDB. A checksum mismatch is DataLoss, and an I/O error is Unavailable. After either, the engine examines
// the table file.
class EngineSource final : public GuardedSource {
 public:
  // Reads the latest state if `snapshot` is null. The arguments must outlive the source.
  EngineSource(Engine& engine, const rocksdb::Snapshot* snapshot);
  EngineSource(rocksdb::DB& database, const DamageRegistry& registry, const rocksdb::Snapshot* snapshot)
      : EngineSource(database, registry, snapshot, registry.get_addition_count()) {}

  // Makes a scan return ResourceExhausted instead of passing more than this many consecutive removed keys.
  void limit_skipped_keys(uint64_t max_key_count) { options_.max_skippable_internal_keys = max_key_count; }

  // Keeps bulk reads from evicting the block cache, except while has_oversized_blocks.
  void bypass_cache();

 private:
  EngineSource(rocksdb::DB& database, const DamageRegistry& registry, const rocksdb::Snapshot* snapshot,
               uint64_t addition_count);

  absl::StatusOr<std::string_view> get_stored_record(std::string_view key) override;
  absl::Status scan_stored_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override;

  // Also fails if further damage has been registered, whose lost blocks RocksDB now reads as empty.
  [[nodiscard]] absl::Status check_read(const rocksdb::Status& status, std::string_view key) const;

  rocksdb::DB& database_;
  const DamageRegistry& registry_;
  const uint64_t addition_count_;
  rocksdb::ReadOptions options_;
  rocksdb::PinnableSlice value_;
};

}  // namespace tidemark::storage
