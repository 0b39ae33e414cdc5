#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "storage/rows/fragment_key.h"
#include "storage/rows/record_editor.h"

// A tombstone or an expired cell may be purged only together with the cells that it hides. In a split record, the two
// may be under different keys.
namespace tidemark::storage {

struct FragmentSweep {
  Version min_version;  // Tombstones and values up to this version are ignored.
  std::string cursor;   // The key at which the sweep continues. Empty at the start and at the end.
};

// Removes the kCell fragments under the row tombstone, the attribute tombstones and the values of `record`, until
// `budget` is exhausted.
absl::Status sweep_covered_fragments(RecordEditor& editor, const FragmentKeys& keys, std::string_view record,
                                     FragmentSweep& sweep, RecordBudget& budget);

// The keys to delete in one step of the removal of a row's covered fragments.
struct CoveredFragments {
  std::vector<std::string> keys;
  std::vector<KeyRange> ranges;  // Each holds many covered fragments, and nothing else.
  std::string cursor;            // Of the next step. Empty after the last.
};

// Examines the kCell fragments of the row at `key` from `cursor` on, until `budget` is exhausted. Also applies
// partition and range tombstones. Nothing else may write to the shard until the result has been deleted.
absl::StatusOr<CoveredFragments> find_covered_fragments(RecordSource& source, std::string_view key,
                                                        const std::string& cursor, RecordBudget budget);

// Removes the kCell fragment with the position of `cell` unless it wins over `cell`.
absl::Status remove_hidden_fragment(RecordEditor& editor, const FragmentKeys& keys, const Cell& cell);

// Removes the cell with the position of `cell` from the record at `record_key` unless it wins over `cell`.
absl::Status remove_hidden_cell(RecordEditor& editor, std::string_view record_key, const Cell& cell);

// For fragments whose owner is lost. Returns the key of the split record in `range` to which the fragments with
// `fragment_prefix` belong, or an empty string. Reads the records of their token.
absl::StatusOr<std::string> find_split_record(RecordSource& source, std::string_view fragment_prefix,
                                              const KeyRange& range);

// Whether any of the stored records in `range` remains after the changes of `editor`.
absl::StatusOr<bool> has_records(const RecordEditor& editor, const KeyRange& range);

// Whether any fragment but the owner remains after the changes of `editor`.
absl::StatusOr<bool> has_fragments(const RecordEditor& editor, const FragmentKeys& keys);

}  // namespace tidemark::storage
