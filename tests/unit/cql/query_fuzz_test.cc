// Seeded mutations of statements, bound values and paging states. TIDEMARK_FUZZ_SEED and TIDEMARK_FUZZ_ITERATIONS
// select a longer run.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "cql/error.h"
#include "cql/types/json.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"
#include "query_harness.h"

namespace tidemark::cql {
namespace {

// Valid statements, whose tokens the fuzzer recombines.
constexpr std::string_view kStatements[] = {
    "INSERT INTO t (k, p, a, b, s, v, l, e, m) VALUES (1, 'p', 1.50, 'b', 2, 3, [1, 2], {'x'}, {1: (2, 'y')}) USING "
    "TTL 9",
    "INSERT INTO t (k, p, a, b, u, d, w, z) VALUES (2, '', -1e30, $$q$$, {x: 1, y: {0x01}}, -1h3m, '2020-01-01', "
    "now())",
    R"(INSERT INTO t JSON '{"k": 1, "p": "p", "a": 2, "b": "c", "m": {"4": [5, null]}, "u": {"y": ["0x"]}}' DEFAULT UNSET)",
    "UPDATE t SET l = [0] + l, e = e - {'x'}, m[3] = (4, null), u.x = 5 WHERE k IN (1, 2) AND p = 'p' AND a = 1.5 AND "
    "b = 'b'",
    "UPDATE t SET l[0] = 7, l -= [2], d = P1Y2M, v = 2 * (3 - -4) % 5 WHERE k = 1 AND p = 'p' AND (a, b) IN ((1.5, "
    "'b'))",
    "BEGIN UNLOGGED BATCH DELETE m[1], v FROM t WHERE k = 3 AND p = 'p' AND a = 1 AND b = 'b'; "
    "DELETE FROM t WHERE k = 2 AND p = 'p' AND (a, b) >= (0, 'a') AND a < 9 APPLY BATCH",
    "SELECT * FROM t WHERE k = 1 AND p IN ('p', '') AND (a, b) > (1, 'a') ORDER BY a DESC, b ASC LIMIT 2",
    "SELECT JSON k AS n, ttl(l), writetime(v), m[1..4], e['x'], u.y, toJson(u), token(k, p) FROM t PER PARTITION LIMIT "
    "1",
    "SELECT count(*), avg(a), sum(v), max(b), min(w) FROM t WHERE token(k, p) > -9223372036854775808 GROUP BY k, p, a",
    "SELECT CAST(a AS varint), CAST(w AS text), w + 1mo, a / 3, -v, (bigint) 1, [k, 2], blobAsInt(intAsBlob(v)) FROM t",
    "SELECT DISTINCT k, p, s, collection_max([s]), abs(s), round(s), log(k) FROM t WHERE s >= 0 ALLOW FILTERING",
    "SELECT toDate(z), minTimeuuid(w), map_keys(m) FROM t WHERE e CONTAINS 'x' AND m[1] = (2, 'y') AND v IN (3) ALLOW "
    "FILTERING",
    "SELECT v FROM t WHERE k = fromJson('1') AND p = 'p' AND z = 50554d6e-29bb-11e5-b345-feff819cdc9f ALLOW FILTERING"};

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

class QueryFuzzTest : public testing::Test, public QueryHarness {
 protected:
  QueryFuzzTest() {
    define_type("item", {"x int", "y frozen<set<blob>>"});
    define_table(
        "t",
        {"key k int", "key p text", "asc a decimal", "desc b text", "static s int", "v int", "l list<int>",
         "e set<text>", "m map<int, frozen<tuple<varint, text>>>", "u item", "d duration", "w timestamp", "z timeuuid"},
        {1000, 1});
    for (const std::string_view text : kStatements) EXPECT_EQ(execute_text(text).status(), absl::OkStatus()) << text;
  }

  size_t draw_index(size_t count) { return random_() % count; }
  std::string_view draw_statement() { return kStatements[draw_index(std::size(kStatements))]; }

  std::string mutate_bytes(std::string bytes) {
    const size_t index = draw_index(bytes.size() + 1);
    const char byte = draw_index(2) == 0 ? "\x00\x01\x7f\x80\xff"[draw_index(5)] : static_cast<char>(random_());
    return bytes.replace(index, draw_index(3), draw_index(3), byte);
  }

  std::string mutate_statement() {
    std::vector<Token> tokens = tokenize_statement(draw_statement()).value();
    for (size_t count = 1 + draw_index(2); count > 0; --count) {
      const std::vector<Token> donor = tokenize_statement(draw_statement()).value();
      const Token replacement = draw_index(5) == 0 ? Token{TokenKind::kSymbol, "?"} : donor[draw_index(donor.size())];
      Token& target = tokens[draw_index(tokens.size())];
      if (target.kind != TokenKind::kSymbol || draw_index(4) == 0) target = replacement;
    }
    std::string text;
    for (const Token& token : tokens) text.append(token.text).append(" ");
    return draw_index(8) == 0 ? mutate_bytes(text) : text;
  }

  // Returns a value of `type`, which is usually valid.
  std::string draw_value(const Type& type) {
    std::string bytes;
    if (type.is_scalar()) {
      const size_t size_bytes = get_fixed_size(type.kind) == 0 ? draw_index(8) : get_fixed_size(type.kind);
      for (size_t count = 0; count < size_bytes; ++count) bytes += "\x00\x00\x01\x10\x7f\x80\xff"[draw_index(7)];
    } else {
      const size_t count = type.parameters.size() * (type.is_collection() ? draw_index(3) : 1);
      if (type.is_collection()) bytes = encode_number(static_cast<int32_t>(count / type.parameters.size()));
      for (size_t index = 0; index < count; ++index)
        append_value(bytes, {draw_value(*get_component_type(type, index))});
    }
    return draw_index(10) == 0 ? mutate_bytes(bytes) : bytes;
  }

  static void expect_client_error(const absl::Status& status) {
    if (status.ok()) return;
    EXPECT_THAT(get_error_code(status), testing::AnyOf(ErrorCode::kInvalid, ErrorCode::kSyntaxError,
                                                       ErrorCode::kProtocolError, ErrorCode::kFunctionFailure))
        << status;
  }

  const uint64_t iteration_count_ = read_setting("TIDEMARK_FUZZ_ITERATIONS", 20'000);
  std::mt19937_64 random_{read_setting("TIDEMARK_FUZZ_SEED", 1)};
};

TEST_F(QueryFuzzTest, AnswersMutatedStatementsOrReportsClientError) {
  size_t success_count = 0;
  for (uint64_t iteration = 0; iteration < iteration_count_ && !HasFailure(); ++iteration) {
    const std::string text = mutate_statement();
    SCOPED_TRACE(text);
    const auto statement = prepare_text(text);
    expect_client_error(statement.status());
    if (!statement.ok()) continue;
    std::deque<std::string> bytes;
    std::vector<Value> values;
    for (const ColumnSpecification& column : (*statement)->get_bind_columns()) {
      values.push_back({bytes.emplace_back(draw_value(*column.type))});
      if (draw_index(4) == 0) values.back() = draw_index(2) == 0 ? Value::make_null() : Value::make_unset();
    }
    const auto page = execute_prepared(*statement, {.values = values, .page_size = 2});
    expect_client_error(page.status());
    if (!page.ok()) continue;
    ++success_count;
    const std::string state = mutate_bytes(page->paging_state);
    expect_client_error(
        execute_prepared(*statement, {.values = values, .page_size = 2, .paging_state = state}).status());
  }
  EXPECT_GT(success_count, iteration_count_ / 20);
}

TEST_F(QueryFuzzTest, ValidValuesSurviveOrderedEncoding) {
  std::vector<TypePtr> types;
  for (const char* text :
       {"ascii", "boolean", "date", "decimal", "double", "duration", "float", "inet", "smallint", "time", "timestamp",
        "timeuuid", "uuid", "varint", "map<decimal, frozen<list<blob>>>", "tuple<varint, frozen<set<double>>, uuid>"}) {
    types.push_back(resolve_stored_type({}, text).value());
  }
  size_t valid_count = 0;
  for (uint64_t iteration = 0; iteration < 5 * iteration_count_ && !HasFailure(); ++iteration) {
    const Type& type = *types[draw_index(types.size())];
    const std::string drawn = draw_value(type);
    if (!validate_value(type, drawn).ok()) continue;
    ++valid_count;
    const std::string value = normalize_value(type, drawn);
    std::string json;
    append_json(json, type, {value});
    const std::string key = encode_ordered(type, value);
    std::string_view input = key;
    const std::optional<std::string> decoded = decode_ordered(input, type);
    ASSERT_TRUE(decoded && input.empty() && validate_value(type, *decoded).ok()) << format_type(type) << " " << json;
    EXPECT_EQ(encode_ordered(type, *decoded), key) << format_type(type) << " " << json;
  }
  EXPECT_GT(valid_count, iteration_count_);
}

TEST_F(QueryFuzzTest, RefusesInputPastLimits) {
  const auto repeat = [](std::string_view text, size_t count) {
    std::string result;
    while (count-- > 0) result += text;
    return result;
  };
  const auto make_list = [](size_t count) {
    std::string list = "0";
    while (--count > 0) list += "," + std::to_string(count);
    return list;
  };
  const std::pair<std::string, std::string> cases[] = {
      {"SELECT " + repeat("(", 100'000), "nesting limit"},
      {"SELECT " + repeat("- ", 100'000), "nesting limit"},
      {"SELECT v" + repeat("+v", 100'000), "nesting limit"},
      {"SELECT u" + repeat(".x", 100'000), "nesting limit"},
      {"SELECT (" + repeat("list<", 100'000), "nesting limit"},
      {"SELECT " + repeat("v,", 1'000'000), "tokens"},
      {"SELECT " + repeat("v,", 5000) + "v FROM t", "more than 4096 terms"},
      {"SELECT v FROM t WHERE k = 1" + repeat(" AND l CONTAINS 1", 300), "more than 256 relations"},
      {"DELETE FROM t WHERE p = 'p' AND k IN (" + make_list(300) + ") AND a IN (" + make_list(300) + ")", "65536 rows"},
      {"INSERT INTO t JSON '" + repeat("[", 1'000'000) + "'", "nesting exceeds"},
      {"SELECT * FROM t WHERE k = 1 AND p = '" + repeat("x", 65'536) + "'", "longer than maximum"},
      {"SELECT * FROM t WHERE k = 1 AND p = 'p' AND a = " + repeat("9", 1'000'000), "Unable to make decimal"},
      {"SELECT 1e999999999 + a + (decimal) 1e-999999999 FROM t", "Infinity cannot"},
      {"SELECT a + (decimal) 1e-999999999 FROM t", "out of range"},
      {"SELECT * FROM t WHERE p = 'p' AND k IN (" + make_list(70'000) + ")", "more than 65536 keys"},
      {"DELETE FROM t WHERE p = 'p' AND k IN (" + make_list(5000) + ")", "more than 4096 partitions"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(read_all_rows(text), testing::ElementsAre(testing::HasSubstr(message))) << text.substr(0, 60);
  }
}

}  // namespace
}  // namespace tidemark::cql
