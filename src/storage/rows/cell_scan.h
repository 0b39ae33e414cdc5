#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <span>
#include <string_view>

#include "model/cell_position.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// A row or static row as it is stored under its own key.
struct StoredRow {
  std::string_view key;
  std::string_view record;
  Version covering_version;  // The highest partition or range tombstone over the row.
};

// Returns whether the scan continues. The views end with the call.
using CellVisitor = absl::FunctionRef<bool(const Cell& cell)>;

// Visits, in order, the cells of `row` in the ascending and disjoint `ranges` that no tombstone covers. For a split
// record these include its kCell fragments but not its kTombstone fragments, and `row.record` must not be a result of
// `source.get_record`, which the scan calls. Returns DataLoss for a malformed record.
absl::Status scan_cells(RecordSource& source, const StoredRow& row, std::span<const CellRange> ranges,
                        CellVisitor visit_cell);

// Returns the parts of the ascending and disjoint `ranges` that are in none of `omitted_ranges`, which have upper
// bounds.
std::vector<CellRange> subtract_cell_ranges(std::span<const CellRange> ranges, std::vector<CellRange> omitted_ranges);

}  // namespace tidemark::storage
