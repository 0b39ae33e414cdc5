#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "cql/query/table_schema.h"
#include "model/record.h"
#include "model/token.h"

// The form in which an import writes and compares the rows of both sides.
namespace tidemark::cli {

// An imported cell expires at most this much earlier than in the source.
inline constexpr std::chrono::seconds kMaxTtlReadLatency{10};

// Sorts as both sides return their rows.
struct ImportRowKey {
  Token token = 0;
  std::string partition_key;
  std::optional<std::string> clustering_key;  // Absent: the static row.

  auto operator<=>(const ImportRowKey&) const = default;
};

struct ImportRow {
  ImportRowKey key;
  std::string record;            // Of live cells. Those from the source share one version and include the row marker.
  bool has_element_ttls = true;  // False: the expiry of collection elements is unknown, and equals any other.
};

// Whether the rows have the same values and about the same expiry times. Ignores row markers and the keys of lists.
bool have_same_cells(const cql::TableSchema& table, const ImportRow& left, const ImportRow& right);

bool has_list_column(const cql::TableSchema& table);

// Whether `target` has a list element that the copy wrote, even if a live write has replaced its value since.
bool has_imported_list(const cql::TableSchema& table, const ImportRow& target);

// Whether `target` has list elements of both an import and live writes, which may be copies of each other.
bool has_mixed_list_elements(const cql::TableSchema& table, const ImportRow& target);

// The highest version of a list element of `target`.
Version get_max_list_version(const cql::TableSchema& table, const ImportRow& target);

// Whether live writes above `version` have appended or prepended values that repeat the earlier ones. Dual writes in
// flight can then make a list with surplus or missing elements equal to the source's.
bool has_periodic_list_growth(const cql::TableSchema& table, const ImportRow& target, const Version& version);

// An import cannot replace the list elements that live writes have stored in `target`. This removes them from `source`,
// and gives its other elements new keys around them, so that importing it makes both lists equal. Returns false,
// without a change, if `source` does not have those elements in that order, or the index of one with a TTL is unknown.
[[nodiscard]] bool align_list_elements(const cql::TableSchema& table, ImportRow& source, const ImportRow& target);

// Whether a cell of `target` has a make_dated_import_version, which only a later one of that form replaces.
bool has_dated_import_version(const ImportRow& target);

// Gives the cells of `source` the make_dated_import_version of their read.
void convert_to_dated_versions(ImportRow& source);

// Appends the mutations that store a row of the source. Returns InvalidArgument if one of its values exceeds a write.
absl::Status append_row_mutations(const cql::TableSchema& table, const ImportRow& row,
                                  std::vector<std::string>& mutations);

// Returns the mutation that deletes the cells of the row that were imported before `version`.
std::string make_removal_mutation(const cql::TableSchema& table, const ImportRowKey& key, const Version& version);

}  // namespace tidemark::cli
