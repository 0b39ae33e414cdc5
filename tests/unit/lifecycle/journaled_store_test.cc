#include "lifecycle/journaled_store.h"

#include <gmock/gmock.h>

#include <optional>

#include "base/status_macros.h"
#include "lifecycle/entry_collection.h"
#include "lifecycle/store_check.h"
#include "support/crash_points.h"
#include "support/memory_store.h"
#include "support/task_queue.h"
#include "test_mutations.h"

namespace tidemark::lifecycle {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr StoreName kDropped{.table_id = 1000, .generation = 1};
constexpr StoreName kTruncated{.table_id = 2000, .generation = 1};
constexpr StoreName kNextGeneration{.table_id = 2000, .generation = 2};
constexpr StoreName kImported{.table_id = 3000, .generation = 1};
constexpr ShardId kFirstShard{0};
constexpr ShardId kLastShard{255};

// Small enough that the script below rolls segments and compacts several times.
constexpr JournalOptions kJournalOptions{
    .log = {.min_segment_bytes = 16 << 10, .max_segment_bytes = 16 << 10, .zero_fill_bytes = 0},
    .compaction_slack_bytes = 24 << 10};

// A node whose row store, like RocksDB, reaches the disk only during a flush.
class Node {
 public:
  explicit Node(storage::MemoryFileSystem& disk) : disk_(disk) {
    EXPECT_TRUE(storage::SegmentedLog::create_log(disk, "/journal", 1).ok());
  }

  absl::Status start_node() {
    rows = flushed_rows_->clone_after_crash(queue_);
    TIDEMARK_ASSIGN_OR_RETURN(journal, LifecycleJournal::open_journal(disk_, "/journal", kJournalOptions));
    store = std::make_unique<JournaledStore>(*rows, *journal);
    store->settle_intents({kFirstShard, kLastShard});
    return absl::OkStatus();
  }

  absl::Status flush_rows() {
    if (syncs_before_flush) TIDEMARK_RETURN_IF_ERROR(journal->sync_changes());
    flushed_rows_ = rows->clone_after_crash(queue_);
    TIDEMARK_RETURN_IF_ERROR(disk_.sync_directory("/"));  // A crash point inside the flush.
    bool is_flushed = false;
    rows->wait_for_flush(FlushUrgency::kLazy, [&] { is_flushed = true; });
    queue_.run_until([&] { return is_flushed; });
    flushed_rows_ = rows->clone_after_crash(queue_);
    return absl::OkStatus();
  }

  void apply_to_both_shards(const std::string& mutation) const {
    for (const ShardId shard_id : {kFirstShard, kLastShard}) store->apply_mutation(shard_id, mutation);
  }

  // Imports the snapshot of a peer that has applied `mutation`.
  void import_mutation(ShardId shard_id, const std::string& mutation) {
    test::TaskQueue peer_queue;
    storage::MemoryStore peer(peer_queue, kStoreOptions);
    peer.apply_mutation(shard_id, mutation);
    std::optional<SnapshotChunk> chunk = SnapshotChunk{};
    do {
      peer.export_chunk(shard_id, {std::exchange(chunk, std::nullopt)->next_cursor, SIZE_MAX},
                        [&](absl::StatusOr<SnapshotChunk> result) { chunk = result.value(); });
      peer_queue.run_until([&] { return chunk.has_value(); });
      store->import_chunk(shard_id, chunk->data, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
    } while (!chunk->next_cursor.empty());
  }

  // Also runs the pending flushes, whose results a restart discards.
  StoreReport check_node(UnexplainedData action = UnexplainedData::kReport) {
    std::optional<StoreReport> report;
    check_stores(*store, *journal, {kFirstShard, kLastShard}, action,
                 [&](absl::StatusOr<StoreReport> result) { report = result.value(); });
    queue_.run_until([&] { return report.has_value(); });
    return *report;
  }

  // Calls `interfere` after the collection has listed kLastShard, and before it lists kFirstShard.
  void collect_entries(const std::function<void()>& interfere = [] {}) {
    bool is_done = false;
    const auto interfere_and_run = [&](Task task) {
      interfere();
      task();
    };
    collect_journal_entries(
        *journal, {{*store, {kFirstShard}, interfere_and_run}, {*store, {kLastShard}, [](Task task) { task(); }}},
        [&] { is_done = true; });
    queue_.run_until([&] { return is_done; });
  }

  // Does what the fence collector and the purge do.
  void purge_fence(ShardId shard_id, const StoreName& store_name) const {
    const std::string fence = make_fence_mutation(store_name);
    MutationBuilder builder(kFenceStore, read_mutation_header(fence)->partition_key);
    builder.begin_row("");
    builder.delete_row();
    std::string tombstone = builder.finish_mutation();
    stamp_mutation(tombstone, {.clock_micros = 1});
    store->apply_mutation(shard_id, tombstone);
    store->set_purge_horizon(shard_id, 100'000'000);
  }

  void wait_until(const std::function<bool()>& predicate) { queue_.run_until(predicate); }

  bool syncs_before_flush = true;
  std::unique_ptr<storage::MemoryStore> rows;
  std::unique_ptr<LifecycleJournal> journal;
  std::unique_ptr<JournaledStore> store;

 private:
  static constexpr storage::MemoryStoreOptions kStoreOptions{.immediate_flush_delay = {}, .lazy_flush_delay = {}};

  storage::MemoryFileSystem& disk_;
  test::TaskQueue queue_;
  std::unique_ptr<storage::MemoryStore> flushed_rows_ = std::make_unique<storage::MemoryStore>(queue_, kStoreOptions);
};

// Creates, drops and truncates tables. Repeating it from the start is what log replay does.
absl::Status run_script(Node& node) {
  node.apply_to_both_shards(make_row_mutation(kDropped));
  TIDEMARK_RETURN_IF_ERROR(node.flush_rows());
  node.apply_to_both_shards(make_row_mutation(kTruncated));
  TIDEMARK_RETURN_IF_ERROR(node.journal->sync_changes());
  node.store->apply_mutation(kFirstShard, make_fence_mutation(kDropped));
  TIDEMARK_RETURN_IF_ERROR(node.flush_rows());
  node.import_mutation(kLastShard, make_fence_mutation(kDropped));
  node.import_mutation(kLastShard, make_row_mutation(kImported));
  TIDEMARK_RETURN_IF_ERROR(node.flush_rows());
  node.apply_to_both_shards(make_fence_mutation(kTruncated));
  TIDEMARK_RETURN_IF_ERROR(node.journal->sync_changes());
  node.apply_to_both_shards(make_row_mutation(kNextGeneration));
  node.apply_to_both_shards(make_row_mutation(kDropped));  // A late entry.
  TIDEMARK_RETURN_IF_ERROR(node.flush_rows());
  return node.journal->sync_changes();
}

absl::Status recover_node(Node& node) {
  TIDEMARK_RETURN_IF_ERROR(node.start_node());
  TIDEMARK_RETURN_IF_ERROR(node.flush_rows());
  return node.journal->sync_changes();
}

// Returns the number of crash cases after which the journal and the stores disagreed.
size_t count_inconsistent_crashes(bool syncs_before_flush) {
  size_t inconsistent_count = 0;
  const size_t case_count = test::run_crash_pairs([&](test::CrashCase& crashes) {
    Node node(crashes.get_disk());
    node.syncs_before_flush = syncs_before_flush;
    EXPECT_TRUE(node.start_node().ok());
    crashes.run_first([&] { return run_script(node); });
    crashes.run_second([&] { return recover_node(node); });

    ASSERT_TRUE(recover_node(node).ok());
    EXPECT_THAT(node.journal->list_unfinished_stores(), IsEmpty());
    if (!node.check_node().problems.empty()) {
      ++inconsistent_count;
      return;
    }
    ASSERT_TRUE(run_script(node).ok());
    const StoreReport report = node.check_node();
    EXPECT_THAT(report.problems, IsEmpty());
    EXPECT_THAT(report.stores_with_data, ElementsAre(kNextGeneration, kImported));
  });
  EXPECT_GT(case_count, 500);
  return inconsistent_count;
}

TEST(JournaledStoreCrashTest, LeavesNoOrphanAfterCrashAtEveryOperationAndDuringRecovery) {
  EXPECT_EQ(count_inconsistent_crashes(true), 0);
}

TEST(JournaledStoreCrashTest, CatchesFlushThatPrecedesJournalSync) { EXPECT_GT(count_inconsistent_crashes(false), 0); }

class JournaledStoreTest : public ::testing::Test {
 protected:
  JournaledStoreTest() { EXPECT_TRUE(node.start_node().ok()); }

  std::string_view read_durable_state(const StoreName& store_name) {
    EXPECT_TRUE(node.journal->sync_changes().ok());
    return get_state_name(LifecycleJournal::read_closed_journal(disk, "/journal").value().at(store_name));
  }

  storage::MemoryFileSystem disk{1};
  Node node{disk};
};

TEST_F(JournaledStoreTest, RecordsClosingEntriesOnlyAfterFlush) {
  node.apply_to_both_shards(make_row_mutation(kDropped));
  EXPECT_EQ(read_durable_state(kDropped), "create_intent");
  ASSERT_TRUE(node.flush_rows().ok());
  EXPECT_EQ(read_durable_state(kDropped), "created");
  node.apply_to_both_shards(make_fence_mutation(kDropped));
  EXPECT_EQ(read_durable_state(kDropped), "drop_intent");
  ASSERT_TRUE(node.flush_rows().ok());
  EXPECT_EQ(read_durable_state(kDropped), "reclaimed");
}

TEST_F(JournaledStoreTest, LateEntryDoesNotCreateFencedStore) {
  node.apply_to_both_shards(make_fence_mutation(kDropped));
  EXPECT_EQ(node.store->apply_mutation(kFirstShard, make_row_mutation(kDropped)), ApplyResult::kFenced);
  EXPECT_EQ(node.journal->get_state(kDropped), StoreState{});
}

TEST_F(JournaledStoreTest, ReportsAndQuarantinesPlantedOrphanWithoutDeletingIt) {
  node.rows->apply_mutation(kLastShard, make_row_mutation(kImported));
  const auto names_orphan = AllOf(HasSubstr(format_store_name(kImported)), HasSubstr("shard 255"));
  EXPECT_THAT(node.check_node().problems, ElementsAre(AllOf(names_orphan, HasSubstr("orphaned"))));
  EXPECT_EQ(node.journal->get_state(kImported), StoreState{});

  node.check_node(UnexplainedData::kQuarantine);
  ASSERT_TRUE(node.flush_rows().ok());
  ASSERT_TRUE(recover_node(node).ok());
  node.apply_to_both_shards(make_row_mutation(kTruncated));
  EXPECT_THAT(node.check_node().problems, ElementsAre(AllOf(names_orphan, HasSubstr("quarantined"))));
}

TEST_F(JournaledStoreTest, ReportsDataThatRemainsBehindFence) {
  node.store->apply_mutation(kFirstShard, make_row_mutation(kDropped));
  node.rows->apply_mutation(kFirstShard, make_fence_mutation(kDropped));
  EXPECT_THAT(node.check_node().problems, ElementsAre(HasSubstr("behind a drop fence")));
}

TEST_F(JournaledStoreTest, CompactionBoundsJournalAndKeepsEveryStore) {
  constexpr uint64_t kStoreCount = 1000;
  for (uint64_t index = 0; index < kStoreCount; ++index) {
    node.journal->record_create_intent({.table_id = kFirstUserTableId + index});
    ASSERT_TRUE(node.journal->sync_changes().ok());
  }
  EXPECT_LT(disk.get_used_bytes(), 128 << 10);
  disk.simulate_power_loss();
  EXPECT_EQ(LifecycleJournal::read_closed_journal(disk, "/journal").value().size(), kStoreCount);
}

TEST_F(JournaledStoreTest, RemovesEntryOnceEveryFenceIsPurged) {
  node.apply_to_both_shards(make_row_mutation(kDropped));
  node.apply_to_both_shards(make_row_mutation(kImported));
  node.apply_to_both_shards(make_fence_mutation(kDropped));
  node.wait_until([&] { return node.journal->list_unfinished_stores().empty(); });
  for (const ShardId shard_id : {kFirstShard, kLastShard}) {
    node.collect_entries();
    EXPECT_EQ(read_durable_state(kDropped), "reclaimed");
    node.purge_fence(shard_id, kDropped);
  }
  node.collect_entries();
  EXPECT_EQ(node.journal->get_state(kDropped), StoreState{});
  EXPECT_EQ(read_durable_state(kImported), "created");
  EXPECT_EQ(LifecycleJournal::read_closed_journal(disk, "/journal").value().size(), 1);

  node.apply_to_both_shards(make_row_mutation(kDropped));
  EXPECT_THAT(node.check_node().problems, IsEmpty());
}

TEST_F(JournaledStoreTest, KeepsEntryOfStoreThatAShardHoldsWithoutItsFence) {
  node.apply_to_both_shards(make_row_mutation(kDropped));
  node.store->apply_mutation(kLastShard, make_fence_mutation(kDropped));
  node.wait_until([&] { return node.journal->list_unfinished_stores().empty(); });
  node.purge_fence(kLastShard, kDropped);
  node.collect_entries();
  EXPECT_EQ(read_durable_state(kDropped), "reclaimed");
}

TEST_F(JournaledStoreTest, KeepsEntryOfStoreThatIsWrittenDuringTheCollection) {
  node.store->apply_mutation(kFirstShard, make_row_mutation(kDropped));
  node.store->apply_mutation(kFirstShard, make_fence_mutation(kDropped));
  node.wait_until([&] { return node.journal->list_unfinished_stores().empty(); });
  node.purge_fence(kFirstShard, kDropped);
  node.collect_entries([&] { node.store->apply_mutation(kLastShard, make_row_mutation(kDropped)); });
  EXPECT_THAT(node.check_node().problems, IsEmpty());
  EXPECT_EQ(read_durable_state(kDropped), "reclaimed");
}

TEST_F(JournaledStoreTest, ReclaimsABurstOfDropsInBoundedBatches) {
  constexpr uint64_t kStoreCount = 3 * ReclamationQueue::kMaxBatchStoreCount;
  for (const auto make_mutation : {make_row_mutation, make_fence_mutation}) {
    for (uint64_t index = 0; index < kStoreCount; ++index)
      node.apply_to_both_shards(make_mutation({.table_id = kFirstUserTableId + index}));
  }
  size_t record_count = node.rows->get_record_count();
  EXPECT_EQ(record_count, 4 * kStoreCount - ReclamationQueue::kMaxBatchStoreCount);
  node.wait_until([&] {
    EXPECT_LE(record_count - node.rows->get_record_count(), 2 * ReclamationQueue::kMaxBatchStoreCount);
    record_count = node.rows->get_record_count();
    return node.journal->list_unfinished_stores().empty();
  });
  EXPECT_EQ(record_count, 2 * kStoreCount);  // The fences.
}

TEST_F(JournaledStoreTest, QueuedReclamationSparesTheShardsNextCopy) {
  StoreName store_name = kDropped;
  for (size_t index = 0; index < ReclamationQueue::kMaxBatchStoreCount; ++index) {
    ++store_name.generation;
    node.apply_to_both_shards(make_row_mutation(store_name));
    node.apply_to_both_shards(make_fence_mutation(store_name));
  }
  node.store->clear_shard(kLastShard);
  node.store->apply_mutation(kLastShard, make_row_mutation(store_name));
  node.wait_until([&] { return node.journal->list_unfinished_stores().empty(); });
  EXPECT_THAT(node.check_node().stores_with_data, ElementsAre(store_name));
}

// K1701. Only the damaged record tells the next start that entries are missing.
TEST_F(JournaledStoreTest, KeepsDamagedRecordUntilLostEntriesAreRestored) {
  constexpr LogPosition kFirstSegmentPosition = 2 * storage::kBlockBytes;
  constexpr uint64_t kFirstEntryOffset = 36;
  node.apply_to_both_shards(make_row_mutation(kImported));
  ASSERT_TRUE(node.journal->sync_changes().ok());
  ASSERT_TRUE(node.flush_rows().ok());
  disk.flip_byte("/journal/" + storage::get_segment_name(kFirstSegmentPosition), kFirstEntryOffset);
  ASSERT_TRUE(node.start_node().ok());
  ASSERT_EQ(node.journal->get_state(kImported).creation, CreationState::kAbsent);
  for (StoreName store_name = kTruncated; store_name.generation <= 20; ++store_name.generation) {
    node.apply_to_both_shards(make_row_mutation(store_name));
    ASSERT_TRUE(node.journal->sync_changes().ok());  // Exceeds compaction_slack_bytes.
  }

  ASSERT_TRUE(node.start_node().ok());
  EXPECT_THAT(node.check_node(UnexplainedData::kQuarantine).problems, IsEmpty());
  node.journal->record_restoration();
  ASSERT_TRUE(node.journal->sync_changes().ok());
  ASSERT_TRUE(node.start_node().ok());
  EXPECT_FALSE(node.journal->has_lost_entries());
  EXPECT_THAT(node.check_node().problems, IsEmpty());
}

TEST_F(JournaledStoreTest, KeepsChangesWhileDiskIsFull) {
  disk.set_capacity(disk.get_used_bytes());
  node.apply_to_both_shards(make_row_mutation(kDropped));
  EXPECT_TRUE(absl::IsResourceExhausted(node.journal->sync_changes()));
  EXPECT_TRUE(absl::IsResourceExhausted(node.journal->sync_changes()));
  disk.set_capacity(1 << 20);
  EXPECT_EQ(read_durable_state(kDropped), "create_intent");
}

}  // namespace
}  // namespace tidemark::lifecycle
