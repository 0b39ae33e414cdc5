#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "storage/rows/cell_scan.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/record_editor.h"

// A split counter row keeps the sum of the fragments in each short period, a **bucket**, so that a read of a busy
// counter need not visit them all.
//
// Invariant: a bucket that starts above the row's tombstones and its counter's own cell has no sum, an invalid one, or
// that of all its fragments.
namespace tidemark::storage {

// Must precede each write of `increment` to its fragment, in the same batch. `earlier_attempt` is the fragment that
// the write replaces, or is empty.
absl::Status add_to_bucket_sum(RecordEditor& editor, const FragmentKeys& keys, const Cell& increment,
                               std::string_view earlier_attempt);

// Must follow a fold up to `horizon`, and precede the purge of the row's tombstones.
absl::Status remove_folded_sums(RecordEditor& editor, const FragmentKeys& keys, ClockMicros horizon);

struct BucketSum {
  AttributeId attribute_id = 0;
  Version version;    // Of the newest increment.
  std::string value;  // As that of a total.
  CellRange increments;
};

// Returns, in order, the sums that stand for all increments of their buckets in the split `row`.
absl::StatusOr<std::vector<BucketSum>> read_bucket_sums(RecordSource& source, const StoredRow& row);

}  // namespace tidemark::storage
