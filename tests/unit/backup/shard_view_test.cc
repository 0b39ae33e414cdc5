#include "backup/shard_view.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "backup/intent_recorder.h"
#include "backup/snapshot_cut.h"
#include "backup/store.h"
#include "model/counter_cells.h"
#include "model/logical_counter.h"
#include "model/mutation.h"
#include "support/memory_store.h"
#include "support/task_queue.h"

namespace tidemark::backup {
namespace {

using testing::ElementsAre;

constexpr StoreName kStore{.table_id = 1000};
constexpr std::string_view kPartitionKey = "partition";
constexpr ClockMicros kSecondMicros = 1'000'000;

std::string make_mutation(ClockMicros clock_micros, const std::function<void(MutationBuilder&)>& add_changes) {
  MutationBuilder builder(kStore, kPartitionKey);
  add_changes(builder);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = clock_micros});
  return mutation;
}

std::string make_write(ClockMicros clock_micros, std::string_view clustering_key, std::string_view value) {
  return make_mutation(clock_micros, [&](MutationBuilder& builder) {
    builder.begin_row(clustering_key);
    builder.set_cell(1, value);
  });
}

class ShardViewTest : public testing::Test {
 protected:
  std::unique_ptr<storage::PinnedShard> pin_shard() {
    std::unique_ptr<storage::PinnedShard> pinned;
    store_.pin_shard(shard_id_, [&](std::unique_ptr<storage::PinnedShard> result) { pinned = std::move(result); });
    loop_.run_until([&] { return pinned != nullptr; });
    return pinned;
  }

  // Copies the view, a second later for each block, and returns "clustering/element=value" for each restored cell.
  std::vector<std::string> copy_cells(const ShardView& view, size_t split_bytes = SIZE_MAX) {
    std::vector<std::string> cells;
    ScanPosition position;
    position.set_first_token(get_first_token(shard_id_));
    for (bool is_exhausted = false; !is_exhausted;) {
      RowBlockWriter writer;
      is_exhausted =
          view.copy_page(copied_store_, ++block_count_ * kSecondMicros, position, writer, split_bytes).value();
      WriteRequest request;
      *request.mutable_block() = writer.finish_block(0).value();
      (*request.mutable_targets())[kStore.table_id] = make_store(kStore);
      row_count_ += request.block().row_count();
      BlockMutations block = decode_row_block(request, 0).value();
      for (std::string& mutation : block.mutations) append_cells(mutation, cells);
    }
    return cells;
  }

  static void append_cells(std::string& mutation, std::vector<std::string>& cells) {
    stamp_mutation(mutation, {.clock_micros = 1});
    EXPECT_TRUE(expand_mutation(mutation, [&](RecordKind, std::string_view clustering_key, std::string_view record) {
      RecordReader reader(record);
      for (Cell cell; reader.read_cell(cell);) {
        cells.push_back(fmt::format("{}/{}={}", clustering_key, cell.element_key, cell.value));
      }
    }));
  }

  const ShardId shard_id_ = get_partition_shard(kPartitionKey);
  test::TaskQueue loop_;
  storage::MemoryStore store_{loop_};
  Store copied_store_ = make_store(kStore);
  size_t block_count_ = 0;
  size_t row_count_ = 0;
};

TEST_F(ShardViewTest, PartLosesToLaterWritesAndStaysOutBelowTheClosedTimestamp) {
  store_.apply_mutation(shard_id_, make_write(30, "overwritten", "later"));
  store_.apply_mutation(shard_id_, make_mutation(30, [](MutationBuilder& builder) {
                          builder.begin_row("deleted");
                          builder.delete_row();
                        }));
  ShardView view(shard_id_, pin_shard(), /*closed_micros=*/10);
  for (const char* clustering_key : {"deleted", "missing", "overwritten"}) {
    ASSERT_TRUE(view.merge_part(make_write(20, clustering_key, "part")).ok());
  }
  ASSERT_TRUE(view.merge_part(make_write(10, "purged", "part")).ok());
  EXPECT_THAT(copy_cells(view), ElementsAre("missing/=part", "overwritten/=later"));
}

TEST_F(ShardViewTest, SplitsRowsAcrossBlocksWhileCellsExpire) {
  store_.apply_mutation(shard_id_, make_mutation(1, [](MutationBuilder& builder) {
                          for (const std::string_view clustering_key : {"", "a", "b"}) {
                            clustering_key.empty() ? builder.begin_static_row() : builder.begin_row(clustering_key);
                            for (int index = 0; index < 50; ++index) {
                              builder.set_element(1, fmt::format("{:02}", index),
                                                  index % 7 == 0 ? "permanent" : "expiring", index % 7);
                            }
                          }
                        }));
  const ShardView view(shard_id_, pin_shard(), 0);
  std::vector<std::string> expected_cells = copy_cells(view);
  ASSERT_EQ(expected_cells.size(), 150);
  const auto may_expire = [](const std::string& cell) { return cell.ends_with("expiring"); };
  std::erase_if(expected_cells, may_expire);
  for (const size_t split_bytes : {1, 100, 333}) {
    block_count_ = row_count_ = 0;
    std::vector<std::string> cells = copy_cells(view, split_bytes);
    std::erase_if(cells, may_expire);
    EXPECT_EQ(cells, expected_cells);
    EXPECT_GT(block_count_, 2);
    EXPECT_EQ(row_count_, 2);
  }
}

TEST_F(ShardViewTest, RecorderKeepsStoredAndRemovedIntentsWithinItsLimit) {
  const auto make_intent = [this](ClockMicros clock_micros) {
    return batch::make_intent_write({{clock_micros}, {shard_id_}, {{shard_id_, make_write(clock_micros, "a", "v")}}})
        .mutation;
  };
  store_.apply_mutation(shard_id_, make_intent(10));
  IntentRecorder recorder(2000, [] { return 70; });
  ASSERT_TRUE(recorder.add_stored_intents(shard_id_, *pin_shard()).ok());
  recorder.handle_system_mutation(shard_id_, make_intent(20));
  recorder.handle_system_mutation(shard_id_, batch::make_intent_removal({20}, {21}).mutation);
  recorder.handle_system_mutation(shard_id_, make_fence_mutation(kStore));
  const RecordedIntents intents = recorder.take_recording().value().intents;
  EXPECT_THAT(intents, ElementsAre(testing::Key(Version{10}), testing::Key(Version{20})));
  EXPECT_EQ(intents.at({20}).at(shard_id_).parts.at(0).mutation, make_write(20, "a", "v"));
  for (ClockMicros time = 30; time < 40; ++time) recorder.handle_system_mutation(shard_id_, make_intent(time));
  EXPECT_TRUE(absl::IsResourceExhausted(recorder.take_recording().status()));
}

TEST_F(ShardViewTest, RecorderKeepsMutationsOfItsWindowAndMarksOverflowedShards) {
  IntentRecorder recorder(2000, [] { return 70; });
  const auto other_shard_id = static_cast<ShardId>(to_underlying(shard_id_) ^ 1);
  recorder.handle_user_mutation(shard_id_, make_write(50, "a", "before"));
  recorder.start_mutations();
  recorder.handle_user_mutation(shard_id_, make_write(20, "a", "kept"));
  for (ClockMicros time = 1; time < 40; ++time)
    recorder.handle_user_mutation(other_shard_id, make_write(time, "a", "v"));
  EXPECT_EQ(recorder.get_max_version_micros(), 50);
  const IntentRecorder::Recording recording = recorder.take_recording().value();
  EXPECT_THAT(recording.mutations,
              ElementsAre(testing::Pair(shard_id_, ElementsAre(testing::Pair(make_write(20, "a", "kept"), 70)))));
  EXPECT_TRUE(recording.overflowed_shards[to_underlying(other_shard_id)]);
  EXPECT_EQ(recording.overflowed_shards.count(), 1);
  recorder.handle_user_mutation(shard_id_, make_write(60, "a", "after"));
  EXPECT_THAT(recorder.take_recording().value().mutations,
              ElementsAre(testing::Pair(shard_id_, ElementsAre(testing::Pair(make_write(60, "a", "after"), 70)))));
}

TEST_F(ShardViewTest, CutOmitsReportedLateWriteAndRejectsUnreportedOne) {
  const Version late_version{.clock_micros = 90, .logical_counter = kFirstBackdatedCounter};
  std::string late_write = make_write(90, "b", "late");
  stamp_mutation(late_write, late_version);
  const auto select_mutations = [&](const SnapshotCut& cut, ClockMicros arrival_micros, bool is_batch_recorded_later) {
    std::array<IntentRecorder::Recording, 2> recordings;
    recordings[0].mutations[shard_id_] = {{late_write, arrival_micros}};
    IntentRecorder::Recording& recording = recordings[is_batch_recorded_later ? 1 : 0];
    recording.intents[{110}][shard_id_] = {{110}, {shard_id_}, {{shard_id_, make_write(110, "a", "batch")}}};
    recording.intent_arrival_micros[{110}] = 105;
    CutSelection selection = select_cut_mutations(cut, recordings[0], recordings[1]);
    return std::pair(selection.mutations[shard_id_].size(), selection.uncertain_shards.any());
  };
  for (const bool is_later : {false, true}) {
    SnapshotCut cut{.max_version_micros = 100};
    EXPECT_THAT(select_mutations(cut, 120, is_later), testing::Pair(1, true));
    EXPECT_THAT(select_mutations(cut, 110, is_later), testing::Pair(1, false));
    cut.reported_writer_ids = {0};
    EXPECT_THAT(select_mutations(cut, 120, is_later), testing::Pair(1, false));
    cut.late_versions = {late_version};
    EXPECT_THAT(select_mutations(cut, 120, is_later), testing::Pair(0, false));
  }
}

// F27.
TEST_F(ShardViewTest, SumsTheCountersOfAnOrdinaryStore) {
  const auto encode_amount = [](char amount) { return std::string(7, '\0') + amount; };
  store_.apply_mutation(shard_id_, make_write(10, "row", encode_amount(100)));
  for (const ClockMicros version_micros : {20, 30}) {
    store_.apply_mutation(shard_id_, make_mutation(version_micros, [&](MutationBuilder& builder) {
                            builder.begin_row("row");
                            builder.set_element(1, make_increment_key(version_micros, {}, 0), encode_amount(5));
                          }));
  }
  ScanPosition position;
  position.set_first_token(get_first_token(shard_id_));
  RowBlockWriter writer;
  ASSERT_TRUE(ShardView(shard_id_, pin_shard(), 0).copy_page(copied_store_, 40, position, writer).value());
  WriteRequest unsummed;
  *unsummed.mutable_block() = writer.finish_block(0).value();
  (*unsummed.mutable_targets())[kStore.table_id] = make_store({kStore.table_id, 1, kCounterStoreFormat});
  EXPECT_TRUE(absl::IsInvalidArgument(decode_row_block(unsummed, 0).status()));

  copied_store_.set_has_wrong_counter_store(true);
  EXPECT_THAT(copy_cells(ShardView(shard_id_, pin_shard(), 0)), ElementsAre("row/=" + encode_amount(110)));
}

// F33.
TEST_F(ShardViewTest, BlockIsNotOlderThanItsCells) {
  store_.apply_mutation(shard_id_, make_write(30, "row", "value"));
  ScanPosition position;
  position.set_first_token(get_first_token(shard_id_));
  RowBlockWriter writer;
  ASSERT_TRUE(ShardView(shard_id_, pin_shard(), 0).copy_page(copied_store_, 40, position, writer).value());
  EXPECT_EQ(writer.finish_block(20).value().read_time_micros(), 30);
}

}  // namespace
}  // namespace tidemark::backup
