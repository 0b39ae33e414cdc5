#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "model/read_request.h"
#include "storage/rows/cell_scan.h"

namespace tidemark::storage {

// What a read returns of one row or static row.
struct LiveCells {
  bool is_live = false;  // The row has a live cell or marker, selected or not.
  std::string_view record;
  size_t cost_bytes = 0;     // The sum of get_cell_cost. Zero for a record that is far below the limit.
  size_t scanned_bytes = 0;  // At most the stored size of the cells scanned for reads_newest_prefix or for totals.
};

// Returns the live cells of `row` that `request` selects; a small row may have others too. The result points into
// `row.record` or `buffer`. Returns OutOfRange as soon as their cost exceeds `max_cost_bytes`, or too many cells are
// packed or scanned for reads_newest_prefix.
absl::StatusOr<LiveCells> read_live_cells(RecordSource& source, const StoredRow& row, const ReadRequest& request,
                                          size_t max_cost_bytes, std::string& buffer, bool is_static = false);

}  // namespace tidemark::storage
