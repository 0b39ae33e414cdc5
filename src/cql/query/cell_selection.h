#pragma once

#include <vector>

#include "cql/query/expression.h"
#include "model/read_request.h"

namespace tidemark::cql {

struct SelectPlan;
struct WritePlan;

// The stored cells that a SELECT uses.
struct CellSelection {
  bool selects_all_cells = true;
  bool uses_clustering_scales = false;
  std::vector<CellRange> column_ranges;        // Of the columns that are used whole. Normalized.
  std::vector<Expression> element_selections;  // Elements and slices whose keys are the same for every row.
};

// The scales of a clustering key are those of the row's newest cell. A user type has none until it gains a decimal.
bool needs_newest_cell(const Column& column);

// All cells of a static or regular column.
CellRange make_column_range(const Column& column);

// Appends the ranges of the lists that `write` changes by index or by value.
void append_list_ranges(const WritePlan& write, std::vector<CellRange>& ranges);

CellSelection plan_cell_selection(const SelectPlan& plan);

// Returns the collections of which `plan` needs only the value, and not the versions, expiry or indexes of elements.
std::vector<PackedCollection> list_packable_collections(const SelectPlan& plan);

// Sets `cell_ranges` and `list_ranges` of `request`. Errors go to the evaluator.
void evaluate_cell_selection(const CellSelection& selection, Evaluator& evaluator, ReadRequest& request);

}  // namespace tidemark::cql
