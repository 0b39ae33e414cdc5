#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>

#include "model/import_state.h"
#include "model/read_result.h"
#include "model/revision_floor.h"
#include "model/secondary_index.h"
#include "row_store_fixture.h"
#include "support/memory_store.h"

namespace tidemark::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr StoreName kOtherStore{.table_id = kTestStore.table_id, .generation = 1};

class RowStoreTest : public RowStoreFixture {
 protected:
  std::vector<StoreName> list_stores() {
    return wait_for_result<absl::StatusOr<std::vector<StoreName>>>(
               [&](auto on_done) { store_->list_stores(kTestShard, on_done); })
        .value();
  }

  void delete_row(std::string_view partition_key, std::string_view clustering_key, ClockMicros clock_micros) {
    apply_changes(partition_key, clock_micros, [&](MutationBuilder& builder) {
      builder.begin_row(clustering_key);
      builder.delete_row();
    });
  }

  void purge_until(ClockMicros horizon, size_t expected_record_count) {
    store_->set_purge_horizon(kTestShard, horizon);
    loop_.run_until([&] { return count_stored_records() == expected_record_count; });
  }
};

TEST_F(RowStoreTest, PurgesAnImportedStoreOnlyAfterItsHoldHasExpired) {
  constexpr ClockMicros kSecond = 1'000'000;
  const auto write_hold = [&](ClockMicros clock_micros, uint32_t ttl_seconds) {
    const auto add_hold = [&](MutationBuilder& builder) {
      builder.begin_row(make_import_row_key(kTestStore));
      builder.set_cell(kImportHoldId, "keyspace", ttl_seconds);
    };
    apply_changes(kImportPartitionKey, clock_micros, add_hold, kImportStore);
  };
  write_hold(kSecond, 0);
  delete_row("p", "a", 2 * kSecond);
  apply_changes("p", 50 * kSecond, [](MutationBuilder& builder) { builder.delete_partition(); }, {.table_id = 1001});
  purge_until(100 * kSecond, 2);
  write_row("p", "a", 1, "imported");
  EXPECT_TRUE(read_partition("p").empty());

  write_hold(200 * kSecond, kImportHoldTtlSeconds);
  purge_until(300 * kSecond, 0);
}

TEST_F(RowStoreTest, CheckpointSurvivesOnlyWithEarlierWrites) {
  write_row("p", "a", 1, "flushed");
  store_->put_checkpoint(kTestShard, "first");
  flush_store();
  write_row("p", "b", 2, "volatile");
  store_->put_checkpoint(kTestShard, "second");
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(store_->get_checkpoint(kTestShard), "first");
  EXPECT_EQ(store_->get_checkpoint(ShardId{0}), "");
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=flushed"));
}

TEST_F(RowStoreTest, LazyFlushCompletesByAge) {
  options_.max_flush_delay = std::chrono::milliseconds(20);
  ASSERT_TRUE(reopen_store().ok());
  flush_store(FlushUrgency::kLazy);
  write_row("p", "a", 1, "v");
  flush_store(FlushUrgency::kLazy);
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=v"));
}

TEST_F(RowStoreTest, LazyFlushCoversAllShardsWhileWritesAndWaitersArrive) {
  constexpr size_t kRoundCount = 40;
  options_.max_flush_delay = std::chrono::milliseconds(64);
  ASSERT_TRUE(reopen_store().ok());
  size_t started_count = 0;
  size_t flushed_count = 0;
  Task start_round = [&] {
    for (size_t index = 0; index < kShardCount; ++index) {
      store_->apply_mutation(static_cast<ShardId>(index), make_fence_mutation({.table_id = 2000 + started_count}));
    }
    store_->wait_for_flush(FlushUrgency::kLazy, [&] { ++flushed_count; });
    if (++started_count < kRoundCount) loop_.schedule_task(std::chrono::milliseconds(2), [&] { start_round(); });
  };
  start_round();
  loop_.run_until([&] { return flushed_count == kRoundCount; });
  ASSERT_TRUE(reopen_store().ok());
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (size_t index = 0; index < kShardCount; ++index)
      ASSERT_TRUE(store_->is_store_fenced(static_cast<ShardId>(index), {.table_id = 2000 + round}))
          << round << " " << index;
  }
}

TEST_F(RowStoreTest, LazyFlushCompletesBySizeAfterBeforeFlushHook) {
  std::atomic<bool> has_run_hook = false;
  options_.before_flush = [&] { has_run_hook = true; };
  options_.max_flush_delay = std::chrono::hours(1);
  ASSERT_TRUE(reopen_store().ok());
  write_row("p", "a", 1, "v");
  bool is_flushed = false;
  store_->wait_for_flush(FlushUrgency::kLazy, [&] { is_flushed = true; });
  for (int index = 0; index < 100; ++index) write_row("filler", std::to_string(index), 1, std::string(100'000, 'f'));
  loop_.run_until([&] { return is_flushed; });
  EXPECT_TRUE(has_run_hook);
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=v"));
  close_store();
}

TEST_F(RowStoreTest, FlushCoversOwnLoopWhileAnotherLoopWritesAndCloses) {
  std::unique_ptr<StoreHandle> other_loop = row_store_->create_handle(loop_, loop_.get_post_function());
  write_row("p", "a", 1, "v");
  other_loop->apply_mutation(ShardId{0}, make_fence_mutation(kTestStore));
  bool is_flushed = false;
  other_loop->wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
  loop_.run_until([&] { return is_flushed; });
  other_loop->list_stores(ShardId{0}, [](const auto& /*result*/) { ADD_FAILURE() << "ran after its handle closed"; });
  other_loop.reset();
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_TRUE(store_->is_store_fenced(ShardId{0}, kTestStore));
  EXPECT_THAT(read_partition("p"), ElementsAre("p/a 1=v"));
}

TEST_F(RowStoreTest, FenceRefusesOneGenerationInOneShardAcrossRestartAndSnapshot) {
  write_row("p", "a", 1, "dropped");
  write_row("p", "a", 1, "kept", kOtherStore);
  ASSERT_EQ(store_->apply_mutation(kTestShard, make_fence_mutation(kTestStore)), ApplyResult::kApplied);
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  MemoryStore copy(loop_);
  ASSERT_TRUE(copy_shard(*store_, copy, 1).ok());

  const std::string mutation = MutationBuilder(kTestStore, "p").finish_mutation();
  for (StoreHandle* store : std::array<StoreHandle*, 2>{store_.get(), &copy}) {
    EXPECT_EQ(store->apply_mutation(kTestShard, mutation), ApplyResult::kFenced);
    EXPECT_FALSE(store->is_fenced(ShardId{0}, mutation));
    EXPECT_TRUE(absl::IsFailedPrecondition(read_pages(*store, {.store_name = kTestStore}).status()));
    EXPECT_THAT(read_pages(*store, {.store_name = kOtherStore}).value(), ElementsAre("p/a 1=kept"));
  }
  EXPECT_EQ(copy.get_record_count(), 2);  // The fence and the kept row.
}

TEST_F(RowStoreTest, ForgetsFenceWhenItsTombstoneIsPurgedUnlessItIsWrittenAgain) {
  for (const StoreName& store_name : {kTestStore, kOtherStore}) {
    const std::string fence = make_fence_mutation(store_name);
    store_->apply_mutation(kTestShard, fence);
    apply_changes(
        read_mutation_header(fence)->partition_key, 10,
        [](MutationBuilder& builder) {
          builder.begin_row("");
          builder.delete_row();
        },
        kFenceStore);
  }
  EXPECT_TRUE(store_->is_store_fenced(kTestShard, kTestStore));
  store_->set_purge_horizon(kTestShard, 10);
  // The first completion submits the purge step, so the repeated fence follows it.
  store_->wait_for_reclamation([&] { store_->apply_mutation(kTestShard, make_fence_mutation(kOtherStore)); });
  purge_until(10, 1);
  flush_store();
  EXPECT_FALSE(store_->is_store_fenced(kTestShard, kTestStore));
  EXPECT_TRUE(store_->is_store_fenced(kTestShard, kOtherStore));
}

TEST_F(RowStoreTest, ForgetsFloorWhenItIsDeleted) {
  const std::string floor = make_floor_mutation({.object_id = kTestStore.table_id, .revision = 2});
  ReadRequest request{.store_name = kTestStore};
  append_revision_guard(request.revision_guards, kTestStore, {.object_id = kTestStore.table_id, .revision = 1});
  store_->apply_mutation(kTestShard, floor);
  EXPECT_FALSE(read_pages(*store_, request).ok());
  apply_changes(
      read_mutation_header(floor)->partition_key, 10,
      [](MutationBuilder& builder) {
        builder.begin_row("");
        builder.delete_row();
      },
      kFloorStore);
  EXPECT_TRUE(read_pages(*store_, request).ok());
}

// K1603. A table's index definitions are another cell of its floor's row.
TEST_F(RowStoreTest, KeepsFloorBesideIndexDefinitions) {
  ReadRequest request{.store_name = kTestStore};
  append_revision_guard(request.revision_guards, kTestStore, {.object_id = kTestStore.table_id, .revision = 1});
  store_->apply_mutation(kTestShard, make_floor_mutation({.object_id = kTestStore.table_id, .revision = 2}));
  store_->apply_mutation(kTestShard, make_definitions_mutation(kTestStore.table_id, /*revision=*/3, {}));
  EXPECT_FALSE(read_pages(*store_, request).ok());
}

TEST_F(RowStoreTest, ManyFencesHoldBeforeAndAfterTheirBackgroundLoad) {
  constexpr uint32_t kFenceCount = 2000;
  const auto count_fences = [&] {
    uint32_t count = 0;
    for (uint32_t generation = 0; generation < 2 * kFenceCount; ++generation) {
      count += static_cast<uint32_t>(store_->is_store_fenced(kTestShard, {kTestStore.table_id, generation}));
    }
    return count;
  };
  for (uint32_t generation = 0; generation < kFenceCount; ++generation) {
    store_->apply_mutation(kTestShard, make_fence_mutation({kTestStore.table_id, generation}));
  }
  flush_store();
  for (const bool clears_shard : {false, true}) {
    ASSERT_TRUE(reopen_store().ok());
    EXPECT_EQ(count_fences(), kFenceCount);
    if (clears_shard) store_->clear_shard(kTestShard);
    for (int iteration = 0; iteration < 20; ++iteration) {  // Runs the loop while the load completes.
      EXPECT_EQ(count_stored_records(), clears_shard ? 0 : kFenceCount);
      EXPECT_EQ(count_fences(), clears_shard ? 0 : kFenceCount);
    }
  }
}

TEST_F(RowStoreTest, ExportCanEndAfterSystemStores) {
  for (const char* partition_key : {"p", "q"}) {
    write_row(partition_key, "", 1, "v", kAcceptorStore);
    write_row(partition_key, "", 1, "v");
  }
  SnapshotChunk chunk;
  for (const bool is_last : {false, true}) {
    chunk = wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
              store_->export_chunk(kTestShard, {chunk.next_cursor, 1, /*ends_after_system_stores=*/true}, on_done);
            }).value();
    EXPECT_EQ(chunk.next_cursor.empty(), is_last);
    EXPECT_THAT(list_chunk_stores(chunk.data).value().written_stores, IsEmpty());
  }
}

TEST_F(RowStoreTest, ImportDoesNotRecreateFencedStore) {
  write_row("p", "a", 1, "dropped");
  MemoryStore stale_peer(loop_);
  ASSERT_TRUE(copy_shard(*store_, stale_peer, 1000).ok());
  store_->apply_mutation(kTestShard, make_fence_mutation(kTestStore));
  store_->reclaim_store(kTestShard, kTestStore);
  ASSERT_TRUE(copy_shard(stale_peer, *store_, 1000).ok());
  EXPECT_THAT(list_stores(), IsEmpty());
}

TEST_F(RowStoreTest, ReclaimsSmallAndLargeStoresAndReturnsTheirSpace) {
  write_row("p", "a", 1, "v", kOtherStore);
  for (int index = 0; index < 20000; ++index) write_row(std::to_string(index), "", 1, "value");
  flush_store();
  const uint64_t full_disk_bytes = row_store_->get_statistics().disk_bytes;
  EXPECT_THAT(list_stores(), ElementsAre(kTestStore, kOtherStore));
  store_->reclaim_store(kTestShard, kTestStore);
  EXPECT_THAT(list_stores(), ElementsAre(kOtherStore));
  store_->reclaim_store(kTestShard, kOtherStore);
  EXPECT_THAT(list_stores(), IsEmpty());
  flush_store();
  loop_.run_until([&] { return row_store_->get_statistics().disk_bytes < full_disk_bytes / 10; });
}

TEST_F(RowStoreTest, RefusesReadThatWaitedTooLongForWorker) {
  options_.max_read_queue_delay = Duration(-1);
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  write_row("small", "a", 1, "v");
  for (int index = 0; index < 2000; ++index) write_row("large", std::to_string(index), 1, "v");
  EXPECT_THAT(read_partition("small"), ElementsAre("small/a 1=v"));
  EXPECT_EQ(read_pages(*store_, {.store_name = kTestStore, .partition_key = "large"}).status().code(),
            absl::StatusCode::kResourceExhausted);
}

TEST_F(RowStoreTest, ClearedShardKeepsOnlyLaterWrites) {
  const ReadRequest point_read{.store_name = kTestStore, .partition_key = "p", .ranges = {make_row_range("a")}};
  write_row("p", "a", 5, "old");
  store_->apply_mutation(kTestShard, make_fence_mutation(kOtherStore));
  store_->put_checkpoint(kTestShard, "checkpoint");
  for (int count = 0; count < 3; ++count)
    EXPECT_THAT(read_pages(*store_, point_read).value(), ElementsAre("p/a 1=old"));
  store_->clear_shard(kTestShard);
  write_row("p", "a", 1, "new");
  EXPECT_THAT(read_pages(*store_, point_read).value(), ElementsAre("p/a 1=new"));
  EXPECT_FALSE(store_->is_store_fenced(kTestShard, kOtherStore));
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(store_->get_checkpoint(kTestShard), "");
  EXPECT_EQ(count_stored_records(), 1);
}

TEST_F(RowStoreTest, PurgeRemovesOlderWriteThatArrivedAfterItsTombstone) {
  write_row("idle", "", 1, "v");
  delete_row("row", "a", 10);
  apply_changes("partition", 10, [](MutationBuilder& builder) { builder.delete_partition(); });
  apply_changes("range", 10, [](MutationBuilder& builder) { builder.delete_range({.start = "a", .end = "b"}); });
  flush_store();
  for (const char* partition_key : {"row", "partition", "range"}) write_row(partition_key, "a", 5, "late");
  purge_until(10, 1);
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(read_pages(*store_, {.store_name = kTestStore}).value(), ElementsAre("idle/ 1=v"));
}

TEST_F(RowStoreTest, PurgeResumesAfterRestartAndSparesLaterTombstonesAndSystemStores) {
  delete_row("p", "purged", 10);
  delete_row("p", "kept", 11);
  apply_changes(
      "p", 1, [](MutationBuilder& builder) { builder.delete_partition(); }, kDescriptorStore);
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  purge_until(10, 2);
  write_row("p", "kept", 11, "covered");
  EXPECT_THAT(read_partition("p"), IsEmpty());
  purge_until(11, 1);
}

// In a queue, the newest tombstone covers every consumed row and always lies above the horizon.
TEST_F(RowStoreTest, PurgesRowsUnderTombstoneThatIsRenewedContinuously) {
  for (ClockMicros time = 10; time <= 1000; time += 10) {
    const std::string clustering_key = fmt::format("{:04}", time);
    for (const char* partition_key : {"range", "partition"}) write_row(partition_key, clustering_key, time, "v");
    apply_changes("range", time + 1,
                  [&](MutationBuilder& builder) { builder.delete_range({.end = clustering_key + "x"}); });
    apply_changes("partition", time + 1, [](MutationBuilder& builder) { builder.delete_partition(); });
  }
  purge_until(995, 4);  // The last row and the tombstones of each partition.
  EXPECT_THAT(read_pages(*store_, {.store_name = kTestStore}).value(), IsEmpty());
}

TEST_F(RowStoreTest, PurgesExpiredRows) {
  apply_changes("p", 1, [](MutationBuilder& builder) {
    builder.begin_row("a");
    builder.set_row_marker(1);
    builder.set_cell(1, "v", 2);
    builder.begin_row("b");
    builder.set_row_marker(1);
  });
  purge_until(1'000'001, 1);
  purge_until(2'000'001, 0);
}

TEST_F(RowStoreTest, PagesThroughLongRunsOfTombstonesBeforeAndAfterPurge) {
  constexpr int kRowCount = 50'000;
  for (int index = 0; index <= kRowCount; ++index) write_row("p", fmt::format("{:06}", index), 1, "v");
  for (int index = 0; index < kRowCount; ++index) delete_row("p", fmt::format("{:06}", index), 2);
  flush_store();
  for (const auto& partition_key : {std::optional<std::string>("p"), std::optional<std::string>()}) {
    ASSERT_TRUE(reopen_store().ok());  // Forgets the dead ranges.
    EXPECT_THAT(
        read_pages(*store_, {.store_name = kTestStore, .partition_key = partition_key, .dead_row_limit = 1000}).value(),
        ElementsAre("p/050000 1=v"));
    EXPECT_EQ(page_count_, kRowCount / 1000 + 1);
  }
  purge_until(2, 1);
  EXPECT_THAT(read_partition("p"), ElementsAre("p/050000 1=v"));
  EXPECT_EQ(page_count_, 1);
}

TEST_F(RowStoreTest, HotRowIsStoredOnceAndReadOnTheLoop) {
  for (int index = 1; index <= 200'000; ++index) write_row("p", "", index, std::to_string(index));
  EXPECT_FALSE(store_->is_overloaded());
  bool is_answered = false;
  const ReadRequest request{.store_name = kTestStore, .partition_key = "p", .ranges = {make_row_range("")}};
  store_->read_rows(kTestShard, encode_read_request(request), [&](const auto& /*result*/) { is_answered = true; });
  ASSERT_TRUE(is_answered);
  EXPECT_THAT(read_partition("p"), ElementsAre("p/ 1=200000"));
}

TEST_F(RowStoreTest, ResumePositionCannotSelectAnotherPartition) {
  for (const char* clustering_key : {"a", "b"}) write_row("other", clustering_key, 1, "v");
  ReadRequest request{.store_name = kTestStore, .partition_key = "other", .row_limit = 1};
  const std::string page = wait_for_result<absl::StatusOr<std::string>>([&](auto on_done) {
                             store_->read_rows(kTestShard, encode_read_request(request), on_done);
                           }).value();
  request.partition_key = "p";
  for (const std::string_view position : {ReadResultReader(page).get_resume_position(), std::string_view("garbage")}) {
    request.resume_position = position;
    EXPECT_TRUE(absl::IsInvalidArgument(read_pages(*store_, request).status()));
  }
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreTest, DigestDetectsOneDifferingCell) {
  write_row("p", "a", 1, "v");
  const DigestResult original = compute_digest(*store_, 0);
  write_row("p", "a", 1, "promise", kAcceptorStore);
  delete_row("p", "absent", 1);
  EXPECT_EQ(compute_digest(*store_, 0), original);
  write_row("p", "a", 2, "v");
  EXPECT_NE(compute_digest(*store_, 0).digest, original.digest);
}

}  // namespace
}  // namespace tidemark::storage
