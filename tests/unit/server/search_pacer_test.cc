#include "server/search_pacer.h"

#include <gtest/gtest.h>

namespace tidemark::server {
namespace {

using std::chrono_literals::operator""s;

TEST(SearchPacerTest, PacesOnlyShardsWhoseLatestSearchHadSurplus) {
  SearchPacer pacer;
  const MonotonicTime now{100s};
  pacer.record_search(ShardId{1}, SearchPacer::kBytesPerSecond);
  int started_count = 0;
  while (started_count < 100 && pacer.try_start_search(ShardId{1}, now)) ++started_count;
  EXPECT_EQ(started_count, SearchPacer::kBurstDuration / 1s + 1);
  EXPECT_TRUE(pacer.try_start_search(ShardId{2}, now));

  EXPECT_TRUE(pacer.try_start_search(ShardId{1}, now + 1s));
  EXPECT_FALSE(pacer.try_start_search(ShardId{1}, now + 1s));
  pacer.record_search(ShardId{1}, 0);
  EXPECT_TRUE(pacer.try_start_search(ShardId{1}, now + 1s));
}

}  // namespace
}  // namespace tidemark::server
