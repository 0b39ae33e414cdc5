#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "cli/import/import_target.h"

namespace tidemark::cli {

using ImportRowKeys = std::set<ImportRowKey>;
// Rows to compare again, each with its get_max_list_version when both sides were last equal.
using UnconfirmedRows = std::map<ImportRowKey, Version>;

enum class ComparisonMode : bool {
  kReadOnly,
  kImportsAgain,  // Replaces the imported cells of a row that keeps differing. Those of live writes stay.
};

// Compares the rows of `source` in the shard of `target`, while applications may write to both. Reports a row only if
// it differs in each of several reads over a few seconds. Adds the source's rows to `row_count`.
// Returns the rows with lists that a dual write in flight can still make differ: those that it imported again, and
// those with both imported and live elements.
absl::StatusOr<UnconfirmedRows> compare_table(const SourceTable& source, const ImportTarget& target,
                                              ComparisonMode mode, std::atomic<uint64_t>& row_count,
                                              absl::FunctionRef<void(std::string description)> report_row);

// As compare_table, for `rows`. Returns those that it imported again, and those whose lists have grown periodically.
absl::StatusOr<UnconfirmedRows> compare_rows(const SourceTable& source, const ImportTarget& target, ComparisonMode mode,
                                             const UnconfirmedRows& rows,
                                             absl::FunctionRef<void(std::string)> report_row);

}  // namespace tidemark::cli
