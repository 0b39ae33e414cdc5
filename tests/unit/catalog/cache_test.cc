#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

using absl::StatusCode;

class CacheTest : public CatalogTest {
 protected:
  using CatalogTest::CatalogTest;

  void SetUp() override {
    CatalogTest::SetUp();
    ASSERT_THAT(create_table(3, "t"), Yields(true));
    RoleDescriptor role;
    role.set_name("tenant");
    ASSERT_THAT(run_change(3, &Catalog::create_role, role, Conditional::kNo), Yields(true));
  }

  Grant make_grant(uint32_t permissions) {
    Grant grant;
    grant.set_keyspace_name("shop");
    grant.set_keyspace_id(read_keyspace().keyspace_id());
    grant.set_permissions(permissions);
    return grant;
  }

  absl::StatusOr<RolePointer> load_role(size_t node_index) {
    return get_cluster().await_result<RolePointer>(
        [&](auto on_done) { get_catalog(node_index).load_role("tenant", Freshness::kCached, on_done); });
  }

  uint32_t load_permissions(size_t node_index) {
    const RolePointer role = load_role(node_index).value();
    return get_permissions(role->descriptor, read_keyspace().keyspace_id());
  }
};

TEST_F(CacheTest, ConcurrentLoadsShareReadsAndHitsNeedNone) {
  get_cluster().run_for(20s);
  const size_t read_count = get_cluster().get_read_count();
  EXPECT_EQ(get_catalog(5).find_table("shop", "t"), nullptr);
  for (int index = 0; index < 100; ++index) {
    get_catalog(5).load_table("shop", "t", Freshness::kCached, [](const auto& table) { EXPECT_TRUE(table.ok()); });
  }
  get_cluster().run_for(1s);
  EXPECT_NE(get_catalog(5).find_table("shop", "t"), nullptr);
  EXPECT_EQ(get_cluster().get_read_count() - read_count, 2);  // The table and its keyspace.
  EXPECT_EQ(get_cluster().get_compile_count(), 1);
}

TEST_F(CacheTest, NewTableLoadsOnANodeWhoseReplicaLags) {
  ASSERT_THAT(load_table(5, "u"), HasCode(StatusCode::kNotFound));
  ASSERT_THAT(create_table(3, "u"), Yields(true));
  EXPECT_TRUE(load_table(5, "u").ok());
}

TEST_F(CacheTest, StrongLoadDoesNotJoinAnEarlierRead) {
  get_cluster().get_faults().drops_notifications = true;
  const Result& change = start_change(3, &Catalog::add_attributes, make_reference("t"),
                                      std::vector{make_attribute("a")}, Conditional::kNo);
  get_cluster().run_for(170ms);
  get_catalog(5).load_table("shop", "t", Freshness::kStrong, [](const auto& /*table*/) {});
  get_cluster().run_for(30ms);  // The change is published, and the first read is still under way.
  EXPECT_EQ(get_descriptor(load_table(5, "t", Freshness::kStrong)).attributes_size(), 2);
  EXPECT_THAT(await_change(change), Yields(true));
}

// K432
TEST_F(CacheTest, LoadUsesWhatAListingOfItsNodeHasShown) {
  get_cluster().get_faults().drops_notifications = true;
  ASSERT_TRUE(load_table(4, "t").ok());
  ASSERT_THAT(add_attribute(0, "t", "a"), Yields(true));
  ASSERT_EQ(get_descriptor(load_table(4, "t")).attributes_size(), 1);
  ASSERT_EQ(read_table("t").value().attributes_size(), 2);
  EXPECT_EQ(get_descriptor(load_table(4, "t")).attributes_size(), 2);

  ASSERT_THAT(run_change(0, &Catalog::create_type, "shop", 0, UserType(), Conditional::kNo), Yields(true));
  ASSERT_EQ(load_table(4, "t").value()->keyspace->descriptor.user_types_size(), 0);
  list_names<KeyspaceDescriptor>(
      [&](const std::string& cursor, auto on_done) { get_catalog(4).list_keyspaces(cursor, on_done); });
  EXPECT_EQ(load_table(4, "t").value()->keyspace->descriptor.user_types_size(), 1);
}

// K278. Node 5 reaches only its own region's replica.
class CutOffRegionTest : public CacheTest, public testing::WithParamInterface<ObjectState> {};

INSTANTIATE_TEST_SUITE_P(, CutOffRegionTest, testing::Values(OBJECT_STATE_LIVE, OBJECT_STATE_TRUNCATING));

TEST_P(CutOffRegionTest, OnlyReadsUseATableWithAnUnfinishedTruncation) {
  start_change(3, &Catalog::truncate_table, make_reference("t"));
  if (GetParam() == OBJECT_STATE_LIVE) {
    get_cluster().run_for(150ms);
  } else {
    await_removal_proposal<TableDescriptor>();
  }
  get_cluster().stop_node(3);
  get_cluster().run_for(500ms);
  const TableDescriptor table = read_table("t").value();
  ASSERT_EQ(table.state(), GetParam());
  ASSERT_EQ(table.has_write_block(), GetParam() == OBJECT_STATE_LIVE);
  get_cluster().stop_node(0);
  get_cluster().stop_node(1);

  const auto readable = load_table(5, "t", Freshness::kReadable);
  ASSERT_TRUE(readable.ok()) << readable.status();
  EXPECT_EQ(get_descriptor(readable).generation(), GetParam() == OBJECT_STATE_LIVE ? 1 : 2);
  EXPECT_THAT(load_table(5, "t"), HasCode(StatusCode::kUnavailable));
}

TEST_F(CacheTest, OnlyNodesThatCacheTheKeyspaceAreNotified) {
  ASSERT_TRUE(load_table(5, "t").ok());
  ASSERT_THAT(add_attribute(3, "t", "a"), Yields(true));
  EXPECT_EQ(get_descriptor(load_table(5, "t")).attributes_size(), 2);
  EXPECT_EQ(get_cluster().get_notification_count(5), 2);
  EXPECT_EQ(get_cluster().get_notification_count(4), 0);
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  EXPECT_THAT(load_table(5, "t"), HasCode(StatusCode::kNotFound));
}

TEST_F(CacheTest, NewTypeReachesCachedTables) {
  ASSERT_TRUE(load_table(5, "t").ok());
  ASSERT_THAT(run_change(3, &Catalog::create_type, "shop", 0, UserType(), Conditional::kNo), Yields(true));
  EXPECT_EQ(load_table(5, "t").value()->keyspace->descriptor.user_types_size(), 1);
}

TEST_F(CacheTest, BusyTableNeverMissesAndSurvivesALostNotification) {
  get_cluster().get_faults().drops_notifications = true;
  ASSERT_TRUE(load_table(5, "t").ok());
  for (int second = 0; second < 200; ++second) {
    get_cluster().run_for(1s);
    ASSERT_NE(get_catalog(5).find_table("shop", "t"), nullptr) << second;
  }
  EXPECT_EQ(get_cluster().get_compile_count(), 1);
  ASSERT_THAT(add_attribute(3, "t", "a"), Yields(true));
  get_cluster().run_for(Options().revalidation_interval);
  ASSERT_TRUE(load_table(5, "t").ok());
  get_cluster().run_for(1s);
  EXPECT_EQ(get_descriptor(load_table(5, "t")).attributes_size(), 2);
}

TEST_F(CacheTest, IdleTableExpires) {
  ASSERT_TRUE(load_table(5, "t").ok());
  get_cluster().run_for(Options().max_staleness);
  EXPECT_EQ(get_catalog(5).find_table("shop", "t"), nullptr);
}

TEST_F(CacheTest, GrantsAndRevocationsReachOtherNodes) {
  ASSERT_EQ(load_permissions(5), 0);
  ASSERT_THAT(run_change(3, &Catalog::grant_permissions, "tenant", make_grant(PERMISSION_ALL)), Yields(true));
  EXPECT_EQ(load_permissions(5), PERMISSION_ALL);
  ASSERT_THAT(run_change(4, &Catalog::revoke_permissions, "tenant", make_grant(PERMISSION_DROP)), Yields(true));
  EXPECT_EQ(load_permissions(5), PERMISSION_ALL - PERMISSION_DROP);
  EXPECT_THAT(run_change(4, &Catalog::revoke_permissions, "tenant", make_grant(PERMISSION_DROP)), Yields(true));
  ASSERT_THAT(run_change(4, &Catalog::drop_role, "tenant", Conditional::kNo), Yields(true));
  EXPECT_THAT(load_role(5), HasCode(StatusCode::kNotFound));
}

TEST_F(CacheTest, GrantDoesNotApplyToARecreatedKeyspace) {
  ASSERT_THAT(run_change(3, &Catalog::grant_permissions, "tenant", make_grant(PERMISSION_ALL)), Yields(true));
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  ASSERT_THAT(create_keyspace(3, "shop"), Yields(true));
  EXPECT_EQ(load_permissions(5), 0);
}

TEST_F(CacheTest, IdleRoleStaysCachedUntilItIsDroppedWithoutNotification) {
  get_cluster().get_faults().drops_notifications = true;
  ASSERT_TRUE(load_role(5).ok());
  get_cluster().run_for(5min);
  EXPECT_NE(get_catalog(5).find_role("tenant"), nullptr);
  ASSERT_THAT(run_change(4, &Catalog::drop_role, "tenant", Conditional::kNo), Yields(true));
  get_cluster().run_for(30s);
  EXPECT_EQ(get_catalog(5).find_role("tenant"), nullptr);
}

TEST_F(CacheTest, RoleExpiresWithoutAQuorum) {
  ASSERT_TRUE(load_role(3).ok());
  get_cluster().stop_node(1);
  get_cluster().stop_node(2);
  get_cluster().run_for(Options().max_staleness);
  EXPECT_THAT(load_role(3), HasCode(StatusCode::kUnavailable));
}

TEST_F(CacheTest, WatchersReceiveEventsOfTheirKeyspaceUntilTheWatchEnds) {
  std::vector<std::pair<SchemaEvent::Change, std::string>> events;
  size_t total_count = 0;
  Watch watch = get_catalog(5).watch_keyspace(
      "shop", [&](const SchemaEvent& event) { events.emplace_back(event.change, event.object_name); });
  const Watch global_watch = get_catalog(4).watch_keyspace("", [&](const SchemaEvent& /*event*/) { ++total_count; });
  get_cluster().run_for(5min);
  ASSERT_THAT(create_keyspace(3, "other"), Yields(true));
  ASSERT_THAT(create_table(3, "u"), Yields(true));
  ASSERT_THAT(add_attribute(3, "u", "a"), Yields(true));
  ASSERT_THAT(drop_table(3, "u"), Yields(true));
  watch.reset();
  ASSERT_THAT(drop_table(3, "t"), Yields(true));
  using Change = SchemaEvent::Change;
  EXPECT_THAT(events, testing::ElementsAre(testing::Pair(Change::kCreated, "u"), testing::Pair(Change::kUpdated, "u"),
                                           testing::Pair(Change::kDropped, "u")));
  EXPECT_EQ(total_count, 5);
}

// K1200. The watcher is in region 2.
class IsolatedWatcherTest : public CacheTest {
 protected:
  void start_watch() {
    watch_ = get_catalog(5).watch_keyspace(
        "shop", [this](const SchemaEvent& event) { events_.push_back(event.is_gap ? "gap" : event.object_name); });
    get_cluster().run_for(5s);
  }

  void create_table_during_partition(Duration duration) {
    get_cluster().get_faults().isolated_region = 2;
    ASSERT_THAT(create_table(3, "u"), Yields(true));
    get_cluster().run_for(duration);
  }

  std::vector<std::string> heal_partition() {
    EXPECT_THAT(events_, testing::IsEmpty());
    get_cluster().get_faults().isolated_region.reset();
    get_cluster().run_for(1min);
    return events_;
  }

  std::vector<std::string> events_;
  Watch watch_;
};

TEST_F(IsolatedWatcherTest, GetsRetainedEventsFromOtherRegions) {
  start_watch();
  create_table_during_partition(4min);
  EXPECT_THAT(heal_partition(), testing::ElementsAre("u"));
}

TEST_F(IsolatedWatcherTest, GetsGapForExpiredEvents) {
  start_watch();
  create_table_during_partition(6min);
  EXPECT_THAT(heal_partition(), testing::ElementsAre("gap"));
}

TEST_F(IsolatedWatcherTest, GetsGapForEventsThatRestartsHaveLost) {
  start_watch();
  create_table_during_partition(2min);
  for (const size_t node_index : {0, 1}) {
    get_cluster().stop_node(node_index);
    get_cluster().start_node(node_index);
  }
  EXPECT_THAT(heal_partition(), testing::ElementsAre("gap"));
}

TEST_F(IsolatedWatcherTest, GetsGapForEventsBeforeItsStart) {
  create_table_during_partition(6min);
  start_watch();
  EXPECT_THAT(heal_partition(), testing::ElementsAre("gap"));
}

TEST_F(IsolatedWatcherTest, GetsGapForEvictedEvents) {
  start_watch();
  create_table_during_partition(0s);
  for (int index = 0; index < 2100; ++index) {
    start_change(3, &Catalog::create_table, make_table(std::to_string(index)), Conditional::kNo);
    get_cluster().run_for(50ms);
  }
  get_cluster().run_for(70s);
  EXPECT_THAT(heal_partition(), testing::Contains("gap"));
}

class SmallCacheTest : public CacheTest {
 protected:
  SmallCacheTest() : CacheTest({.max_cache_bytes = 4000}) {}
};

TEST_F(SmallCacheTest, EvictsAndReloads) {
  const std::weak_ptr<const CachedTable> first_table = load_table(5, "t").value();
  for (int index = 0; index < 20; ++index) {
    ASSERT_THAT(create_table(3, std::to_string(index)), Yields(true));
    ASSERT_TRUE(load_table(5, std::to_string(index)).ok());
  }
  EXPECT_TRUE(first_table.expired());
  EXPECT_TRUE(load_table(5, "t").ok());
}

}  // namespace
}  // namespace tidemark::catalog
