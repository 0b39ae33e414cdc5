#include "catalog/definition_copies.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidemark::catalog {
namespace {

using testing::ElementsAre;

class DefinitionCopiesTest : public testing::Test {
 protected:
  DefinitionCopiesTest() {
    UserType& type = *surviving_.add_user_types();
    type.set_name("address");
    // Above 256 bytes, a copy has only the added field.
    add_field(surviving_, std::string(300, 'f'), "int");
    lost_ = surviving_;
  }

  static DefinitionCopy add_field(KeyspaceDescriptor& keyspace, const std::string& name, const std::string& cql_type) {
    TypeField& field = *keyspace.mutable_user_types(0)->add_fields();
    field.set_name(name);
    field.set_cql_type(cql_type);
    DefinitionCopy copy;
    EXPECT_TRUE(copy.ParseFromString(make_type_copy(keyspace, "address")));
    return copy;
  }

  [[nodiscard]] std::vector<std::string> list_added_fields() const {
    std::vector<std::string> fields;
    for (const TypeField& field : surviving_.user_types(0).fields())
      fields.push_back(field.name() + " " + field.cql_type());
    return {fields.begin() + 1, fields.end()};
  }

  KeyspaceDescriptor surviving_;
  KeyspaceDescriptor lost_;
};

TEST_F(DefinitionCopiesTest, RestoredFieldNeedsNoReservation) {
  const DefinitionCopy copy = add_field(lost_, "street", "text");
  EXPECT_TRUE(restore_types(copy, surviving_));
  EXPECT_FALSE(reserve_fields(copy, FieldConflict::kReplace, surviving_));
  EXPECT_THAT(list_added_fields(), ElementsAre("street text"));
}

TEST_F(DefinitionCopiesTest, FieldAfterMissingCopyReservesBothIndexes) {
  add_field(lost_, "street", "text");
  const DefinitionCopy copy = add_field(lost_, "city", "text");
  EXPECT_FALSE(restore_types(copy, surviving_));
  EXPECT_TRUE(reserve_fields(copy, FieldConflict::kKeep, surviving_));
  EXPECT_THAT(list_added_fields(), ElementsAre("lost_field_1 blob", "lost_field_2 blob"));
}

TEST_F(DefinitionCopiesTest, ConflictingFieldIsReplacedOnlyOnRequest) {
  const DefinitionCopy copy = add_field(lost_, "street", "text");
  add_field(surviving_, "country", "text");
  EXPECT_FALSE(restore_types(copy, surviving_));
  EXPECT_FALSE(reserve_fields(copy, FieldConflict::kKeep, surviving_));
  EXPECT_THAT(list_added_fields(), ElementsAre("country text"));
  EXPECT_TRUE(reserve_fields(copy, FieldConflict::kReplace, surviving_));
  EXPECT_THAT(list_added_fields(), ElementsAre("lost_field_1 blob"));
}

}  // namespace
}  // namespace tidemark::catalog
