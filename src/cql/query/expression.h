#pragma once

#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include <forward_list>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cql/query/limits.h"
#include "cql/query/memory_permit.h"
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
  bool selects_elements = false;  // The arguments are a collection and one key, or the two bounds of a slice.
  bool selects_field = false;     // The argument has a user type, and `index` is that of its field.
};

inline Expression make_call(TypePtr type, std::vector<Expression> arguments, Function function) {
  return {.kind = Expression::Kind::kCall,
          .type = std::move(type),
          .arguments = std::move(arguments),
          .function = std::move(function)};
}

// Evaluates the expressions of one request. Errors are sticky: a failed evaluation returns null, and the caller checks
// get_status() before it uses the results. Used by one thread at a time, which need not be the event loop's.
class Evaluator {
 public:
  // The work of handling one value, besides its bytes.
  static constexpr size_t kWorkBytesPerValue = 16;
  // This many bytes that are only copied count as one byte of work.
  static constexpr size_t kCopiedBytesPerWorkByte = 32;
  static constexpr size_t kWorkBytesPerCostUnit = 1024;

  // `clock_micros` is zero if the clock is not synchronized. Without `has_work_limit`, charge_work never fails.
  Evaluator(QueryContext& query_context, Arguments bound_values, ClockMicros clock_micros, bool has_work_limit)
      : context(query_context), values(bound_values), now_micros(clock_micros), has_work_limit_(has_work_limit) {}

  // The result is valid until clear_values.
  Value evaluate_expression(const Expression& expression) {
    return expression.kind == Expression::Kind::kMarker ? values[expression.index] : evaluate_other(expression);
  }

  // Keeps `bytes` until clear_values, or records the error.
  Value store_value(absl::StatusOr<std::string> bytes);
  // The same for the result of uuid() or now(). Returns the earlier result instead if set_generated_values gave one.
  Value store_generated_value(std::string bytes);
  // Later calls of uuid() and now() replay `results` from index 0, and append to it once it is exhausted.
  void set_generated_values(std::vector<std::string>* results) {
    generated_values_ = results;
    generated_count_ = 0;
  }
  void clear_values() {
    stored_values_.clear();
    stored_bytes_ = 0;
    written_cell_bytes_ = 0;
    work_bytes_ = 0;
  }

  // Counts work before it is done, in bytes to decode or convert. Records an error if the work since clear_values
  // exceeds kMaxLoopWorkBytes. Returns whether there is no error, so that the work may be done.
  bool charge_work(size_t size_bytes) {
    work_bytes_ += size_bytes;
    if (has_work_limit_ && work_bytes_ > kMaxLoopWorkBytes) [[unlikely]] {
      record_excess_work();
    }
    return status_.ok();
  }
  // The same for a computation on `value`. Also refuses a value with too many components to decode.
  bool charge_value(const Type& type, const Value& value);
  // The same for what JSON text gains as a value of `type`: "{}" expands to every field of a user type.
  bool charge_json(const Type& type, size_t text_bytes);
  // Counts an intermediate value toward StatementLimits::max_result_bytes. Returns whether there is no error.
  bool charge_memory(size_t size_bytes);
  // The same for what a write stores beyond the size of its mutations, and StatementLimits::max_row_bytes.
  bool charge_written_cells(size_t size_bytes);
  // A computation whose result may be much larger than its input stops at this size, and calls record_excess_size.
  [[nodiscard]] size_t get_max_value_bytes() const;
  Value record_excess_size();
  [[nodiscard]] size_t get_work_bytes() const { return work_bytes_; }
  // If true, the results and the status are void, and the caller repeats the evaluation without a work limit.
  [[nodiscard]] bool has_excess_work() const { return has_excess_work_; }

  [[nodiscard]] const StatementLimits& get_limits() const;

  // Returns null.
  Value record_error(absl::Status error);
  [[nodiscard]] const absl::Status& get_status() const { return status_; }

  QueryContext& context;
  Arguments values;  // By marker index.
  ClockMicros now_micros;
  RowView* row = nullptr;
  Arguments aggregate_values;

 private:
  Value evaluate_other(const Expression& expression);
  void record_excess_work();

  const bool has_work_limit_;
  bool has_excess_work_ = false;
  size_t work_bytes_ = 0;
  std::forward_list<std::string> stored_values_;
  size_t stored_bytes_ = 0;
  size_t written_cell_bytes_ = 0;
  std::vector<std::string>* generated_values_ = nullptr;
  size_t generated_count_ = 0;
  absl::Status status_;
};

}  // namespace tidemark::cql
