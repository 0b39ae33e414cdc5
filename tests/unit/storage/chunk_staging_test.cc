// Imports through staged table files. row_store_fault_test.cc covers their disk faults.
#include <gmock/gmock.h>

#include <atomic>
#include <filesystem>

#include "row_store_fixture.h"
#include "storage/rows/shard_scan.h"
#include "support/memory_store.h"

namespace tidemark::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ChunkStagingTest : public RowStoreFixture {
 protected:
  // Leaves the store empty and `peer_` with its former contents.
  void move_shard_to_peer() {
    ASSERT_TRUE(copy_shard(*store_, peer_, SIZE_MAX).ok());
    store_->clear_shard(kTestShard);
    flush_store();
  }

  [[nodiscard]] size_t count_staged_files() const {
    const std::filesystem::directory_iterator files(options_.directory);
    return std::count_if(begin(files), end(files),
                         [](const auto& file) { return file.path().filename().string().starts_with("STAGED-"); });
  }

  MemoryStore peer_{loop_};
};

TEST_F(ChunkStagingTest, CommitMergesWithStoredAndBufferedRowsAndRefreshesCachedOnes) {
  for (const char* clustering_key : {"a", "b", "c"}) write_row("p", clustering_key, 2, "imported");
  move_shard_to_peer();
  write_row("p", "a", 1, "older");
  flush_store();
  write_row("p", "b", 3, "newer");
  const ReadRequest point_read{.store_name = kTestStore, .partition_key = "p", .ranges = {make_row_range("a")}};
  ASSERT_THAT(read_pages(*store_, point_read).value(), ElementsAre("p/a 1=older"));

  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=older", "p/b 1=newer"));
  ASSERT_TRUE(commit_shard(*store_).ok());
  EXPECT_THAT(read_pages(*store_, point_read).value(), ElementsAre("p/a 1=imported"));
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=imported", "p/b 1=newer", "p/c 1=imported"));
}

TEST_F(ChunkStagingTest, PinnedShardDoesNotSeeLaterCommit) {
  write_row("p", "a", 1, "imported");
  move_shard_to_peer();
  ASSERT_TRUE(row_store_->compact_shards(ShardId{0}, kTestShard).ok());
  const auto pinned =
      wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store_->pin_shard(kTestShard, on_done); });
  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  ASSERT_TRUE(commit_shard(*store_).ok());
  ASSERT_THAT(read_partition("p"), ElementsAre("p/a 1=imported"));
  const auto expect_no_store = [](RecordSource& source) {
    EXPECT_THAT(list_user_stores(source, kTestShard).value(), IsEmpty());
    return absl::OkStatus();
  };
  EXPECT_TRUE(pinned->read_records(expect_no_store).ok());
}

TEST_F(ChunkStagingTest, StagedTombstonesHideLateWritesAndArePurged) {
  write_row("rows", "a", 1, "v");
  apply_changes("rows", 2, [](MutationBuilder& builder) {
    builder.begin_row("a");
    builder.delete_row();
  });
  apply_changes("partition", 2, [](MutationBuilder& builder) { builder.delete_partition(); });
  move_shard_to_peer();
  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  ASSERT_TRUE(commit_shard(*store_).ok());
  write_row("partition", "a", 1, "late");
  EXPECT_THAT(
      read_pages(*store_, {.store_name = kTestStore, .partition_key = "partition", .ranges = {make_row_range("a")}})
          .value(),
      IsEmpty());
  EXPECT_EQ(count_stored_records(), 3);
  store_->set_purge_horizon(kTestShard, 2);
  loop_.run_until([&] { return count_stored_records() == 0; });
}

TEST_F(ChunkStagingTest, RefusesToCommitStoreThatWasFencedMeanwhile) {
  write_row("p", "a", 1, "dropped");
  move_shard_to_peer();
  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  store_->apply_mutation(kTestShard, make_fence_mutation(kTestStore));
  store_->reclaim_store(kTestShard, kTestStore);
  EXPECT_TRUE(absl::IsAborted(commit_shard(*store_)));
  store_->discard_chunks(kTestImportId);
  loop_.run_until([&] { return count_staged_files() == 0; });

  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  ASSERT_TRUE(commit_shard(*store_).ok());
  EXPECT_THAT(wait_for_result<absl::StatusOr<std::vector<StoreName>>>([&](auto on_done) {
                store_->list_stores(kTestShard, on_done);
              }).value(),
              IsEmpty());
}

TEST_F(ChunkStagingTest, CallsBeforeFlushBeforeRecordsBecomeDurable) {
  write_row("p", "a", 1, "v");
  move_shard_to_peer();
  std::atomic<size_t> call_count = 0;
  options_.before_flush = [&call_count] { ++call_count; };
  ASSERT_TRUE(reopen_store().ok());
  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  ASSERT_TRUE(commit_shard(*store_).ok());
  close_store();
  EXPECT_EQ(call_count, 1);
}

TEST_F(ChunkStagingTest, OpeningRemovesStagedFilesOfCrashedProcess) {
  write_row("p", "a", 1, "v");
  move_shard_to_peer();
  ASSERT_TRUE(stage_shard(peer_, *store_, 1).ok());
  std::filesystem::copy_file(options_.directory / "STAGED-1", options_.directory / "STAGED-7");
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(count_staged_files(), 0);
  EXPECT_THAT(read_partition("p"), IsEmpty());
}

}  // namespace
}  // namespace tidemark::storage
