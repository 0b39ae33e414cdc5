#include "storage/engine/cached_source.h"

#include "model/read_result.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/live_cells.h"

namespace tidemark::storage {

namespace {

// A cached record has no fragments.
class FailingSource final : public RecordSource {
 public:
  absl::StatusOr<std::string_view> get_record(std::string_view /*key*/) override { return absl::CancelledError(); }
  absl::Status scan_records(const KeyRange& /*range*/, ScanDirection /*direction*/,
                            RecordVisitor /*visit_record*/) override {
    return absl::CancelledError();
  }
};

// Replaces `key` with that of the row that the point read `request` selects.
void assign_row_key(std::string& key, ShardId shard_id, const ReadRequest& request) {
  const std::string_view partition_key = *request.partition_key;  // NOLINT(bugprone-unchecked-optional-access)
  const std::string_view clustering_key = request.ranges.front().start;
  key.clear();
  key.reserve(kTokenPrefixBytes + kMaxVarintBytes + partition_key.size() + clustering_key.size());
  append_partition_prefix(key, shard_id, request.store_name, partition_key);
  key.push_back(static_cast<char>(RecordKind::kRow));
  key.append(clustering_key);
}

}  // namespace

std::optional<std::string> read_cached_row(RowCache& cache, ShardId shard_id, const ReadRequest& request) {
  if (!is_point_read(request) || request.reads_static_cells || !request.resume_position.empty()) return std::nullopt;
  thread_local std::string key;
  assign_row_key(key, shard_id, request);
  const std::optional<std::string_view> record = cache.find_record(key);
  if (!record) return std::nullopt;
  ReadResultWriter writer;
  if (record->empty()) return writer.finish_result({});
  FailingSource source;
  std::string buffer;
  const size_t max_cost_bytes = request.row_cost_limit == 0 ? kMaxRowCostBytes : request.row_cost_limit;
  const absl::StatusOr<LiveCells> cells = read_live_cells(source, {key, *record}, request, max_cost_bytes, buffer);
  if (!cells.ok()) return std::nullopt;
  if (cells->is_live) {
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    writer.append_row({*request.partition_key, {}, request.ranges.front().start, cells->record}, true);
  }
  return writer.finish_result({});
}

CachedSource::CachedSource(RecordSource& base, const NonblockingReadScope& scope, RowCache& cache, ShardId shard_id,
                           const ReadRequest& request, bool may_have_tombstones)
    : base_(base), scope_(scope), cache_(cache), lacks_tombstones_(!may_have_tombstones) {
  assign_row_key(row_key_, shard_id, request);
  kind_offset_ = row_key_.size() - request.ranges.front().start.size() - 1;
  cached_record_ = cache_.find_record(row_key_);
  lacks_tombstones_ |= cached_record_.has_value();
}

absl::StatusOr<std::string_view> CachedSource::get_record(std::string_view key) {
  if (is_fragment_key(key)) return base_.get_record(key);
  const auto kind = static_cast<RecordKind>(key[kind_offset_]);
  if (lacks_tombstones_ && kind == RecordKind::kPartitionTombstones) return std::string_view();
  if (cached_record_ && kind == RecordKind::kRow) return *cached_record_;
  absl::StatusOr<std::string_view> record = base_.get_record(key);
  if (!record.ok() || scope_.has_refused_read()) return record;
  if (kind == RecordKind::kPartitionTombstones) lacks_tombstones_ = record->empty();
  // A copy of a split record could keep an element after the purge of its tombstone, which is a fragment.
  if (kind == RecordKind::kRow && lacks_tombstones_ && !is_split_record(*record))
    cache_.insert_record(row_key_, *record);
  return record;
}

}  // namespace tidemark::storage
