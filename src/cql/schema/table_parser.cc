#include "cql/error.h"
#include "cql/schema/schema_parser.h"

namespace tidemark::cql {
namespace {

constexpr std::string_view kSchemasOnlyGrow = "Schemas only grow: columns and fields can be added, but not changed.";

}  // namespace

ColumnDefinition SchemaParser::parse_field_definition() {
  return {cursor_.parse_identifier(), parse_type_syntax(cursor_)};
}

ColumnDefinition SchemaParser::parse_column_definition() {
  ColumnDefinition column = parse_field_definition();
  column.is_static = cursor_.accept_keyword("static");
  if (cursor_.is_keyword("masked")) refuse_feature("Dynamic data masking");
  return column;
}

void SchemaParser::check_first_primary_key(const CreateTable& statement) {
  if (!statement.partition_key.empty()) {
    cursor_.set_error(make_invalid_error("Multiple PRIMARY KEY specified for table '{}.{}' (exactly one required)",
                                         statement.table.keyspace, statement.table.name));
  }
}

void SchemaParser::parse_primary_key(CreateTable& statement) {
  check_first_primary_key(statement);
  cursor_.expect_symbol("(");
  const bool is_composite = cursor_.accept_symbol("(");
  do {
    statement.partition_key.push_back(cursor_.parse_identifier());
  } while (is_composite && cursor_.accept_symbol(","));
  if (is_composite) cursor_.expect_symbol(")");
  while (cursor_.accept_symbol(",")) statement.clustering_key.push_back(cursor_.parse_identifier());
  cursor_.expect_symbol(")");
}

void SchemaParser::parse_table_element(CreateTable& statement) {
  if (accept_keywords({"primary", "key"})) {
    parse_primary_key(statement);
    return;
  }
  statement.columns.push_back(parse_column_definition());
  if (accept_keywords({"primary", "key"})) {
    check_first_primary_key(statement);
    statement.partition_key.push_back(statement.columns.back().name);
  }
}

void SchemaParser::parse_table_property(CreateTable& statement) {
  if (accept_keywords({"compact", "storage"})) {
    refuse_feature("COMPACT STORAGE");
  } else if (accept_keywords({"clustering", "order", "by"})) {
    cursor_.expect_symbol("(");
    do {
      const ClusteringOrder order{cursor_.parse_identifier(), cursor_.accept_keyword("desc")};
      if (!order.is_descending) cursor_.accept_keyword("asc");
      statement.clustering_order.push_back(order);
    } while (cursor_.accept_symbol(","));
    cursor_.expect_symbol(")");
  } else {
    parse_property(statement.properties);
  }
}

CreateTable SchemaParser::parse_create_table() {
  CreateTable statement{.conditional = parse_if_not_exists()};
  statement.table = parse_object_name();
  cursor_.expect_symbol("(");
  do {
    if (!cursor_.is_symbol(",")) parse_table_element(statement);
  } while (cursor_.accept_symbol(",") && !cursor_.is_symbol(")"));
  cursor_.expect_symbol(")");
  if (cursor_.accept_keyword("with")) {
    do {
      parse_table_property(statement);
    } while (cursor_.accept_keyword("and"));
  }
  return statement;
}

SchemaStatement SchemaParser::parse_alter_table() {
  const Conditional conditional = parse_if_exists();
  const QualifiedName table = parse_object_name();
  if (cursor_.is_keyword("drop")) refuse_feature("ALTER TABLE DROP", kSchemasOnlyGrow);
  if (cursor_.is_keyword("rename")) refuse_feature("ALTER TABLE RENAME", kSchemasOnlyGrow);
  if (cursor_.is_keyword("alter")) refuse_feature("Altering the type or mask of a column", kSchemasOnlyGrow);
  if (!cursor_.accept_keyword("add")) return AlterTableOptions{table, conditional, parse_properties()};

  AddColumns statement{table, conditional, parse_if_not_exists()};
  const bool is_list = cursor_.accept_symbol("(");
  do {
    statement.columns.push_back(parse_column_definition());
  } while (cursor_.accept_symbol(","));
  if (is_list) cursor_.expect_symbol(")");
  return statement;
}

CreateType SchemaParser::parse_create_type() {
  CreateType statement{.conditional = parse_if_not_exists()};
  statement.type = parse_object_name();
  cursor_.expect_symbol("(");
  do {
    statement.fields.push_back(parse_field_definition());
  } while (cursor_.accept_symbol(",") && !cursor_.is_symbol(")"));
  cursor_.expect_symbol(")");
  return statement;
}

AddTypeField SchemaParser::parse_alter_type() {
  const Conditional conditional = parse_if_exists();
  const QualifiedName type = parse_object_name();
  if (cursor_.is_keyword("rename")) refuse_feature("ALTER TYPE RENAME", kSchemasOnlyGrow);
  if (cursor_.is_keyword("alter")) refuse_feature("Altering the type of a field", kSchemasOnlyGrow);
  cursor_.expect_keyword("add");
  return {type, conditional, parse_if_not_exists(), parse_field_definition()};
}

}  // namespace tidemark::cql
