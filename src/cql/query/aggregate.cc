#include "cql/query/aggregate.h"

#include <algorithm>
#include <cmath>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/types/arithmetic.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/scalar_text.h"

namespace tidemark::cql {

bool contains_aggregate(const Expression& expression) {
  return expression.kind == Expression::Kind::kAggregate ||
         std::any_of(expression.arguments.begin(), expression.arguments.end(), contains_aggregate);
}

std::optional<AggregateKind> find_aggregate_kind(std::string_view function_name) {
  if (function_name == "count") return AggregateKind::kCount;
  if (function_name == "min") return AggregateKind::kMin;
  if (function_name == "max") return AggregateKind::kMax;
  if (function_name == "sum") return AggregateKind::kSum;
  if (function_name == "avg") return AggregateKind::kAverage;
  return std::nullopt;
}

absl::StatusOr<TypePtr> get_aggregate_type(AggregateKind kind, const TypePtr& argument_type) {
  if (kind == AggregateKind::kCount) return get_scalar_type(TypeKind::kBigint);
  const bool needs_number = kind == AggregateKind::kSum || kind == AggregateKind::kAverage;
  if (needs_number ? !is_numeric_kind(argument_type->kind) : contains_kind(*argument_type, TypeKind::kDuration)) {
    return make_invalid_error("Invalid call to an aggregate function: type {} is not {}", format_type(*argument_type),
                              needs_number ? "numeric" : "ordered");
  }
  return argument_type;
}

void Accumulator::add_value(const Value& value, Evaluator& evaluator) {
  if (kind_ == AggregateKind::kFirst) {
    if (count_++ == 0 && value.is_present()) state_ = value.bytes;
    return;
  }
  const bool is_summed = kind_ == AggregateKind::kSum || kind_ == AggregateKind::kAverage;
  if (!value.is_present() || (is_summed && value.bytes.empty())) return;
  ++count_;
  if (kind_ == AggregateKind::kCount) return;
  if (!evaluator.charge_value(*type_, value) || (state_ && !evaluator.charge_value(*type_, {*state_}))) return;
  if (is_summed) {
    evaluator.record_error(add_to_sum(value.bytes));
  } else {
    const int sign = kind_ == AggregateKind::kMin ? -1 : 1;
    if (!state_ || sign * compare_values(*type_, value.bytes, *state_) > 0) state_ = value.bytes;
  }
}

TypeKind Accumulator::get_sum_kind() const {
  if (is_floating_kind(type_->kind)) return TypeKind::kDouble;
  if (kind_ == AggregateKind::kSum || !is_integer_kind(type_->kind)) return type_->kind;
  return type_->kind == TypeKind::kBigint ? TypeKind::kVarint : get_common_kind(type_->kind, TypeKind::kBigint);
}

void Accumulator::CompensatedSum::add_number(double number) {
  plain_sum += number;
  const double addend = number - compensation;
  const double previous_sum = std::exchange(sum, sum + addend);
  compensation = (sum - previous_sum) - addend;
}

double Accumulator::CompensatedSum::get_sum() const {
  return std::isnan(sum + compensation) && std::isinf(plain_sum) ? plain_sum : sum + compensation;
}

absl::Status Accumulator::add_to_sum(std::string_view bytes) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string addend, convert_number(type_->kind, get_sum_kind(), bytes));
  if (is_floating_kind(type_->kind)) {
    floating_sum_.add_number(decode_number<double>(addend));
    state_ = encode_number(floating_sum_.get_sum());
    return absl::OkStatus();
  }
  if (!state_ && type_->kind == TypeKind::kDecimal) {
    // As in Cassandra, the sum starts at 0, so its scale is not negative unless that exceeds the size of a value.
    state_ = compute_arithmetic('+', type_->kind, *parse_scalar(type_->kind, "0"), addend).value_or(addend);
    return absl::OkStatus();
  }
  TIDEMARK_ASSIGN_OR_RETURN(state_, state_ ? compute_arithmetic('+', get_sum_kind(), *state_, addend) : addend);
  return absl::OkStatus();
}

absl::StatusOr<std::string> Accumulator::finish_sum() const {
  if (!state_) return *parse_scalar(type_->kind, "0");
  if (kind_ == AggregateKind::kSum) return convert_number(get_sum_kind(), type_->kind, *state_);
  if (type_->kind == TypeKind::kDecimal) return compute_decimal_mean(*state_, count_);
  const std::string divisor = *convert_number(TypeKind::kBigint, get_sum_kind(), encode_number(count_));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string mean, compute_arithmetic('/', get_sum_kind(), *state_, divisor));
  return convert_number(get_sum_kind(), type_->kind, mean);
}

Value Accumulator::compute_result(Evaluator& evaluator) const {
  if (kind_ == AggregateKind::kCount) return evaluator.store_value(encode_number(count_));
  if (kind_ == AggregateKind::kSum || kind_ == AggregateKind::kAverage) return evaluator.store_value(finish_sum());
  return state_ ? evaluator.store_value(*state_) : Value::make_null();
}

}  // namespace tidemark::cql
