#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "cql/query/table_schema.h"

namespace tidemark::cql {

// The values of one row in the order of TableSchema::columns; nullopt and missing trailing values are null.
using VirtualRow = std::vector<std::optional<std::string>>;

// A SELECT on a virtual table. Everything but `table` is a hint: the engine filters, sorts and pages the rows itself.
// Partitions of a virtual table, whose partition key is one column, are ordered by their key bytes.
struct VirtualRead {
  std::shared_ptr<const TableSchema> table;
  // Per primary key column: the values that an = or IN restriction allows, or nullopt.
  std::vector<std::optional<std::vector<std::string>>> key_values;
  std::string first_partition_key;  // Partitions before this one are not needed.
  // Nor are the rows of that partition whose first clustering column, if it is text, is lower. Absent if the order is
  // reversed.
  std::optional<std::string> first_clustering_text;
  size_t row_count_hint = 0;
  bool is_local = false;  // The consistency level permits rows that miss acknowledged changes.
};

struct VirtualRows {
  std::vector<VirtualRow> rows;  // In any order.
  // A provider that has row_count_hint rows may stop after any whole partition, and names the next partition here.
  std::optional<std::string> next_partition_key;
  // With first_clustering_text, it may also stop inside that partition, before this value.
  std::string next_clustering_text;
};

// Produces the rows of virtual tables as one client may see them.
class VirtualRowProvider {
 public:
  virtual ~VirtualRowProvider() = default;

  // Calls `on_done` exactly once, on the same loop, possibly inside the call.
  virtual void read_virtual_rows(const VirtualRead& read, Callback<absl::StatusOr<VirtualRows>> on_done) = 0;
};

}  // namespace tidemark::cql
