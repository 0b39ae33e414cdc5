#include "storage/rows/absent_cells.h"

#include <map>

#include "base/status_macros.h"
#include "storage/rows/cell_scan.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {
namespace {

std::string make_position(const Cell& cell) {
  std::string position;
  append_cell_position(position, cell);
  return position;
}

// Removes the `cells` that `row` holds or covers.
absl::Status remove_stored_cells(RecordSource& source, const StoredRow& row, std::vector<Cell>& cells) {
  std::vector<CellRange> ranges;
  for (const Cell& cell : cells) {
    ranges.push_back(make_value_range(cell.attribute_id));
    if (cell.is_element) ranges.push_back({make_position(cell), get_next_key(make_position(cell))});
  }
  normalize_cell_ranges(ranges);
  std::map<std::string, Version> versions;  // By position.
  TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, ranges, [&](const Cell& cell) {
    versions[make_position(cell)] = cell.version;
    return true;
  }));
  const Version row_version = std::max(row.covering_version, RecordReader(row.record).get_delete_version());
  std::erase_if(cells, [&](const Cell& cell) {
    const auto attribute = versions.find(make_position({.attribute_id = cell.attribute_id}));
    return cell.version <= row_version || versions.contains(make_position(cell)) ||
           (attribute != versions.end() && cell.version <= attribute->second);
  });
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> make_tombstone_chunk(ShardId shard_id, std::string_view chunk_data,
                                                 ClockMicros purge_horizon) {
  return edit_chunk_cells(shard_id, chunk_data, [&](const ChunkRecord& /*record*/, std::vector<Cell>& cells) {
    std::erase_if(cells, [&](const Cell& cell) {
      return !is_live_cell(cell, Version{}, purge_horizon) || cell.version.clock_micros > purge_horizon;
    });
    for (Cell& cell : cells) {
      cell.is_tombstone = true;
      cell.value = {};
      cell.expiry_micros = 0;
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<std::string> select_absent_cells(RecordSource& source, ShardId shard_id, std::string_view chunk_data) {
  CoveringTombstones tombstones(source);
  std::string_view partition_prefix;
  return edit_chunk_cells(
      shard_id, chunk_data, [&](const ChunkRecord& record, std::vector<Cell>& cells) -> absl::Status {
        const RecordKey& key = record.parsed_key;
        TIDEMARK_ASSIGN_OR_RETURN(const std::string_view fence,
                                  source.get_record(make_fence_key(shard_id, key.store_name)));
        if (!fence.empty()) {
          cells.clear();
          return absl::OkStatus();
        }
        if (std::exchange(partition_prefix, key.partition_prefix) != key.partition_prefix) {
          TIDEMARK_ASSIGN_OR_RETURN(
              const std::string_view tombstone_record,
              source.get_record(make_record_key(partition_prefix, RecordKind::kPartitionTombstones)));
          TIDEMARK_RETURN_IF_ERROR(tombstones.load_record(partition_prefix, tombstone_record));
        }
        Version covering_version = tombstones.get_partition_version();
        if (key.kind == RecordKind::kRow) {
          TIDEMARK_ASSIGN_OR_RETURN(covering_version, tombstones.find_covering_version(key.clustering_key));
        }
        TIDEMARK_ASSIGN_OR_RETURN(const std::string_view stored_record, source.get_record(record.key));
        return remove_stored_cells(source, {record.key, std::string(stored_record), covering_version}, cells);
      });
}

}  // namespace tidemark::storage
