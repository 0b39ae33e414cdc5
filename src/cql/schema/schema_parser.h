#pragma once

#include <initializer_list>
#include <string_view>

#include "cql/schema/schema_statement.h"

namespace tidemark::cql {

// The recursive-descent parser behind parse_schema_statement. Errors are recorded in the cursor.
class SchemaParser {
 public:
  SchemaParser(TokenCursor& cursor, std::string_view default_keyspace)
      : cursor_(cursor), default_keyspace_(default_keyspace) {}

  SchemaStatement parse_statement();

 private:
  // Consumes all of `keywords` or none.
  bool accept_keywords(std::initializer_list<std::string_view> keywords);
  void refuse_feature(std::string_view feature, std::string_view advice = {});
  void refuse_unsupported_object();
  Conditional parse_if_exists();
  Conditional parse_if_not_exists();
  std::string require_default_keyspace();
  QualifiedName parse_object_name();
  Term parse_constant_term();
  void parse_property(Properties& properties);
  Properties parse_properties();
  SchemaStatement parse_create();
  SchemaStatement parse_alter();
  SchemaStatement parse_drop();
  Describe parse_describe();

  // In table_parser.cc.
  ColumnDefinition parse_field_definition();
  ColumnDefinition parse_column_definition();
  void check_first_primary_key(const CreateTable& statement);
  void parse_primary_key(CreateTable& statement);
  void parse_table_element(CreateTable& statement);
  void parse_table_property(CreateTable& statement);
  CreateTable parse_create_table();
  SchemaStatement parse_alter_table();
  CreateType parse_create_type();
  AddTypeField parse_alter_type();

  // In index_parser.cc.
  void parse_index_target(CreateIndex& statement);
  void parse_index_class(CreateIndex& statement);
  CreateIndex parse_create_index();

  // In role_parser.cc.
  std::string parse_role_name();
  std::string parse_user_name();  // Keeps the case of an unquoted name.
  bool parse_boolean();
  void parse_role_option(DefineRole& statement);
  void parse_user_options(DefineRole& statement);
  DefineRole parse_role_definition(bool is_creation);
  uint32_t parse_permissions();
  std::string parse_resource();
  ChangePermissions parse_permission_change(bool is_grant);
  SchemaStatement parse_list();

  TokenCursor& cursor_;
  std::string_view default_keyspace_;
};

}  // namespace tidemark::cql
