#include "cql/query/expression.h"

#include <cstdlib>

#include "cql/error.h"
#include "cql/query/query_context.h"
#include "cql/query/row_view.h"
#include "cql/types/value.h"
#include "model/read_request.h"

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

const StatementLimits& Evaluator::get_limits() const { return context.memory.limits; }

bool Evaluator::charge_value(const Type& type, const Value& value) {
  size_t size_bytes = value.bytes.size();
  if (type.kind == TypeKind::kDecimal && size_bytes > sizeof(int32_t)) {
    // Arithmetic expands the exponent into digits.
    size_bytes += std::abs(int64_t{decode_number<int32_t>(value.bytes)});
  }
  if (!charge_work(kWorkBytesPerValue + size_bytes)) return false;
  const size_t max_count = get_limits().max_row_bytes / kCellOverheadBytes;
  if (value.bytes.size() / sizeof(int32_t) > max_count && count_components(type, value.bytes) > max_count) {
    record_error(make_invalid_error("A value exceeds the limit of {} elements and fields", max_count));
  }
  return status_.ok();
}

bool Evaluator::charge_memory(size_t size_bytes) {
  stored_bytes_ += size_bytes;
  if (const size_t max_bytes = get_limits().max_result_bytes; stored_bytes_ > max_bytes) [[unlikely]] {
    record_error(make_invalid_error("Intermediate values exceed the limit of {} bytes", max_bytes));
  }
  return status_.ok();
}

bool Evaluator::charge_written_cells(size_t size_bytes) {
  written_cell_bytes_ += size_bytes;
  if (const size_t max_bytes = get_limits().max_row_bytes; written_cell_bytes_ > max_bytes) [[unlikely]] {
    record_error(make_invalid_error(
        "Write or batch too large: at {} bytes for each element, and the partition key for each row, it exceeds the "
        "limit of {} bytes",
        kCellOverheadBytes, max_bytes));
  }
  return status_.ok();
}

size_t Evaluator::get_max_value_bytes() const {
  const size_t max_bytes = get_limits().max_result_bytes;
  const size_t remaining_bytes = max_bytes - std::min(max_bytes, stored_bytes_);
  return has_work_limit_ ? std::min(remaining_bytes, kMaxLoopResultBytes) : remaining_bytes;
}

Value Evaluator::record_excess_size() {
  if (has_work_limit_) record_excess_work();
  charge_memory(get_limits().max_result_bytes + 1);
  return Value::make_null();
}

bool Evaluator::charge_json(const Type& type, size_t text_bytes) {
  return charge_work(1 + text_bytes * get_expansion_factor(type));
}

void Evaluator::record_excess_work() {
  has_excess_work_ = true;
  work_bytes_ = std::min(work_bytes_, kMaxLoopWorkBytes);  // The tenant does not pay for work that is not done.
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
      if (argument_bytes > get_max_value_bytes()) record_excess_size();
      return status_.ok() ? expression.function(arguments, *this) : Value::make_null();
    }
    default:
      return Value::make_null();
  }
}

Value Evaluator::store_value(absl::StatusOr<std::string> bytes) {
  if (!bytes.ok()) return record_error(bytes.status());
  if (!charge_memory(bytes->size())) return Value::make_null();
  work_bytes_ += bytes->size() / 2;
  return {stored_values_.emplace_front(*std::move(bytes))};
}

Value Evaluator::store_generated_value(std::string bytes) {
  if (generated_values_ == nullptr) return store_value(std::move(bytes));
  if (generated_count_ == generated_values_->size()) generated_values_->push_back(std::move(bytes));
  return store_value((*generated_values_)[generated_count_++]);
}

Value Evaluator::record_error(absl::Status error) {
  status_.Update(std::move(error));
  return Value::make_null();
}

}  // namespace tidemark::cql
