#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "storage/rows/cell_scan.h"
#include "storage/rows/record_editor.h"

// Sums and folds the rows and static rows of counter stores (model/counter_cells.h), whose increments may be fragments.
namespace tidemark::storage {

// Whether the record or fragment at `key` belongs to a counter store.
inline bool is_counter_key(std::string_view key) {
  return key.size() >= kStorePrefixBytes && static_cast<StoreFormat>(key[kStorePrefixBytes - 1]) == kCounterStoreFormat;
}

// Replaces `output` with a record that has a total for each live counter of `row`. The totals do not depend on how far
// the replica has folded. Returns about the stored size of the summed cells.
absl::StatusOr<size_t> sum_counter_row(RecordSource& source, StoredRow row, std::string& output);

// As sum_counter_row, but only for the counters whose own cells are in the ascending and disjoint `ranges`.
absl::StatusOr<size_t> sum_counters(RecordSource& source, StoredRow row, std::span<const CellRange> ranges,
                                    std::string& output);

// Returns the parts of `range` in which the counter row `record` can have cells that no total covers.
std::vector<CellRange> list_unfolded_ranges(std::string_view record, const CellRange& range);

// Folds the increments up to `horizon` of the row at `key`, and removes its deleted ones, until `budget` is exhausted.
// Returns the `cursor` of the next step, which is empty for the first step and after the last. The source of `editor`
// must hold all writes with versions up to `horizon`.
absl::StatusOr<std::string> fold_counter_row(RecordEditor& editor, std::string_view key, ClockMicros horizon,
                                             const std::string& cursor, RecordBudget& budget);

}  // namespace tidemark::storage
