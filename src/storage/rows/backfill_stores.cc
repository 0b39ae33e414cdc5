#include "storage/rows/backfill_stores.h"

#include <algorithm>
#include <optional>

#include "base/status_macros.h"
#include "model/explicit_timestamp.h"

namespace tidemark::storage {
namespace {

std::optional<Cell> find_cell(std::string_view record, AttributeId attribute_id) {
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == attribute_id) return cell;
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<bool> is_in_unreleased_store(RecordEditor& editor, std::string_view key, ClockMicros horizon) {
  const std::string_view name = key.substr(sizeof(ShardId), kStoreNameBytes);
  if (ByteReader reader(name); read_store_name(reader).format != kBackfillStoreFormat) return false;
  std::string prefix;
  append_partition_prefix(prefix, static_cast<ShardId>(key.front()), kImportStore, kReleasePartitionKey);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record,
                            editor.get_record(make_record_key(prefix, RecordKind::kRow, name)));
  const std::optional<Cell> release = find_cell(record, kReleaseId);
  return !release || horizon < release->version.clock_micros + kBackfillReleaseDelay / std::chrono::microseconds(1);
}

absl::StatusOr<std::string> index_released_store(RecordEditor& editor, const RecordKey& key, ShardId shard_id,
                                                 std::string_view record, ClockMicros horizon, std::string_view cursor,
                                                 RecordBudget& budget) {
  const std::optional<Cell> trigger = find_cell(record, kReindexingId);
  if (key.partition_key != kReleasePartitionKey || !trigger || !is_purgeable_cell(*trigger, horizon))
    return std::string();
  ByteReader reader(key.clustering_key);
  KeyRange range = get_store_range(shard_id, read_store_name(reader));
  range.start = std::max(range.start, std::string(cursor));
  std::string next_cursor;
  TIDEMARK_RETURN_IF_ERROR(editor.get_source().scan_records(
      range, ScanDirection::kAscending, [&](std::string_view stored_key, std::string_view stored_record) {
        editor.index_record(stored_key, stored_record);
        budget.charge_record(stored_record);
        if (budget.is_exhausted()) next_cursor = get_next_key(stored_key);
        return next_cursor.empty();
      }));
  return next_cursor;
}

}  // namespace tidemark::storage
