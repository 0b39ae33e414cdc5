#pragma once

#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include <forward_list>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cql/query/table_schema.h"
#include "cql/types/wire.h"

namespace tidemark::cql {

class Evaluator;
class RowView;
struct QueryContext;

using Arguments = absl::Span<const Value>;
using Function = std::function<Value(Arguments arguments, Evaluator& evaluator)>;

// A typed term. It refers to the columns of its plan's schema.
struct Expression {
  enum class Kind : uint8_t { kNull, kConstant, kMarker, kColumn, kAggregate, kCall };

  Kind kind = Kind::kNull;
  TypePtr type;
  std::string bytes;               // Of a constant.
  size_t index = 0;                // Of a marker or an aggregate.
  const Column* column = nullptr;  // Of a column, or of a call that reads its cells.
  std::vector<Expression> arguments;
  Function function;
};

inline Expression make_call(TypePtr type, std::vector<Expression> arguments, Function function) {
  return {.kind = Expression::Kind::kCall,
          .type = std::move(type),
          .arguments = std::move(arguments),
          .function = std::move(function)};
}

// Evaluates the expressions of one request. Errors are sticky: a failed evaluation returns null, and the caller checks
// get_status() before it uses the results.
class Evaluator {
 public:
  // `clock_micros` is zero if the clock is not synchronized.
  Evaluator(QueryContext& query_context, Arguments bound_values, ClockMicros clock_micros)
      : context(query_context), values(bound_values), now_micros(clock_micros) {}

  // The result is valid until clear_values.
  Value evaluate_expression(const Expression& expression) {
    return expression.kind == Expression::Kind::kMarker ? values[expression.index] : evaluate_other(expression);
  }

  // Keeps `bytes` until clear_values, or records the error.
  Value store_value(absl::StatusOr<std::string> bytes);
  void clear_values() {
    stored_values_.clear();
    stored_bytes_ = 0;
  }

  // Returns null.
  Value record_error(absl::Status error);
  [[nodiscard]] const absl::Status& get_status() const { return status_; }

  QueryContext& context;
  Arguments values;  // By marker index.
  ClockMicros now_micros;
  RowView* row = nullptr;
  Arguments aggregate_values;
  // Grows with the number of function calls and the size of their arguments. The caller may reset it.
  size_t work_bytes = 0;

 private:
  Value evaluate_other(const Expression& expression);

  std::forward_list<std::string> stored_values_;
  size_t stored_bytes_ = 0;
  absl::Status status_;
};

}  // namespace tidemark::cql
