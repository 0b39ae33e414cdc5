// A release must preserve the descriptor fields of later releases, at every depth, and must not pass them on to a new
// object of the same name.

#include <google/protobuf/unknown_field_set.h>

#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

using UnknownFieldsTest = CatalogTest;

void add_unknown_field(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(1000, 7);
}

bool has_unknown_field(const google::protobuf::Message& message) {
  return message.GetReflection()->GetUnknownFields(message).field_count() == 1;
}

TableDescriptor add_unknown_table_fields(TableDescriptor table) {
  add_unknown_field(table);
  add_unknown_field(*table.mutable_options());
  add_unknown_field(*table.mutable_attributes(0));
  return table;
}

TEST_F(UnknownFieldsTest, SurviveEveryTableUpdate) {
  ASSERT_THAT(run_change(3, &Catalog::create_table, add_unknown_table_fields(make_table("t")), Conditional::kNo),
              Yields(true));
  ASSERT_THAT(add_attribute(4, "t", "a"), Yields(true));
  ASSERT_THAT(run_change(4, &Catalog::alter_table, make_reference("t"),
                         [](TableOptions& options) {
                           options.set_comment("changed");
                           return absl::OkStatus();
                         }),
              Yields(true));
  ASSERT_THAT(run_change(5, &Catalog::truncate_table, make_reference("t")), Yields(true));
  const TableDescriptor table = read_table("t").value();
  EXPECT_TRUE(has_unknown_field(table));
  EXPECT_TRUE(has_unknown_field(table.options()));
  EXPECT_TRUE(has_unknown_field(table.attributes(0)));
}

TEST_F(UnknownFieldsTest, DoNotReachARecreatedTable) {
  ASSERT_THAT(run_change(3, &Catalog::create_table, add_unknown_table_fields(make_table("t")), Conditional::kNo),
              Yields(true));
  ASSERT_THAT(drop_table(4, "t"), Yields(true));
  ASSERT_THAT(create_table(5, "t"), Yields(true));
  const TableDescriptor table = read_table("t").value();
  EXPECT_FALSE(has_unknown_field(table));
  EXPECT_FALSE(has_unknown_field(table.options()));
}

TEST_F(UnknownFieldsTest, SurviveKeyspaceUpdatesButNotRecreation) {
  KeyspaceDescriptor keyspace = read_keyspace();
  add_unknown_field(keyspace);
  add_unknown_field(*keyspace.mutable_options());
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  ASSERT_THAT(run_change(3, &Catalog::create_keyspace, keyspace, Conditional::kNo), Yields(true));
  ASSERT_THAT(run_change(4, &Catalog::alter_keyspace, "shop", 0,
                         [](KeyspaceOptions& options) {
                           options.set_durable_writes(false);
                           return absl::OkStatus();
                         }),
              Yields(true));
  EXPECT_TRUE(has_unknown_field(read_keyspace()));
  EXPECT_TRUE(has_unknown_field(read_keyspace().options()));

  ASSERT_THAT(drop_keyspace(3), Yields(true));
  ASSERT_THAT(create_keyspace(5, "shop"), Yields(true));
  EXPECT_FALSE(has_unknown_field(read_keyspace()));
}

TEST_F(UnknownFieldsTest, SurviveRoleUpdates) {
  RoleDescriptor role;
  role.set_name("clerk");
  add_unknown_field(role);
  add_unknown_field(*role.mutable_quotas());
  ASSERT_THAT(run_change(3, &Catalog::create_role, role, Conditional::kNo), Yields(true));
  Grant grant;
  grant.set_permissions(PERMISSION_SELECT);
  ASSERT_THAT(run_change(4, &Catalog::grant_permissions, "clerk", grant), Yields(true));
  const auto loaded = get_cluster().await_result<RolePointer>(
      [&](auto on_done) { get_catalog(5).load_role("clerk", Freshness::kStrong, on_done); });
  EXPECT_TRUE(has_unknown_field(loaded.value()->descriptor));
  EXPECT_TRUE(has_unknown_field(loaded.value()->descriptor.quotas()));
}

}  // namespace
}  // namespace tidemark::catalog
