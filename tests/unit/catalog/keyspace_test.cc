#include "catalog/descriptor_listing.h"
#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

using absl::StatusCode;

class KeyspaceTest : public CatalogTest {
 protected:
  static TypeField make_field(const std::string& name, const std::string& user_type_name) {
    TypeField field;
    field.set_name(name);
    field.add_user_type_names(user_type_name);
    return field;
  }

  Result create_type(const std::string& name) {
    UserType type;
    type.set_name(name);
    return run_change(3, &Catalog::create_type, "shop", 0, type, Conditional::kNo);
  }

  Result add_field(const std::string& type_name, const TypeField& field) {
    return run_change(4, &Catalog::add_type_field, "shop", 0, type_name, field, Conditional::kNo);
  }

  Result drop_type(const std::string& name) {
    return run_change(5, &Catalog::drop_type, "shop", 0, name, Conditional::kNo);
  }

  std::set<StoreName> list_stores() {
    const auto stores = get_cluster().await_result<std::set<StoreName>>(
        [&](auto on_done) { list_described_stores(get_cluster().get_registers(3), on_done); });
    return stores.value();
  }
};

TEST_F(KeyspaceTest, DropFencesItsTablesAndRecreationStartsEmpty) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  const uint64_t old_id = read_keyspace().keyspace_id();
  ASSERT_THAT(list_stores(), testing::ElementsAre(store));
  ASSERT_THAT(drop_keyspace(5), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
  EXPECT_THAT(create_table(3, "t", Conditional::kYes), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(drop_keyspace(3), HasCode(StatusCode::kNotFound));
  ASSERT_THAT(create_keyspace(4, "shop"), Yields(true));
  EXPECT_THAT(list_stores(), testing::IsEmpty());

  // Permissions that were checked for the old keyspace give no access to the new one.
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  TableDescriptor table = make_table("u");
  table.set_keyspace_id(old_id);
  EXPECT_THAT(run_change(3, &Catalog::create_table, table, Conditional::kNo), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(run_change(3, &Catalog::drop_table, Catalog::TableReference{"shop", old_id, "t"}, Conditional::kNo),
              HasCode(StatusCode::kNotFound));
  EXPECT_THAT(run_change(3, &Catalog::drop_keyspace, "shop", old_id, Conditional::kNo), HasCode(StatusCode::kNotFound));
}

TEST_F(KeyspaceTest, DropLeavesNoTableOfARacingCreate) {
  for (int round = 0; round < 40; ++round) {
    get_cluster().get_faults().max_jitter = 20ms * (round % 8);
    const Result& drop = start_change(round % 6, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
    for (int index = 0; index < 6; ++index) {
      start_change(index, &Catalog::create_table, make_table(std::to_string(index)), Conditional::kYes);
      get_cluster().run_for(60ms);
    }
    ASSERT_THAT(await_change(drop), Yields(true));
    get_cluster().run_for(10s);
    ASSERT_THAT(list_stores(), testing::IsEmpty()) << "round " << round;
    ASSERT_THAT(create_keyspace(3, "shop"), Yields(true));
  }
}

TEST_F(KeyspaceTest, DropOverridesACreateThatIsPreparedButNotAccepted) {
  get_cluster().get_faults().drops_request = [](RegionIndex /*replica*/, const PaxosRequest& request) {
    return request.has_accept() && request.name() == "tt" && request.accept().ballot().round() == 1;
  };
  const Result& create = start_change(3, &Catalog::create_table, make_table("t"), Conditional::kNo);
  get_cluster().run_for(100ms);
  ASSERT_THAT(drop_keyspace(4), Yields(true));
  EXPECT_THAT(await_change(create), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(list_stores(), testing::IsEmpty());
}

TEST_F(KeyspaceTest, ReplicaResumesAnAbandonedDrop) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  start_change(3, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  await_removal_proposal<KeyspaceDescriptor>();
  get_cluster().start_node(3);
  get_cluster().run_for(100ms);
  EXPECT_THAT(list_tables(), testing::IsEmpty());
  EXPECT_THAT(list_stores(), testing::SizeIs(1));
  get_cluster().run_for(10s);
  EXPECT_THAT(list_stores(), testing::IsEmpty());
}

TEST_F(KeyspaceTest, DropOfATableInADroppingKeyspaceFencesIt) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  start_change(3, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  await_removal_proposal<KeyspaceDescriptor>();
  get_cluster().stop_node(3);
  get_cluster().run_for(100ms);
  ASSERT_TRUE(drop_table(4, "t", Conditional::kYes).ok());
  EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
}

TEST_F(KeyspaceTest, ListsMoreThanOnePageOfTablesAndEveryKeyspace) {
  std::vector<std::string> keyspace_names = {"shop"};
  for (int index = 0; index < 1100; ++index) {
    start_change(3, &Catalog::create_table, make_table(std::to_string(index)), Conditional::kNo);
    if (index >= 50) continue;
    ASSERT_THAT(create_keyspace(4, keyspace_names.emplace_back(std::to_string(index))), Yields(true));
  }
  get_cluster().run_for(1s);
  EXPECT_THAT(list_tables(), testing::SizeIs(1100));
  EXPECT_THAT(list_names<KeyspaceDescriptor>(
                  [&](const std::string& cursor, auto on_done) { get_catalog(5).list_keyspaces(cursor, on_done); }),
              testing::UnorderedElementsAreArray(keyspace_names));
  const auto children = get_cluster().await_result<ProposedRevisions>([&](auto on_done) {
    get_cluster().get_registers(3).list_children(make_descriptor_key(DescriptorKind::kKeyspace, "shop"), 1, on_done);
  });
  EXPECT_THAT(children.value(), testing::SizeIs(1100));
}

TEST_F(KeyspaceTest, ListsFromTheNearestReplicaWithoutAQuorum) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  get_cluster().stop_node(1);
  get_cluster().stop_node(2);
  EXPECT_THAT(read_table("t"), HasCode(StatusCode::kUnavailable));
  EXPECT_THAT(list_tables(Fallback::kNearestReplica), testing::ElementsAre("t"));
}

TEST_F(KeyspaceTest, TypeInUseCannotBeDropped) {
  ASSERT_THAT(create_type("inner"), Yields(true));
  ASSERT_THAT(create_type("outer"), Yields(true));
  EXPECT_THAT(create_type("outer"), HasCode(StatusCode::kAlreadyExists));
  ASSERT_THAT(add_field("outer", make_field("f", "inner")), Yields(true));
  EXPECT_THAT(add_field("inner", make_field("cycle", "outer")), HasCode(StatusCode::kInvalidArgument));
  EXPECT_THAT(add_field("inner", make_field("g", "missing")), HasCode(StatusCode::kInvalidArgument));
  const TableDescriptor table = make_table("t", make_attribute("a", "outer"));
  ASSERT_THAT(run_change(3, &Catalog::create_table, table, Conditional::kNo), Yields(true));

  EXPECT_THAT(drop_type("inner"), HasCode(StatusCode::kInvalidArgument));
  EXPECT_THAT(drop_type("outer"), HasCode(StatusCode::kInvalidArgument));
  EXPECT_EQ(read_keyspace().user_types(1).drop_id(), 0);
  ASSERT_THAT(drop_table(3, "t"), Yields(true));
  EXPECT_THAT(drop_type("outer"), Yields(true));
  EXPECT_THAT(drop_type("outer"), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(run_change(3, &Catalog::create_table, table, Conditional::kNo), HasCode(StatusCode::kInvalidArgument));
}

// K1326.
TEST_F(KeyspaceTest, FirstHistoryChangeRecordsTheInitialRetention) {
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  KeyspaceDescriptor keyspace;
  keyspace.set_name("shop");
  keyspace.mutable_options()->set_history_retention_seconds(600);
  ASSERT_THAT(run_change(3, &Catalog::create_keyspace, keyspace, Conditional::kNo), Yields(true));
  const auto raise_retention = [](KeyspaceOptions& options) {
    options.set_history_retention_seconds(1200);
    return absl::OkStatus();
  };
  ASSERT_THAT(run_change(3, &Catalog::alter_keyspace, "shop", 0, raise_retention), Yields(true));
  const KeyspaceOptions options = read_keyspace().options();
  ASSERT_EQ(options.history_changes_size(), 2);
  EXPECT_EQ(options.history_changes(0).change_count(), 0);
  EXPECT_EQ(options.history_changes(0).retention_seconds(), 600);
}

// K1002. The last step of the table's drop stores its types in the history.
TEST_F(KeyspaceTest, TypeDropFinishesAnAbandonedTableDropInAKeyspaceWithHistory) {
  get_cluster().set_clock([this] { return (100s + get_cluster().get_time().time_since_epoch()) / 1us; });
  const auto enable_history = [](KeyspaceOptions& options) {
    options.set_history_retention_seconds(600);
    return absl::OkStatus();
  };
  ASSERT_THAT(run_change(3, &Catalog::alter_keyspace, "shop", 0, enable_history), Yields(true));
  ASSERT_EQ(read_keyspace().options().history_changes_size(), 1);
  ASSERT_THAT(create_type("address"), Yields(true));
  ASSERT_THAT(run_change(3, &Catalog::create_table, make_table("t", make_attribute("a", "address")), Conditional::kNo),
              Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  start_change(3, &Catalog::drop_table, make_reference("t"), Conditional::kNo);
  await_removal_proposal<TableDescriptor>();
  get_cluster().stop_node(3);
  get_cluster().run_for(100ms);
  ASSERT_EQ(get_cluster().count_fenced_shards(store), 0);
  EXPECT_THAT(drop_type("address"), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
}

TEST_F(KeyspaceTest, OnlyOneOfARacingTypeDropAndTypeUseSucceeds) {
  std::set<bool> outcomes;
  for (int round = 0; round < 30; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_THAT(create_type(name), Yields(true));
    const Result& drop = start_change(5, &Catalog::drop_type, "shop", 0, name, Conditional::kNo);
    get_cluster().run_for(10ms * round);
    const bool is_created =
        run_change(3, &Catalog::create_table, make_table(name, make_attribute("a", name)), Conditional::kNo).ok();
    EXPECT_NE(await_change(drop).ok(), is_created) << "round " << round;
    outcomes.insert(is_created);
  }
  EXPECT_THAT(outcomes, testing::SizeIs(2));
}

TEST_F(KeyspaceTest, OnlyOneOfAFieldAndAConflictingTableTakesEffect) {
  std::set<bool> outcomes;
  for (int round = 0; round < 60; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_THAT(create_type(name), Yields(true));
    TypeField field;
    field.set_name("dwell");
    field.set_cql_type("duration");
    start_change(5, &Catalog::add_type_field, "shop", 0, name, field, Conditional::kNo);
    get_cluster().run_for(10ms * round);
    if (round % 2 == 1) get_cluster().start_node(5);  // A replica has to finish the addition.
    Attribute key = make_attribute("key", name);
    key.set_kind(ATTRIBUTE_KIND_PARTITION_KEY);
    const bool is_created = run_change(3, &Catalog::create_table, make_table(name, key), Conditional::kNo).ok();
    get_cluster().run_for(20s);
    const KeyspaceDescriptor keyspace = read_keyspace();
    const bool is_added = absl::c_any_of(keyspace.user_types(round).fields(),
                                         [](const TypeField& other) { return other.name() == "dwell"; });
    EXPECT_FALSE(keyspace.has_pending_field()) << "round " << round;
    EXPECT_TRUE(is_added != is_created) << "round " << round;
    outcomes.insert(is_created);
  }
  EXPECT_THAT(outcomes, testing::SizeIs(2));
}

}  // namespace
}  // namespace tidemark::catalog
