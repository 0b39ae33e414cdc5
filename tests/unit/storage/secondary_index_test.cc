// Compares lookups with filtered scans, in the RocksDB store and in the in-memory store.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "model/read_result.h"
#include "row_store_fixture.h"
#include "support/memory_store.h"
#include "support/open_bugs.h"

namespace tidemark::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr AttributeId kValueId = 1;
constexpr AttributeId kCollectionId = 2;
constexpr size_t kMaxWriteEntryBytes = 20'000;
constexpr ClockMicros kTickMicros = 100'000;

// The definition is the attribute id, and a cell's term is the first byte of its value.
std::optional<TermEncoder> compile_test_index(std::string_view definition) {
  return TermEncoder{static_cast<AttributeId>(definition.front()),
                     [](const Cell& cell) { return std::string(cell.value.substr(0, 1)); }};
}

std::string make_definition(AttributeId attribute_id) { return {static_cast<char>(attribute_id)}; }

IndexLookup make_lookup(AttributeId attribute_id, char term) {
  return {compute_index_id(make_definition(attribute_id)), /*is_single_term=*/true, {term}};
}

class SecondaryIndexTest : public RowStoreFixture {
 protected:
  SecondaryIndexTest() {
    options_.format_gate = &gate_;
    options_.split_limits = kTinySplitLimits;
    options_.indexes = {.compile_index = compile_test_index,
                        .step_bytes = 2000,
                        .min_sweep_change_count = 200,
                        .max_write_entry_bytes = kMaxWriteEntryBytes};
    EXPECT_EQ(reopen_store(), absl::OkStatus());
    memory_store_.emplace(
        loop_, MemoryStoreOptions{.format_gate = &gate_, .indexes = options_.indexes, .index_step_delay = {}});
  }
  ~SecondaryIndexTest() override { close_store(); }

  std::array<StoreHandle*, 2> list_stores() { return {store_.get(), &*memory_store_}; }

  void apply_mutation(const std::string& mutation) {
    unflushed_mutations_.push_back(mutation);
    for (StoreHandle* store : list_stores()) store->apply_mutation(kTestShard, mutation);
  }

  std::string finish_mutation(MutationBuilder& builder) {
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {.clock_micros = now_ += kTickMicros});
    return mutation;
  }

  std::string make_write(const std::string& partition_key, const std::string& value) {
    MutationBuilder builder(kTestStore, partition_key);
    builder.begin_row("c");
    builder.set_cell(kValueId, value);
    return finish_mutation(builder);
  }

  void define_indexes(const std::vector<AttributeId>& attribute_ids) {
    std::vector<std::string> definitions;
    for (const AttributeId attribute_id : attribute_ids) definitions.push_back(make_definition(attribute_id));
    apply_mutation(make_definitions_mutation(kTestStore.table_id, ++revision_, definitions));
  }

  bool is_built(StoreHandle& store, AttributeId attribute_id) {
    const ReadRequest request{
        .store_name = kTestStore, .index_lookups = {make_lookup(attribute_id, 'a')}, .reads_index_state = true};
    return !read_pages(store, request).value().empty();
  }

  void wait_until_built(AttributeId attribute_id) {
    for (StoreHandle* store : list_stores()) {
      store->set_purge_horizon(kTestShard, 0);
      loop_.run_until([&] { return is_built(*store, attribute_id); });
    }
  }

  std::vector<RowText> look_up(StoreHandle& store, char term) {
    return read_pages(store, {.store_name = kTestStore, .index_lookups = {make_lookup(kValueId, term)}}).value();
  }

  void flush_stores() {
    for (StoreHandle* store : list_stores()) {
      bool is_flushed = false;
      store->wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
      loop_.run_until([&] { return is_flushed; });
    }
    unflushed_mutations_.clear();
  }

  void crash_and_replay() {
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    memory_store_->simulate_crash();
    for (const std::string& mutation : std::exchange(unflushed_mutations_, {})) apply_mutation(mutation);
  }

  format::FormatGate gate_{format::kNewestFormat};
  std::optional<MemoryStore> memory_store_;
  std::vector<std::string> unflushed_mutations_;
  ClockMicros now_ = 0;
  uint64_t revision_ = 0;
};

TEST_F(SecondaryIndexTest, BuiltIndexOmitsOtherRowsAlsoAfterARestart) {
  apply_mutation(make_write("old", "a"));
  apply_mutation(make_write("other", "b"));
  define_indexes({kValueId});
  wait_until_built(kValueId);
  apply_mutation(make_write("new", "c"));
  flush_stores();
  crash_and_replay();
  for (StoreHandle* store : list_stores()) {
    EXPECT_THAT(look_up(*store, 'a'), ElementsAre("old/c 1=a"));
    EXPECT_THAT(look_up(*store, 'c'), ElementsAre("new/c 1=c"));
  }
}

TEST_F(SecondaryIndexTest, StaleEntriesAndDroppedIndexesAreRemoved) {
  define_indexes({kValueId});
  wait_until_built(kValueId);
  apply_mutation(make_write("p", "a"));
  const size_t record_count = memory_store_->get_record_count();
  apply_mutation(make_write("p", "b"));
  ASSERT_EQ(memory_store_->get_record_count(), record_count + 1);
  EXPECT_THAT(look_up(*memory_store_, 'a'), IsEmpty());
  loop_.run_until([&] { return memory_store_->get_record_count() == record_count; });

  for (int count = 0; count < 200; ++count) apply_mutation(make_write("p", {static_cast<char>('a' + count % 26)}));
  loop_.run_until([&] { return memory_store_->get_record_count() == record_count; });
  define_indexes({});
  EXPECT_EQ(memory_store_->get_record_count(), record_count - 2);  // The entry and the marker.
}

TEST_F(SecondaryIndexTest, DigestShowsMissingEntry) {
  define_indexes({kValueId});
  wait_until_built(kValueId);
  apply_mutation(make_write("p", "a"));
  const ShardIndex index{kTestShard, kTestStore.table_id, make_lookup(kValueId, 'a').index_id};
  memory_store_->get_damage_repair().begin_replacement(kTestShard, index.get_entry_range());
  ASSERT_TRUE(memory_store_->get_damage_repair().remove_replaced_records(kTestShard, index.get_entry_range()));
  ASSERT_THAT(look_up(*memory_store_, 'a'), IsEmpty());
  const auto compute_digest = [this](StoreHandle& store) {
    return wait_for_result<absl::StatusOr<DigestResult>>(
               [&](auto on_done) { store.compute_digest(kTestShard, {}, on_done); })
        .value();
  };
  test::expect_open_bug("K1167", compute_digest(*store_) != compute_digest(*memory_store_));
}

TEST_F(SecondaryIndexTest, StagedRowsGetTheirEntries) {
  MemoryStore source(loop_, {.format_gate = &gate_});
  source.apply_mutation(kTestShard, make_write("staged", "a"));
  apply_mutation(make_write("other", "b"));
  for (StoreHandle* store : list_stores()) ASSERT_EQ(stage_shard(source, *store, 1000), absl::OkStatus());
  define_indexes({kValueId});
  wait_until_built(kValueId);
  for (StoreHandle* store : list_stores()) {
    EXPECT_TRUE(absl::IsAborted(commit_shard(*store)));
    store->discard_chunks(kTestImportId);
    ASSERT_EQ(stage_shard(source, *store, 1000), absl::OkStatus());
    ASSERT_EQ(commit_shard(*store), absl::OkStatus());
    EXPECT_THAT(look_up(*store, 'a'), ElementsAre("staged/c 1=a"));
  }
}

TEST_F(SecondaryIndexTest, SnapshotFromBeforeTheBackfillIsScanned) {
  for (const char* key : {"p", "q", "r"}) apply_mutation(make_write(key, "a"));
  std::vector<ReadRequest> requests;
  for (StoreHandle* store : list_stores()) {
    ReadRequest request{.store_name = kTestStore,
                        .index_lookups = {make_lookup(kValueId, 'a')},
                        .opens_snapshot = true,
                        .row_limit = 1};
    const std::string page = wait_for_result<absl::StatusOr<std::string>>([&](auto on_done) {
                               store->read_rows(kTestShard, encode_read_request(request), on_done);
                             }).value();
    request.opens_snapshot = false;
    request.snapshot_id = ReadResultReader(page).get_snapshot_id();
    request.resume_position = ReadResultReader(page).get_resume_position();
    requests.push_back(request);
  }
  define_indexes({kValueId});
  wait_until_built(kValueId);
  for (size_t index = 0; index < requests.size(); ++index)
    EXPECT_EQ(read_pages(*list_stores().at(index), requests[index]).value().size(), 2);
}

TEST_F(SecondaryIndexTest, RowThatDamageUncoversGetsItsEntry) {
  define_indexes({kValueId});
  apply_mutation(make_write("p", "a"));
  wait_until_built(kValueId);
  MemoryStore& store = *memory_store_;
  const size_t record_count = store.get_record_count();
  apply_mutation(make_write("p", "b"));
  look_up(store, 'a');
  loop_.run_until([&] { return store.get_record_count() == record_count; });
  const KeyRange rows = get_store_range(kTestShard, kTestStore);
  const std::vector<RowText> expected{"p/c 1=a"};
  // The lost record either disappears or returns to its first value.
  while (read_pages(store, {.store_name = kTestStore}).value() != expected) {
    store.lose_block(kTestShard, 1, [&](const KeyRange& range) { return range.start >= rows.start; });
    wait_for_result<bool>([&](auto on_done) { store.accept_damage(kTestShard, [on_done] { on_done(true); }); });
  }
  wait_until_built(kValueId);
  EXPECT_EQ(look_up(store, 'a'), expected);
}

// K786
TEST_F(SecondaryIndexTest, RowWithALongKeyMakesItsShardScan) {
  define_indexes({kValueId});
  apply_mutation(make_write("other", "b"));
  wait_until_built(kValueId);
  const std::string long_key(kMaxIndexedKeyBytes, 'k');
  apply_mutation(make_write(long_key, "a"));
  flush_stores();
  for (int boot = 0; boot < 2; ++boot) {
    for (StoreHandle* store : list_stores()) {
      EXPECT_FALSE(is_built(*store, kValueId));
      EXPECT_THAT(look_up(*store, 'a'), testing::Contains(long_key + "/c 1=a"));
    }
    crash_and_replay();
  }
  // A backfill that meets the row does not complete either.
  const MonotonicTime end_time = loop_.get_time() + std::chrono::milliseconds(300);
  loop_.run_until([&] {
    for (StoreHandle* store : list_stores()) EXPECT_FALSE(is_built(*store, kValueId));
    return loop_.get_time() > end_time || HasFailure();
  });
}

// K786
TEST_F(SecondaryIndexTest, EntriesOfALargeWriteAreAddedInTheBackground) {
  define_indexes({kCollectionId});
  apply_mutation(make_write("other", "b"));
  wait_until_built(kCollectionId);
  MutationBuilder builder(kTestStore, "large");
  builder.begin_row("c");
  for (size_t index = 0; index < kMaxWriteEntryBytes / 50; ++index)
    builder.set_element(kCollectionId, fmt::format("a{}", index), "a");
  builder.set_element(kCollectionId, "last", "z");
  apply_mutation(finish_mutation(builder));
  for (StoreHandle* store : list_stores()) EXPECT_FALSE(is_built(*store, kCollectionId));
  wait_until_built(kCollectionId);
  const ReadRequest request{.store_name = kTestStore, .index_lookups = {make_lookup(kCollectionId, 'z')}};
  for (StoreHandle* store : list_stores())
    EXPECT_THAT(read_pages(*store, request).value(), ElementsAre(testing::StartsWith("large/c")));
}

// F53
TEST_F(SecondaryIndexTest, FullStoreDefersOnlyTheEntriesOfAmplifiedWrites) {
  constexpr size_t kElementCount = 30;
  define_indexes({kCollectionId});
  wait_until_built(kCollectionId);
  MemoryStore& store = *memory_store_;
  const auto write_elements = [&](const std::string& key, size_t element_count, const char* value) {
    MutationBuilder builder(kTestStore, key);
    builder.begin_row("c");
    for (size_t index = 0; index < element_count; ++index)
      builder.set_element(kCollectionId, std::to_string(index), value);
    store.apply_mutation(kTestShard, finish_mutation(builder));
  };
  const auto count_entries = [&] {
    const ShardIndex index{kTestShard, kTestStore.table_id, make_lookup(kCollectionId, 'a').index_id};
    size_t count = 0;
    const auto scan_entries = [&](RecordSource& source) {
      return source.scan_records(index.get_entry_range(), ScanDirection::kAscending,
                                 [&](std::string_view /*key*/, std::string_view /*value*/) { return ++count > 0; });
    };
    const auto shard =
        wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store.pin_shard(kTestShard, on_done); });
    EXPECT_EQ(shard->read_records(scan_entries), absl::OkStatus());
    return count;
  };
  // The second round has more rows than an index remembers.
  for (const size_t row_count : {2, 300}) {
    const std::string value = row_count == 2 ? "a" : "b";
    store.set_overloaded(true);
    write_elements("small" + value, 2, "z");
    EXPECT_TRUE(is_built(store, kCollectionId));
    const size_t initial_count = count_entries();
    for (size_t index = 0; index < row_count; ++index)
      write_elements(fmt::format("{}{:0480}", value, index), kElementCount, value.c_str());
    EXPECT_FALSE(is_built(store, kCollectionId));
    EXPECT_LT(count_entries() - initial_count, row_count * kElementCount * 9 / 10);
    store.set_overloaded(false);
    store.set_purge_horizon(kTestShard, 0);
    loop_.run_until([&] { return is_built(store, kCollectionId); });
    EXPECT_EQ(count_entries(), initial_count + row_count * kElementCount);
  }
  flush_stores();
  store.simulate_crash();
  store.set_overloaded(true);
  EXPECT_TRUE(is_built(store, kCollectionId));
}

// K788
TEST_F(SecondaryIndexTest, IndexesOfEmptyTablesAreBuiltTogether) {
  constexpr uint64_t kTableCount = 50;
  const std::array definitions{make_definition(kValueId)};
  MemoryStore store(loop_,
                    {.format_gate = &gate_, .indexes = options_.indexes, .index_step_delay = std::chrono::hours(1)});
  for (uint64_t index = 0; index < kTableCount; ++index)
    store.apply_mutation(kTestShard, make_definitions_mutation(kTestStore.table_id + index, 1, definitions));
  loop_.run_until([&] { return store.get_record_count() > kTableCount; });
  EXPECT_EQ(store.get_record_count(), 2 * kTableCount);  // The definitions and the markers.
}

// K788
TEST_F(SecondaryIndexTest, IndexBeyondTheLimitIsScanned) {
  options_.indexes.max_index_count = 1;
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  define_indexes({kCollectionId});
  define_indexes({kCollectionId, kValueId});
  apply_mutation(make_write("p", "a"));
  wait_until_built(kCollectionId);
  EXPECT_FALSE(is_built(*store_, kValueId));
  EXPECT_THAT(look_up(*store_, 'a'), ElementsAre("p/c 1=a"));
  define_indexes({kValueId});
  wait_until_built(kValueId);
  EXPECT_THAT(look_up(*store_, 'a'), ElementsAre("p/c 1=a"));
}

// L19. The heavy keyspace's tables come first, at their definition and at a restart.
TEST_F(SecondaryIndexTest, KeyspaceWithTooManyIndexesLeavesRoomForAnother) {
  constexpr uint64_t kHeavyTableCount = 40;
  options_.indexes.max_index_count = kHeavyTableCount / 2;
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  const std::array definitions{make_definition(kValueId)};
  for (uint64_t index = 1; index <= kHeavyTableCount; ++index)
    apply_mutation(make_definitions_mutation(kTestStore.table_id - index, 1, definitions, /*keyspace_id=*/1));
  apply_mutation(make_definitions_mutation(kTestStore.table_id, 1, definitions, /*keyspace_id=*/2));
  wait_until_built(kValueId);
  flush_stores();
  crash_and_replay();
  EXPECT_TRUE(is_built(*store_, kValueId));
}

TEST_F(SecondaryIndexTest, RestartKeepsOlderIndexOfKeyspaceWithTooManyIndexes) {
  constexpr uint64_t kNewerTableCount = 40;
  options_.indexes.max_index_count = kNewerTableCount / 2;
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  const std::array definitions{make_definition(kValueId)};
  apply_mutation(make_definitions_mutation(kTestStore.table_id, 1, definitions, /*keyspace_id=*/1));
  wait_until_built(kValueId);
  for (uint64_t index = 1; index <= kNewerTableCount; ++index)
    apply_mutation(make_definitions_mutation(kTestStore.table_id - index, 1, definitions, /*keyspace_id=*/1));
  flush_stores();
  ASSERT_TRUE(is_built(*store_, kValueId));
  crash_and_replay();
  test::expect_open_bug("K1544", is_built(*store_, kValueId));
}

// Counts a fetch by key as kFetchCost scanned records.
class CostSource final : public RecordSource {
 public:
  static constexpr size_t kFetchCost = 8;

  explicit CostSource(RecordSource& base) : base_(base) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override {
    cost += kFetchCost;
    return base_.get_record(key);
  }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    return base_.scan_records(range, direction, [&](std::string_view key, std::string_view record) {
      ++cost;
      return visit_record(key, record);
    });
  }

  size_t cost = 0;

 private:
  RecordSource& base_;
};

// F51 and F52.
class LookupCostTest : public SecondaryIndexTest {
 protected:
  static constexpr size_t kRowCount = 30'000;

  struct Costs {
    size_t total = 0;
    size_t page_maximum = 0;
  };

  LookupCostTest() {
    define_indexes({kValueId});
    wait_until_built(kValueId);
  }

  // Each row whose index is a multiple of `period` gets the term 'a', and the others get 'b'.
  void write_rows(size_t period) {
    for (size_t index = 0; index < kRowCount; ++index) {
      MutationBuilder builder(kTestStore, "p");
      builder.begin_row(fmt::format("{:05}", index));
      builder.set_cell(kValueId, index % period == 0 ? "a" : "b");
      memory_store_->apply_mutation(kTestShard, finish_mutation(builder));
    }
  }

  // Reads all pages of a query for the term 'a' whose clustering range rejects every row.
  Costs measure_query(bool is_single_term) {
    const auto shard = wait_for_result<std::unique_ptr<PinnedShard>>(
        [&](auto on_done) { memory_store_->pin_shard(kTestShard, on_done); });
    IndexLookup lookup = make_lookup(kValueId, 'a');
    lookup.is_single_term = is_single_term;
    lookup.end_term = "b";
    const auto encoder = std::make_shared<const TermEncoder>(*compile_test_index(make_definition(kValueId)));
    ResolvedLookups lookups{{{kTestShard, kTestStore.table_id, lookup.index_id, encoder}, lookup}};
    ReadRequest request{.store_name = kTestStore, .ranges = {make_row_range("absent")}};
    Costs costs;
    const auto read_next_page = [&](RecordSource& base) {
      CostSource source(base);
      const std::string page = read_indexed_page(source, kTestShard, request, lookups).value();
      request.resume_position = ReadResultReader(page).get_resume_position();
      costs = {costs.total + source.cost, std::max(costs.page_maximum, source.cost)};
      return absl::OkStatus();
    };
    do {
      EXPECT_EQ(shard->read_records(read_next_page), absl::OkStatus());
    } while (!request.resume_position.empty());
    return costs;
  }
};

TEST_F(LookupCostTest, CommonTermCostsAboutAScan) {
  write_rows(1);
  EXPECT_LT(measure_query(/*is_single_term=*/true).total, kRowCount * 5 / 4);
}

// Each page reads all entries of the range again.
TEST_F(LookupCostTest, RangeOfManyEntriesCostsAtMostThreeScans) {
  write_rows(4);
  EXPECT_LT(measure_query(/*is_single_term=*/false).total, 3 * kRowCount);
}

TEST_F(LookupCostTest, PageOfFetchesCostsNoMoreThanOneOfAScan) {
  write_rows(10);
  EXPECT_LT(measure_query(/*is_single_term=*/true).page_maximum, kDeadRowLimit * 5 / 4);
}

TEST_F(LookupCostTest, RareTermCostsAFractionOfAScan) {
  write_rows(100);
  EXPECT_LT(measure_query(/*is_single_term=*/true).total, kRowCount / 8);
}

class SecondaryIndexModelTest : public SecondaryIndexTest, public testing::WithParamInterface<int> {
 protected:
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  char draw_term() { return static_cast<char>('a' + draw_below(1 + draw_below(6))); }
  std::string draw_partition_key() { return fmt::format("p{}", draw_below(1 + draw_below(partition_count_))); }
  std::string draw_clustering_key() { return fmt::format("{:02}", draw_below(12)); }

  void apply_random_mutation() {
    MutationBuilder builder(kTestStore, draw_partition_key());
    const uint64_t choice = draw_below(100);
    if (choice < 2) {
      builder.delete_partition();
    } else if (choice < 5) {
      builder.delete_range({draw_clustering_key(), draw_below(2) == 0 ? "" : "12"});
    } else if (choice < 10) {
      builder.begin_static_row();
      builder.set_cell(3, "static");
    } else {
      builder.begin_row(draw_clustering_key());
      const uint32_t ttl_seconds = draw_below(5) == 0 ? 1 + draw_below(20) : 0;
      if (choice < 14) builder.delete_row();
      if (draw_below(8) == 0) builder.delete_cell(draw_below(2) == 0 ? kValueId : kCollectionId);
      if (draw_below(4) != 0) builder.set_cell(kValueId, std::string{draw_term(), 'v'}, ttl_seconds);
      for (uint64_t count = draw_below(2) * draw_below(12); count > 0; --count) {
        const std::string key = fmt::format("e{}", draw_below(20));
        draw_below(4) == 0 ? builder.delete_element(kCollectionId, key)
                           : builder.set_element(kCollectionId, key, std::string{draw_term(), 'v'}, ttl_seconds);
      }
    }
    apply_mutation(finish_mutation(builder));
  }

  void check_lookup() {
    ReadRequest scan{.store_name = kTestStore, .reads_static_cells = true, .now_micros = now_};
    if (draw_below(3) == 0) scan.partition_key = draw_partition_key();
    if (draw_below(4) == 0) scan.ranges = {{draw_clustering_key(), "12"}};
    scan.is_reversed = scan.partition_key && draw_below(4) == 0;
    ReadRequest request = scan;
    if (draw_below(2) == 0) request.row_limit = 1 + draw_below(30);
    if (draw_below(2) == 0) request.dead_row_limit = 1 + draw_below(30);
    std::vector<std::string> patterns;
    for (uint64_t count = 1 + draw_below(2); count > 0; --count) {
      const AttributeId attribute_id = draw_below(2) == 0 ? kValueId : kCollectionId;
      const char term = draw_term();
      IndexLookup& lookup = request.index_lookups.emplace_back(make_lookup(attribute_id, term));
      lookup.is_single_term = draw_below(2) == 0;
      const auto last_term = static_cast<char>(lookup.is_single_term ? term : term + draw_below(3));
      lookup.end_term = {static_cast<char>(last_term + 1)};
      patterns.push_back(fmt::format("{}=[{}-{}]v", attribute_id == kValueId ? " 1" : "]", term, last_term));
    }
    const auto filter_rows = [&](std::vector<RowText> rows) {
      for (const std::string& pattern : patterns)
        std::erase_if(rows, std::not_fn(testing::Matches(testing::ContainsRegex(pattern))));
      return rows;
    };
    for (StoreHandle* store : list_stores()) {
      const std::vector<RowText> scanned_rows = read_pages(*store, scan).value();
      const std::vector<RowText> rows = read_pages(*store, request).value();
      ASSERT_EQ(filter_rows(rows), filter_rows(scanned_rows));
      selective_count_ += rows.size() < scanned_rows.size() ? 1 : 0;
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  size_t selective_count_ = 0;
  uint64_t partition_count_ = 40;
};

TEST_P(SecondaryIndexModelTest, LookupsEqualFilteredScans) {
  const std::vector<std::vector<AttributeId>> index_sets{{kValueId}, {kCollectionId}, {kValueId, kCollectionId}};
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const uint64_t choice = draw_below(1000);
    if (step % 400 == 200) {
      const std::vector<AttributeId>& attribute_ids = index_sets[draw_below(index_sets.size())];
      define_indexes(attribute_ids);
      if (step % 800 == 200) wait_until_built(attribute_ids.front());
    } else if (choice < 900) {
      apply_random_mutation();
    } else if (choice < 985) {
      check_lookup();
    } else if (choice < 995) {
      flush_stores();
      for (StoreHandle* store : list_stores()) store->set_purge_horizon(kTestShard, now_);
    } else {
      crash_and_replay();
    }
  }
  EXPECT_GT(selective_count_, 0);
}

// A read alternates between fetches and scans several times.
TEST_P(SecondaryIndexModelTest, LookupsOfManyRowsEqualFilteredScans) {
  partition_count_ = 400;
  define_indexes({kValueId, kCollectionId});
  wait_until_built(kValueId);
  for (int step = 0; step < 4000 && !HasFailure(); ++step) {
    apply_random_mutation();
    if (step % 400 == 399) check_lookup();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SecondaryIndexModelTest, testing::Range(0, 6));

}  // namespace
}  // namespace tidemark::storage
