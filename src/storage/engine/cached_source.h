#pragma once

#include <string>

#include "model/read_request.h"
#include "storage/engine/engine_file_system.h"
#include "storage/engine/row_cache.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Returns whether `request` selects one row by its primary key.
inline bool is_point_read(const ReadRequest& request) {
  return request.partition_key && request.ranges.size() == 1 && is_row_range(request.ranges.front());
}

// Returns the result of `request` if a record in `cache` decides it, without the sources of a read_page.
std::optional<std::string> read_cached_row(RowCache& cache, ShardId shard_id, const ReadRequest& request);

// Serves one point read from a RowCache, or from `base` while filling the cache.
class CachedSource final : public RecordSource {
 public:
  // `base` is the loop's current state, read within `scope`. The arguments must outlive the source.
  CachedSource(RecordSource& base, const NonblockingReadScope& scope, RowCache& cache, ShardId shard_id,
               const ReadRequest& request, bool may_have_tombstones);

  absl::StatusOr<std::string_view> get_record(std::string_view key) override;

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    return base_.scan_records(range, direction, visit_record);
  }

 private:
  RecordSource& base_;
  const NonblockingReadScope& scope_;
  RowCache& cache_;
  std::string row_key_;
  size_t kind_offset_ = 0;
  std::optional<std::string_view> cached_record_;
  bool lacks_tombstones_;  // The partition is known to have no tombstone record.
};

}  // namespace tidemark::storage
