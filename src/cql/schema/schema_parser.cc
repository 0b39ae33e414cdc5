#include "cql/schema/schema_parser.h"

#include "base/status_macros.h"
#include "cql/error.h"

namespace tidemark::cql {

absl::StatusOr<SchemaStatement> parse_schema_statement(TokenCursor& cursor, std::string_view default_keyspace) {
  SchemaStatement statement = SchemaParser(cursor, default_keyspace).parse_statement();
  TIDEMARK_RETURN_IF_ERROR(cursor.finish_statement());
  return statement;
}

SchemaStatement SchemaParser::parse_statement() {
  if (cursor_.accept_keyword("use")) return UseKeyspace{cursor_.parse_identifier()};
  if (cursor_.accept_keyword("create")) return parse_create();
  if (cursor_.accept_keyword("alter")) return parse_alter();
  if (cursor_.accept_keyword("drop")) return parse_drop();
  if (cursor_.accept_keyword("truncate")) {
    if (!cursor_.accept_keyword("table")) cursor_.accept_keyword("columnfamily");
    return TruncateTable{parse_object_name()};
  }
  if (cursor_.accept_keyword("grant")) return parse_permission_change(/*is_grant=*/true);
  if (cursor_.accept_keyword("revoke")) return parse_permission_change(/*is_grant=*/false);
  if (cursor_.accept_keyword("list")) return parse_list();
  if (cursor_.accept_keyword("describe") || cursor_.accept_keyword("desc")) return parse_describe();
  cursor_.fail_expecting("a statement");
  return {};
}

bool SchemaParser::accept_keywords(std::initializer_list<std::string_view> keywords) {
  size_t offset = 0;
  for (const std::string_view keyword : keywords) {
    if (!cursor_.is_keyword(keyword, offset++)) return false;
  }
  for (; offset > 0; --offset) cursor_.take_token();
  return true;
}

void SchemaParser::refuse_feature(std::string_view feature, std::string_view advice) {
  cursor_.set_error(make_unsupported_error(feature, advice));
}

void SchemaParser::refuse_unsupported_object() {
  accept_keywords({"or", "replace"});
  if (cursor_.is_keyword("materialized")) refuse_feature("A materialized view");
  if (cursor_.is_keyword("function")) refuse_feature("A user-defined function");
  if (cursor_.is_keyword("aggregate")) refuse_feature("A user-defined aggregate");
  if (cursor_.is_keyword("trigger")) refuse_feature("A trigger");
  cursor_.fail_expecting("KEYSPACE, TABLE, INDEX, TYPE or ROLE");
}

Conditional SchemaParser::parse_if_exists() {
  if (!cursor_.accept_keyword("if")) return Conditional::kNo;
  cursor_.expect_keyword("exists");
  return Conditional::kYes;
}

Conditional SchemaParser::parse_if_not_exists() {
  if (!cursor_.accept_keyword("if")) return Conditional::kNo;
  cursor_.expect_keyword("not");
  cursor_.expect_keyword("exists");
  return Conditional::kYes;
}

std::string SchemaParser::require_default_keyspace() {
  if (default_keyspace_.empty()) {
    cursor_.set_error(
        make_invalid_error("No keyspace has been specified. USE a keyspace, or explicitly specify keyspace.tablename"));
  }
  return std::string(default_keyspace_);
}

QualifiedName SchemaParser::parse_object_name() {
  QualifiedName name = cursor_.parse_qualified_name();
  if (name.keyspace.empty()) name.keyspace = require_default_keyspace();
  return name;
}

Term SchemaParser::parse_constant_term() {
  size_t marker_count = 0;
  Term term = parse_term(cursor_, marker_count);
  if (marker_count > 0) cursor_.set_error(make_invalid_error("Bind markers are allowed only in DML statements"));
  return term;
}

void SchemaParser::parse_property(Properties& properties) {
  const std::string name = cursor_.parse_identifier();
  cursor_.expect_symbol("=");
  if (!properties.emplace(name, parse_constant_term()).second) {
    cursor_.set_error(make_error(ErrorCode::kSyntaxError, fmt::format("Multiple definitions for property '{}'", name)));
  }
}

Properties SchemaParser::parse_properties() {
  Properties properties;
  cursor_.expect_keyword("with");
  do {
    parse_property(properties);
  } while (cursor_.accept_keyword("and"));
  return properties;
}

SchemaStatement SchemaParser::parse_create() {
  if (cursor_.accept_keyword("keyspace") || cursor_.accept_keyword("schema")) {
    CreateKeyspace statement{.conditional = parse_if_not_exists()};
    statement.keyspace = cursor_.parse_identifier();
    if (cursor_.is_keyword("with")) statement.properties = parse_properties();
    return statement;
  }
  if (cursor_.accept_keyword("table") || cursor_.accept_keyword("columnfamily")) return parse_create_table();
  if (cursor_.is_keyword("index") || cursor_.is_keyword("custom")) return parse_create_index();
  if (cursor_.accept_keyword("type")) return parse_create_type();
  if (cursor_.is_keyword("role") || cursor_.is_keyword("user")) return parse_role_definition(/*is_creation=*/true);
  refuse_unsupported_object();
  return {};
}

SchemaStatement SchemaParser::parse_alter() {
  if (cursor_.accept_keyword("keyspace") || cursor_.accept_keyword("schema")) {
    const Conditional conditional = parse_if_exists();
    return AlterKeyspace{cursor_.parse_identifier(), conditional, parse_properties()};
  }
  if (cursor_.accept_keyword("table") || cursor_.accept_keyword("columnfamily")) return parse_alter_table();
  if (cursor_.accept_keyword("type")) return parse_alter_type();
  if (cursor_.is_keyword("role") || cursor_.is_keyword("user")) return parse_role_definition(/*is_creation=*/false);
  refuse_unsupported_object();
  return {};
}

SchemaStatement SchemaParser::parse_drop() {
  if (cursor_.accept_keyword("keyspace") || cursor_.accept_keyword("schema")) {
    const Conditional conditional = parse_if_exists();
    return DropKeyspace{cursor_.parse_identifier(), conditional};
  }
  if (cursor_.accept_keyword("table") || cursor_.accept_keyword("columnfamily")) {
    const Conditional conditional = parse_if_exists();
    return DropTable{parse_object_name(), conditional};
  }
  if (cursor_.accept_keyword("index")) {
    const Conditional conditional = parse_if_exists();
    return DropIndex{parse_object_name(), conditional};
  }
  if (cursor_.accept_keyword("type")) {
    const Conditional conditional = parse_if_exists();
    return DropType{parse_object_name(), conditional};
  }
  if (const bool is_user = cursor_.accept_keyword("user"); is_user || cursor_.accept_keyword("role")) {
    const Conditional conditional = parse_if_exists();
    return DropRole{is_user ? parse_user_name() : parse_role_name(), conditional};
  }
  refuse_unsupported_object();
  return {};
}

Describe SchemaParser::parse_describe() {
  using Target = Describe::Target;
  Describe statement{.name = {.keyspace = std::string(default_keyspace_)}};
  if (cursor_.accept_keyword("cluster")) {
    statement.target = Target::kCluster;
  } else if (cursor_.accept_keyword("keyspaces")) {
    statement = {Target::kKeyspaceNames};
  } else if (cursor_.accept_keyword("tables") || cursor_.accept_keyword("columnfamilies")) {
    statement.target = Target::kTableNames;
  } else if (cursor_.accept_keyword("types")) {
    statement.target = Target::kTypeNames;
  } else if (cursor_.accept_keyword("functions") || cursor_.accept_keyword("aggregates")) {
    statement.target = Target::kFunctionNames;
  } else if (cursor_.accept_keyword("schema")) {
    statement = {Target::kSchema};
  } else if (accept_keywords({"full", "schema"})) {
    statement = {Target::kFullSchema};
  } else if (const bool is_only = accept_keywords({"only", "keyspace"});
             is_only || cursor_.accept_keyword("keyspace")) {
    statement.target = is_only ? Target::kOnlyKeyspace : Target::kKeyspace;
    statement.name.keyspace = cursor_.is_identifier() ? cursor_.parse_identifier() : require_default_keyspace();
  } else if (cursor_.accept_keyword("table") || cursor_.accept_keyword("columnfamily")) {
    statement = {Target::kTable, parse_object_name()};
  } else if (cursor_.accept_keyword("type")) {
    statement = {Target::kType, parse_object_name()};
  } else if (cursor_.accept_keyword("index")) {
    statement = {Target::kIndex, parse_object_name()};
  } else if (cursor_.is_keyword("materialized") || cursor_.is_keyword("function") || cursor_.is_keyword("aggregate")) {
    refuse_unsupported_object();
  } else if (cursor_.is_symbol(".", 1)) {
    statement = {Target::kTableOrIndex, parse_object_name()};
  } else {
    statement.target = Target::kKeyspaceOrTable;
    statement.name.name = cursor_.parse_identifier();
  }
  if (accept_keywords({"with", "internals"})) refuse_feature("DESCRIBE WITH INTERNALS");
  return statement;
}

}  // namespace tidemark::cql
