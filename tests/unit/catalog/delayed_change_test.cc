#include "catalog_fixture.h"
#include "support/open_bugs.h"

namespace tidemark::catalog {
namespace {

using absl::StatusCode;
using DelayedChangeTest = CatalogTest;

struct FakeStatement final : Statement {
  explicit FakeStatement(Duration start, Duration initial_age = {}) : start_micros(start / 1us), age(initial_age) {}

  std::optional<ClockMicros> find_start_micros() override { return start_micros; }
  std::optional<ClockMicros> find_present_version_micros() override { return start_micros + age / 1us; }
  [[nodiscard]] Duration get_age() const override { return age; }
  [[nodiscard]] bool is_delayed() const override { return false; }
  void rule_out_store_writes(const StoreName& /*store_name*/, ClockMicros max_micros, Callback<bool> on_done) override {
    on_done(last_write_micros <= max_micros);
  }

  ClockMicros start_micros;
  Duration age;
  ClockMicros last_write_micros = 0;
};

Editor<TableOptions> make_comment_editor(const std::string& comment) {
  return [comment](TableOptions& options) {
    options.set_comment(comment);
    return absl::OkStatus();
  };
}

TEST_F(DelayedChangeTest, KeyspaceRecreationTimeIsIndependentOfTableCount) {
  const auto measure_recreation = [this](size_t table_count) {
    for (size_t index = 0; index < table_count; ++index)
      EXPECT_THAT(create_table(3, fmt::format("t{}", index)), Yields(true));
    const MonotonicTime start_time = get_cluster().get_time();
    EXPECT_THAT(drop_keyspace(3), Yields(true));
    EXPECT_THAT(create_keyspace(3, "shop"), Yields(true));
    return get_cluster().get_time() - start_time;
  };
  const Duration base_duration = measure_recreation(16);
  test::expect_open_bug("K1561", measure_recreation(320) < base_duration * 3 / 2);
}

TEST_F(DelayedChangeTest, TwoReplicasSettleAChangeThatOnlyTheThirdAccepted) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  get_cluster().run_for(20s);
  get_cluster().get_faults().drops_request = [](RegionIndex region, const PaxosRequest& request) {
    return request.has_accept() && region != 0;
  };
  start_change(0, &Catalog::alter_table, make_reference("t"), make_comment_editor("late"));
  get_cluster().run_for(200ms);
  get_cluster().stop_node(0);
  get_cluster().get_faults() = {};
  get_cluster().run_for(12s);
  get_cluster().start_node(0);
  get_cluster().run_for(30s);
  EXPECT_EQ(read_table("t").value().options().comment(), "");
}

TEST_F(DelayedChangeTest, DropIsCancelledIfAShardCannotBlockItsWrites) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  get_cluster().get_faults().unavailable_shard = ShardId{7};
  EXPECT_THAT(drop_table(4, "t"), HasCode(StatusCode::kDeadlineExceeded));
  get_cluster().get_faults() = {};
  get_cluster().run_for(12s);
  EXPECT_EQ(get_cluster().count_fenced_shards(store), 0);
  EXPECT_FALSE(read_table("t").value().has_write_block());
}

TEST_F(DelayedChangeTest, LoadCancelsAnAbandonedBlockOfItsKeyspace) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  start_change(3, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  get_cluster().run_for(150ms);
  get_cluster().stop_node(3);
  get_cluster().run_for(100ms);
  ASSERT_TRUE(read_keyspace().has_write_block());
  EXPECT_FALSE(load_table(4, "t").value()->keyspace->descriptor.has_write_block());
}

TEST_F(DelayedChangeTest, SlowTruncationRunsOnlyWithoutLaterWrites) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  get_cluster().set_clock(13s);
  const auto statement = std::make_shared<FakeStatement>(10s, /*initial_age=*/3s);
  set_statement(statement);
  statement->last_write_micros = 12s / 1us;
  EXPECT_THAT(run_change(3, &Catalog::truncate_table, make_reference("t")), HasCode(StatusCode::kDeadlineExceeded));
  EXPECT_EQ(read_table("t").value().generation(), 1);
  statement->last_write_micros = 9s / 1us;
  EXPECT_THAT(run_change(3, &Catalog::truncate_table, make_reference("t")), Yields(true));
  EXPECT_EQ(find_generation_start(read_table("t").value()), 10200ms / 1us);
}

// K540
TEST_F(DelayedChangeTest, RecreationWaitsForTheClock) {
  get_cluster().set_clock(10s);
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  ASSERT_THAT(drop_table(3, "t"), Yields(true));
  get_cluster().set_clock([] { return std::nullopt; });
  set_statement(std::make_shared<FakeStatement>(13s));
  EXPECT_THAT(create_table(4, "t"), HasCode(StatusCode::kDeadlineExceeded));
  EXPECT_THAT(read_table("t"), HasCode(StatusCode::kNotFound));
  const Result& result = start_change(4, &Catalog::create_table, make_table("t"), Conditional::kNo);
  get_cluster().run_for(500ms);
  get_cluster().set_clock(14s);
  ASSERT_THAT(await_change(result), Yields(true));
  EXPECT_EQ(find_generation_start(read_table("t").value()), 14s / 1us);
}

enum class RemovalKind : uint8_t { kTruncate, kDropTable, kDropKeyspace };

class RemovalTimeTest : public CatalogTest, public testing::WithParamInterface<RemovalKind> {
 protected:
  void SetUp() override {
    CatalogTest::SetUp();
    ASSERT_THAT(create_table(3, "t"), Yields(true));
  }

  const Result& start_removal(const StatementPointer& statement) {
    set_statement(statement);
    const Result& result = GetParam() == RemovalKind::kTruncate
                               ? start_change(3, &Catalog::truncate_table, make_reference("t"))
                           : GetParam() == RemovalKind::kDropTable
                               ? start_change(3, &Catalog::drop_table, make_reference("t"), Conditional::kNo)
                               : start_change(3, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
    set_statement(nullptr);
    return result;
  }

  // Creates the table again if it is dropped.
  ClockMicros read_next_generation_start() {
    EXPECT_EQ(create_keyspace(4, "shop").ok(), GetParam() == RemovalKind::kDropKeyspace);
    EXPECT_TRUE(create_table(4, "t", Conditional::kYes).ok());
    return find_generation_start(read_table("t").value()).value();
  }
};

INSTANTIATE_TEST_SUITE_P(, RemovalTimeTest,
                         testing::Values(RemovalKind::kTruncate, RemovalKind::kDropTable, RemovalKind::kDropKeyspace));

// K6
TEST_P(RemovalTimeTest, WriteAfterTheToleranceCancelsTheRemoval) {
  get_cluster().set_clock(11s);
  const auto statement = std::make_shared<FakeStatement>(10s, /*initial_age=*/400ms);
  statement->last_write_micros = 10201ms / 1us;
  EXPECT_THAT(await_change(start_removal(statement)), HasCode(StatusCode::kDeadlineExceeded));
  EXPECT_EQ(read_table("t").value().generation(), 1);
  statement->last_write_micros = 10200ms / 1us;
  EXPECT_THAT(await_change(start_removal(statement)), Yields(true));
}

// K339, K378
TEST_P(RemovalTimeTest, RemovalIsNotDecidedBeforeItsTime) {
  get_cluster().set_clock(10s);
  const Result& result = start_removal(std::make_shared<FakeStatement>(10100ms, /*initial_age=*/50ms));
  get_cluster().run_for(1500ms);
  EXPECT_THAT(result, HasCode(StatusCode::kUnknown));
  EXPECT_EQ(read_table("t").value().state(), OBJECT_STATE_LIVE);
  get_cluster().set_clock(10150ms);
  EXPECT_THAT(await_change(result), Yields(true));
}

// K377. The lower bound of the creating node's clock is behind the removal time.
TEST_P(RemovalTimeTest, NextGenerationStartsAtTheRemovalTime) {
  get_cluster().set_clock(10150ms);
  ASSERT_THAT(await_change(start_removal(std::make_shared<FakeStatement>(10100ms, /*initial_age=*/50ms))),
              Yields(true));
  get_cluster().set_clock(10s);
  EXPECT_EQ(read_next_generation_start(), 10150ms / 1us);
}

// K430
TEST_P(RemovalTimeTest, RemovalResetsAGenerationStartAfterTheClockWasSetBack) {
  get_cluster().set_clock(1h);
  ASSERT_THAT(run_change(3, &Catalog::truncate_table, make_reference("t")), Yields(true));
  get_cluster().set_clock(10s);
  ASSERT_THAT(await_change(start_removal(nullptr)), Yields(true));
  EXPECT_EQ(read_next_generation_start(), 10s / 1us);
}

TEST_P(RemovalTimeTest, PauseSupersedesTheCachedTable) {
  get_cluster().set_clock(10s);
  ASSERT_TRUE(load_table(4, "t").ok());
  get_cluster().run_for(1s);
  ASSERT_NE(get_catalog(4).find_table("shop", "t"), nullptr);
  start_removal(std::make_shared<FakeStatement>(10s));
  get_cluster().run_for(100ms);
  EXPECT_EQ(get_catalog(4).find_table("shop", "t"), nullptr);
}

// K377
TEST_F(DelayedChangeTest, DropDoesNotOvertakeATruncationBeforeItsOwnTime) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  get_cluster().set_clock(10s);
  start_change(3, &Catalog::truncate_table, make_reference("t"));
  while (read_table("t").value().state() != OBJECT_STATE_TRUNCATING) get_cluster().run_for(1ms);
  get_cluster().stop_node(3);
  set_statement(std::make_shared<FakeStatement>(10150ms));
  const Result& result = start_change(4, &Catalog::drop_table, make_reference("t"), Conditional::kNo);
  get_cluster().run_for(1s);
  EXPECT_EQ(read_table("t").value().state(), OBJECT_STATE_TRUNCATING);
  get_cluster().set_clock(10150ms);
  EXPECT_THAT(await_change(result), Yields(true));
}

TEST_F(DelayedChangeTest, EarlierTruncationKeepsTheStartOfALaterOne) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  get_cluster().set_clock(15s);
  for (const Duration start : {12s, 10s}) {
    set_statement(std::make_shared<FakeStatement>(start, /*initial_age=*/15s - start));
    ASSERT_THAT(run_change(3, &Catalog::truncate_table, make_reference("t")), Yields(true));
    EXPECT_EQ(find_generation_start(read_table("t").value()), 12200ms / 1us);
  }
}

TEST_F(DelayedChangeTest, EarlierStatementIsRefusedUnlessItCommutes) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  set_statement(std::make_shared<FakeStatement>(20s));
  ASSERT_THAT(create_table(3, "t", Conditional::kYes), Yields(false));
  set_statement(std::make_shared<FakeStatement>(19s));
  EXPECT_THAT(add_attribute(4, "t", "a"), Yields(true));
  EXPECT_THAT(drop_table(4, "t"), HasCode(StatusCode::kDeadlineExceeded));
  EXPECT_THAT(list_tables(), testing::ElementsAre("t"));
}

TEST_F(DelayedChangeTest, ConditionalCreationFinishesAnAbandonedTypeDrop) {
  UserType type;
  type.set_name("address");
  ASSERT_THAT(run_change(3, &Catalog::create_type, "shop", 0, type, Conditional::kNo), Yields(true));
  get_cluster().run_for(1s);
  start_change(3, &Catalog::drop_type, "shop", 0, "address", Conditional::kNo);
  get_cluster().run_for(150ms);
  get_cluster().stop_node(3);
  get_cluster().run_for(100ms);
  ASSERT_NE(read_keyspace().user_types(0).drop_id(), 0);
  EXPECT_THAT(run_change(4, &Catalog::create_type, "shop", 0, type, Conditional::kYes), Yields(true));
  get_cluster().run_for(12s);
  EXPECT_EQ(read_keyspace().user_types_size(), 1);
}

TEST_F(DelayedChangeTest, ConcurrentTruncationsAllSucceed) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  std::vector<const Result*> results;
  for (size_t index = 0; index < 60; ++index) {
    results.push_back(&start_change(index % FakeCluster::kNodeCount, &Catalog::truncate_table, make_reference("t")));
    get_cluster().run_for(20ms);
  }
  for (const Result* result : results) EXPECT_THAT(await_change(*result), Yields(true));
}

class DrainTest : public CatalogTest, public testing::WithParamInterface<format::FormatVersion> {
 protected:
  DrainTest() : CatalogTest({}, GetParam()) {}

  void SetUp() override {
    CatalogTest::SetUp();
    ASSERT_THAT(create_table(3, "t"), Yields(true));
  }

  // The truncation is too slow to skip its search.
  bool does_truncation_wait_for_conditional_writes() {
    get_cluster().set_clock(start_ += 10s);
    set_statement(std::make_shared<FakeStatement>(start_ - 1s, /*initial_age=*/1s));
    const StoreName store = get_store_name(read_table("t").value());
    const MonotonicTime start_time = get_cluster().get_time();
    const Result& result = start_change(3, &Catalog::truncate_table, make_reference("t"));
    get_cluster().run_until([&] { return get_cluster().get_read_count() >= search_read_count_; });
    const Duration duration = get_cluster().get_time() - start_time;
    EXPECT_THAT(await_change(result), Yields(true));
    EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
    search_read_count_ = get_cluster().get_read_count() + kShardCount;
    return duration > replication::kMaxUnguardedTime;
  }

 private:
  Duration start_{};
  size_t search_read_count_ = kShardCount;  // The search begins with a read of each shard.
};

INSTANTIATE_TEST_SUITE_P(All, DrainTest, testing::Values(format::kFormat5, format::kFormat6));

// F64. Each drop surveys every replica of every shard.
TEST_P(DrainTest, BurstOfDropsRunsFewSurveysAtOnce) {
  constexpr size_t kTableCount = 120;
  for (size_t index = 0; index < kTableCount; ++index)
    ASSERT_THAT(create_table(3, fmt::format("t{}", index)), Yields(true));
  std::vector<const Result*> results;
  for (size_t index = 0; index < kTableCount; ++index) {
    const auto table = make_reference(fmt::format("t{}", index));
    results.push_back(&start_change(3, &Catalog::drop_table, table, Conditional::kNo));
  }
  size_t max_call_count = 0;
  for (Duration elapsed{}; elapsed < 2s; elapsed += 50ms) {
    const size_t call_count = get_cluster().get_call_count();
    get_cluster().run_for(50ms);
    max_call_count = std::max(max_call_count, get_cluster().get_call_count() - call_count);
  }
  EXPECT_LT(max_call_count, 40 * kShardCount * kReplicaCount);
  for (const Result* result : results) EXPECT_THAT(await_change(*result), Yields(true));
}

// K1239.
TEST_P(DrainTest, BurstOfDropsSucceedsBesideASilentReplica) {
  constexpr size_t kTableCount = 400;
  for (size_t index = 0; index < kTableCount; ++index)
    ASSERT_THAT(create_table(3, fmt::format("t{}", index)), Yields(true));
  get_cluster().get_faults().silent_region = 2;
  get_cluster().set_clock(10s);
  set_statement(std::make_shared<FakeStatement>(9s));
  std::vector<const Result*> results;
  for (size_t index = 0; index < kTableCount; ++index) {
    const auto table = make_reference(fmt::format("t{}", index));
    results.push_back(&start_change(3, &Catalog::drop_table, table, Conditional::kNo));
  }
  EXPECT_EQ(std::ranges::count_if(results, [&](const Result* result) { return await_change(*result).ok(); }),
            kTableCount);
}

TEST_P(DrainTest, SearchWaitsOnlyForConditionalWritesToItsTable) {
  const uint64_t table_id = read_table("t").value().table_id();
  get_cluster().get_faults().pending_table_ids = {table_id + 1};
  // Format 5 has no survey, so every search waits.
  EXPECT_EQ(does_truncation_wait_for_conditional_writes(), GetParam() < format::kFormat6);
  get_cluster().get_faults().pending_table_ids = {table_id};
  EXPECT_TRUE(does_truncation_wait_for_conditional_writes());
}

TEST_P(DrainTest, SearchWaitsIfAReplicaIsDown) {
  get_cluster().stop_node(2);
  EXPECT_TRUE(does_truncation_wait_for_conditional_writes());
}

}  // namespace
}  // namespace tidemark::catalog
