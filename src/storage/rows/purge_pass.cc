#include "storage/rows/purge_pass.h"

#include <algorithm>

#include "base/status_macros.h"
#include "model/partition_tombstones.h"

namespace tidemark::storage {
namespace {

// A larger record counts as several, which bounds the memory of a step.
constexpr size_t kBytesPerRecordCount = 4096;

// Returns the keys under the tombstones, ordered by start.
std::vector<KeyRange> list_covered_ranges(std::string_view partition_prefix, const PartitionTombstones& tombstones) {
  if (tombstones.get_partition_version() != Version{}) {
    return {{.start = make_record_key(partition_prefix, RecordKind::kStaticRow),
             .end = get_partition_end(partition_prefix)}};
  }
  std::vector<KeyRange> ranges;
  for (const RangeTombstone& range : tombstones.get_ranges()) {
    ranges.push_back(get_row_range(partition_prefix, range.start, range.end));
  }
  std::sort(ranges.begin(), ranges.end(),
            [](const KeyRange& left, const KeyRange& right) { return left.start < right.start; });
  return ranges;
}

}  // namespace

PurgePass::PurgePass(ShardId shard_id, ClockMicros start_time, ClockMicros horizon, ClockMicros interval_micros)
    : horizon_(horizon), interval_micros_(interval_micros), index_range_(get_purge_index_range(shard_id, start_time)) {}

absl::StatusOr<std::vector<RecordReplacement>> PurgePass::run_step(RecordSource& source, size_t max_record_count) {
  std::vector<std::string> index_keys;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(index_range_, ScanDirection::kAscending, [&](std::string_view index_key, std::string_view) {
        if (const ClockMicros index_time = read_index_time(index_key); index_time > horizon_) {
          next_index_time_ = std::min(next_index_time_, index_time);
          return false;
        }
        index_keys.emplace_back(index_key);
        return index_keys.size() < max_record_count;
      }));
  is_finished_ = index_keys.empty();
  if (is_finished_ || index_keys.front() != index_range_.start) row_cursor_.clear();  // Its entry was removed.
  remaining_record_count_ = max_record_count;
  swept_partitions_.clear();
  for (const std::string& index_key : index_keys) {
    TIDEMARK_RETURN_IF_ERROR(purge_index_entry(source, index_key));
    if (remaining_record_count_ == 0) break;
  }
  return std::exchange(replacements_, {});
}

absl::Status PurgePass::purge_index_entry(RecordSource& source, const std::string& index_key) {
  const std::string_view key = read_indexed_key(index_key);
  const std::optional<RecordKey> parsed = parse_record_key(key);
  if (!parsed) return make_malformed_record_error(index_key);
  // The reads of a step do not see its changes, so a step must not return to a partition that it has swept.
  if (swept_partitions_.contains(std::string(parsed->partition_prefix))) {
    remaining_record_count_ = 0;
    return absl::OkStatus();
  }
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, source.get_record(key));
  if (parsed->kind == RecordKind::kPartitionTombstones) {
    swept_partitions_.emplace(parsed->partition_prefix);
    TIDEMARK_RETURN_IF_ERROR(purge_covered_rows(source, parsed->partition_prefix, record));
    if (!row_cursor_.empty()) {
      index_range_.start = index_key;
      return absl::OkStatus();
    }
  }
  TIDEMARK_RETURN_IF_ERROR(purge_row(key, record, Version{}));
  replacements_.push_back({.key = index_key});
  index_range_.start = get_next_key(index_key);
  return absl::OkStatus();
}

absl::Status PurgePass::purge_covered_rows(RecordSource& source, std::string_view partition_prefix,
                                           std::string_view tombstone_record) {
  PartitionTombstones tombstones;
  if (!tombstones.load_record(tombstone_record)) return make_malformed_record_error(partition_prefix);
  absl::Status status;
  const auto visit_row = [&](std::string_view key, std::string_view record) {
    if (remaining_record_count_ == 0) {
      row_cursor_ = key;
      return false;
    }
    const bool is_static_row = static_cast<RecordKind>(key[partition_prefix.size()]) == RecordKind::kStaticRow;
    const Version version = is_static_row ? tombstones.get_partition_version()
                                          : tombstones.find_covering_version(key.substr(partition_prefix.size() + 1));
    // A tombstone above the horizon also removes data up to the horizon: in a queue it is renewed before it is purged.
    status = purge_row(key, record, std::min(version, Version{horizon_, UINT32_MAX, UINT64_MAX}));
    return status.ok();
  };
  std::string cursor = std::exchange(row_cursor_, {});
  for (KeyRange& range : list_covered_ranges(partition_prefix, tombstones)) {
    range.start = std::max(range.start, cursor);
    cursor = std::max(cursor, range.end);
    TIDEMARK_RETURN_IF_ERROR(source.scan_records(range, ScanDirection::kAscending, visit_row));
    if (!status.ok() || !row_cursor_.empty()) break;
  }
  return status;
}

absl::Status PurgePass::purge_row(std::string_view key, std::string_view record, const Version& covering_version) {
  remaining_record_count_ -= std::min(remaining_record_count_, 1 + record.size() / kBytesPerRecordCount);
  std::string covered;
  std::string purged;
  if (!cover_record(record, covering_version, covered) || !purge_record(covered, horizon_, purged)) {
    return make_malformed_record_error(key);
  }
  if (const ClockMicros index_time = get_purge_index_time(purged, interval_micros_); index_time != kNeverPurged) {
    replacements_.push_back({.key = make_purge_index_key(index_time, key), .record = ""});
    next_index_time_ = std::min(next_index_time_, index_time);
  }
  if (purged != record) {
    replacements_.push_back(
        {.key = std::string(key), .record = purged.empty() ? std::nullopt : std::optional(std::move(purged))});
  }
  return absl::OkStatus();
}

}  // namespace tidemark::storage
