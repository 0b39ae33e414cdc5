#include "cql/types/value.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/descriptors.pb.h"
#include "cql/query/table_schema.h"
#include "cql/types/big_number.h"
#include "cql/types/json.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/scalar_text.h"

namespace tidemark::cql {
namespace {

TypePtr parse_type(std::string_view text) { return resolve_stored_type({}, text).value(); }

std::string format_json(const Type& type, std::string_view bytes) {
  std::string json;
  append_json(json, type, {bytes});
  return json;
}

// Expects that `values`, given as a JSON array in ascending order, sort and round-trip in both directions.
void expect_order(std::string_view type_text, std::string_view values) {
  const TypePtr type = parse_type(type_text);
  const Term array = parse_json(values).value();
  for (const bool is_descending : {false, true}) {
    std::string previous;
    for (const Term& json : array.children) {
      const std::string value = convert_json(*type, json).value().value();
      SCOPED_TRACE(std::string(type_text) + " " + format_json(*type, value));
      std::string key;
      append_ordered(key, *type, value, is_descending);
      if (!previous.empty()) {
        EXPECT_EQ(previous < key, !is_descending);
        EXPECT_FALSE(key.starts_with(previous) || previous.starts_with(key));
      }
      std::string_view input = key;
      EXPECT_EQ(decode_ordered(input, *type, is_descending), value);
      EXPECT_TRUE(input.empty());
      previous = key;
    }
  }
}

TEST(OrderedEncodingTest, LongDecimalsHaveExactDigitsPrefixesAndHashes) {
  const Type& type = *get_scalar_type(TypeKind::kDecimal);
  for (const size_t count : {1, 511, 512, 513, 1023, 1024, 1025, 8192, 16385, 40000}) {
    for (const std::string& digits :
         {std::string(count, '9'), "1" + std::string(count, '0') + "1", std::string(count, '7')}) {
      for (const int zero_count : {0, 1, 20000}) {
        const mpz_class unscaled(digits + std::string(zero_count, '0'));
        EXPECT_EQ(encode_ordered(type, encode_decimal({unscaled, 0}).value()).substr(9), digits + '\0');
        const std::string value = encode_decimal({-unscaled, zero_count - 5}).value();
        const std::string stripped = encode_decimal({-mpz_class(digits), -5}).value();
        const std::string encoding = encode_ordered(type, stripped);
        EXPECT_EQ(compute_value_hash(type, value), compute_value_hash(type, stripped));
        for (const size_t max_bytes : {1, 11, 512, 513, 522, 8192, 8202, 100000})
          EXPECT_EQ(encode_ordered_prefix(type, value, max_bytes), encoding.substr(0, max_bytes));
      }
    }
  }
}

TEST(OrderedEncodingTest, SortsScalarsAsCassandraDoes) {
  expect_order("text", R"(["", "\u0000", "\u0000\u0000", "\u0000a", "a", "a\u0000", "ab", "b", "é"])");
  expect_order("blob", R"(["0x", "0x00", "0x00ff", "0x01", "0xff", "0xff00", "0xffff"])");
  expect_order("tinyint", "[-128, -1, 0, 1, 127]");
  expect_order("bigint", "[-9223372036854775808, -256, -1, 0, 255, 256, 9223372036854775807]");
  expect_order("varint", "[-100000000000000000000, -129, -128, -1, 0, 127, 128, 65536, 100000000000000000000]");
  expect_order("decimal", R"(["-1E+100", -100, -1.55, -1.5, -0.001, 0, 1E-50, 0.1, 0.15, 1, 10, 10.5, "1E+100"])");
  expect_order("double", R"(["-Infinity", -1e300, -1.5, "-0.0", 0.0, 5e-324, 2.5, "Infinity", "NaN"])");
  expect_order("float", R"(["-Infinity", -1.5, "-0.0", 0.0, 2.5, "NaN"])");
  expect_order("boolean", "[false, true]");
  expect_order("timestamp", R"(["", "1900-01-01", "1970-01-01", "2030-05-06 07:08:09.010Z"])");
  expect_order("date", R"(["-0001-01-01", "1969-12-31", "1970-01-01", "9999-12-31"])");
  expect_order("timeuuid", R"(["ffffffff-0000-1000-0000-000000000000", "00000000-0001-1000-8000-000000000000",
                               "00000000-0001-1000-7f00-000000000000", "00000000-0000-1001-0000-000000000000"])");
  expect_order("uuid", R"(["ffffffff-0000-1000-0000-000000000000", "00000000-0001-1000-7f00-000000000000",
                           "00000000-0001-1000-8000-000000000000", "00000001-ffff-4fff-0000-000000000000",
                           "ff000000-0000-4000-0000-000000000000", "00000000-0000-5000-0000-000000000000"])");
}

TEST(OrderedEncodingTest, SortsCompositesByComponent) {
  expect_order("frozen<list<int>>", "[[], [-1], [1], [1, 0], [2]]");
  expect_order("frozen<map<text, int>>", R"([{}, {"a": 1}, {"a": 1, "b": 0}, {"a": 2}, {"b": 0}])");
  expect_order("tuple<int, text>", R"([[null, null], [null, "a"], [1, null], [1, ""], [1, "a"], [2, null]])");
}

TEST(OrderedEncodingTest, GivesEqualValuesOneEncoding) {
  const Type& decimal = *get_scalar_type(TypeKind::kDecimal);
  EXPECT_EQ(encode_ordered(decimal, *parse_scalar(decimal.kind, "1.0")),
            encode_ordered(decimal, *parse_scalar(decimal.kind, "1.00")));
  EXPECT_EQ(compare_values(*get_scalar_type(TypeKind::kVarint), "\xff\xff\x80", "\x80"), 0);
  EXPECT_EQ(compare_values(*get_scalar_type(TypeKind::kBoolean), "\x01", "\x02"), 0);
}

TEST(ScalarTextTest, ParsesAndFormatsLiterals) {
  using enum TypeKind;
  const std::tuple<TypeKind, std::string_view, std::string_view> cases[] = {
      {kTimestamp, "2011-02-03T04:05+0130", "2011-02-03 02:35:00.000Z"},
      {kTimestamp, "-1", "1969-12-31 23:59:59.999Z"},
      {kTime, "8:12:54.123", "08:12:54.123000000"},
      {kDate, "2147483648", "1970-01-01"},
      {kDuration, "-1y14mo2w90m", "-2y2mo14d1h30m"},
      {kDuration, "P1MT1M", "1mo1m"},
      {kDuration, "P0001-02-03T04:05:06", "1y2mo3d4h5m6s"},
      {kDouble, "1e7", "1.0E7"},
      {kFloat, "0.1", "0.1"},
      {kDecimal, "0.000000123", "1.23E-7"},
      {kInet, "::1", "0:0:0:0:0:0:0:1"}};
  for (const auto& [kind, text, expected] : cases)
    EXPECT_EQ(format_scalar(kind, parse_scalar(kind, text).value()), expected);
}

TEST(ScalarTextTest, RefusesMalformedLiterals) {
  using enum TypeKind;
  const std::pair<TypeKind, std::string_view> cases[] = {
      {kTinyint, "128"},   {kBigint, "9223372036854775808"}, {kDate, "2023-02-29"},     {kTime, "24:00:00"},
      {kDuration, "1s1h"}, {kDuration, "2147483648d"},       {kBlob, "0xabc"},          {kInet, "example.com"},
      {kAscii, "é"},       {kTimestamp, "2011-02-03 25:00"}, {kDecimal, "1e9999999999"}};
  for (const auto& [kind, text] : cases) EXPECT_EQ(parse_scalar(kind, text), std::nullopt) << text;
}

TEST(ValueTest, RefusesMalformedValues) {
  const std::string one = encode_number<int32_t>(1);
  const std::pair<std::string_view, std::string> cases[] = {{"int", "abc"},
                                                            {"text", "\xc0\x80"},
                                                            {"text", "\xed\xa0\x80"},
                                                            {"timeuuid", std::string(16, '\x40')},
                                                            {"list<int>", encode_number<int32_t>(-1)},
                                                            {"list<int>", one + encode_number<int32_t>(-1)},
                                                            {"set<int>", encode_collection(std::vector{one}) + "x"},
                                                            {"tuple<int>", one + "x"}};
  for (const auto& [type, bytes] : cases) EXPECT_FALSE(validate_value(*parse_type(type), bytes).ok()) << type;
}

// K1202.
TEST(ValueTest, JsonNumbersMayExceedTheRangeOfADouble) {
  const std::string digits(1000, '7');
  const std::string text = fmt::format(R"([{0}, "\" 1e999 \\", [-{0}, 12], {0}.5])", digits);
  const TypePtr type = parse_type("frozen<tuple<varint, text, list<varint>, decimal>>");
  const absl::StatusOr<Term> json = parse_json(text);
  ASSERT_TRUE(json.ok()) << json.status();
  EXPECT_EQ(format_json(*type, convert_json(*type, *json).value().value()), text);

  const Term numbers = parse_json("[0e000,1e309,0e000,-2E+400]").value();
  std::vector<std::string> texts;
  for (const Term& number : numbers.children) texts.push_back(number.text);
  EXPECT_EQ(texts, (std::vector<std::string>{"0e000", "1e309", "0e000", "-2E+400"}));
  for (const char* invalid_text : {"[1e999, 01e999]", "[1e999-1]", "[1e999.5]", "[1e999 1e999]", "[1e999, \"\\"})
    EXPECT_FALSE(parse_json(invalid_text).ok()) << invalid_text;
}

TEST(ValueTest, NormalizesNestedSets) {
  const std::string inner = encode_collection(std::vector<std::string>{"b", "a", "b"});
  const TypePtr type = parse_type("list<frozen<set<text>>>");
  EXPECT_EQ(format_json(*type, normalize_value(*type, encode_collection(std::vector{inner}))), R"([["a", "b"]])");
}

}  // namespace
}  // namespace tidemark::cql
