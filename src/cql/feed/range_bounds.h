// Recovers the bounds of a range deletion from its stored keys.
#pragma once

#include "cql/query/table_schema.h"
#include "model/partition_tombstones.h"

namespace tidemark::cql {

struct RangeBound {
  std::vector<std::string> values;  // Of the first clustering columns. Empty: unbounded.
  bool is_inclusive = true;
};

// Returns the start and the end in clustering order, or nullopt if a key is malformed. They select the same rows as the
// statement's bounds, but need not equal them: `> 5` and `>= 6` are stored alike.
std::optional<std::pair<RangeBound, RangeBound>> decode_range_bounds(const TableSchema& table,
                                                                     const RangeTombstone& range);

}  // namespace tidemark::cql
