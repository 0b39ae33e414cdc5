#include "storage/engine/level0_policy.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "unit/storage/row_store_fixture.h"

namespace tidemark::storage {
namespace {

TEST(Level0PolicyTest, MergesBoundTheFileCountAndRewriteEachByteFewTimes) {
  constexpr uint64_t kFlushCount = 10'000;
  std::vector<uint64_t> file_bytes;
  uint64_t rewritten_bytes = 0;
  for (uint64_t count = 0; count < kFlushCount; ++count) {
    file_bytes.insert(file_bytes.begin(), 1);
    const auto merged_end =
        std::next(file_bytes.begin(), static_cast<ptrdiff_t>(plan_level0(file_bytes, 1 << 20).merged_file_count));
    const uint64_t merged_bytes = std::accumulate(file_bytes.begin(), merged_end, uint64_t{0});
    if (merged_bytes > 0) file_bytes.insert(file_bytes.erase(file_bytes.begin(), merged_end), merged_bytes);
    rewritten_bytes += merged_bytes;
    ASSERT_LT(file_bytes.size(), kLevel0MergeFileCount);
  }
  EXPECT_LT(rewritten_bytes, 13 * kFlushCount);
}

TEST(Level0PolicyTest, OnlyLargeFilesCountTowardsACompactionIntoTheBaseLevel) {
  EXPECT_TRUE(plan_level0(std::vector<uint64_t>{100, 100, 100, 100}, 1000).compacts_into_base);
  EXPECT_FALSE(plan_level0(std::vector<uint64_t>{1, 100, 100, 100}, 1000).compacts_into_base);
  EXPECT_FALSE(plan_level0(std::vector<uint64_t>{10, 10, 10, 10}, 1000).compacts_into_base);
  EXPECT_TRUE(plan_level0(std::vector<uint64_t>{1, 500}, 1000).compacts_into_base);
}

TEST(Level0PolicyTest, SmallFlushesDoNotRewriteLargeFiles) {
  EXPECT_EQ(plan_level0(std::vector<uint64_t>{1, 1, 1, 1, 3000, 400}, 10'000).merged_file_count, 4);
}

using Level0CompactorTest = RowStoreFixture;

TEST_F(Level0CompactorTest, SmallFlushesDoNotRewriteTheBaseLevel) {
  ASSERT_TRUE(reopen_store().ok());
  std::mt19937_64 random(1);
  for (int index = 0; index < 2000; ++index) {
    std::string value(1000, '\0');
    for (char& byte : value) byte = static_cast<char>(random());
    write_row("p", std::to_string(index), 1, value);
  }
  flush_store();
  ASSERT_TRUE(row_store_->compact_shards(kTestShard, kTestShard).ok());
  const RowStoreStatistics before = row_store_->get_statistics();
  for (ClockMicros clock_micros = 2; clock_micros < 40; ++clock_micros) {
    for (const char* key : {"0", "999"}) write_row("p", key, clock_micros, "new");
    flush_store();
  }
  EXPECT_LT(row_store_->get_statistics().written_bytes - before.written_bytes, 2 * before.disk_bytes);
  EXPECT_EQ(read_partition("p").front(), "p/0 1=new");
}

}  // namespace
}  // namespace tidemark::storage
