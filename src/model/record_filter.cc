#include "model/record_filter.h"

#include <algorithm>
#include <array>

namespace tidemark {

Liveness extract_live_cells(std::string_view record, const Version& covering_version, ClockMicros now_micros,
                            std::string& output, bool keeps_row_marker) {
  output.clear();
  RecordReader reader(record);
  RecordWriter writer(output, reader.get_format(), Version{}, record.size());
  bool is_live = false;
  for (Cell cell; reader.read_cell(cell);) {
    if (!is_live_cell(cell, covering_version, now_micros)) continue;
    is_live = true;
    if (cell.attribute_id != kRowMarkerId || keeps_row_marker) writer.append_cell(cell);
  }
  writer.finish_record();
  if (!reader.is_ok()) return Liveness::kMalformed;
  return is_live ? Liveness::kLive : Liveness::kDead;
}

std::string_view find_live_prefix(std::string_view record, const Version& covering_version, ClockMicros now_micros) {
  RecordReader reader(record);
  if (reader.get_delete_version() != Version{}) return {};
  size_t prefix_bytes = 0;
  for (Cell cell; reader.read_cell(cell);) {
    if (!is_live_cell(cell, covering_version, now_micros)) return {};
    if (cell.attribute_id != kRowMarkerId) prefix_bytes = record.size() - reader.get_remaining_bytes();
  }
  return record.substr(0, reader.is_ok() ? prefix_bytes : 0);
}

bool cover_record(std::string_view record, const Version& covering_version, std::string& output) {
  std::string tombstone;
  append_record(tombstone, RecordReader(record).get_format(), covering_version, {});
  return merge_records(std::array<std::string_view, 2>{record, tombstone}, output);
}

bool purge_record(std::string_view record, ClockMicros horizon, std::string& output) {
  output.clear();
  RecordReader reader(record);
  const Version& delete_version = reader.get_delete_version();
  RecordWriter writer(output, reader.get_format(), delete_version.clock_micros > horizon ? delete_version : Version{},
                      record.size());
  for (Cell cell; reader.read_cell(cell);) {
    const bool is_dead = cell.is_tombstone || (cell.expiry_micros != 0 && cell.expiry_micros <= horizon);
    if (!is_dead || cell.version.clock_micros > horizon) writer.append_cell(cell);
  }
  writer.finish_record();
  return reader.is_ok();
}

ClockMicros get_purge_time(std::string_view record) {
  RecordReader reader(record);
  const Version& delete_version = reader.get_delete_version();
  ClockMicros purge_time = delete_version == Version{} ? kNeverPurged : delete_version.clock_micros;
  ClockMicros attribute_tombstone_time = kNeverPurged;
  bool has_permanent_cell = false;
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_tombstone) {
      ClockMicros& time = cell.is_element ? purge_time : attribute_tombstone_time;
      time = std::min(time, cell.version.clock_micros);
    } else if (cell.expiry_micros != 0) {
      purge_time = std::min(purge_time, std::max(cell.expiry_micros, cell.version.clock_micros));
    } else {
      has_permanent_cell = true;
    }
  }
  return has_permanent_cell ? purge_time : std::min(purge_time, attribute_tombstone_time);
}

}  // namespace tidemark
