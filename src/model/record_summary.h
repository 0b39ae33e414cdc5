#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

#include "model/version.h"

namespace tidemark {

inline constexpr ClockMicros kNeverPurged = std::numeric_limits<ClockMicros>::max();

// Decides without decoding whether one record overwrites another.
struct RecordCoverage {
  // Whether merging the two records gives this one. May miss some such cases.
  [[nodiscard]] bool overwrites(const RecordCoverage& other) const {
    return (other.attribute_mask & ~attribute_mask) == 0 && other.attribute_mask != 0 &&
           max_cell_micros > other.max_cell_micros;
  }

  // One bit per cell. Zero unless the record is compact, is not split, has no row tombstone, no element and no
  // attribute id beyond the mask, and all of its cells have the same clock reading.
  uint64_t attribute_mask = 0;
  ClockMicros max_cell_micros = 0;  // The highest clock reading among the cells.
};

// What storing a record needs to know of its cells. The default is that of the empty record.
struct RecordSummary {
  RecordCoverage coverage;
  // The lowest horizon at which purging the record is worth a read and a write. Attribute tombstones that accompany a
  // permanent cell, as after an INSERT with nulls, are not: their number is bounded by the schema, and whatever deletes
  // that cell later schedules a purge. In a split record they are, since they may cover any number of fragments.
  ClockMicros purge_time = kNeverPurged;
};

// Decodes the well-formed record or fragment once.
RecordSummary summarize_record(std::string_view record);

}  // namespace tidemark
