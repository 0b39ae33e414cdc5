#include "cql/types/big_number.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "cql/syntax/text.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

mpz_class compute_power_of_ten(uint64_t exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

}  // namespace

mpz_class decode_varint(std::string_view bytes) {
  mpz_class number;
  mpz_import(number.get_mpz_t(), bytes.size(), 1, 1, 1, 0, bytes.data());
  if (!bytes.empty() && static_cast<int8_t>(bytes[0]) < 0) number -= mpz_class(1) << (8 * bytes.size());
  return number;
}

std::string encode_varint(const mpz_class& number) {
  const mpz_class magnitude = number < 0 ? mpz_class(~number) : number;
  const size_t bit_count = mpz_sizeinbase(magnitude.get_mpz_t(), 2);
  std::string bytes(bit_count / 8 + 1, '\0');
  mpz_export(bytes.data() + bytes.size() - (bit_count + 7) / 8, nullptr, 1, 1, 1, 0, magnitude.get_mpz_t());
  if (number < 0) {
    for (char& byte : bytes) byte = static_cast<char>(~byte);
  }
  return bytes;
}

Decimal decode_decimal(std::string_view bytes) {
  return {decode_varint(bytes.substr(sizeof(int32_t))), decode_number<int32_t>(bytes)};
}

std::optional<std::string> encode_decimal(const Decimal& decimal) {
  std::string bytes = encode_number(static_cast<int32_t>(decimal.scale)) + encode_varint(decimal.unscaled);
  if (!std::in_range<int32_t>(decimal.scale) || bytes.size() > kMaxBigNumberBytes) return std::nullopt;
  return bytes;
}

std::optional<Decimal> parse_decimal(std::string_view text) {
  if (text.size() > kMaxBigNumberDigits) return std::nullopt;
  int32_t exponent = 0;
  if (const size_t index = text.find_first_of("eE"); index != std::string_view::npos) {
    if (!absl::SimpleAtoi(to_absl(text.substr(index + 1)), &exponent)) return std::nullopt;
    text = text.substr(0, index);
  }
  const bool is_negative = text.starts_with('-');
  std::string digits(text.substr(is_negative || text.starts_with('+') ? 1 : 0));
  int64_t scale = -int64_t{exponent};
  if (const size_t index = digits.find('.'); index != std::string::npos) {
    digits.erase(index, 1);
    scale += static_cast<int64_t>(digits.size() - index);
  }
  if (digits.empty() || !std::all_of(digits.begin(), digits.end(), absl::ascii_isdigit)) return std::nullopt;
  return Decimal{mpz_class(digits, 10) * (is_negative ? -1 : 1), scale};
}

std::string format_decimal(const Decimal& decimal) {
  std::string digits = mpz_class(abs(decimal.unscaled)).get_str();
  const int64_t exponent = static_cast<int64_t>(digits.size()) - 1 - decimal.scale;
  if (decimal.scale < 0 || exponent < -6) {
    if (digits.size() > 1) digits.insert(1, ".");
    digits += fmt::format("E{:+}", exponent);
  } else if (decimal.scale > 0) {
    if (exponent < 0) digits.insert(0, static_cast<size_t>(-exponent), '0');
    digits.insert(digits.size() - static_cast<size_t>(decimal.scale), ".");
  }
  return decimal.unscaled < 0 ? "-" + digits : digits;
}

std::optional<mpz_class> rescale_decimal(const Decimal& decimal, int64_t scale) {
  if (decimal.unscaled == 0) return 0;
  if (scale < decimal.scale) {
    const auto removed_count = static_cast<uint64_t>(decimal.scale - scale);
    if (removed_count > mpz_sizeinbase(decimal.unscaled.get_mpz_t(), 10)) return 0;
    return mpz_class(decimal.unscaled / compute_power_of_ten(removed_count));
  }
  const auto added_count = static_cast<uint64_t>(scale - decimal.scale);
  if (added_count > kMaxBigNumberDigits) return std::nullopt;
  return mpz_class(decimal.unscaled * compute_power_of_ten(added_count));
}

void strip_trailing_zeros(Decimal& decimal, int64_t min_scale) {
  if (decimal.scale <= min_scale) return;
  mpz_class remainder;
  const mpz_class ten = 10;
  const auto zero_count =
      static_cast<int64_t>(mpz_remove(remainder.get_mpz_t(), decimal.unscaled.get_mpz_t(), ten.get_mpz_t()));
  const int64_t scale = decimal.unscaled == 0 ? std::max<int64_t>(min_scale, 0)  //
                                              : std::max(min_scale, decimal.scale - zero_count);
  decimal = {*rescale_decimal(decimal, scale), scale};
}

}  // namespace tidemark::cql
