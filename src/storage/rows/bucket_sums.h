#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "model/counter_cells.h"
#include "storage/rows/covering_versions.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/record_editor.h"

// A split counter row keeps the sum of the fragments in each short period, a **bucket**, so that a counter without a
// valid running sum (storage/rows/running_sums.h) can be summed without visiting them all.
//
// Invariant: a bucket that has fragments and starts above its counter's covering version has an invalid sum, or that of
// all its fragments.
namespace tidemark::storage {

// Must precede each write of `increment` to its fragment, in the same batch. `earlier_attempt` is the fragment that
// the write replaces, or is empty.
absl::Status add_to_bucket_sum(RecordEditor& editor, const FragmentKeys& keys, const Cell& increment,
                               std::string_view earlier_attempt);

// Removes or invalidates the sums of the buckets that do not start above `covering_versions`, from the key `cursor` on,
// until `budget` is exhausted. Returns the key at which to continue, or an empty string. Must finish before the row's
// tombstones are purged.
absl::StatusOr<std::string> remove_covered_sums(RecordEditor& editor, const FragmentKeys& keys,
                                                const CoveringVersions& covering_versions, const std::string& cursor,
                                                RecordBudget& budget);

// The sum of one counter's fragments in `increments` that are above its covering version.
struct FragmentSum {
  AttributeId attribute_id = 0;
  CellRange increments;
  CounterSum sum;
};

// Appends, in order, one sum for each run of valid buckets that start in `range`. Returns about their stored size.
absl::StatusOr<size_t> read_bucket_sums(RecordSource& source, const FragmentKeys& keys,
                                        const CoveringVersions& covering_versions, const CellRange& range,
                                        std::vector<FragmentSum>& sums);

}  // namespace tidemark::storage
