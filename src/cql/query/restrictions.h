#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "cql/query/term_compiler.h"
#include "cql/syntax/dml_syntax.h"

namespace tidemark::cql {

// One compiled relation of a WHERE clause.
struct Condition {
  enum class Target : uint8_t { kColumn, kTuple, kElement, kToken };

  Target target = Target::kColumn;
  const Column* column = nullptr;  // The first of `column_count` consecutive columns.
  size_t column_count = 1;
  Comparison comparison = Comparison::kEqual;
  Expression left;
  std::vector<Expression> operands;  // One, or the elements of an IN list.
  bool has_list_operand = false;     // IN ?

  [[nodiscard]] bool is_equality() const { return comparison <= Comparison::kIn && target != Target::kElement; }
  [[nodiscard]] bool is_slice() const { return comparison > Comparison::kIn && comparison < Comparison::kContains; }
  [[nodiscard]] bool is_lower_bound() const {
    return comparison == Comparison::kGreater || comparison == Comparison::kGreaterOrEqual;
  }
  [[nodiscard]] bool is_inclusive() const {
    return comparison != Comparison::kGreater && comparison != Comparison::kLess;
  }
};

// The conditions of a WHERE clause, by the way in which they select rows.
struct Restrictions {
  std::vector<Condition> partition_key;  // Empty, or an = or IN for each column.
  std::vector<Condition> token_bounds;
  std::vector<Condition> clustering_prefix;  // An = or IN for the first `clustering_prefix_size` columns.
  size_t clustering_prefix_size = 0;
  std::vector<Condition> clustering_bounds;  // At most two, starting at the column after the prefix.
  std::vector<Condition> filters;            // All others, in column order. They need every row to be examined.

  [[nodiscard]] bool has_clustering_key_condition() const {
    return !clustering_prefix.empty() || !clustering_bounds.empty();
  }
  [[nodiscard]] bool has_filter(ColumnKind kind) const;
};

// Fails if a relation is ill-typed or contradicts the form of another one.
absl::StatusOr<Restrictions> compile_restrictions(const std::vector<Relation>& relations, TermCompiler& compiler);

// Assigns compatible conditions to the members of Restrictions.
Restrictions classify_conditions(std::vector<Condition> conditions, const TableSchema& schema);

// Returns the error for a filter on a clustering column in a statement that does not allow filtering, or OK.
absl::Status check_clustering_prefix(const Restrictions& restrictions, const TableSchema& schema);

}  // namespace tidemark::cql
