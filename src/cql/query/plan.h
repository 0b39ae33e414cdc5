#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <vector>

#include "cql/query/cell_selection.h"
#include "cql/query/condition_plan.h"
#include "cql/query/restrictions.h"

namespace tidemark::catalog {
struct CachedTable;
}

// What executing a statement needs, derived from its syntax and one revision of its tables. Plans are immutable.
namespace tidemark::cql {

struct SelectPlan {
  const TableSchema* schema = nullptr;
  Restrictions restrictions;
  std::vector<Expression> selectors;
  std::vector<std::string> json_names;  // For SELECT JSON: one per selector.
  // Not empty if rows are grouped; the selectors then use no column directly.
  std::vector<Aggregate> aggregates;
  std::optional<size_t> group_column_count;  // The primary key columns that the rows of a GROUP BY group share.
  std::vector<const Column*> order_columns;
  bool is_reversed = false;
  bool is_distinct = false;
  bool is_wildcard = false;
  bool sorts_partitions = false;  // ORDER BY applies to the rows of several partitions.
  bool returns_static_only_rows = false;
  std::optional<Expression> limit;
  std::optional<Expression> partition_limit;
  CellSelection cell_selection;
};

struct ColumnOperation {
  enum class Kind : uint8_t { kSet, kDelete, kAdd, kPrepend, kRemove, kSetElement };

  Kind kind = Kind::kSet;
  const Column* column = nullptr;
  Expression value;
  Expression key;  // For kSetElement: a map key, a set element, a list index, or a field's element key.
};

struct WritePlan {
  const TableSchema* schema = nullptr;
  WriteKind kind = WriteKind::kInsert;
  Restrictions restrictions;
  std::vector<ColumnOperation> static_operations;
  std::vector<ColumnOperation> row_operations;
  bool is_static_only = false;
  std::optional<Expression> ttl;
  std::optional<Expression> timestamp;
  // For INSERT JSON. The restrictions then use a column's index as the index of its marker. The plan has no operations,
  // because their size would depend on the table and not on the statement: it assigns every other column.
  std::optional<Expression> json;
  bool is_default_unset = false;
  std::optional<ConditionPlan> if_clause;

  [[nodiscard]] bool writes_static_columns() const {
    return json ? schema->static_count > 0 : !static_operations.empty();
  }
  [[nodiscard]] bool writes_regular_columns() const {
    return json ? schema->columns.size() > schema->get_key_count() + schema->static_count : !row_operations.empty();
  }
};

struct PlannedTable {
  std::shared_ptr<const TableSchema> schema;
  std::shared_ptr<const catalog::CachedTable> cached_table;  // Null for a virtual table.
};

struct StatementPlan {
  absl::InlinedVector<PlannedTable, 1> tables;  // In the order of Statement::get_accesses.
  std::optional<SelectPlan> select;
  std::vector<WritePlan> writes;
  bool is_batch = false;
  bool is_logged = false;
  std::vector<ColumnSpecification> bind_columns;
  std::vector<ColumnSpecification> result_columns;
  std::string result_metadata;  // The encoding of result_columns, without a paging state.
  // Whether the result columns differ from those that the client received when it prepared the statement.
  bool has_new_result_columns = false;
  PlanSize size;
};

// Appends the result's columns to `result_columns`.
absl::StatusOr<SelectPlan> plan_select(const SelectSyntax& syntax, TermCompiler& compiler,
                                       std::vector<ColumnSpecification>& result_columns);

absl::StatusOr<WritePlan> plan_write(const WriteSyntax& syntax, TermCompiler& compiler);

}  // namespace tidemark::cql
