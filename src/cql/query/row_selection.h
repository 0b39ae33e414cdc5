#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <limits>
#include <string>
#include <vector>

#include "cql/query/restrictions.h"
#include "cql/types/value.h"
#include "model/row_key.h"
#include "model/token.h"

// Evaluates restrictions with the values of one request. Errors go to the evaluator.
namespace tidemark::cql {

using KeyList = absl::InlinedVector<std::string, 1>;
using RangeList = absl::InlinedVector<ClusteringRange, 1>;

// Empty if first > last.
struct TokenRange {
  tidemark::Token first = std::numeric_limits<tidemark::Token>::min();
  tidemark::Token last = std::numeric_limits<tidemark::Token>::max();
};

// Returns the values on the right side of `condition`, none of which is null or unset.
ValueList evaluate_operands(const Condition& condition, Evaluator& evaluator);

// Returns the distinct serialized partition keys, in the order of their values.
KeyList evaluate_partition_keys(const Restrictions& restrictions, Evaluator& evaluator);

TokenRange evaluate_token_range(const Restrictions& restrictions, Evaluator& evaluator);

// Returns the distinct encoded clustering prefixes in ascending order: one empty prefix without conditions.
KeyList evaluate_clustering_prefixes(const Restrictions& restrictions, Evaluator& evaluator);

// As evaluate_clustering_prefixes. Also appends the decimal scales of each result to `scales`.
KeyList evaluate_scaled_clustering_prefixes(const Restrictions& restrictions, Evaluator& evaluator, KeyList& scales);

void check_clustering_size(std::string_view key, Evaluator& evaluator);

// Returns the selected clustering keys as ascending, disjoint, non-empty ranges.
RangeList evaluate_clustering_ranges(const Restrictions& restrictions, const TableSchema& schema, Evaluator& evaluator);

// Tests rows against conditions.
class RowFilter {
 public:
  // `conditions` must outlive the filter.
  RowFilter(const std::vector<Condition>& conditions, Evaluator& evaluator);

  // Tests evaluator.row.
  [[nodiscard]] bool matches_row(Evaluator& evaluator) const;

  // The memory of the operands.
  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }

 private:
  const std::vector<Condition>& conditions_;
  std::vector<absl::flat_hash_set<std::string>> operands_;  // Per condition, in the ordered encoding.
  size_t size_bytes_ = 0;
};

}  // namespace tidemark::cql
