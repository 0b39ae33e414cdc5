#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "cql/types/type.h"

// Operations on valid, non-empty numeric values, with Java's rules: integers wrap and division truncates.
namespace tidemark::cql {

// Returns the kind in which an operator on the two numeric kinds computes.
TypeKind get_common_kind(TypeKind left, TypeKind right);

absl::StatusOr<std::string> convert_number(TypeKind source, TypeKind target, std::string_view bytes);

// `operation` is one of + - * / %, and both operands are of `kind`. Fails on a division by zero, except of floats.
absl::StatusOr<std::string> compute_arithmetic(char operation, TypeKind kind, std::string_view left,
                                               std::string_view right);

// Rounds to an integer: a half rounds up in a float or double, and away from zero in a decimal.
absl::StatusOr<std::string> round_number(TypeKind kind, std::string_view bytes);

// Returns the decimal `sum` / `count`, rounded half to even at the scale of `sum`.
absl::StatusOr<std::string> compute_decimal_mean(std::string_view sum, int64_t count);

}  // namespace tidemark::cql
