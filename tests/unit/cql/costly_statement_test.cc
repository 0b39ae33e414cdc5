// Work that would occupy the event loop moves to a worker thread, with the same results.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cql/error.h"
#include "query_harness.h"

namespace tidemark::cql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string join_numbers(int count) {
  std::string text = "0";
  for (int number = 1; number < count; ++number) text += fmt::format(",{}", number);
  return text;
}

std::string encode_numbers(int32_t count) {
  std::string bytes = encode_number(count);
  for (int32_t number = 0; number < count; ++number) append_value(bytes, {encode_number(number)});
  return bytes;
}

class CostlyStatementTest : public testing::Test, public QueryHarness {
 protected:
  CostlyStatementTest() {
    define_table("t", {"key k int", "asc c int", "n varint", "d decimal", "s set<int>", "l list<int>", "b blob"},
                 {1000, 1});
  }

  // Returns the rows, and expects that the statement, once prepared, uses a worker or not.
  std::vector<std::string> run_statement(const std::string& text, bool uses_worker,
                                         const std::vector<Value>& values = {}) {
    const std::shared_ptr<Statement> statement = prepare_text(text).value();
    computation_count = 0;
    const absl::StatusOr<TestPage> page = execute_prepared(statement, {.values = values});
    EXPECT_EQ(computation_count > 0, uses_worker) << text.substr(0, 100);
    return page.ok() ? page->rows : std::vector{std::string(page.status().message())};
  }
};

TEST_F(CostlyStatementTest, OrdinaryStatementsStayOnTheLoop) {
  const std::string blob(200'000, 'b');
  run_statement("INSERT INTO t (k, c, n, d, s, b) VALUES (1, 1, 7, 1.5, {1, 2}, ?)", false, {Value{blob}});
  run_statement("UPDATE t SET n = 1 WHERE k = 2 AND c IN (" + join_numbers(100) + ")", false);
  EXPECT_THAT(run_statement("SELECT n * n, sum(d), toJson(s) FROM t WHERE k = 1", false),
              ElementsAre("49 1.5 \"[1, 2]\""));
  EXPECT_THAT(run_statement("SELECT sum(n) FROM t", false), ElementsAre("107"));
}

TEST_F(CostlyStatementTest, ProductsOfLargeNumbers) {
  const std::string number = "1" + std::string(30'000, '0');
  run_statement("INSERT INTO t (k, c, n) VALUES (1, 0, 5)", false);
  run_statement("INSERT INTO t (k, c, n) VALUES (1, 1, " + number + ")", false);
  EXPECT_THAT(run_statement("SELECT c, (n * n * n) % 7 FROM t WHERE k = 1", true), ElementsAre("0 6", "1 1"));
  EXPECT_THAT(run_statement("SELECT count(*), sum((n * n * n) % 7) FROM t", true), ElementsAre("2 7"));
}

TEST_F(CostlyStatementTest, SmallDecimalsWithLargeExponents) {
  run_statement("INSERT INTO t (k, c, d) VALUES (1, 1, 1e90000)", false);
  EXPECT_THAT(run_statement("SELECT d % 7 FROM t WHERE k = 1", true), ElementsAre("1"));
  EXPECT_THAT(run_statement("SELECT c FROM t WHERE k = CAST((decimal) 1e90000 % 7 AS int)", true), ElementsAre("1"));
}

TEST_F(CostlyStatementTest, LargeCollections) {
  const std::string numbers = encode_numbers(30'000);
  run_statement("INSERT INTO t (k, c, s, l) VALUES (1, 1, ?, ?)", true, {Value{numbers}, Value{numbers}});
  EXPECT_THAT(run_statement("SELECT collection_max(s) FROM t WHERE k = 1", true), ElementsAre("29999"));
  run_statement("UPDATE t SET l = l - [29999] WHERE k = 1 AND c = 1", true);
  EXPECT_THAT(run_statement("SELECT collection_max(l) FROM t WHERE k = 1", true), ElementsAre("29998"));
}

TEST_F(CostlyStatementTest, ManyKeys) {
  const std::string numbers = encode_numbers(20'000);
  run_statement("UPDATE t SET n = 2 WHERE k = 1 AND c IN ?", true, {Value{numbers}});
  EXPECT_EQ(write_count, 1);
  EXPECT_THAT(run_statement("SELECT sum(n) FROM t WHERE k = 1 AND c IN ?", true, {Value{numbers}}),
              ElementsAre("40000"));
}

TEST_F(CostlyStatementTest, ErrorOnTheWorkerWritesNothing) {
  EXPECT_THAT(run_statement("UPDATE t SET n = 2 WHERE k IN ? AND c = 1", true, {Value{encode_numbers(20'000)}}),
              ElementsAre(HasSubstr("more than 4096 partitions")));
  EXPECT_EQ(write_count, 0);
}

TEST_F(CostlyStatementTest, LongStatementIsPlannedOnTheWorker) {
  ASSERT_TRUE(prepare_text("SELECT c FROM t WHERE k IN (" + join_numbers(10'000) + ")").ok());
  EXPECT_EQ(computation_count, 1);
}

TEST_F(CostlyStatementTest, ShortTextThatExpandsToEveryFieldOfAUserType) {
  std::vector<std::string> fields;
  for (int index = 0; index < 2000; ++index) fields.push_back(fmt::format("f{} int", index));
  define_type("wide", fields);
  define_table("u", {"key k int", "v frozen<list<wide>>"}, {1001, 1});
  const auto make_list = [](std::string_view element, size_t count) {
    return fmt::format("[{}]", fmt::join(std::vector(count, element), ","));
  };
  run_statement("INSERT INTO u (k, v) VALUES (1, [{f1: 1}])", false);
  run_statement("INSERT INTO u (k, v) VALUES (1, fromJson('" + make_list("{}", 500) + "'))", true);
  EXPECT_THAT(read_all_rows("SELECT collection_count(v) FROM u"), ElementsAre("500"));
  EXPECT_THAT(read_all_rows("INSERT INTO u (k, v) VALUES (1, " + make_list("{f1: 1}", 300) + ")"),
              ElementsAre(HasSubstr("more than 524288 fields")));
}

TEST_F(CostlyStatementTest, RowsThatAreReadButNotReturnedAreCharged) {
  run_statement("UPDATE t SET n = 2 WHERE k = 1 AND c IN ?", true, {Value{encode_numbers(20'000)}});
  charged_cost = 0;
  EXPECT_THAT(read_all_rows("SELECT count(*) FROM t WHERE k = 1"), ElementsAre("20000"));
  EXPECT_GE(charged_cost, 5000);
}

}  // namespace
}  // namespace tidemark::cql
