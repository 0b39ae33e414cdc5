#include "cli/recover/shard_report.h"

#include <gtest/gtest.h>

namespace tidemark::cli {
namespace {

BlockedShard make_shard(uint32_t shard_id, uint32_t deleted_node_id, uint64_t closed_micros = 1) {
  BlockedShard shard;
  shard.plan.set_shard_id(shard_id);
  shard.plan.set_complete_through_micros(closed_micros);
  for (const uint32_t node_id : {1U, 2U}) {
    replication::proto::CopyReport& copy = shard.copies.emplace_back();
    copy.mutable_holder()->set_node_id(node_id);
    copy.set_is_joined(true);
    copy.set_closed_micros(closed_micros);
    node_id == deleted_node_id ? shard.plan.add_discarded_node_ids(node_id) : shard.plan.add_kept_node_ids(node_id);
  }
  return shard;
}

TEST(ShardReportTest, ConfirmationCoversWhichCopiesAreDeleted) {
  const Problem confirmed = describe_blocked_shards({make_shard(0, 1), make_shard(1, 2)});
  const Problem swapped = describe_blocked_shards({make_shard(0, 2), make_shard(1, 1)});
  EXPECT_EQ(confirmed.summary, swapped.summary);
  EXPECT_FALSE(confirmed.has_same_consequences(swapped));
}

TEST(ShardReportTest, ConfirmationIgnoresAdvancingTimes) {
  const Problem confirmed = describe_blocked_shards({make_shard(0, 1)});
  EXPECT_TRUE(confirmed.has_same_consequences(describe_blocked_shards({make_shard(0, 1, 9'000'000)})));
}

// F28.
TEST(ShardReportTest, TimesAreWallClockTimes) {
  backup::WallOffsets offsets;
  offsets.Add()->set_offset_micros(5'000'000);
  BlockedShard shard = make_shard(0, 1, 9'000'000);
  shard.plan.set_complete_through_micros(9'000'000);
  EXPECT_EQ(describe_blocked_shards({shard}, offsets).table.at(1).back(), "1970-01-01 00:00:04 UTC");
}

}  // namespace
}  // namespace tidemark::cli
