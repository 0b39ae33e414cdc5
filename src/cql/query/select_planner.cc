#include <algorithm>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/index_selection.h"
#include "cql/query/plan.h"

namespace tidemark::cql {
namespace {

constexpr std::string_view kFilteringMessage =
    "Cannot execute this query as it might involve data filtering and thus may have unpredictable performance. If you "
    "want to execute this query despite the performance unpredictability, use ALLOW FILTERING";

void collect_columns(const Expression& expression, std::vector<const Column*>& columns) {
  if (expression.column != nullptr) columns.push_back(expression.column);
  for (const Expression& argument : expression.arguments) collect_columns(argument, columns);
}

class SelectPlanner {
 public:
  SelectPlanner(const SelectSyntax& syntax, TermCompiler& compiler, std::vector<ColumnSpecification>& result_columns)
      : syntax_(syntax), compiler_(compiler), schema_(compiler.get_schema()), result_columns_(result_columns) {}

  absl::StatusOr<SelectPlan> build_plan() {
    plan_.schema = &schema_;
    TIDEMARK_RETURN_IF_ERROR(compile_selectors());
    TIDEMARK_ASSIGN_OR_RETURN(plan_.restrictions, compile_restrictions(syntax_.relations, compiler_));
    TIDEMARK_RETURN_IF_ERROR(check_static_selection());
    TIDEMARK_RETURN_IF_ERROR(check_filtering());
    if (syntax_.is_distinct) TIDEMARK_RETURN_IF_ERROR(plan_distinct());
    if (!syntax_.order_by.empty()) TIDEMARK_RETURN_IF_ERROR(plan_ordering());
    if (!syntax_.group_by.empty()) TIDEMARK_RETURN_IF_ERROR(plan_grouping());
    TIDEMARK_RETURN_IF_ERROR(compile_limits());
    if (plan_.group_column_count || !plan_.aggregates.empty()) {
      for (Expression& selector : plan_.selectors) extract_first_values(selector);
      if (plan_.aggregates.empty())
        plan_.aggregates.push_back({.argument = {.type = get_scalar_type(TypeKind::kBlob)}});
    }
    plan_.returns_static_only_rows =
        !has_clustering_condition() && !plan_.restrictions.has_filter(ColumnKind::kRegular);
    plan_.cell_selection = plan_cell_selection(plan_);
    return std::move(plan_);
  }

 private:
  void add_selector(Expression selector, std::string name) {
    if (syntax_.is_json) {
      plan_.json_names.push_back(std::move(name));
    } else {
      result_columns_.push_back({schema_.keyspace, schema_.name, std::move(name), selector.type});
    }
    plan_.selectors.push_back(std::move(selector));
  }

  absl::Status compile_selectors() {
    if (syntax_.is_json) {
      result_columns_.push_back({schema_.keyspace, schema_.name, "[json]", get_scalar_type(TypeKind::kText)});
    }
    plan_.is_wildcard = syntax_.selectors.empty();
    plan_.selectors.reserve(plan_.is_wildcard ? schema_.columns.size() : syntax_.selectors.size());
    result_columns_.reserve(plan_.selectors.capacity());
    if (plan_.is_wildcard) {
      for (const Column& column : schema_.columns) add_selector(make_column_expression(column), column.name);
    }
    for (const SelectorSyntax& selector : syntax_.selectors) {
      TIDEMARK_ASSIGN_OR_RETURN(Expression expression, compiler_.compile_selector(selector.term, plan_.aggregates));
      // A cast to the column's own type keeps the column's name.
      std::string name = selector.alias;
      if (name.empty())
        name = expression.kind == Expression::Kind::kColumn ? expression.column->name : format_term(selector.term);
      if (name.size() > kMaxIdentifierBytes) {
        return make_invalid_error("A selector is longer than {} bytes; name it with AS", kMaxIdentifierBytes);
      }
      add_selector(std::move(expression), std::move(name));
    }
    return absl::OkStatus();
  }

  [[nodiscard]] bool has_clustering_condition() const {
    return plan_.restrictions.has_clustering_key_condition() || plan_.restrictions.has_filter(ColumnKind::kClustering);
  }

  [[nodiscard]] std::vector<const Column*> get_selected_columns() const {
    std::vector<const Column*> columns;
    for (const Expression& selector : plan_.selectors) collect_columns(selector, columns);
    for (const Aggregate& aggregate : plan_.aggregates) collect_columns(aggregate.argument, columns);
    return columns;
  }

  [[nodiscard]] absl::Status check_static_selection() const {
    if (schema_.static_count == 0 || !has_clustering_condition()) return absl::OkStatus();
    bool selects_static = false;
    for (const Column* column : get_selected_columns()) {
      if (column->kind == ColumnKind::kClustering || column->kind == ColumnKind::kRegular) return absl::OkStatus();
      selects_static |= column->kind == ColumnKind::kStatic;
    }
    return selects_static ? make_invalid_error("Cannot restrict clustering columns when selecting only static columns")
                          : absl::OkStatus();
  }

  [[nodiscard]] absl::Status check_filtering() const {
    if (syntax_.allows_filtering || schema_.is_virtual) return absl::OkStatus();
    const Restrictions& restrictions = plan_.restrictions;
    if (has_indexes_for_all_filters(restrictions, schema_)) return absl::OkStatus();
    if (!restrictions.has_filter(ColumnKind::kPartitionKey)) {
      TIDEMARK_RETURN_IF_ERROR(check_clustering_prefix(restrictions, schema_));
    }
    return make_error(ErrorCode::kInvalid, kFilteringMessage);
  }

  absl::Status plan_distinct() {
    plan_.is_distinct = true;
    if (has_clustering_condition() || plan_.restrictions.has_filter(ColumnKind::kRegular)) {
      return make_invalid_error(
          "SELECT DISTINCT with WHERE clause only supports restriction by partition key and/or static columns.");
    }
    const std::vector<const Column*> columns = get_selected_columns();
    for (const Column* column : columns) {
      if (column->kind == ColumnKind::kPartitionKey || column->kind == ColumnKind::kStatic) continue;
      return make_invalid_error(
          "SELECT DISTINCT queries must only request partition key columns and/or static columns (not {})",
          column->name);
    }
    for (size_t index = 0; index < schema_.partition_key_count && plan_.restrictions.partition_key.empty(); ++index) {
      if (std::find(columns.begin(), columns.end(), &schema_.columns[index]) != columns.end()) continue;
      return make_invalid_error("SELECT DISTINCT queries must request all the partition key columns (missing {})",
                                schema_.columns[index].name);
    }
    return absl::OkStatus();
  }

  // Whether the restrictions allow one value of `column`.
  [[nodiscard]] bool has_single_value(const Column& column) const {
    const Restrictions& restrictions = plan_.restrictions;
    for (const auto* conditions :
         {&restrictions.partition_key, &restrictions.clustering_prefix, &restrictions.filters}) {
      for (const Condition& condition : *conditions) {
        const bool covers_column = &column >= condition.column && &column < condition.column + condition.column_count;
        if (covers_column && condition.is_equality()) {
          return condition.operands.size() == 1 && !condition.has_list_operand;
        }
      }
    }
    return false;
  }

  // Advances `next_index` past `column`, and returns false unless it skips only columns with a single value.
  bool advance_key_index(const Column& column, size_t& next_index) const {
    while (next_index < column.index && has_single_value(schema_.columns[next_index])) ++next_index;
    return next_index++ == column.index;
  }

  absl::Status plan_ordering() {
    if (plan_.restrictions.partition_key.empty()) {
      return make_invalid_error("ORDER BY is only supported when the partition key is restricted by an EQ or an IN.");
    }
    size_t next_index = schema_.partition_key_count;
    for (const OrderingSyntax& ordering : syntax_.order_by) {
      TIDEMARK_ASSIGN_OR_RETURN(const Column* column, compiler_.find_column(ordering.column_name));
      if (column->kind != ColumnKind::kClustering) {
        return make_invalid_error(
            "Order by is currently only supported on the clustered columns of the PRIMARY KEY, got {}", column->name);
      }
      if (!advance_key_index(*column, next_index)) {
        return make_invalid_error(
            "Order by currently only supports the ordering of columns following their declared order in the PRIMARY "
            "KEY");
      }
      const bool is_reversed = ordering.is_descending != column->is_descending;
      if (!plan_.order_columns.empty() && is_reversed != plan_.is_reversed) {
        return make_invalid_error(
            "Unsupported order by relation: it must follow or reverse the whole clustering order");
      }
      plan_.is_reversed = is_reversed;
      plan_.order_columns.push_back(column);
    }
    for (const Condition& condition : plan_.restrictions.partition_key) {
      plan_.sorts_partitions |= !has_single_value(*condition.column);
    }
    return absl::OkStatus();
  }

  absl::Status plan_grouping() {
    size_t next_index = 0;
    for (const std::string& name : syntax_.group_by) {
      TIDEMARK_ASSIGN_OR_RETURN(const Column* column, compiler_.find_column(name));
      if (!column->is_primary_key()) {
        return make_invalid_error("Group by is currently only supported on the columns of the PRIMARY KEY, got {}",
                                  name);
      }
      if (!advance_key_index(*column, next_index)) {
        return make_invalid_error(
            "Group by currently only support groups of columns following their declared order in the PRIMARY KEY");
      }
    }
    if (next_index < schema_.partition_key_count) {
      return make_invalid_error("Group by is not supported on only a part of the partition key");
    }
    if (syntax_.is_distinct && next_index > schema_.partition_key_count) {
      return make_invalid_error("Grouping on clustering columns is not allowed for SELECT DISTINCT queries");
    }
    plan_.group_column_count = next_index;
    return absl::OkStatus();
  }

  absl::Status compile_limits() {
    const TypePtr& type = get_scalar_type(TypeKind::kInt);
    if (syntax_.limit) {
      TIDEMARK_ASSIGN_OR_RETURN(plan_.limit, compiler_.compile_value(*syntax_.limit, type, "[limit]"));
    }
    if (!syntax_.partition_limit) return absl::OkStatus();
    if (syntax_.is_distinct || (!plan_.aggregates.empty() && !plan_.group_column_count)) {
      return make_invalid_error("PER PARTITION LIMIT is not allowed with {}",
                                syntax_.is_distinct ? "SELECT DISTINCT queries" : "aggregate queries.");
    }
    TIDEMARK_ASSIGN_OR_RETURN(plan_.partition_limit,
                              compiler_.compile_value(*syntax_.partition_limit, type, "[per_partition_limit]"));
    return absl::OkStatus();
  }

  // Replaces each part of `selector` that has no aggregate with its value in the group's first row.
  void extract_first_values(Expression& selector) {
    if (contains_aggregate(selector)) {
      for (Expression& argument : selector.arguments) extract_first_values(argument);
      return;
    }
    std::vector<const Column*> columns;
    collect_columns(selector, columns);
    if (columns.empty()) return;
    Expression reference{.kind = Expression::Kind::kAggregate, .type = selector.type, .index = plan_.aggregates.size()};
    plan_.aggregates.push_back({AggregateKind::kFirst, std::exchange(selector, std::move(reference))});
  }

  const SelectSyntax& syntax_;
  TermCompiler& compiler_;
  const TableSchema& schema_;
  std::vector<ColumnSpecification>& result_columns_;
  SelectPlan plan_;
};

}  // namespace

absl::StatusOr<SelectPlan> plan_select(const SelectSyntax& syntax, TermCompiler& compiler,
                                       std::vector<ColumnSpecification>& result_columns) {
  return SelectPlanner(syntax, compiler, result_columns).build_plan();
}

}  // namespace tidemark::cql
