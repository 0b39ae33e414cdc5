#include "cql/query/expression.h"

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/query/row_view.h"
#include "cql/types/value.h"

namespace tidemark::cql {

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
      }
      constexpr size_t kWorkBytesPerValue = 16;
      work_bytes += argument_bytes + kWorkBytesPerValue * (arguments.size() + 1);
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
  return {stored_values_.emplace_front(*std::move(bytes))};
}

Value Evaluator::record_error(absl::Status error) {
  status_.Update(std::move(error));
  return Value::make_null();
}

}  // namespace tidemark::cql
