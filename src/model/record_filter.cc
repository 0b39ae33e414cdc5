#include "model/record_filter.h"

#include <array>

namespace tidemark {

namespace {

template <typename Predicate>
bool rewrite_record(std::string_view record, bool keeps_row_tombstone, Predicate keeps_cell, std::string& output) {
  output.clear();
  RecordReader reader(record);
  RecordWriter writer(output, reader.get_format(), keeps_row_tombstone ? reader.get_delete_version() : Version{},
                      record.size());
  if (is_split_record(record)) writer.mark_split();
  for (Cell cell; reader.read_cell(cell);) {
    if (keeps_cell(cell)) writer.append_cell(cell);
  }
  writer.finish_record();
  return reader.is_ok();
}

}  // namespace

bool filter_cells(std::string_view record, absl::FunctionRef<bool(const Cell&)> keeps_cell, std::string& output) {
  return rewrite_record(record, /*keeps_row_tombstone=*/true, keeps_cell, output);
}

std::string_view find_live_prefix(std::string_view record, const Version& covering_version, ClockMicros now_micros) {
  RecordReader reader(record);
  if (reader.get_delete_version() != Version{} || is_split_record(record)) return {};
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
  return rewrite_record(
      record, RecordReader(record).get_delete_version().clock_micros > horizon,
      [horizon](const Cell& cell) { return !is_purgeable_cell(cell, horizon); }, output);
}

}  // namespace tidemark
