#include <algorithm>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/counter_rules.h"
#include "cql/query/plan.h"

namespace tidemark::cql {
namespace {

using OperationKind = ColumnOperation::Kind;

// The condition on a key column of an INSERT JSON takes about as much memory as this many scalar types in PlanSize. The
// fixed size of a statement covers the first few.
constexpr size_t kJsonKeyWeight = 128;
constexpr size_t kUncountedJsonKeyCount = 8;

class WritePlanner {
 public:
  WritePlanner(const WriteSyntax& syntax, TermCompiler& compiler)
      : syntax_(syntax), compiler_(compiler), schema_(compiler.get_schema()), uses_(schema_.columns.size()) {}

  absl::StatusOr<WritePlan> build_plan() {
    if (schema_.is_virtual) {
      return make_error(ErrorCode::kUnauthorized, fmt::format("{} keyspace is not user-modifiable.", schema_.keyspace));
    }
    if (schema_.has_counters()) TIDEMARK_RETURN_IF_ERROR(check_counter_write(syntax_));
    plan_.schema = &schema_;
    plan_.kind = syntax_.kind;
    plan_.row_operations.reserve(syntax_.assignments.size());
    if (syntax_.ttl) {
      TIDEMARK_ASSIGN_OR_RETURN(plan_.ttl,
                                compiler_.compile_value(*syntax_.ttl, get_scalar_type(TypeKind::kInt), "[ttl]"));
    }
    if (syntax_.timestamp) {
      TIDEMARK_ASSIGN_OR_RETURN(
          plan_.timestamp,
          compiler_.compile_value(*syntax_.timestamp, get_scalar_type(TypeKind::kBigint), "[timestamp]"));
      if (syntax_.is_conditional())
        return make_invalid_error("Cannot provide custom timestamp for conditional updates");
    }
    if (syntax_.json) TIDEMARK_RETURN_IF_ERROR(plan_json());
    for (const Assignment& assignment : syntax_.assignments) TIDEMARK_RETURN_IF_ERROR(add_assignment(assignment));
    if (syntax_.kind == WriteKind::kInsert) {
      plan_.restrictions = classify_conditions(std::move(key_conditions_), schema_);
    } else {
      TIDEMARK_ASSIGN_OR_RETURN(plan_.restrictions, compile_restrictions(syntax_.relations, compiler_));
    }
    TIDEMARK_RETURN_IF_ERROR(check_partition_key());
    TIDEMARK_RETURN_IF_ERROR(check_clustering_key());
    if (syntax_.is_conditional()) {
      TIDEMARK_ASSIGN_OR_RETURN(plan_.if_clause, plan_conditions(syntax_, plan_, compiler_));
    }
    return std::move(plan_);
  }

 private:
  enum class ColumnUse : uint8_t { kNone, kPartial, kWhole };

  [[nodiscard]] std::string_view get_verb() const { return syntax_.kind == WriteKind::kDelete ? "DELETE" : "UPDATE"; }

  void add_operation(ColumnOperation operation) {
    const Column& column = *operation.column;
    if (!column.is_primary_key()) {
      (column.kind == ColumnKind::kStatic ? plan_.static_operations : plan_.row_operations)
          .push_back(std::move(operation));
      return;
    }
    Condition& condition = key_conditions_.emplace_back();
    condition.column = &column;
    condition.left = make_column_expression(column);
    condition.operands.push_back(std::move(operation.value));
  }

  absl::Status plan_json() {
    TIDEMARK_ASSIGN_OR_RETURN(plan_.json,
                              compiler_.compile_value(*syntax_.json, get_scalar_type(TypeKind::kText), "[json]"));
    plan_.is_default_unset = syntax_.is_default_unset;
    for (const Column& column : absl::MakeSpan(schema_.columns).first(schema_.get_key_count())) {
      if (column.index >= kUncountedJsonKeyCount)
        TIDEMARK_RETURN_IF_ERROR(
            compiler_.get_plan_size().add_type(*get_scalar_type(TypeKind::kInt), {}, kJsonKeyWeight));
      add_operation({OperationKind::kSet,
                     &column,
                     {.kind = Expression::Kind::kMarker, .type = column.type, .index = column.index}});
    }
    return absl::OkStatus();
  }

  absl::Status add_assignment(const Assignment& assignment) {
    const bool is_part = assignment.target.kind != TermKind::kColumn;
    TIDEMARK_ASSIGN_OR_RETURN(
        const Column* column,
        compiler_.find_column((is_part ? assignment.target.children[0] : assignment.target).text));
    if (column->is_primary_key() && syntax_.kind == WriteKind::kUpdate) {
      return make_invalid_error("PRIMARY KEY part {} found in SET part", column->name);
    }
    if (column->is_primary_key() && syntax_.kind == WriteKind::kDelete) {
      return make_invalid_error("Invalid identifier {} for deletion (should not be a PRIMARY KEY part)", column->name);
    }
    const ColumnUse use = is_part || assignment.kind != AssignmentKind::kSet ? ColumnUse::kPartial : ColumnUse::kWhole;
    if (column->type->is_counter && use == ColumnUse::kWhole && syntax_.kind != WriteKind::kDelete) {
      return make_invalid_error(
          "Cannot set the value of counter column {} (counters can only be incremented/decremented, not set)",
          column->name);
    }
    const ColumnUse earlier_use = std::exchange(uses_[column->index], use);
    if (syntax_.kind != WriteKind::kDelete && earlier_use != ColumnUse::kNone &&
        std::max(use, earlier_use) == ColumnUse::kWhole) {
      return syntax_.kind == WriteKind::kInsert
                 ? make_invalid_error("The column names contains duplicates: {}", column->name)
                 : make_error(ErrorCode::kSyntaxError,
                              fmt::format("Multiple incompatible setting of column {}", column->name));
    }
    if (use == ColumnUse::kPartial) TIDEMARK_RETURN_IF_ERROR(check_partial_update(assignment, *column));
    ColumnOperation operation{.column = column};
    TIDEMARK_RETURN_IF_ERROR(is_part ? compile_element(assignment, operation) : compile_column(assignment, operation));
    add_operation(std::move(operation));
    return absl::OkStatus();
  }

  static absl::Status check_partial_update(const Assignment& assignment, const Column& column) {
    const Type& type = *column.type;
    const bool is_field = assignment.target.kind == TermKind::kField;
    const bool is_prepend = assignment.kind == AssignmentKind::kPrepend;
    if (!type.is_collection() &&
        (assignment.kind == AssignmentKind::kAdd || assignment.kind == AssignmentKind::kSubtract)) {
      if (type.is_counter) return absl::OkStatus();
      return make_invalid_error("Invalid operation ({0} = {0} {1} {2}) for {3} column {0}", column.name,
                                assignment.kind == AssignmentKind::kAdd ? '+' : '-', format_term(assignment.value),
                                type.is_scalar() ? "non counter" : get_type_name(type.kind));
    }
    if (is_field     ? type.kind != TypeKind::kUserType
        : is_prepend ? type.kind != TypeKind::kList
                     : !type.is_collection()) {
      return make_invalid_error("Invalid operation for non {} column {} of type {}",
                                is_field     ? "UDT"
                                : is_prepend ? "list"
                                             : "collection",
                                column.name, format_type(type));
    }
    if (type.is_multi_cell()) return absl::OkStatus();
    return make_invalid_error("Invalid operation for frozen {} column {}", is_field ? "UDT" : "collection",
                              column.name);
  }

  absl::Status compile_column(const Assignment& assignment, ColumnOperation& operation) {
    TypePtr type = operation.column->type;
    if (syntax_.kind == WriteKind::kDelete) operation.kind = OperationKind::kDelete;
    if (assignment.kind == AssignmentKind::kAdd) operation.kind = OperationKind::kAdd;
    if (assignment.kind == AssignmentKind::kPrepend) operation.kind = OperationKind::kPrepend;
    if (assignment.kind == AssignmentKind::kSubtract) {
      operation.kind = OperationKind::kRemove;
      if (type->kind == TypeKind::kMap) type = make_composite_type(TypeKind::kSet, {type->parameters[0]}, false);
    }
    TIDEMARK_ASSIGN_OR_RETURN(operation.value, compiler_.compile_value(assignment.value, type, operation.column->name));
    return absl::OkStatus();
  }

  absl::Status compile_element(const Assignment& assignment, ColumnOperation& operation) {
    const Type& type = *operation.column->type;
    const std::string& name = operation.column->name;
    operation.kind = OperationKind::kSetElement;
    TypePtr value_type = type.parameters.back();
    std::string receiver = fmt::format("value({})", name);
    if (type.kind == TypeKind::kUserType) {
      TIDEMARK_ASSIGN_OR_RETURN(const size_t index, find_field(type, assignment.target.text));
      operation.key = {.kind = Expression::Kind::kConstant, .bytes = encode_number(static_cast<uint16_t>(index))};
      value_type = type.parameters[index];
      receiver = format_term(assignment.target);
    } else if (type.kind == TypeKind::kSet && syntax_.kind != WriteKind::kDelete) {
      return make_invalid_error("Invalid operation ({} = ...) for set column {}", format_term(assignment.target), name);
    } else {
      const bool is_list = type.kind == TypeKind::kList;
      const std::string_view role = is_list ? "idx" : type.kind == TypeKind::kSet ? "value" : "key";
      TIDEMARK_ASSIGN_OR_RETURN(operation.key,
                                compiler_.compile_value(assignment.target.children[1],
                                                        is_list ? get_scalar_type(TypeKind::kInt) : type.parameters[0],
                                                        fmt::format("{}({})", role, name)));
    }
    TIDEMARK_ASSIGN_OR_RETURN(operation.value, compiler_.compile_value(assignment.value, value_type, receiver));
    return absl::OkStatus();
  }

  // Returns the names of the columns in [first_index, end_index) that have no filter.
  [[nodiscard]] std::string list_missing_columns(size_t first_index, size_t end_index) const {
    const std::vector<Condition>& filters = plan_.restrictions.filters;
    std::string names;
    for (size_t index = first_index; index < end_index; ++index) {
      const auto is_on_column = [&](const Condition& filter) { return filter.column->index == index; };
      if (std::none_of(filters.begin(), filters.end(), is_on_column)) {
        names += (names.empty() ? "" : ", ") + schema_.columns[index].name;
      }
    }
    return names;
  }

  [[nodiscard]] absl::Status check_partition_key() const {
    if (!plan_.restrictions.token_bounds.empty()) {
      return make_invalid_error("The token function cannot be used in WHERE clauses for {} statements", get_verb());
    }
    if (!plan_.restrictions.partition_key.empty()) return absl::OkStatus();
    const std::string missing_names = list_missing_columns(0, schema_.partition_key_count);
    if (!missing_names.empty()) return make_invalid_error("Some partition key parts are missing: {}", missing_names);
    return make_invalid_error(
        "Only EQ and IN relation are supported on the partition key (unless you use the token() function) for {} "
        "statements",
        get_verb());
  }

  absl::Status check_clustering_key() {
    const Restrictions& restrictions = plan_.restrictions;
    const bool has_condition =
        restrictions.has_clustering_key_condition() || restrictions.has_filter(ColumnKind::kClustering);
    const bool has_only_static_operations =
        !plan_.writes_regular_columns() && plan_.writes_static_columns() && !has_regular_condition(syntax_, schema_);
    if (has_only_static_operations && has_condition && syntax_.kind != WriteKind::kInsert) {
      return make_invalid_error(
          "Invalid restrictions on clustering columns since the {} statement modifies only static columns", get_verb());
    }
    plan_.is_static_only = has_only_static_operations && !has_condition;
    const bool needs_row = !plan_.is_static_only && restrictions.clustering_prefix_size < schema_.clustering_count;
    if (needs_row && syntax_.kind != WriteKind::kDelete) {
      const std::string missing_names = list_missing_columns(
          schema_.partition_key_count + restrictions.clustering_prefix_size, schema_.get_key_count());
      if (!restrictions.clustering_bounds.empty() || missing_names.empty()) {
        return make_invalid_error(
            "Slice restrictions are not supported on the clustering columns in UPDATE statements");
      }
      return make_invalid_error("Some clustering keys are missing: {}", missing_names);
    }
    TIDEMARK_RETURN_IF_ERROR(check_clustering_prefix(restrictions, schema_));
    if (!restrictions.filters.empty()) {
      return make_invalid_error("Non PRIMARY KEY columns found in where clause: {} ",
                                restrictions.filters[0].column->name);
    }
    if (needs_row && !plan_.row_operations.empty()) {
      return make_invalid_error("Range deletions are not supported for specific columns");
    }
    return absl::OkStatus();
  }

  const WriteSyntax& syntax_;
  TermCompiler& compiler_;
  const TableSchema& schema_;
  absl::InlinedVector<ColumnUse, 32> uses_;  // By column index.
  std::vector<Condition> key_conditions_;    // Of an INSERT.
  WritePlan plan_;
};

}  // namespace

absl::StatusOr<WritePlan> plan_write(const WriteSyntax& syntax, TermCompiler& compiler) {
  return WritePlanner(syntax, compiler).build_plan();
}

}  // namespace tidemark::cql
