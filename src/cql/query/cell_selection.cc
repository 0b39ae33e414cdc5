#include "cql/query/cell_selection.h"

#include <algorithm>
#include <set>

#include "catalog/catalog.h"
#include "cql/query/generic_functions.h"
#include "cql/query/plan.h"
#include "cql/query/query_context.h"
#include "cql/types/ordered_encoding.h"

namespace tidemark::cql {
namespace {

// A read request carries the keys of the selected elements. Above this size, it selects whole columns instead.
constexpr size_t kMaxElementKeyBytes = size_t{1} << 20;

bool depends_on_row(const Expression& expression) {
  return expression.column != nullptr || expression.kind == Expression::Kind::kAggregate ||
         std::any_of(expression.arguments.begin(), expression.arguments.end(), depends_on_row);
}

bool selects_stored_elements(const Expression& expression) {
  if (!expression.selects_elements) return false;
  const Expression& collection = expression.arguments.front();
  return collection.kind == Expression::Kind::kColumn && collection.column->type->is_multi_cell() &&
         std::none_of(expression.arguments.begin() + 1, expression.arguments.end(), depends_on_row);
}

void add_used_cells(const Expression& expression, CellSelection& selection) {
  if (selects_stored_elements(expression)) return selection.element_selections.push_back(expression);
  if (const Column* column = expression.column; column != nullptr && column->is_primary_key()) {
    selection.uses_clustering_scales |= needs_newest_cell(*column);
  } else if (column != nullptr) {
    selection.column_ranges.push_back(make_column_range(*column));
  }
  for (const Expression& argument : expression.arguments) add_used_cells(argument, selection);
}

// Adds the attributes whose cells `expression` reads individually.
void add_inspected_attributes(const Expression& expression, std::set<AttributeId>& attribute_ids) {
  const Column* column = expression.selects_elements ? expression.arguments.front().column : expression.column;
  if (column != nullptr && expression.kind != Expression::Kind::kColumn) attribute_ids.insert(column->attribute_id);
  for (const Expression& argument : expression.arguments) add_inspected_attributes(argument, attribute_ids);
}

CellRange evaluate_element_range(const Expression& expression, Evaluator& evaluator) {
  const Column& column = *expression.arguments.front().column;
  // An absent bound is open. No encoding is empty.
  const auto encode_bound = [&](const Expression& bound) {
    const Value key = evaluator.evaluate_expression(bound);
    const Type& key_type = *column.type->parameters.front();
    return key.is_present() && evaluator.charge_value(key_type, key) ? encode_ordered(key_type, key.bytes) : "";
  };
  const std::string first_key = encode_bound(expression.arguments[1]);
  const std::string last_key = expression.arguments.size() == 2 ? first_key : encode_bound(expression.arguments[2]);
  return make_element_range(column.attribute_id, first_key, last_key.empty() ? last_key : last_key + '\0');
}

CellRange evaluate_list_range(const Expression& expression, Evaluator& evaluator) {
  const IndexRange indexes = decode_index_range(evaluator.evaluate_expression(expression.arguments[1]),
                                                evaluator.evaluate_expression(expression.arguments.back()), evaluator);
  return make_element_range(expression.arguments.front().column->attribute_id, encode_list_index(indexes.start),
                            encode_list_index(indexes.end));
}

}  // namespace

bool needs_newest_cell(const Column& column) {
  return column.is_primary_key() && column.has_key_scales && contains_kind(*column.type, TypeKind::kDecimal);
}

CellRange make_column_range(const Column& column) {
  return column.type->is_multi_cell() ? make_element_range(column.attribute_id) : make_value_range(column.attribute_id);
}

void append_list_ranges(const WritePlan& write, std::vector<CellRange>& ranges) {
  using Kind = ColumnOperation::Kind;
  for (const auto* operations : {&write.static_operations, &write.row_operations}) {
    for (const ColumnOperation& operation : *operations) {
      if (operation.column->type->kind == TypeKind::kList &&
          (operation.kind == Kind::kRemove || operation.kind == Kind::kSetElement)) {
        ranges.push_back(make_column_range(*operation.column));
      }
    }
  }
}

CellSelection plan_cell_selection(const SelectPlan& plan) {
  // SELECT * also has to see the attributes that its schema lacks.
  if (plan.is_wildcard || plan.schema->is_virtual) return {};
  CellSelection selection{.selects_all_cells = false,
                          .uses_clustering_scales =
                              plan.group_column_count && std::ranges::any_of(plan.schema->columns, needs_newest_cell)};
  for (const Expression& selector : plan.selectors) add_used_cells(selector, selection);
  for (const Aggregate& aggregate : plan.aggregates) add_used_cells(aggregate.argument, selection);
  for (const Condition& filter : plan.restrictions.filters) add_used_cells(filter.left, selection);
  normalize_cell_ranges(selection.column_ranges);
  const size_t column_count = plan.schema->columns.size() - plan.schema->get_key_count();
  return selection.column_ranges.size() == column_count ? CellSelection{} : selection;
}

std::vector<PackedCollection> list_packable_collections(const SelectPlan& plan) {
  // The scales of a clustering key are taken from the newest cell.
  if (plan.schema->has_clustering_scales) return {};
  std::set<AttributeId> inspected_ids;
  for (const Expression& selector : plan.selectors) add_inspected_attributes(selector, inspected_ids);
  for (const Aggregate& aggregate : plan.aggregates) add_inspected_attributes(aggregate.argument, inspected_ids);
  for (const Condition& filter : plan.restrictions.filters) add_inspected_attributes(filter.left, inspected_ids);
  std::vector<PackedCollection> collections;
  for (const uint16_t index : plan.schema->indexes_by_attribute_id) {
    const Column& column = plan.schema->columns[index];
    if (column.type->is_multi_cell() && column.type->is_collection() && !inspected_ids.contains(column.attribute_id))
      collections.push_back({.attribute_id = column.attribute_id, .omits_keys = column.type->kind == TypeKind::kList});
  }
  return collections;
}

void evaluate_cell_selection(const CellSelection& selection, Evaluator& evaluator, ReadRequest& request) {
  if (selection.selects_all_cells) return;
  request.reads_newest_prefix = selection.uses_clustering_scales;
  std::vector<CellRange>& ranges = request.cell_ranges.emplace(selection.column_ranges);
  if (selection.element_selections.empty()) return;
  size_t key_bytes = 0;
  for (const Expression& expression : selection.element_selections) {
    const Column& column = *expression.arguments.front().column;
    CellRange& range = ranges.emplace_back(make_column_range(column));
    if (column.type->kind != TypeKind::kList) {
      CellRange element_range = evaluate_element_range(expression, evaluator);
      key_bytes += element_range.start.size() + element_range.end.size();
      if (key_bytes <= kMaxElementKeyBytes) range = std::move(element_range);
    } else if (!std::ranges::binary_search(selection.column_ranges, range)) {
      request.list_ranges.push_back(evaluate_list_range(expression, evaluator));
    }
  }
  normalize_cell_ranges(ranges);
  normalize_cell_ranges(request.list_ranges);
}

}  // namespace tidemark::cql
