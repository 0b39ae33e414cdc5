#include "cli/recover/export_schema.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "backup/store.h"
#include "catalog/definition_copies.h"
#include "catalog/recovery_ids.h"

namespace tidemark::cli {
namespace {

using catalog::KeyspaceDescriptor;
using catalog::TableDescriptor;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kKeyspaceId = 0x1000;
constexpr uint64_t kTableId = 0x2000;
const uint64_t kRecoveredRevision = catalog::compute_recovered_revision(256, 0);

// The keyspace app. With `field_names`, it has the type address with those fields.
KeyspaceDescriptor make_keyspace(uint64_t keyspace_id, const std::vector<std::string>& field_names = {}) {
  KeyspaceDescriptor keyspace;
  keyspace.set_name("app");
  keyspace.set_keyspace_id(keyspace_id);
  keyspace.set_state(catalog::OBJECT_STATE_LIVE);
  if (!field_names.empty()) keyspace.add_user_types()->set_name("address");
  for (const std::string& name : field_names) {
    catalog::TypeField& field = *keyspace.mutable_user_types(0)->add_fields();
    field.set_name(name);
    field.set_cql_type("int");
  }
  return keyspace;
}

// The table items. Its second column has the keyspace's type, if there is one.
TableDescriptor make_table(const KeyspaceDescriptor& keyspace, uint64_t table_id, uint64_t keyspace_revision = 1) {
  TableDescriptor table;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"(keyspace_name: "app" name: "items" generation: 1 store_format: 4 state: OBJECT_STATE_LIVE
         attributes { attribute_id: 1 name: "id" cql_type: "int" kind: ATTRIBUTE_KIND_PARTITION_KEY }
         attributes { attribute_id: 2 name: "value" cql_type: "int" })",
      &table));
  table.set_keyspace_id(keyspace.keyspace_id());
  table.set_table_id(table_id);
  table.set_keyspace_revision(keyspace_revision);
  if (!keyspace.user_types().empty()) {
    table.mutable_attributes(1)->set_cql_type("frozen<address>");
    table.mutable_attributes(1)->add_user_type_names("address");
  }
  return table;
}

backup::Schema make_schema(const KeyspaceDescriptor& keyspace, const TableDescriptor& table) {
  backup::Schema schema;
  *schema.add_keyspaces() = keyspace;
  *schema.add_tables() = table;
  return schema;
}

// A copy that has been rebuilt since a recovery, which continued the descriptors from `continued_revision`.
ExportedCatalog make_rebuilt_copy(const KeyspaceDescriptor& keyspace, const TableDescriptor& table,
                                  uint64_t continued_revision = 1) {
  ExportedCatalog copy;
  const auto add_register = [&](const catalog::RegisterKey& key, const std::string& value) {
    server::CopyCatalog::Register& row = *copy.catalog.add_registers();
    row.set_partition(key.partition);
    row.set_name(key.name);
    row.mutable_record()->set_value(value);
    row.mutable_record()->set_revision(kRecoveredRevision);
    row.mutable_record()->add_continued_revisions(continued_revision);
  };
  add_register(make_descriptor_key(catalog::DescriptorKind::kKeyspace, "app"), keyspace.SerializeAsString());
  add_register(make_descriptor_key(catalog::DescriptorKind::kTable, "app", "items"), table.SerializeAsString());
  return copy;
}

// A frozen copy with values of the table kTableId.
ExportedCatalog make_frozen_copy(std::set<uint32_t> attribute_ids = {2}) {
  const StoreName store_name = catalog::get_store_name(make_table(make_keyspace(kKeyspaceId), kTableId));
  ExportedCatalog copy{.is_replaced = true, .attribute_ids = {{store_name, std::move(attribute_ids)}}};
  *copy.catalog.add_stores() = backup::make_store(store_name);
  return copy;
}

// The same, after an ALTER TYPE of `revision` has given the type `field_names`.
ExportedCatalog make_altered_copy(const std::vector<std::string>& field_names, uint64_t revision) {
  catalog::DefinitionCopy definition;
  EXPECT_TRUE(definition.ParseFromString(make_type_copy(make_keyspace(kKeyspaceId, field_names), "address")));
  definition.set_revision(revision);
  ExportedCatalog copy = make_frozen_copy();
  server::CopyCatalog::Definition& row = *copy.catalog.add_definitions();
  row.set_object_id(kKeyspaceId);
  row.set_revision(revision);
  row.set_subject("address");
  row.set_serialized_copy(definition.SerializeAsString());
  return copy;
}

std::map<uint64_t, std::string> list_table_names(const ExportSchema& schema) {
  std::map<uint64_t, std::string> names;
  for (const TableDescriptor& table : schema.get_schema().tables()) {
    const auto& keyspaces = schema.get_schema().keyspaces();
    const auto keyspace = std::ranges::find(keyspaces, table.keyspace_id(), &KeyspaceDescriptor::keyspace_id);
    names[table.table_id()] = keyspace->name() + "." + table.name();
  }
  return names;
}

std::vector<std::string> list_field_names(const ExportSchema& schema) {
  std::vector<std::string> names;
  for (const catalog::UserType& type : schema.get_schema().keyspaces(0).user_types()) {
    for (const catalog::TypeField& field : type.fields()) names.push_back(field.name());
  }
  return names;
}

ExportSchema select_with_backup(const std::vector<ExportedCatalog>& copies, const KeyspaceDescriptor& keyspace,
                                uint64_t keyspace_revision = 1) {
  ExportSchema schema(copies);
  schema.add_source(make_schema(keyspace, make_table(keyspace, kTableId, keyspace_revision)));
  schema.select_tables();
  return schema;
}

TEST(ExportSchemaTest, FrozenRowsKeepReusedKeyspaceName) {
  const KeyspaceDescriptor recreated = make_keyspace(0x999);
  const std::vector copies{make_rebuilt_copy(recreated, make_table(recreated, 0x1999)), make_frozen_copy()};
  const ExportSchema schema = select_with_backup(copies, make_keyspace(kKeyspaceId));
  EXPECT_THAT(list_table_names(schema),
              ElementsAre(Pair(0x1999, "app_0000000000000999.items"), Pair(kTableId, "app.items")));
  EXPECT_EQ(schema.select_stores(copies[1]).size(), 1);
  EXPECT_THAT(schema.list_losses(copies[1]), IsEmpty());
  EXPECT_THAT(schema.get_renaming_notes(), ElementsAre(HasSubstr("app_0000000000000999")));
}

TEST(ExportSchemaTest, FrozenRowsKeepReusedTableName) {
  const KeyspaceDescriptor keyspace = make_keyspace(kKeyspaceId);
  const std::vector copies{make_rebuilt_copy(keyspace, make_table(keyspace, 0x1999)), make_frozen_copy()};
  EXPECT_THAT(list_table_names(select_with_backup(copies, keyspace)),
              ElementsAre(Pair(0x1999, "app.items_0000000000001999"), Pair(kTableId, "app.items")));
}

TEST(ExportSchemaTest, FrozenRowsKeepReusedTypeName) {
  const KeyspaceDescriptor later = make_keyspace(kKeyspaceId, {"city"});
  const std::vector copies{make_rebuilt_copy(later, make_table(later, 0x1999)), make_frozen_copy()};
  const ExportSchema schema = select_with_backup(copies, make_keyspace(kKeyspaceId, {"number"}));
  EXPECT_THAT(list_table_names(schema), ElementsAre(Pair(kTableId, "app.items")));
  EXPECT_THAT(list_field_names(schema), ElementsAre("number"));
}

TEST(ExportSchemaTest, IgnoresCopyOfDroppedType) {
  const std::vector copies{make_altered_copy({"number", "floor"}, 4)};
  for (const std::vector<std::string>& names : {std::vector<std::string>{"city", "zip"}, {"number"}}) {
    const ExportSchema schema = select_with_backup(copies, make_keyspace(kKeyspaceId, names), 7);
    EXPECT_EQ(list_field_names(schema), names);
    EXPECT_THAT(schema.list_losses(copies[0]), IsEmpty());
  }
}

TEST(ExportSchemaTest, RebuiltDescriptorIgnoresCopyOfDroppedType) {
  const KeyspaceDescriptor keyspace = make_keyspace(kKeyspaceId, {"city", "zip"});
  const std::vector copies{make_rebuilt_copy(keyspace, make_table(keyspace, kTableId, kRecoveredRevision), 7),
                           make_altered_copy({"number", "floor"}, 4)};
  ExportSchema schema(copies);
  schema.select_tables();
  EXPECT_THAT(list_field_names(schema), ElementsAre("city", "zip"));
}

TEST(ExportSchemaTest, AddsFieldThatFollowsBackup) {
  const std::vector copies{make_altered_copy({"number", "floor"}, 4)};
  EXPECT_THAT(list_field_names(select_with_backup(copies, make_keyspace(kKeyspaceId, {"number"}), 2)),
              ElementsAre("number", "floor"));
}

TEST(ExportSchemaTest, ClusterHistoryTellsDroppedTypeFromLostField) {
  const KeyspaceDescriptor keyspace = make_keyspace(kKeyspaceId, {"number", "zip"});
  const TableDescriptor table = make_table(keyspace, kTableId, kRecoveredRevision);
  const std::vector copies{make_altered_copy({"number", "floor"}, 4)};
  ExportSchema schema = select_with_backup(copies, keyspace, kRecoveredRevision);
  EXPECT_TRUE(schema.needs_cluster());

  ExportSchema forked_schema = select_with_backup(copies, keyspace, kRecoveredRevision);
  forked_schema.add_cluster_history(make_rebuilt_copy(keyspace, table, 3).catalog);
  forked_schema.select_tables();
  EXPECT_THAT(list_field_names(forked_schema), ElementsAre("number", "lost_field_1"));
  EXPECT_THAT(forked_schema.list_losses(copies[0]), ElementsAre(Pair(kTableId, HasSubstr("blob"))));

  schema.add_cluster_history(make_rebuilt_copy(keyspace, table, 7).catalog);
  schema.select_tables();
  EXPECT_THAT(list_field_names(schema), ElementsAre("number", "zip"));
  EXPECT_THAT(schema.list_losses(copies[0]), IsEmpty());
}

TEST(ExportSchemaTest, OmitsTableWhoseClusteringKeyWouldHaveBlobField) {
  const KeyspaceDescriptor keyspace = make_keyspace(kKeyspaceId, {"number", "zip"});
  TableDescriptor table = make_table(keyspace, kTableId, kRecoveredRevision);
  table.mutable_attributes(1)->set_kind(catalog::ATTRIBUTE_KIND_CLUSTERING);
  const std::vector copies{make_altered_copy({"number", "floor"}, 4)};
  ExportSchema schema(copies);
  schema.add_source(make_schema(keyspace, table));
  schema.select_tables();
  EXPECT_THAT(schema.select_stores(copies[0]), IsEmpty());
  EXPECT_THAT(schema.list_losses(copies[0]), ElementsAre(Pair(kTableId, HasSubstr("no schema"))));
}

TEST(ExportSchemaTest, PrefersSourceWithAllStoredColumns) {
  const KeyspaceDescriptor keyspace = make_keyspace(kKeyspaceId);
  const std::vector copies{make_frozen_copy({2, 3})};
  ExportSchema schema = select_with_backup(copies, keyspace);
  EXPECT_THAT(schema.list_losses(copies[0]), ElementsAre(Pair(kTableId, HasSubstr("a column"))));

  TableDescriptor table = make_table(keyspace, kTableId);
  catalog::Attribute& added = *table.add_attributes();
  added.set_attribute_id(3);
  added.set_name("added");
  added.set_cql_type("int");
  schema.add_source(make_schema(keyspace, table));
  schema.select_tables();
  EXPECT_EQ(schema.get_schema().tables(0).attributes_size(), 3);
  EXPECT_THAT(schema.list_losses(copies[0]), IsEmpty());
}

}  // namespace
}  // namespace tidemark::cli
