#include "cql/types/arithmetic.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "cql/error.h"
#include "cql/types/big_number.h"
#include "cql/types/scalar_text.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

// Cassandra's bounds on the scale of a decimal quotient.
constexpr int64_t kMinQuotientScale = 32;
constexpr int64_t kMaxQuotientScale = 1000;

absl::Status make_range_error() { return make_invalid_error("The result of a numeric operation is out of range"); }

absl::StatusOr<std::string> encode_result(TypeKind kind, const Decimal& decimal) {
  const std::optional<std::string> bytes = encode_decimal(decimal);
  if (!bytes) return make_range_error();
  return kind == TypeKind::kDecimal ? *bytes : bytes->substr(sizeof(int32_t));
}

double decode_floating(std::string_view bytes) {
  return bytes.size() == sizeof(float) ? decode_number<float>(bytes) : decode_number<double>(bytes);
}

std::string encode_floating(TypeKind kind, double number) {
  return kind == TypeKind::kFloat ? encode_number(static_cast<float>(number)) : encode_number(number);
}

template <typename Integer>
Integer saturate_floating(double number) {
  using Limits = std::numeric_limits<Integer>;
  if (std::isnan(number)) return 0;
  if (number >= static_cast<double>(Limits::max())) return Limits::max();
  return number <= static_cast<double>(Limits::min()) ? Limits::min() : static_cast<Integer>(number);
}

int64_t count_integer_digits(const Decimal& decimal) {
  return static_cast<int64_t>(mpz_class(abs(decimal.unscaled)).get_str().size()) - decimal.scale;
}

// Divides by ten, and rounds a half away from zero.
mpz_class round_last_digit(const mpz_class& number) { return (number + 5 * sgn(number)) / 10; }

std::optional<Decimal> divide_decimals(const Decimal& left, const Decimal& right) {
  const int64_t precision_scale = kMinQuotientScale - (count_integer_digits(left) - count_integer_digits(right));
  const int64_t scale =
      std::min(kMaxQuotientScale, std::max({kMinQuotientScale, precision_scale, left.scale, right.scale}));
  const std::optional<mpz_class> dividend = rescale_decimal(left, scale + 1 + right.scale);
  if (!dividend) return std::nullopt;
  Decimal result{round_last_digit(*dividend / right.unscaled), scale};
  strip_trailing_zeros(result, std::numeric_limits<int32_t>::min());
  return result;
}

std::optional<Decimal> compute_exact(char operation, const Decimal& left, const Decimal& right) {
  if (operation == '*') return Decimal{left.unscaled * right.unscaled, left.scale + right.scale};
  const int64_t scale = std::max(left.scale, right.scale);
  const std::optional<mpz_class> first = rescale_decimal(left, scale);
  const std::optional<mpz_class> second = rescale_decimal(right, scale);
  if (!first || !second) return std::nullopt;
  if (operation == '+') return Decimal{*first + *second, scale};
  if (operation == '-') return Decimal{*first - *second, scale};
  return operation == '/' ? Decimal{*first / *second} : Decimal{*first % *second, scale};
}

double compute_floating(char operation, double left, double right) {
  if (operation == '+') return left + right;
  if (operation == '-') return left - right;
  if (operation == '*') return left * right;
  return operation == '/' ? left / right : std::fmod(left, right);
}

// 128 bits hold every result.
int64_t compute_integer(char operation, __int128_t left, __int128_t right) {
  if (operation == '+') return static_cast<int64_t>(left + right);
  if (operation == '-') return static_cast<int64_t>(left - right);
  if (operation == '*') return static_cast<int64_t>(left * right);
  return static_cast<int64_t>(operation == '/' ? left / right : left % right);
}

Decimal decode_exact(TypeKind kind, std::string_view bytes) {
  return kind == TypeKind::kDecimal ? decode_decimal(bytes) : Decimal{decode_varint(bytes)};
}

}  // namespace

TypeKind get_common_kind(TypeKind left, TypeKind right) {
  const bool is_integer = is_integer_kind(left) && is_integer_kind(right);
  if (get_fixed_size(left) == 0 || get_fixed_size(right) == 0) {
    return is_integer ? TypeKind::kVarint : TypeKind::kDecimal;
  }
  const TypeKind wider = get_fixed_size(left) >= get_fixed_size(right) ? left : right;
  if (is_integer) return wider;
  return get_fixed_size(wider) == sizeof(double) ? TypeKind::kDouble : TypeKind::kFloat;
}

absl::StatusOr<std::string> convert_number(TypeKind source, TypeKind target, std::string_view bytes) {
  if (source == target) return std::string(bytes);
  const bool is_exact_target = get_fixed_size(target) == 0;
  if (is_floating_kind(source) && !is_exact_target) {
    const double number = decode_floating(bytes);
    if (is_floating_kind(target)) return encode_floating(target, number);
    if (target == TypeKind::kBigint) return encode_number(saturate_floating<int64_t>(number));
    return encode_integer(target, saturate_floating<int32_t>(number));
  }
  if (is_floating_kind(target)) return *parse_scalar(target, format_scalar(source, bytes));
  if (is_integer_kind(source) && !is_exact_target) return encode_integer(target, decode_integer(bytes));
  const std::optional<Decimal> decimal =
      is_floating_kind(source) ? parse_decimal(format_scalar(source, bytes)) : decode_exact(source, bytes);
  if (!decimal) return make_invalid_error("{} cannot be converted into a decimal", format_scalar(source, bytes));
  if (target == TypeKind::kDecimal) return encode_result(target, *decimal);
  const std::optional<mpz_class> integer = rescale_decimal(*decimal, 0);
  if (!integer) return make_range_error();
  if (is_exact_target) return encode_result(target, {*integer});
  return encode_integer(target, decode_integer(encode_varint(*integer)));
}

absl::StatusOr<std::string> compute_arithmetic(char operation, TypeKind kind, std::string_view left,
                                               std::string_view right) {
  if (is_floating_kind(kind)) {
    return encode_floating(kind, compute_floating(operation, decode_floating(left), decode_floating(right)));
  }
  if ((operation == '/' || operation == '%') && decode_exact(kind, right).unscaled == 0) {
    return make_invalid_error("{} by zero", operation);
  }
  if (get_fixed_size(kind) != 0) {
    return encode_integer(kind, compute_integer(operation, decode_integer(left), decode_integer(right)));
  }
  const std::optional<Decimal> result =
      kind == TypeKind::kDecimal && operation == '/'
          ? divide_decimals(decode_decimal(left), decode_decimal(right))
          : compute_exact(operation, decode_exact(kind, left), decode_exact(kind, right));
  return result ? encode_result(kind, *result) : make_range_error();
}

absl::StatusOr<std::string> round_number(TypeKind kind, std::string_view bytes) {
  if (is_integer_kind(kind)) return std::string(bytes);
  if (is_floating_kind(kind)) {
    const double number = decode_floating(bytes);
    return encode_floating(kind, std::floor(number) + (number - std::floor(number) >= 0.5 ? 1 : 0));
  }
  const std::optional<mpz_class> tenths = rescale_decimal(decode_decimal(bytes), 1);
  return tenths ? encode_result(kind, {round_last_digit(*tenths)}) : make_range_error();
}

absl::StatusOr<std::string> compute_decimal_mean(std::string_view sum, int64_t count) {
  Decimal mean = decode_decimal(sum);
  const mpz_class remainder = mean.unscaled % count;
  mean.unscaled /= count;
  const int comparison = cmp(mpz_class(2 * abs(remainder)), count);
  if (comparison > 0 || (comparison == 0 && mean.unscaled % 2 != 0)) mean.unscaled += sgn(remainder);
  return encode_result(TypeKind::kDecimal, mean);
}

}  // namespace tidemark::cql
