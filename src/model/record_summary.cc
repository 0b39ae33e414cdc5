#include "model/record_summary.h"

#include <algorithm>

#include "model/record.h"

namespace tidemark {
namespace {

constexpr AttributeId kRowMarkerBit = 63;

}  // namespace

RecordSummary summarize_record(std::string_view record) {
  RecordReader reader(record);
  const bool has_row_tombstone = reader.get_delete_version() != Version{};
  const bool is_split = is_split_record(record);
  ClockMicros purge_time = has_row_tombstone ? reader.get_delete_version().clock_micros : kNeverPurged;
  ClockMicros attribute_tombstone_time = kNeverPurged;
  bool has_permanent_cell = false;
  ClockMicros min_micros = UINT64_MAX;
  ClockMicros max_micros = 0;
  uint64_t attribute_mask = 0;
  bool is_mask_exact = reader.get_format() == kCompactStoreFormat && !has_row_tombstone && !is_split;
  for (Cell cell; reader.read_cell(cell);) {
    const ClockMicros micros = cell.version.clock_micros;
    min_micros = std::min(min_micros, micros);
    max_micros = std::max(max_micros, micros);
    attribute_mask |= uint64_t{1} << std::min(cell.attribute_id, kRowMarkerBit);
    is_mask_exact &= !cell.is_element && (cell.attribute_id < kRowMarkerBit || cell.attribute_id == kRowMarkerId);
    if (cell.is_tombstone) {
      ClockMicros& time = cell.is_element ? purge_time : attribute_tombstone_time;
      time = std::min(time, micros);
    } else if (cell.expiry_micros != 0) {
      purge_time = std::min(purge_time, std::max(cell.expiry_micros, micros));
    } else {
      has_permanent_cell = true;
    }
  }
  return {.coverage = {is_mask_exact && min_micros == max_micros ? attribute_mask : 0, max_micros},
          .purge_time = has_permanent_cell && !is_split ? purge_time : std::min(purge_time, attribute_tombstone_time)};
}

}  // namespace tidemark
