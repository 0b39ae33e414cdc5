#include <absl/strings/match.h>

#include "cql/error.h"
#include "cql/schema/index_definition.h"
#include "cql/schema/schema_parser.h"

namespace tidemark::cql {

void SchemaParser::parse_index_target(CreateIndex& statement) {
  cursor_.expect_symbol("(");
  if (cursor_.is_symbol("(")) refuse_feature("An index that is local to a partition", "Index the column alone");
  if (cursor_.is_symbol(")")) refuse_feature("An index without a target column");
  for (const auto& [target, name] : kIndexTargetNames) {
    if (!cursor_.is_symbol("(", 1) || !cursor_.accept_keyword(name)) continue;
    cursor_.expect_symbol("(");
    statement.target = target;
    break;
  }
  statement.column_name = cursor_.parse_identifier();
  if (statement.target != catalog::INDEX_TARGET_SIMPLE) cursor_.expect_symbol(")");
  if (cursor_.is_symbol(",")) refuse_feature("An index on multiple columns", "Create one index for each");
  cursor_.expect_symbol(")");
}

void SchemaParser::parse_index_class(CreateIndex& statement) {
  constexpr size_t kMaxQuotedBytes = 128;
  const std::string name = cursor_.parse_string();
  if (absl::EqualsIgnoreCase(name, "legacy_local_table")) return;
  if (!absl::EqualsIgnoreCase(name, "sai") && !absl::EqualsIgnoreCase(name, "StorageAttachedIndex") &&
      name != "org.apache.cassandra.index.sai.StorageAttachedIndex") {
    refuse_feature(name.size() <= kMaxQuotedBytes ? "The index class " + quote_string(name) : "This index class",
                   "Use 'StorageAttachedIndex'");
  }
  statement.class_name = name;
}

CreateIndex SchemaParser::parse_create_index() {
  const bool is_custom = cursor_.accept_keyword("custom");
  cursor_.expect_keyword("index");
  CreateIndex statement{.conditional = parse_if_not_exists()};
  if (!cursor_.is_keyword("on")) statement.index_name = cursor_.parse_identifier();
  cursor_.expect_keyword("on");
  statement.table = parse_object_name();
  parse_index_target(statement);
  if (cursor_.accept_keyword("using")) {
    parse_index_class(statement);
  } else if (is_custom) {
    cursor_.set_error(make_invalid_error("CUSTOM index requires specifying the index class"));
  }
  if (cursor_.is_keyword("with")) statement.properties = parse_properties();
  return statement;
}

}  // namespace tidemark::cql
