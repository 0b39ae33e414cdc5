#include "serial/result_overlay.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "model/mutation.h"
#include "model/partition_tombstones.h"
#include "model/read_result.h"
#include "model/record_filter.h"

namespace tidemark::serial {
namespace {

struct PartitionRecords {
  std::string tombstones;
  std::string static_row;
  std::map<std::string, std::string, std::less<>> rows;  // By clustering key.
  std::set<std::string_view> live_keys;                  // Before the mutation.
  bool had_rows = false;                                 // Also true for a static-only row.
};

bool merge_into(std::string& target, std::string_view record) {
  const std::string previous = std::move(target);
  return merge_records(std::array<std::string_view, 2>{previous, record}, target);
}

// Returns the record of the live cells and row marker, which is empty for a dead row.
std::string select_live_cells(std::string_view record, const Version& covering_version, ClockMicros now_micros) {
  std::string output;
  RecordReader reader(record);
  RecordWriter writer(output, reader.get_format(), Version{}, record.size());
  for (Cell cell; reader.read_cell(cell);) {
    if (is_live_cell(cell, covering_version, now_micros)) writer.append_cell(cell);
  }
  writer.finish_record();
  return output;
}

std::optional<std::string> encode_live_rows(const ReadRequest& request, const PartitionRecords& records) {
  PartitionTombstones tombstones;
  if (!request.partition_key || !tombstones.load_record(records.tombstones)) return std::nullopt;
  const std::string static_cells =
      select_live_cells(records.static_row, tombstones.get_partition_version(), request.now_micros);
  ReadResultWriter writer;
  for (const auto& [key, record] : records.rows) {
    const Version covering_version = tombstones.find_covering_version(key);
    const std::string cells = select_live_cells(record, covering_version, request.now_micros);
    const bool is_deleted = std::max(covering_version, RecordReader(record).get_delete_version()) != Version{};
    // A cell that was not read may keep the row alive.
    if (cells.empty() && request.cell_ranges && records.live_keys.contains(key) && !is_deleted) return std::nullopt;
    if (!cells.empty())
      writer.append_row({*request.partition_key, static_cells, key, cells}, writer.get_row_count() == 0);
  }
  const bool may_be_static_only = writer.get_row_count() == 0 && request.returns_static_only_rows;
  if (may_be_static_only && static_cells.empty() && request.cell_ranges && records.had_rows) return std::nullopt;
  if (may_be_static_only && !static_cells.empty()) {
    writer.append_row({.partition_key = *request.partition_key, .static_cells = static_cells, .is_static_only = true},
                      true);
  }
  return writer.finish_result({});
}

}  // namespace

std::optional<std::string> overlay_mutation(const ReadRequest& request, std::string_view rows,
                                            std::string_view mutation) {
  if (!request.list_ranges.empty()) return std::nullopt;  // The mutation may shift the indexes.
  if (request.reads_newest_prefix) return std::nullopt;   // It may delete the newest cell.
  const bool names_rows = !request.ranges.empty() && std::ranges::all_of(request.ranges, is_row_range);
  PartitionRecords records;
  if (names_rows) {
    for (const ClusteringRange& range : request.ranges) records.rows[range.start];
  }
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    records.static_row = row.static_cells;
    records.had_rows = true;
    if (row.is_static_only) continue;
    records.live_keys.insert(row.clustering_key);
    records.rows[std::string(row.clustering_key)] = row.cells;
  }

  bool is_exact = reader.is_ok();
  const auto merge_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    if (kind == RecordKind::kStaticRow) {
      if (request.reads_static_cells) is_exact &= merge_into(records.static_row, record);
    } else if (!names_rows) {
      is_exact = false;
    } else if (kind == RecordKind::kPartitionTombstones) {
      is_exact &= merge_into(records.tombstones, record);
    } else if (const auto row = records.rows.find(clustering_key); row != records.rows.end()) {
      is_exact &= merge_into(row->second, record);
    }
  };
  if (!expand_mutation(mutation, merge_record) || !is_exact) return std::nullopt;
  return encode_live_rows(request, records);
}

}  // namespace tidemark::serial
