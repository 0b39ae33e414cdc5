#include "storage/engine/engine_source.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "storage/engine/block_allocator.h"
#include "storage/engine/block_check_scope.h"
#include "storage/engine/engine.h"

namespace tidemark::storage {

EngineSource::EngineSource(Engine& engine, const rocksdb::Snapshot* snapshot)
    : EngineSource(engine.get_database(), engine.get_damage_registry(), snapshot) {}

EngineSource::EngineSource(rocksdb::DB& database, const DamageRegistry& registry, const rocksdb::Snapshot* snapshot,
                           uint64_t addition_count)
    : GuardedSource(registry.get_ranges(snapshot != nullptr ? snapshot->GetSequenceNumber() : UINT64_MAX)),
      database_(database),
      registry_(registry),
      addition_count_(addition_count) {
  options_.snapshot = snapshot;
}

void EngineSource::bypass_cache() { options_.fill_cache = has_oversized_blocks(); }

absl::Status EngineSource::check_read(const rocksdb::Status& status, std::string_view key) const {
  if (registry_.get_addition_count() != addition_count_) return make_damaged_range_error(key);
  if (status.ok() || status.IsNotFound()) return absl::OkStatus();
  if (status.IsIncomplete()) return absl::ResourceExhaustedError("too many removed keys");
  const std::string message =
      fmt::format("row store, shard {}: {}", static_cast<uint8_t>(key.front()), status.ToString());
  return status.IsCorruption() ? absl::DataLossError(message) : absl::UnavailableError(message);
}

absl::StatusOr<std::string_view> EngineSource::get_stored_record(std::string_view key) {
  value_.Reset();
  const BlockCheckScope block_check;
  const rocksdb::Status status = database_.Get(options_, database_.DefaultColumnFamily(), key, &value_);
  TIDEMARK_RETURN_IF_ERROR(check_read(status, key));
  return status.ok() ? value_.ToStringView() : std::string_view();
}

absl::Status EngineSource::scan_stored_records(const KeyRange& range, ScanDirection direction,
                                               RecordVisitor visit_record) {
  if (range.start >= range.end) return absl::OkStatus();
  const rocksdb::Slice start(range.start);
  const rocksdb::Slice end(range.end);
  rocksdb::ReadOptions options = options_;
  options.iterate_lower_bound = &start;
  options.iterate_upper_bound = &end;
  const BlockCheckScope block_check;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
  const bool is_ascending = direction == ScanDirection::kAscending;
  for (is_ascending ? iterator->Seek(start) : iterator->SeekToLast();
       iterator->Valid() && block_check.get_status().ok(); is_ascending ? iterator->Next() : iterator->Prev()) {
    if (!visit_record(iterator->key().ToStringView(), iterator->value().ToStringView())) break;
  }
  return check_read(block_check.get_status().ok() ? iterator->status() : block_check.get_status(), range.start);
}

}  // namespace tidemark::storage
