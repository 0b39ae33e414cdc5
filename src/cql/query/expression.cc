#include "cql/query/expression.h"

#include <cstdlib>

#include "cql/error.h"
#include "cql/query/row_view.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

// Returns zero for a type with few fields.
size_t get_expansion_factor(const Type& type) {
  constexpr size_t kFieldsPerWorkByte = 16;
  size_t factor = type.parameters.size() / kFieldsPerWorkByte;
  for (const TypePtr& parameter : type.parameters) factor += get_expansion_factor(*parameter);
  return factor;
}

}  // namespace

bool Evaluator::charge_value(const Type& type, const Value& value) {
  size_t size_bytes = value.bytes.size();
  if (type.kind == TypeKind::kDecimal && size_bytes > sizeof(int32_t)) {
    // Arithmetic expands the exponent into digits.
    size_bytes += std::abs(int64_t{decode_number<int32_t>(value.bytes)});
  }
  return charge_work(kWorkBytesPerValue + size_bytes);
}

bool Evaluator::charge_json(const Type& type, size_t text_bytes) {
  return charge_work(1 + text_bytes * get_expansion_factor(type));
}

void Evaluator::record_excess_work() {
  has_excess_work_ = true;
  record_error(absl::AbortedError("the evaluation exceeds kMaxLoopWorkBytes"));
}

Value Evaluator::evaluate_other(const Expression& expression) {
  switch (expression.kind) {
    case Expression::Kind::kConstant:
      return {expression.bytes};
    case Expression::Kind::kColumn:
      return row->get_value(*expression.column);
    case Expression::Kind::kAggregate:
      return aggregate_values[expression.index];
    case Expression::Kind::kCall: {
      ValueList arguments;
      size_t argument_bytes = 0;
      for (const Expression& argument : expression.arguments) {
        argument_bytes += arguments.emplace_back(evaluate_expression(argument)).bytes.size();
        // An omitted field of a user type has no type.
        if (arguments.back().is_present() && !charge_value(*argument.type, arguments.back())) return Value::make_null();
      }
      charge_work(kWorkBytesPerValue + arguments.size());
      if (argument_bytes + stored_bytes_ > kMaxResultBytes) {
        record_error(make_invalid_error("Intermediate values exceed the limit of {} bytes", kMaxResultBytes));
      }
      return status_.ok() ? expression.function(arguments, *this) : Value::make_null();
    }
    default:
      return Value::make_null();
  }
}

Value Evaluator::store_value(absl::StatusOr<std::string> bytes) {
  if (!bytes.ok()) return record_error(bytes.status());
  stored_bytes_ += bytes->size();
  work_bytes_ += bytes->size() / 2;
  return {stored_values_.emplace_front(*std::move(bytes))};
}

Value Evaluator::record_error(absl::Status error) {
  status_.Update(std::move(error));
  return Value::make_null();
}

}  // namespace tidemark::cql
