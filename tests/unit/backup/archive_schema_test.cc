#include "backup/archive_schema.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

namespace tidemark::backup {
namespace {

// F34. Table `old` is dropped at time 20. Its index name and its type name are then used again for table `kept`.
TEST(ArchiveSchemaTest, OmitsTheDefinitionsThatReuseANameAfterTheTime) {
  Series series;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
    generations {
      table { name: "kept" table_id: 1 generation: 1 state: OBJECT_STATE_LIVE change_micros: 30
              attributes { name: "id" kind: ATTRIBUTE_KIND_PARTITION_KEY }
              attributes { name: "contact" user_type_names: "contact" }
              attributes { name: "site" user_type_names: "address" }
              attributes { name: "note" }
              indexes { name: "by_contact" attribute_name: "contact" }
              indexes { name: "by_id" attribute_name: "id" }
              indexes { name: "by_note" attribute_name: "note" } }
      user_types { name: "contact" fields { name: "phone" } fields { name: "home" user_type_names: "address" } }
      user_types { name: "address" fields { name: "zip" cql_type: "text" } }
    }
    generations {
      table { name: "old" table_id: 2 generation: 1 state: OBJECT_STATE_DROPPING change_micros: 20
              next_generation_start { clock_micros: 20 }
              attributes { name: "id" kind: ATTRIBUTE_KIND_PARTITION_KEY }
              attributes { name: "site" user_type_names: "address" }
              indexes { name: "by_id" attribute_name: "id" } }
      user_types { name: "address" fields { name: "zip" cql_type: "int" } }
    })",
                                                            &series));
  const auto list_definitions = [&](ClockMicros time_micros) {
    std::vector<std::string> names;
    const Schema schema = get_schema_at(series, time_micros, {}).value();
    for (const catalog::TableDescriptor& table : schema.tables()) {
      for (const catalog::Attribute& attribute : table.attributes())
        names.push_back(table.name() + "." + attribute.name());
      for (const catalog::IndexDescriptor& index : table.indexes()) names.push_back(table.name() + "." + index.name());
    }
    for (const catalog::UserType& type : schema.keyspaces(0).user_types()) {
      for (const catalog::TypeField& field : type.fields()) names.push_back(field.name() + ":" + field.cql_type());
    }
    return names;
  };
  EXPECT_THAT(list_definitions(10),
              testing::UnorderedElementsAre("old.id", "old.site", "old.by_id", "kept.id", "kept.contact",
                                            "kept.by_contact", "phone:", "zip:int"));
  EXPECT_THAT(list_definitions(40), testing::IsSupersetOf({"kept.note", "kept.by_id", "home:", "zip:text"}));
}

}  // namespace
}  // namespace tidemark::backup
