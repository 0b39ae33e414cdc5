#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>

#include "cql/query/expression.h"

namespace tidemark::cql {

// kFirst is the value in a group's first row, which a selector outside any aggregate function yields.
enum class AggregateKind : uint8_t { kFirst, kCount, kMin, kMax, kSum, kAverage };

struct Aggregate {
  AggregateKind kind = AggregateKind::kFirst;
  Expression argument;
};

// Such an expression is evaluated at the end of its group, where Evaluator::row is not valid.
bool contains_aggregate(const Expression& expression);

std::optional<AggregateKind> find_aggregate_kind(std::string_view function_name);

// Fails if the aggregate is not defined for `argument_type`.
absl::StatusOr<TypePtr> get_aggregate_type(AggregateKind kind, const TypePtr& argument_type);

// Computes one aggregate over the values of one group. Errors go to the evaluator.
class Accumulator {
 public:
  // `type` is that of the values and must outlive the accumulator.
  Accumulator(AggregateKind kind, const Type& type) : kind_(kind), type_(&type) {}

  void add_value(const Value& value, Evaluator& evaluator);
  [[nodiscard]] Value compute_result(Evaluator& evaluator) const;

  [[nodiscard]] size_t get_size_bytes() const { return state_ ? state_->capacity() : 0; }

 private:
  // Kahan summation, with Cassandra's final step, so that the results are equal in every bit.
  struct CompensatedSum {
    void add_number(double number);
    [[nodiscard]] double get_sum() const;

    double sum = 0;
    double compensation = 0;
    double plain_sum = 0;  // An infinite addend turns the other two into NaN.
  };

  // The kind in which the sum is kept: wide enough that a mean never overflows.
  [[nodiscard]] TypeKind get_sum_kind() const;
  absl::Status add_to_sum(std::string_view bytes);
  [[nodiscard]] absl::StatusOr<std::string> finish_sum() const;

  AggregateKind kind_;
  const Type* type_;
  int64_t count_ = 0;
  std::optional<std::string> state_;
  CompensatedSum floating_sum_;
};

}  // namespace tidemark::cql
