#include "base/loop_assignment.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemark {
namespace {

TEST(LoopAssignmentTest, GivesEveryLoopAnEqualShare) {
  for (size_t loop_count = 1; loop_count <= kShardCount; ++loop_count) {
    EXPECT_EQ(get_loop_index(ShardId{0}, loop_count), 0);
    for (size_t loop_index = 0; loop_index < loop_count; ++loop_index) {
      EXPECT_GE(list_loop_shards(loop_index, loop_count).size(), kShardCount / loop_count);
    }
  }
}

TEST(LoopAssignmentTest, SpreadsEveryNthShardOverAllLoops) {
  for (const size_t loop_count : {2, 4, 8}) {
    for (size_t region_size = 1; region_size <= 8; ++region_size) {
      std::vector<size_t> shard_counts(loop_count);
      for (size_t shard_index = 0; shard_index < kShardCount; shard_index += region_size) {
        ++shard_counts[get_loop_index(static_cast<ShardId>(shard_index), loop_count)];
      }
      EXPECT_LE(*std::max_element(shard_counts.begin(), shard_counts.end()), 2 * kShardCount / region_size / loop_count)
          << "loop_count=" << loop_count << " region_size=" << region_size;
    }
  }
}

}  // namespace
}  // namespace tidemark
