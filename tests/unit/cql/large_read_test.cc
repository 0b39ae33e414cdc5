// How a SELECT reads large rows: the cells that it asks for, its memory, and its reads of other regions.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "model/read_request.h"
#include "query_harness.h"

namespace tidemark::cql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LargeReadTest : public QueryHarness, public testing::Test {
 protected:
  LargeReadTest() {
    define_table("t", {"key k int", "asc c int", "n int", "m map<int, text>", "static s set<int>"}, {1000, 1});
  }

  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    ++read_count;
    strong_read_count += level == replication::ReadLevel::kStrong ? 1 : 0;
    QueryHarness::read_rows(shard_id, level, std::move(request),
                            [this, on_done = std::move(on_done)](replication::ReadResult result) mutable {
                              read_bytes += result.rows.size();
                              on_done(std::move(result));
                            });
  }

  void set_element(int key, int clustering_key, int element, const std::string& value) {
    ASSERT_TRUE(execute_text(fmt::format("UPDATE t SET m[{}] = '{}' WHERE k = {} AND c = {}", element, value, key,
                                         clustering_key))
                    .ok());
  }

  size_t read_count = 0;
  size_t strong_read_count = 0;
  size_t read_bytes = 0;
};

TEST_F(LargeReadTest, ReadsOnlyTheCellsThatTheStatementUses) {
  for (int element = 1; element <= 4; ++element)
    set_element(1, 1, element, element == 3 ? std::string(100'000, 'x') : std::to_string(element));
  ASSERT_TRUE(execute_text("UPDATE t SET s = {5, 6} WHERE k = 1").ok());
  EXPECT_THAT(read_all_rows("SELECT c, n FROM t"), ElementsAre("1 null"));
  EXPECT_THAT(read_all_rows("SELECT count(*) FROM t"), ElementsAre("1"));
  EXPECT_THAT(read_all_rows("SELECT m[1 + 1], m[9], m[2..1], s[6] FROM t WHERE k = 1"),
              ElementsAre("\"2\" null null 6"));
  EXPECT_THAT(read_all_rows("SELECT map_keys(m[..2]), map_keys(m[4..]) FROM t"), ElementsAre("[1, 2] [4]"));
  EXPECT_THAT(read_all_rows("SELECT c FROM t WHERE m[4] = '4' ALLOW FILTERING"), ElementsAre("1"));
  EXPECT_LT(read_bytes, 50'000);
  EXPECT_THAT(read_all_rows("SELECT m[c] FROM t"), ElementsAre("\"1\""));
  EXPECT_THAT(read_all_rows("SELECT m[1], collection_count(writetime(m)) FROM t"), ElementsAre("\"1\" 4"));
  EXPECT_THAT(read_all_rows("SELECT m[1] FROM t WHERE m CONTAINS KEY 3 ALLOW FILTERING"), ElementsAre("\"1\""));
}

TEST_F(LargeReadTest, ScanAtQuorumAsksOtherRegionsOnceForEachShard) {
  for (int index = 0; index < 600; ++index)
    set_element(index / 3, index, 1, std::string(index == 7 ? 5'000'000 : 40'000, 'x'));
  EXPECT_THAT(execute_text("SELECT count(m) FROM t", {.consistency = Consistency::kQuorum})->rows, ElementsAre("600"));
  EXPECT_GT(read_count, kShardCount + 100);
  EXPECT_EQ(strong_read_count, kShardCount);
}

TEST_F(LargeReadTest, LargeResultWaitsForMemoryWhileSmallOnesProceed) {
  set_element(1, 1, 1, std::string(100'000, 'x'));
  MemoryPermit others(memory);
  ASSERT_TRUE(others.try_resize(MemoryUse::kResults, memory.limits.max_reserved_bytes));
  EXPECT_THAT(read_all_rows("SELECT c FROM t"), ElementsAre("1"));
  EXPECT_THAT(read_all_rows("SELECT count(m) FROM t"), ElementsAre(HasSubstr("hold the node's memory")));
  schedule_task(std::chrono::milliseconds(500), [&] { others.release_all(); });
  EXPECT_THAT(read_all_rows("SELECT count(m) FROM t"), ElementsAre("1"));
  permit.release_all();
  EXPECT_EQ(memory.get_budget(MemoryUse::kResults).reserved_bytes, 0);
}

TEST_F(LargeReadTest, StrongReadOfManySourcesNeedsFewRounds) {
  read_delay = std::chrono::milliseconds(60);
  const auto count_rounds = [this](const std::string& text, size_t expected_row_count) {
    const MonotonicTime start_time = get_time();
    EXPECT_EQ(execute_text(text, {.consistency = Consistency::kQuorum}).value().rows.size(), expected_row_count);
    return (get_time() - start_time) / read_delay;
  };
  EXPECT_EQ(count_rounds("SELECT k FROM t", 0), 2);
  std::string keys;
  for (int key = 0; key < 100; ++key) {
    set_element(key, 0, 0, "value");
    keys += (key == 0 ? "" : ", ") + std::to_string(key);
  }
  EXPECT_EQ(count_rounds("SELECT k FROM t WHERE k IN (" + keys + ")", 100), 1);
}

}  // namespace
}  // namespace tidemark::cql
