#include "backup/clustering_scales.h"

#include <set>

#include "base/status_macros.h"
#include "model/record_filter.h"
#include "storage/rows/record_pieces.h"

namespace tidemark::backup {

absl::StatusOr<RowScales> read_newest_scales(storage::RecordSource& source, ShardId shard_id,
                                             const storage::KeyRange& cursors, const storage::ShardScanLimits& limits,
                                             ClockMicros now_micros) {
  RowScales row_scales;
  std::map<std::string, Version> newest_versions;
  const auto visit_record = [&](const storage::ScannedRecord& scanned) {
    if (scanned.parsed_key.kind != RecordKind::kRow) return true;
    const std::string key(scanned.key);
    Version& newest_version = newest_versions[key];
    RecordReader reader(scanned.record);
    for (Cell cell; reader.read_cell(cell);) {
      if (cell.attribute_id == kRowMarkerId || cell.version < newest_version ||
          !is_live_cell(cell, scanned.covering_version, now_micros)) {
        continue;
      }
      newest_version = cell.version;
      row_scales[key] = ByteReader(cell.value).read_sized();
    }
    return reader.is_ok();
  };
  TIDEMARK_ASSIGN_OR_RETURN(const std::string end_cursor,
                            storage::scan_shard(source, shard_id, cursors, limits, visit_record));

  std::set<std::string> partial_keys;
  for (const std::string_view bytes : {std::string_view(cursors.start), std::string_view(end_cursor)}) {
    const storage::RecordCursor cursor = storage::decode_record_cursor(bytes);
    const auto row = row_scales.find(cursor.key);
    // A key without a decimal has empty scales in every cell.
    if (!cursor.position.empty() && row != row_scales.end() && !row->second.empty()) partial_keys.insert(row->first);
  }
  for (const std::string& key : partial_keys) {
    for (std::string cursor = storage::encode_record_cursor({.key = key}); !cursor.empty();) {
      TIDEMARK_ASSIGN_OR_RETURN(
          cursor, storage::scan_shard(source, shard_id, {cursor, storage::get_next_key(key)}, limits, visit_record));
    }
  }
  return row_scales;
}

std::string replace_scales(std::string_view cell_value, std::string_view scales) {
  ByteReader reader(cell_value);
  reader.read_sized();
  std::string value;
  append_sized(value, scales);
  value += reader.get_remaining();
  return value;
}

}  // namespace tidemark::backup
