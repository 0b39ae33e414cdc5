#include "cql/query/restrictions.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/generic_functions.h"
#include "cql/query/limits.h"

namespace tidemark::cql {
namespace {

using Target = Condition::Target;

// Compiles the left side of a relation on a tuple or the token.
absl::Status compile_column_list(const Term& list, TermCompiler& compiler, Condition& condition) {
  const bool is_token = list.kind == TermKind::kCall;
  const size_t key_count = compiler.get_schema().partition_key_count;
  if (is_token && list.children.size() > key_count) {
    return make_invalid_error("Invalid number of arguments of the token function: the partition key has {} columns",
                              key_count);
  }
  std::vector<Expression> components;
  std::vector<TypePtr> types;
  for (const Term& name : list.children) {
    TIDEMARK_ASSIGN_OR_RETURN(const Column* column, compiler.find_column(name.text));
    if (components.empty()) condition.column = column;
    if (is_token && (column->kind != ColumnKind::kPartitionKey || column->index != components.size())) {
      return make_invalid_error(
          "The token function arguments must be in the partition key order, and {} is not: the function must be "
          "applied to all partition key components or none of them",
          column->name);
    }
    if (!is_token && column->kind != ColumnKind::kClustering) {
      return make_invalid_error(
          "Multi-column relations can only be applied to clustering columns but was applied to: {}", column->name);
    }
    if (column->index != condition.column->index + components.size()) {
      return make_invalid_error("Clustering columns must appear in the PRIMARY KEY order in multi-column relations: {}",
                                format_term(list));
    }
    components.push_back(make_column_expression(*column));
    types.push_back(column->type);
  }
  if (is_token && components.size() != key_count) {
    return make_invalid_error("The token() function must be applied to all partition key components or none of them");
  }
  if (is_token && condition.comparison == Comparison::kIn) {
    return make_error(ErrorCode::kSyntaxError, "IN cannot be applied to the token function");
  }
  condition.target = is_token ? Target::kToken : Target::kTuple;
  condition.column_count = components.size();
  condition.left = is_token ? make_token(compiler.get_schema(), std::move(components))
                            : make_composite(make_composite_type(TypeKind::kTuple, types), std::move(components));
  return absl::OkStatus();
}

// Compiles the left side of a relation on a column or a map element.
absl::Status compile_column(const Term& left, TermCompiler& compiler, Condition& condition) {
  const bool is_element = left.kind == TermKind::kElement;
  TIDEMARK_ASSIGN_OR_RETURN(condition.column, compiler.find_column(is_element ? left.children[0].text : left.text));
  const std::string& name = condition.column->name;
  const Type& type = *condition.column->type;
  condition.left = make_column_expression(*condition.column);
  if (is_element) {
    if (type.kind != TypeKind::kMap || condition.comparison != Comparison::kEqual) {
      return make_invalid_error("Column {} cannot be used as a map: only map[key] = value is supported", name);
    }
    TIDEMARK_ASSIGN_OR_RETURN(
        Expression key, compiler.compile_value(left.children[1], type.parameters[0], fmt::format("key({})", name)));
    condition.target = Target::kElement;
    condition.left = make_element_selection(std::move(condition.left), {std::move(key)});
  } else if (condition.comparison == Comparison::kContains) {
    if (!type.is_collection()) return make_invalid_error("Cannot use CONTAINS on non-collection column {}", name);
  } else if (condition.comparison == Comparison::kContainsKey) {
    if (type.kind != TypeKind::kMap) return make_invalid_error("Cannot use CONTAINS KEY on non-map column {}", name);
  } else if (condition.is_slice() && contains_kind(type, TypeKind::kDuration)) {
    return make_invalid_error("Slice restrictions are not supported on duration columns or types containing durations");
  } else if (type.is_multi_cell()) {
    return make_invalid_error("{} column '{}' ({}) cannot be restricted by a comparison",
                              type.is_collection() ? "Collection" : "Non-frozen UDT", name, format_type(type));
  }
  return absl::OkStatus();
}

// Compiles the tuple `values` that is compared with the tuple `columns`. A marker gets the name of its column.
absl::StatusOr<Expression> compile_column_values(const Term& columns, const Term& values, const TypePtr& type,
                                                 TermCompiler& compiler) {
  if (values.children.size() != columns.children.size()) {
    return make_invalid_error("Expected {} elements in value tuple, but got {}: {}", columns.children.size(),
                              values.children.size(), format_term(values));
  }
  std::vector<Expression> components(values.children.size());
  for (size_t index = 0; index < components.size(); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(components[index], compiler.compile_value(values.children[index], type->parameters[index],
                                                                        columns.children[index].text));
  }
  return make_composite(type, std::move(components));
}

absl::Status compile_operands(const Relation& relation, TermCompiler& compiler, Condition& condition) {
  TypePtr type = condition.left.type;
  std::string receiver = condition.column->name;
  if (condition.target == Target::kToken) receiver = "partition key token";
  if (condition.target == Target::kTuple) {
    receiver = format_term(relation.left);
    std::erase(receiver, ' ');
  }
  if (condition.comparison == Comparison::kContainsKey) {
    type = type->parameters[0];
    receiver = fmt::format("key({})", receiver);
  } else if (condition.comparison == Comparison::kContains || condition.target == Target::kElement) {
    type = condition.column->type->parameters.back();
    receiver = fmt::format("value({})", receiver);
  }
  absl::Span<const Term> terms(&relation.right, 1);
  if (condition.comparison == Comparison::kIn && relation.right.kind == TermKind::kList) {
    terms = relation.right.children;
  } else if (condition.comparison == Comparison::kIn) {
    condition.has_list_operand = true;
    type = make_composite_type(TypeKind::kList, {type}, false);
    receiver = condition.target == Target::kTuple ? "in" + receiver : fmt::format("in({})", receiver);
  }
  for (const Term& term : terms) {
    TIDEMARK_ASSIGN_OR_RETURN(condition.operands.emplace_back(),
                              condition.target == Target::kTuple && term.kind == TermKind::kTuple
                                  ? compile_column_values(relation.left, term, type, compiler)
                                  : compiler.compile_value(term, type, receiver));
  }
  return absl::OkStatus();
}

// Checks two conditions that share the column `name`.
absl::Status check_combination(const Condition& first, const Condition& second, std::string_view name) {
  if (first.is_equality() || second.is_equality()) {
    return make_invalid_error(
        "{} cannot be restricted by more than one relation if it includes {}", name,
        (first.is_equality() ? first : second).comparison == Comparison::kIn ? "a IN" : "an Equal");
  }
  if (first.is_slice() != second.is_slice()) {
    return make_invalid_error("Column \"{}\" cannot be restricted by both an inequality relation and CONTAINS", name);
  }
  if (first.is_slice() && first.column != second.column) {
    return make_invalid_error(
        "Column \"{}\" cannot be restricted by two inequalities not starting with the same column", name);
  }
  if (first.is_slice() && first.is_lower_bound() == second.is_lower_bound()) {
    return make_invalid_error("More than one restriction was found for the {} bound on {}",
                              first.is_lower_bound() ? "start" : "end", name);
  }
  return absl::OkStatus();
}

// Only CONTAINS and element conditions can be a column's third, so comparing with the first two suffices.
absl::Status check_combinations(const std::vector<Condition>& conditions, const TableSchema& schema) {
  if (conditions.size() < 2) return absl::OkStatus();
  const size_t token_index = schema.columns.size();
  absl::InlinedVector<std::array<const Condition*, 2>, 16> earlier_by_column(token_index + 1);
  for (const Condition& condition : conditions) {
    const bool is_token = condition.target == Target::kToken;
    for (size_t offset = 0; offset < (is_token ? 1 : condition.column_count); ++offset) {
      const Column& column = schema.columns[condition.column->index + offset];
      auto& earlier = earlier_by_column[is_token ? token_index : column.index];
      for (const Condition* other : earlier) {
        if (other != nullptr) TIDEMARK_RETURN_IF_ERROR(check_combination(*other, condition, column.name));
      }
      earlier[earlier[0] == nullptr ? 0 : 1] = &condition;
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool Restrictions::has_filter(ColumnKind kind) const {
  return std::any_of(filters.begin(), filters.end(),
                     [kind](const Condition& filter) { return filter.column->kind == kind; });
}

absl::StatusOr<Restrictions> compile_restrictions(const std::vector<Relation>& relations, TermCompiler& compiler) {
  if (relations.size() > kMaxRelationCount) {
    return make_invalid_error("The WHERE clause has more than {} relations", kMaxRelationCount);
  }
  std::vector<Condition> conditions;
  conditions.reserve(relations.size());
  for (const Relation& relation : relations) {
    Condition& condition = conditions.emplace_back();
    condition.comparison = relation.comparison;
    const bool is_list = relation.left.kind == TermKind::kTuple || relation.left.kind == TermKind::kCall;
    TIDEMARK_RETURN_IF_ERROR((is_list ? compile_column_list : compile_column)(relation.left, compiler, condition));
    TIDEMARK_RETURN_IF_ERROR(compile_operands(relation, compiler, condition));
  }
  TIDEMARK_RETURN_IF_ERROR(check_combinations(conditions, compiler.get_schema()));
  return classify_conditions(std::move(conditions), compiler.get_schema());
}

Restrictions classify_conditions(std::vector<Condition> conditions, const TableSchema& schema) {
  const auto precedes = [](const Condition& left, const Condition& right) { return left.column < right.column; };
  if (!std::is_sorted(conditions.begin(), conditions.end(), precedes)) {
    std::stable_sort(conditions.begin(), conditions.end(), precedes);
  }
  const size_t partition_equality_count =
      std::count_if(conditions.begin(), conditions.end(), [](const Condition& item) {
        return item.target == Target::kColumn && item.column->kind == ColumnKind::kPartitionKey && item.is_equality();
      });
  Restrictions result;
  for (Condition& condition : conditions) {
    const Column& column = *condition.column;
    const bool follows_prefix = column.kind == ColumnKind::kClustering &&
                                column.index == schema.partition_key_count + result.clustering_prefix_size;
    std::vector<Condition>* destination = &result.filters;
    if (condition.target == Target::kToken) {
      destination = &result.token_bounds;
    } else if (column.kind == ColumnKind::kPartitionKey && partition_equality_count == schema.partition_key_count) {
      destination = &result.partition_key;
    } else if (follows_prefix && condition.is_equality()) {
      result.clustering_prefix_size += condition.column_count;
      destination = &result.clustering_prefix;
    } else if (follows_prefix && condition.is_slice()) {
      destination = &result.clustering_bounds;
    }
    destination->push_back(std::move(condition));
  }
  return result;
}

absl::Status check_clustering_prefix(const Restrictions& restrictions, const TableSchema& schema) {
  for (const Condition& filter : restrictions.filters) {
    if (filter.column->kind != ColumnKind::kClustering) continue;
    const Column& preceding = schema.columns[schema.partition_key_count + restrictions.clustering_prefix_size];
    const bool is_containment = filter.comparison >= Comparison::kContains || filter.target == Target::kElement;
    if (filter.column == &preceding || (is_containment && restrictions.clustering_bounds.empty())) {
      return make_invalid_error(
          "Clustering columns can only be restricted with CONTAINS with a secondary index or filtering");
    }
    if (restrictions.clustering_bounds.empty()) {
      return make_invalid_error(
          "PRIMARY KEY column \"{}\" cannot be restricted as preceding column \"{}\" is not restricted",
          filter.column->name, preceding.name);
    }
    return make_invalid_error(
        "Clustering column \"{}\" cannot be restricted (preceding column \"{}\" is restricted by a non-EQ relation)",
        filter.column->name, preceding.name);
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cql
