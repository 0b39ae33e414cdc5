// Replicas that fold at different times, split on their own and exchange snapshots return the same sums.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "model/big_endian.h"
#include "model/counter_cells.h"
#include "row_store_fixture.h"
#include "storage/rows/counter_rows.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/live_cells.h"
#include "storage/rows/purge_pass.h"
#include "storage/rows/record_split.h"
#include "storage/rows/snapshot_chunk.h"
#include "support/memory_store.h"

namespace tidemark::storage {
namespace {

constexpr StoreName kCounterStore{.table_id = 1000, .format = kCounterStoreFormat};
constexpr std::string_view kPartitionKey = "p";
constexpr AttributeId kAttributeCount = 2;
constexpr std::array<std::string_view, 3> kRows{"a", "b", "c"};

std::string encode_amount(uint64_t amount) {
  std::string bytes;
  append_big_endian(bytes, amount);
  return bytes;
}

std::string make_mutation(const Version& version, const std::function<void(MutationBuilder&)>& add_changes) {
  MutationBuilder builder(kCounterStore, kPartitionKey);
  add_changes(builder);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

std::string make_increment(const Version& version, const IncrementId& id, std::string_view row,
                           AttributeId attribute_id, uint64_t amount) {
  return make_mutation(version, [&](MutationBuilder& builder) {
    builder.begin_row(row);
    builder.set_element(attribute_id, make_increment_key(version.clock_micros, id, 0), encode_amount(amount));
  });
}

class CounterRowTest : public RowStoreFixture {
 protected:
  CounterRowTest() {
    options_.format_gate = &format_gate_;
    options_.split_limits = kTinySplitLimits;
    EXPECT_EQ(reopen_store(), absl::OkStatus());
  }
  ~CounterRowTest() override { close_store(); }

  std::unique_ptr<MemoryStore> make_memory_store() {
    return std::make_unique<MemoryStore>(loop_, MemoryStoreOptions{.format_gate = &format_gate_});
  }

  std::vector<RowText> read_counters(StoreHandle& store) {
    return read_pages(store, {.store_name = kCounterStore, .partition_key = std::string(kPartitionKey)}).value();
  }

  SnapshotChunk export_chunk(StoreHandle& store, const std::string& cursor, size_t max_bytes) {
    return wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
             store.export_chunk(kTestShard, {cursor, max_bytes}, on_done);
           })
        .value();
  }

  void import_chunk(StoreHandle& store, const SnapshotChunk& chunk) {
    EXPECT_EQ(wait_for_result<absl::Status>([&](auto on_done) { store.import_chunk(kTestShard, chunk.data, on_done); }),
              absl::OkStatus());
  }

  size_t count_stored_cells(StoreHandle& store) {
    const SnapshotChunk chunk = export_chunk(store, "", SIZE_MAX);
    const std::vector<ChunkRecord> records = decode_chunk(kTestShard, chunk.data).value();
    size_t cell_count = 0;
    for (const ChunkRecord& stored : records) {
      RecordReader reader(stored.record);
      for (Cell cell; reader.read_cell(cell);) ++cell_count;
    }
    return cell_count;
  }

  format::FormatGate format_gate_{format::kNewestFormat};
};

// Draws mutations with ascending versions, and keeps the sums that they must give.
class CounterHistory {
 public:
  explicit CounterHistory(uint64_t seed) : random_(seed) {}

  size_t draw_index(size_t count) { return random_() % count; }

  // Appends the mutations of one microsecond.
  void add_mutations(ClockMicros clock_micros) {
    uint32_t counter = 0;
    for (size_t count = draw_index(5); count > 0; --count) {
      const std::string_view row = kRows.at(draw_index(2) * draw_index(kRows.size()));
      const auto attribute_id = static_cast<AttributeId>(1 + draw_index(kAttributeCount));
      const IncrementId id{random_(), random_()};
      const uint64_t amount = random_();
      sums_[row][attribute_id] += amount;
      for (size_t attempt_count = 1 + draw_index(2); attempt_count > 0; --attempt_count)
        mutations.push_back(make_increment({clock_micros, ++counter}, id, row, attribute_id, amount));
    }
    if (draw_index(8) == 0)
      mutations.push_back(make_mutation({clock_micros, ++counter}, [this](auto& builder) { add_deletion(builder); }));
  }

  [[nodiscard]] std::vector<RowText> format_rows() const {
    std::vector<RowText> rows;
    for (const auto& [row, sums] : sums_) {
      if (sums.empty()) continue;
      RowText& text = rows.emplace_back(fmt::format("{}/{}", kPartitionKey, row));
      for (const auto& [attribute_id, sum] : sums) text += fmt::format(" {}={}", attribute_id, encode_amount(sum));
    }
    return rows;
  }

  [[nodiscard]] std::map<AttributeId, uint64_t> get_sums(std::string_view row) const {
    return sums_.contains(row) ? sums_.at(row) : std::map<AttributeId, uint64_t>();
  }

  [[nodiscard]] size_t count_counters() const {
    size_t counter_count = 0;
    for (const auto& [row, sums] : sums_) counter_count += sums.size();
    return counter_count;
  }

  std::vector<std::string> mutations;

 private:
  void add_deletion(MutationBuilder& builder) {
    const std::string_view row = kRows.at(draw_index(kRows.size()));
    switch (draw_index(5)) {
      case 0:
        sums_.clear();
        return builder.delete_partition();
      case 1:
        sums_.erase(sums_.begin(), sums_.upper_bound(row));
        return builder.delete_range({.end = std::string(row) + "z"});
      case 2:
        sums_.erase(row);
        builder.begin_row(row);
        return builder.delete_row();
      default:
        sums_[row].erase(1);
        builder.begin_row(row);
        return builder.delete_cell(1);
    }
  }

  std::mt19937_64 random_;
  std::map<std::string_view, std::map<AttributeId, uint64_t>> sums_;
};

TEST_F(CounterRowTest, ReplicasReturnTheSumsOfTheModel) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    store_->clear_shard(kTestShard);
    const std::array memory_stores{make_memory_store(), make_memory_store()};
    const std::array<StoreHandle*, 3> stores{store_.get(), memory_stores[0].get(), memory_stores[1].get()};
    CounterHistory history(seed);
    ClockMicros clock_micros = 0;
    for (int round = 0; round < 12; ++round) {
      const ClockMicros closed_micros = clock_micros;
      history.mutations.clear();
      // A bucket has the increments of none to many of these microseconds.
      const size_t max_step_micros = size_t{1} << (12 + seed % 6);
      for (size_t count = 1 + history.draw_index(12); count > 0; --count)
        history.add_mutations(clock_micros += 1 + history.draw_index(max_step_micros));
      // Hedges deliver a mutation twice.
      for (StoreHandle* store : stores) {
        for (size_t count = history.mutations.size(); count > 0; --count) {
          store->apply_mutation(kTestShard, history.mutations[history.draw_index(history.mutations.size())]);
          if (history.draw_index(10) == 0) store->set_purge_horizon(kTestShard, history.draw_index(closed_micros + 1));
        }
      }
      const size_t index = history.draw_index(stores.size());
      for (const std::string& mutation : history.mutations) stores.at(index)->apply_mutation(kTestShard, mutation);
      ASSERT_EQ(copy_shard(*stores.at(index), *stores.at((index + 1) % 3), 1 + history.draw_index(300)),
                absl::OkStatus());
      for (const std::string& mutation : history.mutations)
        stores.at((index + 2) % 3)->apply_mutation(kTestShard, mutation);
      for (StoreHandle* store : stores) {
        ASSERT_EQ(read_counters(*store), history.format_rows());
        ASSERT_EQ(compute_digest(*store, clock_micros, 1 + history.draw_index(300)).digest,
                  compute_digest(*store_, clock_micros).digest);
      }
    }
    for (StoreHandle* store : stores) {
      store->set_purge_horizon(kTestShard, clock_micros);
      while (count_stored_cells(*store) > history.count_counters()) flush_store();
      ASSERT_EQ(read_counters(*store), history.format_rows());
    }
  }
}

TEST_F(CounterRowTest, FoldLeavesOneRecordForEachRow) {
  const std::unique_ptr<MemoryStore> store = make_memory_store();
  for (ClockMicros time = 1; time <= 200; ++time)
    store->apply_mutation(kTestShard, make_increment({time}, {}, "a", 1, 1));
  ASSERT_GT(store->get_record_count(), 200);
  store->set_purge_horizon(kTestShard, 200);
  EXPECT_EQ(store->get_record_count(), 1);
  EXPECT_THAT(read_counters(*store), testing::ElementsAre("p/a 1=" + encode_amount(200)));
}

TEST_F(CounterRowTest, ReadOfABusyCounterVisitsFewCells) {
  constexpr uint64_t kIncrementCount = 20'000;
  const std::unique_ptr<MemoryStore> store = make_memory_store();
  for (uint64_t index = 1; index <= kIncrementCount; ++index)
    store->apply_mutation(kTestShard, make_increment({100 * index}, {}, "a", 1, 1));
  EXPECT_THAT(read_counters(*store), testing::ElementsAre("p/a 1=" + encode_amount(kIncrementCount)));
  std::string prefix;
  append_partition_prefix(prefix, kTestShard, kCounterStore, kPartitionKey);
  const std::string key = make_record_key(prefix, RecordKind::kRow, "a");
  const auto pinned =
      wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store->pin_shard(kTestShard, on_done); });
  const auto check_scanned_bytes = [&](RecordSource& source) {
    std::string totals;
    EXPECT_LT(sum_counter_row(source, {key, source.get_record(key).value()}, totals).value(), 4 * kIncrementCount);
    return absl::OkStatus();
  };
  EXPECT_EQ(pinned->read_records(check_scanned_bytes), absl::OkStatus());
}

TEST_F(CounterRowTest, SnapshotHoldsTheIncrementsThatAreFoldedBetweenItsChunks) {
  const std::unique_ptr<MemoryStore> source = make_memory_store();
  for (ClockMicros time = 1; time <= 100; ++time)
    source->apply_mutation(kTestShard, make_increment({time}, {}, "a", 1, 1));
  SnapshotChunk chunk = export_chunk(*source, "", 100);
  ASSERT_FALSE(chunk.next_cursor.empty());
  import_chunk(*store_, chunk);
  source->set_purge_horizon(kTestShard, 80);
  while (!chunk.next_cursor.empty()) import_chunk(*store_, chunk = export_chunk(*source, chunk.next_cursor, 100));
  EXPECT_THAT(read_counters(*store_), testing::ElementsAre("p/a 1=" + encode_amount(100)));
}

// The records of one partition. A test runs the splits and the steps of a fold, and counts their accesses.
class SteppedStore : public RecordSource {
 public:
  static constexpr ClockMicros kIndexIntervalMicros = 1 << 14;

  absl::StatusOr<std::string_view> get_record(std::string_view key) override {
    ++access_count;
    const auto entry = records.find(key);
    last_record_ = std::make_unique<std::string>(entry == records.end() ? std::string() : entry->second);
    return *last_record_;
  }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    ++access_count;
    auto begin = records.lower_bound(range.start);
    for (auto end = records.lower_bound(std::max(range.start, range.end)); begin != end; ++access_count) {
      const auto entry = direction == ScanDirection::kAscending ? begin++ : --end;
      if (!visit_record(entry->first, entry->second)) break;
    }
    return absl::OkStatus();
  }

  void apply_mutation(std::string_view mutation, bool is_split = true) {
    ASSERT_TRUE(expand_mutation(mutation, [&](RecordKind kind, std::string_view row, std::string_view record) {
      const std::string key = make_key(kind, row);
      write_batch({{.key = key, .record = std::string(record), .is_merged = true}});
      records[make_purge_index_key(get_purge_index_time(key, record, summarize_record(record), kIndexIntervalMicros),
                                   key)];
      if (!is_split) return;
      const auto store_batch = [&](const std::vector<RecordReplacement>& batch) {
        write_batch(batch);
        return absl::OkStatus();
      };
      ASSERT_EQ(split_record(*this, key, limits, kIndexIntervalMicros, store_batch).status(), absl::OkStatus());
    }));
  }

  // Continues the running pass, or starts one up to `horizon`. Returns the number of changed keys.
  size_t run_purge_step(ClockMicros horizon, size_t max_record_count) {
    if (!is_purging()) pass_.emplace(kTestShard, 0, horizon, kIndexIntervalMicros);
    const std::vector<RecordReplacement> batch = pass_.value().run_step(*this, max_record_count).value();
    write_batch(batch);
    return batch.size();
  }

  [[nodiscard]] bool is_purging() const { return pass_ && !pass_->is_finished(); }

  // Returns nullopt if the row does not exist.
  std::optional<std::map<AttributeId, uint64_t>> read_sums(std::string_view row,
                                                           std::optional<AttributeId> selected_id = std::nullopt) {
    const std::string key = make_key(RecordKind::kRow, row);
    ReadRequest request{.store_name = kCounterStore};
    if (selected_id) request.cell_ranges.emplace({make_value_range(*selected_id)});
    const Version covering_version = read_covering_version(*this, key).value();
    std::string buffer;
    const LiveCells cells =
        read_live_cells(*this, {key, get_record(key).value(), covering_version}, request, SIZE_MAX / 2, buffer).value();
    std::map<AttributeId, uint64_t> sums;
    RecordReader reader(cells.record);
    for (Cell cell; reader.read_cell(cell);) {
      ByteReader value(cell.value);
      sums[cell.attribute_id] = read_big_endian<uint64_t>(value);
    }
    return cells.is_live ? std::optional(sums) : std::nullopt;
  }

  std::map<std::string, std::string, std::less<>> records;
  SplitLimits limits = kTinySplitLimits;
  size_t access_count = 0;

 private:
  static std::string make_key(RecordKind kind, std::string_view row) {
    std::string prefix;
    append_partition_prefix(prefix, kTestShard, kCounterStore, kPartitionKey);
    return make_record_key(prefix, kind, row);
  }

  void write_batch(const std::vector<RecordReplacement>& batch) {
    for (const auto& [key, record, is_merged] : batch) {
      if (!record) {
        records.erase(key);
      } else if (const std::string stored = std::exchange(records[key], *record); is_merged && !stored.empty()) {
        records[key].clear();
        ASSERT_TRUE(merge_records(std::array<std::string_view, 2>{stored, *record}, records[key]));
      }
    }
  }

  std::unique_ptr<std::string> last_record_;
  std::optional<PurgePass> pass_;
};

void expect_model_sums(SteppedStore& store, const CounterHistory& history) {
  for (const std::string_view row : kRows) {
    const std::map<AttributeId, uint64_t> sums = history.get_sums(row);
    ASSERT_EQ(store.read_sums(row), sums.empty() ? std::nullopt : std::optional(sums)) << "row=" << row;
    for (AttributeId attribute_id = 1; attribute_id <= kAttributeCount; ++attribute_id) {
      std::map<AttributeId, uint64_t> selected = sums;
      std::erase_if(selected, [&](const auto& entry) { return entry.first != attribute_id; });
      ASSERT_EQ(store.read_sums(row, attribute_id), sums.empty() ? std::nullopt : std::optional(selected));
    }
  }
}

TEST(CounterFoldTest, SumsAreRightBetweenAllStepsOfAFold) {
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    CounterHistory history(seed);
    SteppedStore store;
    SteppedStore unfolded_store;
    ClockMicros clock_micros = 0;
    for (uint64_t round = 0; round < 30; ++round) {
      // Format 6 becomes active in one of the rounds, or never.
      unfolded_store.limits.creates_running_sums = store.limits.creates_running_sums = round >= seed % 4 * 10;
      history.mutations.clear();
      for (size_t count = 1 + history.draw_index(8); count > 0; --count)
        history.add_mutations(clock_micros += 1 + history.draw_index(size_t{1} << (12 + seed % 7)));
      std::vector<std::string>& mutations = history.mutations;
      for (size_t count = mutations.size(); count > 1; --count)
        std::swap(mutations[count - 1], mutations[history.draw_index(count)]);
      for (const std::string& mutation : mutations) {
        store.apply_mutation(mutation, history.draw_index(3) == 0);
        unfolded_store.apply_mutation(mutation);
      }
      for (size_t count = history.draw_index(12); count > 0; --count) {
        store.run_purge_step(clock_micros - history.draw_index(clock_micros / 2 + 1),
                             size_t{1} << history.draw_index(seed % 9 + 1));
        ASSERT_NO_FATAL_FAILURE(expect_model_sums(store, history));
      }
    }
    for (int pass_count = 0; pass_count < 4; pass_count += store.is_purging() ? 0 : 1)
      store.run_purge_step(clock_micros + (pass_count + 1) * 100'000, 3);
    ASSERT_NO_FATAL_FAILURE(expect_model_sums(store, history));
    ASSERT_NO_FATAL_FAILURE(expect_model_sums(unfolded_store, history));
    ASSERT_LE(store.records.size(), kRows.size());
  }
}

constexpr AttributeId kWideRowCounterCount = 40;
constexpr ClockMicros kUpdateIntervalMicros = 70'000;  // Each update has a bucket of its own.

void update_wide_row(SteppedStore& store, ClockMicros first_index, ClockMicros last_index) {
  for (ClockMicros index = first_index; index <= last_index; ++index) {
    const ClockMicros clock_micros = index * kUpdateIntervalMicros;
    store.apply_mutation(make_mutation({clock_micros}, [&](MutationBuilder& builder) {
      builder.begin_row("a");
      for (AttributeId attribute_id = 1; attribute_id <= kWideRowCounterCount; ++attribute_id)
        builder.set_element(attribute_id, make_increment_key(clock_micros, {}, attribute_id), encode_amount(1));
    }));
  }
}

// Returns the number of accesses of a read in which each counter is `expected_sum`.
size_t count_read_accesses(SteppedStore& store, uint64_t expected_sum, std::optional<AttributeId> selected_id = {}) {
  store.access_count = 0;
  const std::map<AttributeId, uint64_t> sums = store.read_sums("a", selected_id).value();
  EXPECT_EQ(sums.size(), selected_id ? 1 : kWideRowCounterCount);
  EXPECT_THAT(sums, testing::Each(testing::Pair(testing::_, expected_sum)));
  return store.access_count;
}

// F57.
TEST(CounterFoldTest, EachStepOfALongFoldIsBounded) {
  constexpr size_t kStepRecordCount = 64;
  for (const bool creates_running_sums : {false, true}) {
    SteppedStore store;
    store.limits.creates_running_sums = creates_running_sums;
    update_wide_row(store, 1, 300);
    do {
      store.access_count = 0;
      ASSERT_LE(store.run_purge_step(301 * kUpdateIntervalMicros, kStepRecordCount), 3 * kStepRecordCount);
      ASSERT_LE(store.access_count, 10 * kStepRecordCount);
    } while (store.is_purging());
    count_read_accesses(store, 300);
    EXPECT_EQ(store.records.size(), 1);
  }
}

// F58 and F59.
TEST(CounterFoldTest, ReadCostDoesNotDependOnUnfoldedTime) {
  SteppedStore store;
  store.limits.creates_running_sums = true;
  const auto expect_bounded_reads = [&](uint64_t expected_sum) {
    ASSERT_LE(count_read_accesses(store, expected_sum, 7), 8);
    ASSERT_LE(count_read_accesses(store, expected_sum), 4 * kWideRowCounterCount);
  };
  update_wide_row(store, 1, 300);
  expect_bounded_reads(300);
  do {
    store.run_purge_step(200 * kUpdateIntervalMicros, 256);
    ASSERT_NO_FATAL_FAILURE(expect_bounded_reads(300));
  } while (store.is_purging());
  store.apply_mutation(
      make_mutation({300 * kUpdateIntervalMicros, 1}, [](auto& builder) { builder.delete_partition(); }));
  update_wide_row(store, 301, 500);
  expect_bounded_reads(200);
}

TEST(CounterFoldTest, ReadInFormat5VisitsOnlyTheSelectedCounter) {
  SteppedStore store;
  update_wide_row(store, 1, 300);
  EXPECT_LE(count_read_accesses(store, 300, 7), 300 + 10);
}

TEST(CounterFoldTest, RowThatIsRepairedBetweenTwoStepsKeepsItsSums) {
  SteppedStore source;
  source.limits.creates_running_sums = true;
  update_wide_row(source, 1, 12);
  // These increments remain in the record.
  for (AttributeId attribute_id = 1; attribute_id <= kWideRowCounterCount; ++attribute_id)
    source.apply_mutation(make_increment({5 * kUpdateIntervalMicros, 1}, {1, 1}, "a", attribute_id, 1), false);
  bool is_interrupted = true;
  for (int step_count = 1; is_interrupted; ++step_count) {
    SCOPED_TRACE(fmt::format("step_count={}", step_count));
    SteppedStore store;
    store.records = source.records;
    for (int index = 0; index < step_count; ++index) store.run_purge_step(8 * kUpdateIntervalMicros, 32);
    is_interrupted = store.is_purging();
    store.records = source.records;
    while (store.is_purging()) {
      store.run_purge_step(0, 32);
      count_read_accesses(store, 13);
    }
  }
}

TEST(CounterMutationTest, IncrementsOverlapOnlyWithDeletions) {
  const ChangedCells increment = summarize_mutation(make_increment({1}, {}, "a", 1, 1)).cells;
  EXPECT_FALSE(increment.may_overlap(increment));
  const std::vector<std::function<void(MutationBuilder&)>> deletions{
      [](auto& builder) { builder.delete_partition(); }, [](auto& builder) { builder.delete_range({.end = "b"}); },
      [](auto& builder) { builder.delete_row(); }, [](auto& builder) { builder.delete_cell(1); }};
  for (const auto& add_deletion : deletions) {
    const std::string mutation = make_mutation({2}, [&](MutationBuilder& builder) {
      builder.begin_row("a");
      add_deletion(builder);
    });
    EXPECT_TRUE(increment.may_overlap(summarize_mutation(mutation).cells));
  }
}

}  // namespace
}  // namespace tidemark::storage
