#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "model/record.h"
#include "model/record_summary.h"

// Derives what reads, snapshots and purging need from a record. Each function replaces `output`, which must not alias
// `record`. `covering_version` is the highest partition or range tombstone over the row, or the zero version.
namespace tidemark {

inline bool is_live_cell(const Cell& cell, const Version& covering_version, ClockMicros now_micros) {
  return !cell.is_tombstone && cell.version > covering_version &&
         (cell.expiry_micros == 0 || cell.expiry_micros > now_micros);
}

inline bool is_purgeable_cell(const Cell& cell, ClockMicros horizon) {
  return !is_live_cell(cell, Version{}, horizon) && cell.version.clock_micros <= horizon;
}

// Outputs `record` with the cells for which `keeps_cell` returns true. Returns false if it is malformed.
[[nodiscard]] bool filter_cells(std::string_view record, absl::FunctionRef<bool(const Cell&)> keeps_cell,
                                std::string& output);

// Outputs `record` as one that is not split. Returns false if it is malformed.
[[nodiscard]] inline bool clear_split_mark(std::string_view record, std::string& output) {
  return convert_record(record, get_record_format(record), output);
}

// Spares a read the copy in the common case: if `record` has only live cells, returns the part of it that precedes the
// row marker. Otherwise, or if it has no other cell, is split or is malformed, returns an empty view.
std::string_view find_live_prefix(std::string_view record, const Version& covering_version, ClockMicros now_micros);

// Outputs `record` merged with a row tombstone at `covering_version`. Returns false if it is malformed.
[[nodiscard]] bool cover_record(std::string_view record, const Version& covering_version, std::string& output);

// Outputs `record` without the tombstones whose clock reading, and the cells whose expiry, is at most `horizon`.
// `record` must be the merge of everything stored for its key. Returns false if it is malformed.
[[nodiscard]] bool purge_record(std::string_view record, ClockMicros horizon, std::string& output);

}  // namespace tidemark
