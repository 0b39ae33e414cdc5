// USING TIMESTAMP with stale descriptors, and its ties with other writes.
#include "model/explicit_timestamp.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "query_harness.h"

namespace tidemark::cql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr StoreName kBackfillStore{.table_id = 1000, .generation = 1, .format = kBackfillStoreFormat};

class ExplicitTimestampTest : public testing::Test, public QueryHarness {
 protected:
  ExplicitTimestampTest() { define_mode(true); }

  void define_mode(bool is_backfill) {
    keeps_tombstones = is_backfill;
    define_table("t", {"key k int", "v int"}, kBackfillStore);
  }

  std::string write_value(int value, int64_t timestamp_micros) {
    const std::string text = fmt::format("UPDATE t USING TIMESTAMP {} SET v = {} WHERE k = 1", timestamp_micros, value);
    return std::string(execute_text(text).status().message());
  }
};

TEST_F(ExplicitTimestampTest, StaleDescriptorPermitsOldTimestampsOnlyForOneLease) {
  ASSERT_EQ(write_value(1, 1), "");
  define_mode(false);
  advance_time(kBackfillLease - std::chrono::milliseconds(1));
  EXPECT_EQ(write_value(2, 2), "");
  advance_time(std::chrono::milliseconds(2));
  EXPECT_THAT(write_value(3, 3), HasSubstr("tombstone_gc = {'mode': 'disabled'}"));
  EXPECT_THAT(read_all_rows("SELECT v, writetime(v) FROM t"), ElementsAre("2 2"));
}

TEST_F(ExplicitTimestampTest, OrdinaryTableTakesTimestampsFromMaxBackdatingToThePresent) {
  define_mode(false);
  const auto now_micros = static_cast<int64_t>(read_clock().value_or(0));
  EXPECT_THAT(write_value(1, now_micros - kMaxBackdating.count() - 1), HasSubstr("tombstone_gc"));
  EXPECT_THAT(write_value(2, now_micros + 1), HasSubstr("in the future"));
  EXPECT_THAT(read_all_rows("SELECT v FROM t"), IsEmpty());
  EXPECT_EQ(write_value(3, now_micros), "");
  EXPECT_EQ(write_value(4, now_micros - kMaxBackdating.count()), "");
  EXPECT_THAT(read_all_rows("SELECT v FROM t"), ElementsAre("3"));
}

TEST_F(ExplicitTimestampTest, WriteTimeOfAnOrdinaryWriteDeletesItButDoesNotOverwriteIt) {
  for (const char* selection : {"v", ""}) {
    advance_time(std::chrono::milliseconds(1));
    ASSERT_EQ(execute_text("UPDATE t SET v = 1 WHERE k = 1").status(), absl::OkStatus());
    const int64_t write_micros = std::stoll(read_all_rows("SELECT writetime(v) FROM t").at(0));
    ASSERT_EQ(write_value(2, write_micros), "");
    EXPECT_THAT(read_all_rows("SELECT v FROM t"), ElementsAre("1"));
    const std::string text = fmt::format("DELETE {} FROM t USING TIMESTAMP {} WHERE k = 1", selection, write_micros);
    ASSERT_EQ(execute_text(text).status(), absl::OkStatus());
    EXPECT_THAT(read_all_rows("SELECT v FROM t"), IsEmpty());
  }
}

}  // namespace
}  // namespace tidemark::cql
