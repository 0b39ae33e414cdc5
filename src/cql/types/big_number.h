#pragma once

#include <gmpxx.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The varint and decimal types.
namespace tidemark::cql {

// Bounds the cost of conversions between binary and decimal digits.
inline constexpr size_t kMaxBigNumberBytes = 65535;
inline constexpr size_t kMaxBigNumberDigits = 100'000;

// unscaled * 10^-scale
struct Decimal {
  mpz_class unscaled;
  int64_t scale = 0;
};

// Converts between integers and big-endian two's complement. Also decodes the fixed-width integer types.
mpz_class decode_varint(std::string_view bytes);
std::string encode_varint(const mpz_class& number);

// `bytes` is a valid, non-empty decimal value.
Decimal decode_decimal(std::string_view bytes);
// Returns nullopt if the scale or the size is out of range.
std::optional<std::string> encode_decimal(const Decimal& decimal);

// Parses [+-]digits[.digits][e[+-]digits].
std::optional<Decimal> parse_decimal(std::string_view text);

// Formats as Java's BigDecimal.toString.
std::string format_decimal(const Decimal& decimal);

// Returns `decimal` at `scale`, truncated toward zero, or nullopt if that adds more than kMaxBigNumberDigits digits.
std::optional<mpz_class> rescale_decimal(const Decimal& decimal, int64_t scale);

// Removes the trailing zeros of `decimal.unscaled` while the scale exceeds `min_scale`.
void strip_trailing_zeros(Decimal& decimal, int64_t min_scale);

}  // namespace tidemark::cql
