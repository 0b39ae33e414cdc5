#include "storage/engine/engine_source.h"

#include <fmt/format.h>

#include "storage/engine/block_check_scope.h"

namespace tidemark::storage {
namespace {

absl::Status convert_read_status(const rocksdb::Status& status, std::string_view key) {
  if (status.ok()) return absl::OkStatus();
  if (status.IsIncomplete()) return absl::ResourceExhaustedError("too many removed keys");
  return absl::DataLossError(
      fmt::format("row store, shard {}: {}", static_cast<uint8_t>(key.front()), status.ToString()));
}

}  // namespace

EngineSource::EngineSource(rocksdb::DB& database, const rocksdb::Snapshot* snapshot) : database_(database) {
  options_.snapshot = snapshot;
}

absl::StatusOr<std::string_view> EngineSource::get_record(std::string_view key) {
  value_.Reset();
  const rocksdb::Status status = database_.Get(options_, database_.DefaultColumnFamily(), key, &value_);
  if (status.ok()) return value_.ToStringView();
  if (status.IsNotFound()) return std::string_view();
  return convert_read_status(status, key);
}

absl::Status EngineSource::scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) {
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
  return convert_read_status(block_check.get_status().ok() ? iterator->status() : block_check.get_status(),
                             range.start);
}

}  // namespace tidemark::storage
