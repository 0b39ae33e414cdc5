#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <span>
#include <string>

#include "storage/rows/bucket_sums.h"

// From format 6 on, a split counter row keeps one **running sum** for each counter that has fragments, so that the cost
// of a read does not depend on how long the row has not been folded. See journal/running-sums.md.
//
// Invariant: a running sum whose base version equals its counter's covering version is the sum of all fragments above
// that version. Any other is invalid, and the next split or fold of the counter computes it again.
namespace tidemark::storage {

struct RunningSum {
  Version base_version;
  CounterSum sum;
};

// Visits, in order, the running sums of the counters whose own cells lie in `range`, valid or not.
absl::Status scan_running_sums(RecordSource& source, const FragmentKeys& keys, const CellRange& range,
                               absl::FunctionRef<bool(AttributeId, const RunningSum&)> visit_sum);

// Maintains the running sums during a split of `row`.
class RunningSumWriter {
 public:
  // The arguments, and the key of `row`, must outlive the writer. Existing sums are maintained without `creates_sums`.
  RunningSumWriter(RecordEditor& editor, const FragmentKeys& keys, const StoredRow& row, bool creates_sums)
      : editor_(editor), keys_(keys), row_key_(row.key), covering_versions_(row), creates_sums_(creates_sums) {}

  // As add_to_bucket_sum. The increments of one counter must be consecutive.
  absl::Status add_increment(const Cell& increment, std::string_view earlier_attempt);

  // Must precede each batch.
  void store_sum();

 private:
  absl::Status load_sum(AttributeId attribute_id);

  RecordEditor& editor_;
  const FragmentKeys& keys_;
  const std::string_view row_key_;
  const CoveringVersions covering_versions_;
  const bool creates_sums_;
  std::optional<AttributeId> attribute_id_;  // Of the latest increment.
  std::optional<RunningSum> running_sum_;    // Of that counter.
};

// Keeps a counter's running sum valid when a step of a fold removes `fragments`, which must be all that are left up to
// `new_version`, and raises its covering version from `old_version` to that.
absl::Status subtract_folded_fragments(RecordEditor& editor, const FragmentKeys& keys, AttributeId attribute_id,
                                       const Version& old_version, const Version& new_version,
                                       std::span<const Cell> fragments);

// Computes the running sums of `row` again, from the key `cursor` on, until `budget` is exhausted. Returns the key at
// which to continue, or an empty string. Must finish before the tombstones up to `horizon` are purged, which could make
// an invalid sum look valid.
absl::StatusOr<std::string> recompute_running_sums(RecordEditor& editor, const StoredRow& row, ClockMicros horizon,
                                                   const std::string& cursor, RecordBudget& budget);

}  // namespace tidemark::storage
