#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "cql/feed/log_table.h"
#include "model/feed_entry.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/token.h"
#include "query_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Rows = std::vector<std::string>;

constexpr StoreName kStore{1000, 1, kCompactStoreFormat};

class ChangeFeedTest : public testing::Test {
 protected:
  ChangeFeedTest() {
    harness_.change_feed.set_ttl_seconds(3600);
    harness_.change_feed.set_start_micros(harness_.read_clock().value());
  }

  // Each statement has its own millisecond.
  void write_rows(const Rows& statements) {
    for (const std::string& text : statements) {
      harness_.advance_time(1ms);
      ASSERT_EQ(harness_.execute_text(text).status(), absl::OkStatus()) << text;
    }
  }

  // Of the stream of the partition key 1.
  Rows read_stream(std::string_view selectors, std::string_view conditions = "", int32_t page_size = 0) {
    const std::string stream_id = absl::BytesToHexString(get_stream_id(get_partition_shard(encode_number(1))));
    return harness_.read_all_rows(fmt::format(R"(SELECT {} FROM t_scylla_cdc_log WHERE "cdc$stream_id" = 0x{} {})",
                                              selectors, stream_id, conditions),
                                  page_size);
  }

  // Waits until all changes are closed. The rows start with the operation.
  Rows read_changes(std::string_view selectors) {
    harness_.advance_time(11s);
    return read_stream(fmt::format(R"("cdc$operation", {})", selectors));
  }

  [[nodiscard]] uint64_t get_millis() { return harness_.read_clock().value() / 1000; }

  static std::string make_window(uint64_t first_millis, uint64_t last_millis) {
    return fmt::format(R"(AND "cdc$time" > minTimeuuid({}) AND "cdc$time" <= maxTimeuuid({}) BYPASS CACHE)",
                       first_millis, last_millis);
  }

  QueryHarness harness_;
};

TEST_F(ChangeFeedTest, ShowsEachKindOfRowChange) {
  harness_.define_table("t", {"key k int", "asc c int", "static s int", "a int", "b text"}, kStore);
  write_rows({"INSERT INTO t (k, c, a, s) VALUES (1, 2, 3, 4)",
              "UPDATE t USING TTL 50 SET a = null, b = 'x' WHERE k = 1 AND c = 2",
              "DELETE FROM t WHERE k = 1 AND c = 2", "DELETE FROM t WHERE k = 1 AND c >= 3 AND c < 7",
              "DELETE FROM t WHERE k = 1"});
  EXPECT_THAT(read_changes(R"("cdc$batch_seq_no", "cdc$end_of_batch", "cdc$ttl", k, c, s, a, "cdc$deleted_a", b)"),
              ElementsAre("1 0 null null 1 null 4 null null null", "2 1 true null 1 2 null 3 null null",
                          "1 0 null null 1 2 null null true null", R"(1 1 true 50 1 2 null null null "x")",
                          "3 0 true null 1 2 null null null null", "5 0 null null 1 3 null null null null",
                          "8 1 true null 1 7 null null null null", "4 0 true null 1 null null null null null"));
}

TEST_F(ChangeFeedTest, ShowsElementsOfCollectionsAndUserTypes) {
  harness_.define_type("pair", {"x int", "y int"});
  harness_.define_table("t", {"key k int", "m map<text, frozen<list<int>>>", "s set<decimal>", "u pair"}, kStore);
  write_rows({"INSERT INTO t (k, m, s) VALUES (1, {'b': [1], 'a': [2]}, {1.50})",
              "UPDATE t SET m = m - {'a'}, s = s + {2}, u.x = null, u.y = 5 WHERE k = 1"});
  EXPECT_THAT(read_changes(R"(m, "cdc$deleted_m", "cdc$deleted_elements_m", s, u, "cdc$deleted_elements_u")"),
              ElementsAre(R"(2 {"a": [2], "b": [1]} true null [1.50] null null)",
                          R"(1 null null ["a"] [2] {"x": null, "y": 5} [0])"));
}

TEST_F(ChangeFeedTest, OmitsWhatTheSameBatchDeletes) {
  harness_.define_table("t", {"key k int", "asc c decimal", "a int"}, kStore);
  write_rows(
      {"BEGIN BATCH INSERT INTO t (k, c, a) VALUES (1, 1.0, 1); INSERT INTO t (k, c, a) VALUES (1, 2.50, 2); "
       "UPDATE t SET a = 9 WHERE k = 1 AND c = 2.50; DELETE FROM t WHERE k = 1 AND c < 2; APPLY BATCH"});
  EXPECT_THAT(read_changes("c, a"), ElementsAre("5 null null", "8 2 null", "2 2.50 9"));
}

// Deletes random ranges in one table, and the ranges that its feed shows in another.
TEST_F(ChangeFeedTest, RangeBoundsSelectTheDeletedRows) {
  const std::map<std::string, Rows> values_by_type{{"int", {"-2147483648", "-1", "0", "255", "256", "2147483647"}},
                                                   {"text", {"''", "'a'", "'ab'", "'b'"}},
                                                   {"boolean", {"false", "true"}},
                                                   {"double", {"-1.5", "0.0", "2.5"}},
                                                   {"decimal", {"-1.9", "0", "9", "10"}},
                                                   {"varint", {"-257", "-1", "0", "127", "32767"}},
                                                   {"frozen<list<int>>", {"[]", "[1]", "[1,2]", "[2147483647]"}}};
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
  const auto draw_element = [&](const auto& elements) {
    return *std::next(elements.begin(), random() % elements.size());
  };
  for (uint64_t round = 0; round < 300; ++round) {
    const std::array types{draw_element(values_by_type), draw_element(values_by_type)};
    const std::array<bool, 2> is_descending{random() % 2 == 0, random() % 2 == 0};
    Rows columns{"key k int"};
    for (const size_t index : {0, 1})
      columns.push_back(fmt::format("{} c{} {}", is_descending[index] ? "desc" : "asc", index, types[index].first));
    harness_.define_table("t", columns, {1000 + round, 1, kCompactStoreFormat});
    harness_.define_table("mirror", columns, {2000 + round, 1, kCompactStoreFormat});
    std::string conditions = random() % 2 == 0 ? "" : " AND c0 = " + draw_element(types[0].second);
    const size_t index = conditions.empty() ? 0 : 1;
    for (const char* comparison : {">", "<"}) {
      if (random() % 3 != 0)
        conditions += fmt::format(" AND c{} {}{} {}", index, comparison, random() % 2 == 0 ? "=" : "",
                                  draw_element(types[index].second));
    }
    SCOPED_TRACE(fmt::format("{}: {}", fmt::join(columns, ", "), conditions));
    for (const char* table : {"t", "mirror"}) {
      harness_.load_table("ks", table, catalog::Freshness::kStrong, [](const auto& /*loaded*/) {});
      for (const std::string& first : types[0].second) {
        for (const std::string& second : types[1].second)
          write_rows({fmt::format("INSERT INTO {} (k, c0, c1) VALUES (1, {}, {})", table, first, second)});
      }
    }
    write_rows({"DELETE FROM t WHERE k = 1" + conditions});
    const uint64_t millis = get_millis();
    harness_.advance_time(11s);
    const Rows bounds = read_stream(R"("cdc$operation", blobAsText(0x7c), toJson(c0), blobAsText(0x7c), toJson(c1))",
                                    make_window(millis, millis));
    // As a replicator does: only the last value of a bound is no equality.
    std::set<std::string> mirrored_conditions;
    for (const std::string& bound : bounds) {
      Rows fields = absl::StrSplit(bound, R"( "|" )");
      ASSERT_EQ(fields.size(), 3) << bound;
      for (std::string& field : std::span(fields).subspan(1)) {
        std::erase(field = field.substr(1, field.size() - 2), '\\');
        field = field == "null" ? "" : "fromJson('" + field + "')";
      }
      const int operation = std::stoi(fields[0]);
      const size_t last = fields[2].empty() ? 0 : 1;
      if (fields[1].empty()) continue;
      if (index == 1 && operation % 2 == 1 && last == 0) {
        mirrored_conditions.insert(" AND c0 = " + fields[1]);
        continue;
      }
      if (last == 1) mirrored_conditions.insert(" AND c0 = " + fields[1]);
      mirrored_conditions.insert(fmt::format(" AND c{} {}{} {}", last,
                                             (operation <= 6) != is_descending[last] ? ">" : "<",
                                             operation % 2 == 1 ? "=" : "", fields[1 + last]));
    }
    if (!bounds.empty())
      write_rows({fmt::format("DELETE FROM mirror WHERE k = 1{}", fmt::join(mirrored_conditions, ""))});
    ASSERT_EQ(harness_.read_all_rows("SELECT * FROM mirror WHERE k = 1"),
              harness_.read_all_rows("SELECT * FROM t WHERE k = 1"))
        << fmt::format("{}", fmt::join(bounds, "; "));
  }
}

TEST_F(ChangeFeedTest, PagesSplitChangesAndMicroseconds) {
  harness_.define_table("t", {"key k int", "asc c int", "a int"}, kStore);
  Rows expected;
  for (int index = 0; index < 40; ++index) {
    if (index % 10 == 0) harness_.advance_time(1ms);
    ASSERT_TRUE(harness_.execute_text(fmt::format("UPDATE t SET a = {} WHERE k = 1 AND c IN (1, 2, 3)", index)).ok());
    for (const int row : {1, 2, 3}) expected.push_back(fmt::format("{} {}", row, index));
  }
  harness_.advance_time(11s);
  const Rows times = read_stream(R"("cdc$time")");
  EXPECT_EQ(std::set(times.begin(), times.end()).size(), 40);
  for (const int32_t page_size : {0, 1, 2, 7}) {
    EXPECT_EQ(read_stream("c, a", "", page_size), expected);
    EXPECT_EQ(read_stream(R"("cdc$time")", "", page_size), times);
    EXPECT_EQ(harness_.read_all_rows("SELECT c, a FROM t_scylla_cdc_log", page_size), expected);
  }
  const std::string time = times[44].substr(1, times[44].size() - 2);
  EXPECT_EQ(read_stream("c, a", R"(AND "cdc$time" > )" + time, 4), Rows(expected.begin() + 45, expected.end()));
  EXPECT_EQ(read_stream("c, a", R"(AND "cdc$time" <= )" + time, 4), Rows(expected.begin(), expected.begin() + 45));
  EXPECT_THAT(read_stream("count(*)"), ElementsAre("120"));
}

TEST_F(ChangeFeedTest, ChangeAboveTheReadLimitsIsComplete) {
  harness_.define_table("t", {"key k int", "asc c int", "a text"}, kStore);
  std::vector<int> rows(300);
  std::iota(rows.begin(), rows.end(), 0);
  const std::string update =
      fmt::format("UPDATE t SET a = '{}' WHERE k = 1 AND c IN ({})", std::string(10000, 'x'), fmt::join(rows, ", "));
  write_rows({update, update});
  harness_.advance_time(11s);
  const Rows changes = read_stream("c");
  ASSERT_EQ(changes.size(), 2 * rows.size());
  for (size_t index = 0; index < changes.size(); ++index)
    EXPECT_EQ(changes[index], std::to_string(index % rows.size()));
  EXPECT_EQ(read_stream("c", "", 250), changes);
}

TEST_F(ChangeFeedTest, WindowIsCompleteOrFails) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  write_rows({"INSERT INTO t (k, a) VALUES (1, 1)"});
  const uint64_t millis = get_millis();
  const std::string window = make_window(millis, millis);
  for (const Duration delay : {0s, 9s}) {
    harness_.advance_time(delay);
    EXPECT_THAT(read_stream("a", window), ElementsAre(HasSubstr("is not complete yet")));
    EXPECT_THAT(read_stream("a"), IsEmpty());
  }
  harness_.advance_time(2s);
  EXPECT_THAT(read_stream("a", window), ElementsAre("1"));
  EXPECT_THAT(read_stream("a", make_window(0, millis - 1)), IsEmpty());
  harness_.advance_time(4100s);
  EXPECT_THAT(read_stream("a", window), ElementsAre("1"));
  EXPECT_THAT(read_stream("a"), IsEmpty());
  harness_.advance_time(100s);
  EXPECT_THAT(read_stream("a", window), ElementsAre(HasSubstr("have expired")));
}

// The harness loses every notification, so the reader's descriptor is stale.
TEST_F(ChangeFeedTest, WindowAcrossADisabledPeriodFails) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  write_rows({"INSERT INTO t (k, a) VALUES (1, 1)"});
  const uint64_t millis = get_millis();
  EXPECT_THAT(read_changes("a"), ElementsAre("2 1"));
  harness_.change_feed.set_has_gap(true);
  harness_.change_feed.set_start_micros(harness_.read_clock().value());
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  write_rows({"INSERT INTO t (k, a) VALUES (1, 2)"});
  harness_.advance_time(11s);
  EXPECT_THAT(read_stream("a", make_window(millis, get_millis() - 10'500)), ElementsAre(HasSubstr("cdc was disabled")));
  EXPECT_THAT(read_stream("a"), ElementsAre("2"));
}

TEST_F(ChangeFeedTest, RecoveryInvalidatesEarlierFeeds) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  const ShardId shard_id = get_partition_shard(encode_number(1));
  harness_.apply_mutation(shard_id, make_feed_loss_mutation(harness_.change_feed.start_micros() - 1));
  EXPECT_THAT(read_changes("a"), IsEmpty());
  harness_.apply_mutation(shard_id, make_feed_loss_mutation(harness_.change_feed.start_micros()));
  EXPECT_THAT(read_changes("a"), ElementsAre(HasSubstr("the cluster was recovered")));
}

TEST_F(ChangeFeedTest, OutlastsATruncationButNotADrop) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  write_rows({"INSERT INTO t (k, a) VALUES (1, 1)"});
  harness_.define_table("t", {"key k int", "a int", "b int"}, {kStore.table_id, 2, kStore.format});
  write_rows({"INSERT INTO t (k, b) VALUES (1, 2)"});
  EXPECT_THAT(read_changes(R"("cdc$generation", a, b)"), ElementsAre("2 1 1 null", "2 2 null 2"));
  harness_.define_table("t", {"key k int", "a int"}, {kStore.table_id + 1, 3, kStore.format});
  EXPECT_THAT(read_changes("a"), IsEmpty());
}

TEST_F(ChangeFeedTest, DecisionYieldsEachOfItsWritesOnce) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  std::string decision;
  for (const uint32_t value : {0, 1, 2}) {
    MutationBuilder builder(kStore, encode_number(1));
    if (value != 0) builder.keep_feed(3600);
    builder.begin_row("");
    builder.set_cell(2, encode_number(value));
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {harness_.read_clock().value(), value, 1});
    value == 0 ? decision.swap(mutation) : append_mutation(decision, mutation);
  }
  add_attachment(decision, make_fence_mutation({kStore.table_id + 1}));
  for (int count = 0; count < 2; ++count) harness_.apply_mutation(get_partition_shard(encode_number(1)), decision);
  EXPECT_THAT(read_changes("a"), ElementsAre("1 1", "1 2"));
}

TEST_F(ChangeFeedTest, RefusesWhatItDoesNotOffer) {
  harness_.define_table("t", {"key k int", "a int"}, kStore);
  EXPECT_THAT(read_stream("a", R"(ORDER BY "cdc$time" DESC)"),
              ElementsAre(HasSubstr("descending order is not supported")));
  EXPECT_THAT(harness_.read_all_rows(R"(DELETE FROM t_scylla_cdc_log WHERE "cdc$stream_id" = 0x01)"),
              ElementsAre(HasSubstr("read-only")));
  EXPECT_THAT(harness_.read_all_rows("INSERT INTO t (k) VALUES (1) USING TIMESTAMP 1700000000000000"),
              ElementsAre(HasSubstr("USING TIMESTAMP on a table with cdc")));
}

}  // namespace
}  // namespace tidemark::cql
