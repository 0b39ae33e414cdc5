// K1560: nothing of a dropped table, type or keyspace stays in the shards' system stores.

#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

class FenceCollectorTest : public CatalogTest {
 protected:
  FenceCollectorTest() : CatalogTest({}, format::kFormat6) {
    get_cluster().get_faults().closed_micros = UINT64_MAX;
    get_cluster().set_clock([this] { return (get_cluster().get_time().time_since_epoch() + 1h) / 1us; });
  }

  void create_altered_type(const std::string& name) {
    UserType type;
    type.set_name(name);
    ASSERT_THAT(run_change(3, &Catalog::create_type, "shop", 0, type, Conditional::kNo), Yields(true));
    TypeField field;
    field.set_name("city");
    ASSERT_THAT(run_change(3, &Catalog::add_type_field, "shop", 0, name, field, Conditional::kNo), Yields(true));
  }

  void drop_type(const std::string& name) {
    ASSERT_THAT(run_change(3, &Catalog::drop_type, "shop", 0, name, Conditional::kNo), Yields(true));
  }

  void create_table_with_copies() {
    create_altered_type("address");
    ASSERT_THAT(create_table(3, "lost"), Yields(true));
    ASSERT_THAT(run_change(3, &Catalog::add_attributes, make_reference("lost"),
                           std::vector{make_attribute("home", "address")}, Conditional::kNo),
                Yields(true));
    ASSERT_EQ(count_rows_after(1min), 4);  // Two floors and two copies.
  }

  void erase_descriptors() {
    erase_descriptor(make_descriptor_key(DescriptorKind::kTable, "shop", "lost"));
    erase_descriptor(make_descriptor_key(DescriptorKind::kKeyspace, "shop"));
  }

  void erase_descriptor(const RegisterKey& key) {
    RegisterUpdate update{.key = key};
    update.updater = [](const RegisterRecord& /*current*/, const RegisterRecord& /*parent*/) {
      return std::optional(RegisterChange());
    };
    const auto result = get_cluster().await_result<UpdateResult>(
        [&](auto on_done) { get_cluster().get_registers(3).update_register(std::move(update), on_done); });
    ASSERT_TRUE(result.ok() && result->is_changed) << result.status();
  }

  // Returns the floors and definition copies per shard that remain after `duration`.
  size_t count_rows_after(Duration duration) {
    get_cluster().run_for(duration);
    const size_t row_count = get_cluster().count_rows(kFloorStore);
    EXPECT_EQ(row_count % kShardCount, 0);
    return row_count / kShardCount;
  }
};

TEST_F(FenceCollectorTest, RemovesFloorsAndDefinitionCopiesOfDroppedObjectsOnly) {
  create_altered_type("address");
  create_altered_type("unused");
  for (const char* name : {"kept", "dropped"}) {
    ASSERT_THAT(create_table(3, name), Yields(true));
    ASSERT_THAT(run_change(3, &Catalog::add_attributes, make_reference(name),
                           std::vector{make_attribute("home", "address")}, Conditional::kNo),
                Yields(true));
  }
  EXPECT_EQ(count_rows_after(15min), 7);  // Three floors and four copies.
  ASSERT_THAT(drop_table(3, "dropped"), Yields(true));
  EXPECT_EQ(count_rows_after(4min), 5);
  drop_type("unused");
  EXPECT_EQ(count_rows_after(15min), 4);
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  EXPECT_EQ(count_rows_after(4min), 0);
  EXPECT_EQ(get_cluster().count_rows(kFenceStore), 0);
}

TEST_F(FenceCollectorTest, KeepsTheCopyOfATypeThatIsRecreatedDuringThePass) {
  create_altered_type("address");
  drop_type("address");
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  ASSERT_THAT(drop_table(3, "t"), Yields(true));
  get_cluster().run_for(1min);
  create_altered_type("address");
  EXPECT_EQ(count_rows_after(15min), 2);  // The keyspace's floor and the copy.
}

// K1682. An export needs these copies to read the rows of a table whose descriptor was lost with its shard.
TEST_F(FenceCollectorTest, KeepsTheCopiesOfObjectsThatAreLostWithoutADrop) {
  create_table_with_copies();
  erase_descriptors();
  EXPECT_EQ(count_rows_after(15min), 4);
}

// K1683.
TEST_F(FenceCollectorTest, KeepsTheCopiesOfATableThatIsLostAfterATruncation) {
  create_table_with_copies();
  ASSERT_THAT(run_change(3, &Catalog::truncate_table, make_reference("lost")), Yields(true));
  erase_descriptors();
  // Of the four rows, recovery does not need the table's floor.
  EXPECT_EQ(count_rows_after(15min), 3);
  EXPECT_EQ(get_cluster().count_rows(kFenceStore), 0);
}

TEST_F(FenceCollectorTest, RemovesTheCopiesOfATableThatIsDroppedAfterATruncation) {
  create_table_with_copies();
  ASSERT_THAT(run_change(3, &Catalog::truncate_table, make_reference("lost")), Yields(true));
  ASSERT_THAT(drop_table(3, "lost"), Yields(true));
  EXPECT_EQ(count_rows_after(15min), 2);  // The keyspace's floor and the type's copy.
  EXPECT_EQ(get_cluster().count_rows(kFenceStore), 0);
}

}  // namespace
}  // namespace tidemark::catalog
