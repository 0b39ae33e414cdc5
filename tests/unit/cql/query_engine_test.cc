// What a running cluster cannot reproduce on demand: stale caches, refusals, slow reads and forged paging states.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "cql/error.h"
#include "cql/query/condition_evaluator.h"
#include "cql/query/conditions.pb.h"
#include "cql/query/virtual_table.h"
#include "model/read_result.h"
#include "model/resume_position.h"
#include "query_harness.h"
#include "serial/footprint.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MATCHER_P(FailsWith, code, "") {
  *result_listener << arg.status();
  return !arg.ok() && get_error_code(arg.status()) == code;
}

const std::vector<std::string> kColumns = {"key k int", "asc c int", "v text"};

class QueryEngineTest : public testing::Test, public QueryHarness {
 protected:
  QueryEngineTest() {
    define_table("t", kColumns, {1000, 1});
    run_write("INSERT INTO t (k, c, v) VALUES (1, 1, 'a')");
  }

  void run_write(const std::string& text) { ASSERT_EQ(execute_text(text).status(), absl::OkStatus()) << text; }
};

TEST_F(QueryEngineTest, MapsWriteOutcomesToErrors) {
  for (const auto& [outcome, code] : {std::pair{Outcome::kUnavailable, ErrorCode::kUnavailable},
                                      {Outcome::kOverloaded, ErrorCode::kOverloaded},
                                      {Outcome::kTimeout, ErrorCode::kWriteTimeout}}) {
    forced_results = {{outcome}};
    EXPECT_THAT(execute_text("DELETE FROM t WHERE k = 1"), FailsWith(code));
  }
  forced_results = {{Outcome::kTimeout}};
  EXPECT_THAT(execute_text("SELECT * FROM t"), FailsWith(ErrorCode::kReadTimeout));
}

// F27.
TEST_F(QueryEngineTest, CounterTableWithAnOrdinaryStoreRefusesStatementsUntilItIsTruncated) {
  const std::vector<std::string> columns = {"key k int", "total counter"};
  define_table("totals", columns, {1001, 1, kCompactStoreFormat});
  for (const char* text : {"UPDATE totals SET total = total + 1 WHERE k = 1", "SELECT * FROM totals"})
    EXPECT_THAT(std::string(execute_text(text).status().message()), HasSubstr("TRUNCATE this table"));
  define_table("totals", columns, {1001, 2, kCounterStoreFormat});
  run_write("UPDATE totals SET total = total + 1 WHERE k = 1");
}

TEST_F(QueryEngineTest, ScanWithLimitReadsOnlyTheShardsThatItNeeds) {
  // About 20 rows in each shard.
  for (int key = 0; key < 5120; ++key) run_write("INSERT INTO t (k, c) VALUES (" + std::to_string(key) + ", 1)");
  EXPECT_EQ(read_all_rows("SELECT k FROM t LIMIT 5").size(), 5);
  EXPECT_EQ(std::exchange(read_count, 0), 1);
  // Starts at the last token of a shard, which says nothing about the density of rows.
  EXPECT_EQ(read_all_rows("SELECT k FROM t WHERE token(k) >= -1 LIMIT 5").size(), 5);
  EXPECT_EQ(std::exchange(read_count, 0), 2);
  EXPECT_EQ(read_all_rows("SELECT k FROM t LIMIT 400").size(), 400);
  EXPECT_LE(read_count, 40);
}

// F18. Reading all shards made the first page outlast the drivers' speculation delay.
TEST_F(QueryEngineTest, IndexLookupReadsFewMoreShardsThanFillItsPage) {
  indexed_column = "status";
  define_table("parcels", {"key id int", "status int"}, {1001, 1});
  // About 20 matches in each shard.
  for (int id = 0; id < 5120; ++id)
    run_write("INSERT INTO parcels (id, status) VALUES (" + std::to_string(id) + ", 1)");
  read_count = 0;
  EXPECT_EQ(read_all_rows("SELECT id FROM parcels WHERE status = 1 LIMIT 400", 1000).size(), 400);
  EXPECT_LE(read_count, 50);
  EXPECT_EQ(read_all_rows("SELECT id FROM parcels WHERE status = 1", 400).size(), 5120);
}

TEST_F(QueryEngineTest, ReportsRefusalOnlyIfNoPartitionWasWritten) {
  forced_results = {{Outcome::kUnavailable}, {Outcome::kUnavailable}};
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k IN (2, 3)"), FailsWith(ErrorCode::kUnavailable));
  forced_results = {{Outcome::kSuccess}, {Outcome::kUnavailable}};
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k IN (2, 3)"), FailsWith(ErrorCode::kWriteTimeout));
  forced_results = {{Outcome::kTimeout}, {Outcome::kOverloaded}};
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k IN (2, 3)"), FailsWith(ErrorCode::kWriteTimeout));
}

TEST_F(QueryEngineTest, RefusesRequestsWhileClockIsUnsynchronized) {
  is_clock_synchronized = false;
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k = 1"), FailsWith(ErrorCode::kUnavailable));
  schedule_task(50ms, [this] { is_clock_synchronized = true; });
  EXPECT_THAT(read_all_rows("SELECT v FROM t WHERE k = 1"), ElementsAre("\"a\""));
}

// K804.
TEST_F(QueryEngineTest, RefusesLateWriteBeforeItsReservationWhileSearchesAreShed) {
  is_request_late = true;
  request_age = 300ms;
  ASSERT_TRUE(execute_text("DELETE FROM t WHERE k = 2").ok());
  ASSERT_EQ(reservation_count, 1);
  is_shedding = true;
  write_count = 0;
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k = 2"), FailsWith(ErrorCode::kOverloaded));
  EXPECT_EQ(reservation_count, 1);
  EXPECT_EQ(write_count, 0);
  is_request_late = false;
  EXPECT_TRUE(execute_text("DELETE FROM t WHERE k = 2").ok());
}

// K801.
TEST_F(QueryEngineTest, WaitsOneSecondForClockWithFewAttempts) {
  is_clock_synchronized = false;
  task_count = 0;
  const MonotonicTime start_time = get_time();
  EXPECT_THAT(execute_text("DELETE FROM t WHERE k = 1"), FailsWith(ErrorCode::kUnavailable));
  EXPECT_GE(get_time() - start_time, 1s);
  EXPECT_LE(task_count, 20);
}

TEST_F(QueryEngineTest, ReadsStronglyAboveLocalQuorum) {
  ASSERT_TRUE(execute_text("SELECT * FROM t WHERE k = 1", {.consistency = Consistency::kLocalQuorum}).ok());
  EXPECT_EQ(last_read_level, replication::ReadLevel::kRegional);
  ASSERT_TRUE(execute_text("SELECT * FROM t WHERE k = 1", {.consistency = Consistency::kQuorum}).ok());
  EXPECT_EQ(last_read_level, replication::ReadLevel::kStrong);
}

TEST_F(QueryEngineTest, RepeatsFencedWriteInNextGeneration) {
  const auto insert = prepare_text("INSERT INTO t (k, c, v) VALUES (2, 2, 'b')").value();
  define_table("t", kColumns, {1000, 2});
  ASSERT_TRUE(execute_prepared(insert).ok());
  EXPECT_THAT(read_all_rows("SELECT * FROM t"), ElementsAre("2 2 \"b\""));
}

TEST_F(QueryEngineTest, RepeatsOnlyFencedPartOfUnloggedBatch) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  define_table("t", kColumns, {1000, 2});
  run_write(
      "BEGIN UNLOGGED BATCH UPDATE lists SET l = l + [7] WHERE k = 1; INSERT INTO t (k, c) VALUES (5, 5) APPLY BATCH");
  EXPECT_THAT(read_all_rows("SELECT l FROM lists"), ElementsAre("[7]"));
  EXPECT_THAT(read_all_rows("SELECT k FROM t"), ElementsAre("5"));
}

// Until the fence reaches its shard, reads return the part that was written.
TEST_F(QueryEngineTest, ReportsTimeoutIfBatchFailsAfterWritingPartOfFencedTable) {
  forced_results = {{Outcome::kSuccess}, {Outcome::kFenced}, {Outcome::kUnavailable}, {Outcome::kUnavailable}};
  EXPECT_THAT(execute_text("UPDATE t SET v = 'b' WHERE k IN (5, 6) AND c = 1"), FailsWith(ErrorCode::kWriteTimeout));
}

TEST_F(QueryEngineTest, ReportsTimeoutIfLoggedAndFencedWriteCannotBeRepeated) {
  forced_results = {{Outcome::kFenced},
                    {Outcome::kUnavailable},
                    {Outcome::kFenced, replication::Effect::kUnknown},
                    {Outcome::kUnavailable}};
  EXPECT_THAT(execute_text("INSERT INTO t (k, c) VALUES (5, 5)"), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(execute_text("INSERT INTO t (k, c) VALUES (5, 5)"), FailsWith(ErrorCode::kWriteTimeout));
  define_table("t", {"key k int", "asc other int"}, {1001, 1});
  forced_results = {{Outcome::kFenced, replication::Effect::kUnknown}};
  EXPECT_THAT(execute_text("INSERT INTO t (k, c) VALUES (5, 5)"), FailsWith(ErrorCode::kWriteTimeout));
}

// K447
TEST_F(QueryEngineTest, DoesNotDenyExecutionIfRepetitionOfFencedWriteIsRefused) {
  holds_writes = true;
  defer_task([this] {
    is_request_expired = true;
    held_writes.at(0)({Outcome::kFenced, replication::Effect::kUnknown});
  });
  const absl::StatusOr<TestPage> result = execute_text("INSERT INTO t (k, c) VALUES (5, 5)");
  EXPECT_THAT(result, FailsWith(ErrorCode::kWriteTimeout));
  EXPECT_THAT(std::string(result.status().message()),
              testing::AllOf(HasSubstr("waited too long"), testing::Not(HasSubstr("not executed"))));
}

constexpr std::string_view kLoggedBatch =
    "BEGIN BATCH UPDATE lists SET l = l + [7] WHERE k = 1; INSERT INTO t (k, c) VALUES (5, 5) APPLY BATCH";

TEST_F(QueryEngineTest, RepeatsWholeLoggedBatchInNextGeneration) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  define_table("t", kColumns, {1000, 2});
  ASSERT_TRUE(execute_text(kLoggedBatch).ok());
  EXPECT_THAT(read_all_rows("SELECT l FROM lists"), ElementsAre("[7]"));
  EXPECT_THAT(read_all_rows("SELECT k FROM t"), ElementsAre("5"));
}

TEST_F(QueryEngineTest, DiscardsOnlyTheWritesThatPrecedeTheirTablesGeneration) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  advance_time(2s);
  generation_start_micros = read_clock().value();
  define_table("t", kColumns, {1000, 2});
  request_age = 1s;
  ASSERT_TRUE(execute_text(kLoggedBatch).ok());
  EXPECT_THAT(read_all_rows("SELECT l FROM lists"), ElementsAre("[7]"));
  EXPECT_THAT(read_all_rows("SELECT k FROM t"), IsEmpty());
}

// K461. The conflict search admits a late write below the later requests of its event loop.
TEST_F(QueryEngineTest, RefusesLateUpdateByIndexOfElementWithHigherVersion) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  run_write("UPDATE lists SET l = l + [7] WHERE k = 1");
  advance_time(2s);
  run_write("UPDATE lists SET l = l + [8] WHERE k = 1");
  run_write("UPDATE lists SET l = [8] WHERE k = 2");
  advance_time(100ms);
  request_age = 1s;
  is_request_late = true;
  EXPECT_THAT(execute_text("UPDATE lists SET l[1] = 9 WHERE k = 1"), FailsWith(ErrorCode::kWriteTimeout));
  EXPECT_THAT(execute_text("UPDATE lists SET l[0] = 9 WHERE k = 2"), FailsWith(ErrorCode::kWriteTimeout));
  run_write("UPDATE lists SET l[0] = 9 WHERE k = 1");
  EXPECT_THAT(read_all_rows("SELECT l FROM lists WHERE k = 1"), ElementsAre("[9, 8]"));
}

// K460
TEST(ConditionTest, FindsTestedColumnsOfEachRow) {
  ConditionSet conditions;
  conditions.add_columns()->set_attribute_id(3);
  conditions.add_columns()->set_attribute_id(4);
  conditions.add_row_tests()->add_column_tests()->set_column_index(0);
  RowTest& list_test = *conditions.add_row_tests();
  list_test.set_clustering_key("a");
  list_test.add_column_tests()->set_column_index(1);
  list_test.mutable_column_tests(0)->set_cell_fingerprint("");
  RowTest& existence_test = *conditions.add_row_tests();
  existence_test.set_clustering_key("b");
  existence_test.set_exists(false);

  serial::Footprint expected;
  serial::add_row_to_footprint(expected, std::nullopt, serial::get_column_bit(3));
  serial::add_row_to_footprint(expected, "a", serial::get_column_bit(4));
  serial::add_row_to_footprint(expected, "b", serial::kAllColumns);
  EXPECT_EQ(find_tested_cells(conditions.SerializeAsString()).SerializeAsString(), expected.SerializeAsString());
}

// K430
// K784.
TEST_F(QueryEngineTest, RefusesLoggedBatchWhoseHistoryWouldLackADiscardedWrite) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  advance_time(2s);
  generation_start_micros = read_clock().value();
  set_history_retention(60);
  define_table("t", kColumns, {1000, 2});
  request_age = 1s;
  EXPECT_THAT(execute_text(kLoggedBatch), FailsWith(ErrorCode::kWriteTimeout));
  EXPECT_THAT(read_all_rows("SELECT l FROM lists"), IsEmpty());
}

TEST_F(QueryEngineTest, RefusesWriteBeforeGenerationThatStartsInTheFuture) {
  generation_start_micros = read_clock().value() + 1h / 1us;
  define_table("t", kColumns, {1000, 2});
  EXPECT_THAT(execute_text("INSERT INTO t (k, c) VALUES (1, 1)"), FailsWith(ErrorCode::kWriteTimeout));
}

TEST_F(QueryEngineTest, DoesNotAcknowledgeWriteThatPrecedesRecreatedTable) {
  generation_start_micros = read_clock().value();
  define_table("recreated", kColumns, {1001, 2});
  request_age = 1s;
  EXPECT_THAT(execute_text("INSERT INTO recreated (k, c) VALUES (1, 1)"), FailsWith(ErrorCode::kWriteTimeout));
  EXPECT_THAT(read_all_rows("SELECT k FROM recreated"), IsEmpty());
}

TEST_F(QueryEngineTest, DoesNotRepeatPartlyCommittedWriteAfterTruncate) {
  define_table("t", kColumns, {1000, 2});
  holds_writes = true;
  defer_task([this] {
    holds_writes = false;
    held_writes.at(0)({Outcome::kSuccess});
    held_writes.at(1)({Outcome::kFenced});
  });
  run_write("UPDATE t SET v = 'b' WHERE k IN (5, 6) AND c = 1");
  EXPECT_THAT(read_all_rows("SELECT k FROM t"), IsEmpty());
}

TEST_F(QueryEngineTest, MapsLoggedBatchOutcomesToErrors) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  forced_results = {{Outcome::kUnavailable}, {Outcome::kTimeout}};
  EXPECT_THAT(execute_text(kLoggedBatch), FailsWith(ErrorCode::kUnavailable));
  const absl::StatusOr<TestPage> timeout = execute_text(kLoggedBatch);
  EXPECT_THAT(timeout, FailsWith(ErrorCode::kWriteTimeout));
  // Drivers resend the request after the write type BATCH_LOG.
  EXPECT_THAT(timeout.status().ToString(), HasSubstr("\\x06SIMPLE"));
}

TEST_F(QueryEngineTest, ReportsTimeoutIfVisibleLoggedBatchCannotBeRepeated) {
  define_table("lists", {"key k int", "l list<int>"}, {1001, 1});
  define_table("t", {"key k int", "asc other int"}, {1002, 1});
  forced_results = {{Outcome::kFenced, replication::Effect::kUnknown}};
  EXPECT_THAT(execute_text(kLoggedBatch), FailsWith(ErrorCode::kWriteTimeout));
}

TEST_F(QueryEngineTest, NeverWritesValuesThatWereBoundForAnotherType) {
  const auto insert = prepare_text("INSERT INTO t (k, c) VALUES (1, ?)").value();
  define_table("t", {"key k int", "asc c float", "v text"}, {1002, 2});
  const std::string value = encode_number<int32_t>(7);
  EXPECT_THAT(execute_prepared(insert, {.values = {Value{value}}}), FailsWith(ErrorCode::kUnprepared));
  EXPECT_THAT(read_all_rows("SELECT * FROM t"), IsEmpty());
}

TEST_F(QueryEngineTest, DoesNotFollowNameIntoRecreatedKeyspace) {
  const auto select = prepare_text("SELECT * FROM t").value();
  keyspace_id = 2;
  define_table("t", kColumns, {1002, 2});
  EXPECT_THAT(execute_prepared(select), FailsWith(ErrorCode::kUnprepared));
}

TEST_F(QueryEngineTest, RefreshesDescriptorBeforeReportingErrors) {
  define_table("t", {"key k int", "asc c int", "v text", "w int"}, {1000, 1});
  run_write("UPDATE t SET w = 3 WHERE k = 1 AND c = 1");
  define_table("t", {"key k text"}, {1002, 2});
  run_write("INSERT INTO t (k) VALUES ('text')");
  EXPECT_THAT(read_all_rows("SELECT missing FROM t"), ElementsAre(HasSubstr("Undefined column name missing")));
}

TEST_F(QueryEngineTest, WildcardLearnsOfColumnsAndFieldsFromStoredRows) {
  // "writer" is the same store as another node sees it.
  define_type("point", {"x int"});
  define_table("reader", {"key k int", "p frozen<point>"}, {1003, 1});
  const auto select = prepare_text("SELECT * FROM reader").value();
  define_table("reader", {"key k int", "p frozen<point>", "w int"}, {1003, 1});
  define_table("writer", {"key k int", "p frozen<point>", "w int"}, {1003, 1});
  run_write("INSERT INTO writer (k, w) VALUES (1, 2)");
  EXPECT_THAT(execute_prepared(select)->rows, ElementsAre("1 null 2"));
  EXPECT_THAT(execute_prepared(select, {.skip_metadata = true}), FailsWith(ErrorCode::kUnprepared));

  define_type("point", {"x int", "y int"});
  for (const char* name : {"reader", "writer"})
    define_table(name, {"key k int", "p frozen<point>", "w int"}, {1003, 1});
  run_write("INSERT INTO writer (k, p) VALUES (1, {x: 3, y: 4})");
  EXPECT_THAT(execute_prepared(select)->rows, ElementsAre(R"(1 {"x": 3, "y": 4} 2)"));
}

TEST_F(QueryEngineTest, WritesNothingIfAnyStatementOfBatchIsInvalid) {
  const size_t count = write_count;
  EXPECT_THAT(execute_text("BEGIN UNLOGGED BATCH DELETE FROM t WHERE k = 1; DELETE FROM t WHERE k = null APPLY BATCH"),
              FailsWith(ErrorCode::kInvalid));
  const std::string value(9 << 20, 'x');
  EXPECT_THAT(execute_text("UPDATE t SET v = ? WHERE k IN (1, 2) AND c = 1", {.values = {Value{value}}}),
              FailsWith(ErrorCode::kInvalid));
  EXPECT_EQ(write_count, count);
}

TEST_F(QueryEngineTest, ExpiresCellsAtTheirTtl) {
  run_write("UPDATE t USING TTL 10 SET v = 'b' WHERE k = 1 AND c IN (1, 2)");
  advance_time(9500ms);
  EXPECT_THAT(read_all_rows("SELECT c, ttl(v) FROM t"), ElementsAre("1 1", "2 1"));
  advance_time(500ms);
  EXPECT_THAT(read_all_rows("SELECT c, v FROM t"), ElementsAre("1 null"));
}

TEST_F(QueryEngineTest, ScansAllShardsInFewRoundTrips) {
  read_delay = 60ms;
  const MonotonicTime start_time = get_time();
  EXPECT_THAT(read_all_rows("SELECT k FROM t", 5000), ElementsAre("1"));
  EXPECT_EQ((get_time() - start_time) / read_delay, 5);
}

TEST_F(QueryEngineTest, EndsPageEarlyInLongRunOfTombstonesExceptBeforeTheFirstRow) {
  const auto remove = prepare_text("DELETE FROM t WHERE k = 2 AND c = ?").value();
  for (int32_t clustering = 0; clustering < 45'000; ++clustering) {
    ASSERT_TRUE(execute_prepared(remove, {.values = {Value{encode_number(clustering)}}}).ok());
  }
  run_write("INSERT INTO t (k, c) VALUES (2, 50000)");
  read_delay = 400ms;
  EXPECT_THAT(execute_text("SELECT c FROM t WHERE k = 2 LIMIT 1", {.page_size = 10})->rows, ElementsAre("50000"));
  const std::string_view select_both = "SELECT c FROM t WHERE k IN (1, 2)";
  const TestPage first_page = execute_text(select_both, {.page_size = 10}).value();
  EXPECT_THAT(first_page.rows, ElementsAre("1"));
  QueryOptions options{.page_size = 10, .paging_state = first_page.paging_state};
  EXPECT_THAT(execute_text(select_both, options)->rows, ElementsAre("50000"));
  options.accepts_empty_pages = true;
  EXPECT_THAT(execute_text(select_both, options)->rows, IsEmpty());
  EXPECT_THAT(read_all_rows(select_both, 10), ElementsAre("1", "50000"));
  EXPECT_THAT(execute_text("SELECT count(*) FROM t WHERE k = 2", {.page_size = 10})->rows, ElementsAre("1"));
}

TEST_F(QueryEngineTest, LetsOtherTasksRunBetweenExpensiveRows) {
  constexpr int kRowCount = 20;
  std::vector<std::string> expected_rows;
  for (int index = 0; index < kRowCount; ++index) {
    expected_rows.push_back(std::to_string(index) + " 256");
    run_write("UPDATE t SET v = '" + std::string(8192, 'v') + "' WHERE k = 2 AND c = " + std::to_string(index));
  }
  std::string text = "SELECT c, collection_count([v";
  for (int index = 1; index < 256; ++index) text += ", v";
  text += "]) FROM t WHERE k = 2";
  int task_count = 0;
  std::function<void()> count_task = [&] {
    if (++task_count < kRowCount) defer_task(count_task);
  };
  const auto statement = prepare_text(text).value();
  defer_task(count_task);
  EXPECT_EQ(execute_prepared(statement).value().rows, expected_rows);
  EXPECT_EQ(task_count, kRowCount);
  EXPECT_EQ(read_all_rows(text, 7), expected_rows);
}

// Writes to all rows of a partition whenever a read has stopped in it.
class InterruptedReadTest : public QueryEngineTest {
 protected:
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    replication::ReadResult result;
    QueryHarness::read_rows(shard_id, level, std::move(request),
                            [&](replication::ReadResult answer) { result = std::move(answer); });
    if (const std::string_view position = ReadResultReader(result.rows).get_resume_position(); !position.empty()) {
      const auto key = decode_number<int32_t>(decode_resume_position(position)->partition_key);
      run_write(fmt::format("UPDATE wide SET n = {} WHERE k = {} AND c IN (0, 1, 2)", ++interruption_count, key));
    }
    on_done(std::move(result));
  }

  int interruption_count = 0;
};

TEST_F(InterruptedReadTest, ReturnsEachPartitionAsOfOneInstant) {
  constexpr size_t kPartitionCount = 600;
  define_table("wide", {"key k int", "asc c int", "n int", "v text"}, {1001, 1});
  std::string keys = "-1";
  for (size_t key = 0; key < kPartitionCount; ++key) {
    run_write(fmt::format("UPDATE wide SET n = 0, v = '{}' WHERE k = {} AND c IN (0, 1, 2)",
                          std::string(key % 50 == 0 ? 50'000 + key % 100 * 1000 : 15'000, 'x'), key));
    keys += fmt::format(", {}", key);
  }
  for (const std::string& condition : {std::string(), fmt::format("WHERE k IN ({})", keys)}) {
    interruption_count = 0;
    const std::vector<std::string> rows = read_all_rows("SELECT k, n, writetime(v) FROM wide " + condition);
    EXPECT_GT(interruption_count, 0);
    EXPECT_EQ(rows.size(), 3 * kPartitionCount);
    EXPECT_EQ(std::set(rows.begin(), rows.end()).size(), kPartitionCount);
  }
}

TEST_F(QueryEngineTest, RefusesPagingStateOfAnotherPartitionOrGeneration) {
  run_write("UPDATE t SET v = 'b' WHERE k IN (1, 2) AND c IN (2, 3)");
  const std::string state = execute_text("SELECT * FROM t WHERE k = 1", {.page_size = 1})->paging_state;
  const QueryOptions options{.page_size = 1, .paging_state = state};
  EXPECT_THAT(execute_text("SELECT * FROM t WHERE k = 1", options)->rows, ElementsAre("1 2 \"b\""));
  EXPECT_THAT(execute_text("SELECT * FROM t WHERE k = 2", options), FailsWith(ErrorCode::kProtocolError));
  define_table("t", kColumns, {1000, 2});
  EXPECT_THAT(execute_text("SELECT * FROM t WHERE k = 1", options), FailsWith(ErrorCode::kInvalid));
}

TEST_F(QueryEngineTest, ReturnsSameRowsAtEveryPageSize) {
  define_table("wide", {"key k int", "asc a int", "desc b int", "static s int", "v int"}, {1004, 1});
  run_write("UPDATE wide SET s = 1 WHERE k IN (1, 2, 8, 9)");
  run_write("UPDATE wide SET v = 1 WHERE k IN (1, 3, 4, 5) AND a IN (1, 2, 3) AND b IN (1, 2)");
  run_write("UPDATE wide SET v = 2 WHERE k IN (1, 4) AND a IN (2, 3) AND b = 1");
  for (const char* text : {"SELECT * FROM wide", "SELECT * FROM wide LIMIT 11", "SELECT DISTINCT k, s FROM wide",
                           "SELECT * FROM wide WHERE k IN (1, 2, 3, 8) PER PARTITION LIMIT 4",
                           "SELECT * FROM wide WHERE v = 1 PER PARTITION LIMIT 3 ALLOW FILTERING",
                           "SELECT * FROM wide WHERE k = 1 AND (a, b) > (1, 1) ORDER BY a DESC",
                           "SELECT k, a, sum(v) FROM wide GROUP BY k, a PER PARTITION LIMIT 2 LIMIT 9"}) {
    const std::vector<std::string> expected = read_all_rows(text);
    EXPECT_GE(expected.size(), 5) << text;
    for (const int32_t page_size : {1, 2, 3, 7}) EXPECT_EQ(read_all_rows(text, page_size), expected) << text;
  }
}

// Returns one partition per call.
class LetterProvider final : public VirtualRowProvider {
  void read_virtual_rows(const VirtualRead& read, Callback<absl::StatusOr<VirtualRows>> on_done) override {
    const std::string key =
        read.key_values[0] ? read.key_values[0]->at(0) : std::max<std::string>("a", read.first_partition_key);
    on_done(VirtualRows{{{key, "y", "2"}, {key, "x"}}, key == "a" ? std::optional<std::string>("b") : std::nullopt});
  }
};

TEST_F(QueryEngineTest, FiltersSortsAndPagesVirtualRows) {
  const TypePtr& text = get_scalar_type(TypeKind::kText);
  engine.register_virtual_table(TableSchema::create_virtual_schema(
      "system", "letters",
      {{"k", text, ColumnKind::kPartitionKey}, {"c", text, ColumnKind::kClustering}, {"v", text}}));
  QueryOptions options{.page_size = 3, .virtual_rows = std::make_shared<LetterProvider>()};
  EXPECT_THAT(execute_text("SELECT v FROM system.letters WHERE k = 'b' AND c = 'y'", options)->rows,
              ElementsAre("\"2\""));
  // Some of these pass the loop's work limit only when the keys are evaluated again for the provider.
  for (std::string keys = "'y'"; keys.size() < 30'000; keys += "," + keys) {
    EXPECT_THAT(
        execute_text("SELECT v FROM system.letters WHERE k = 'b' AND c IN (" + keys + ")", options).value().rows,
        ElementsAre("\"2\""));
  }
  const TestPage page = execute_text("SELECT k + c FROM system.letters", options).value();
  EXPECT_THAT(page.rows, ElementsAre("\"ax\"", "\"ay\"", "\"bx\""));
  options.paging_state = page.paging_state;
  EXPECT_THAT(execute_text("SELECT k + c FROM system.letters", options)->rows, ElementsAre("\"by\""));
}

}  // namespace
}  // namespace tidemark::cql
