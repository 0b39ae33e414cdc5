#include "cql/schema/index_definition.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/status_macros.h"
#include "catalog/counter_tables.h"
#include "cql/error.h"
#include "cql/query/index_terms.h"

namespace tidemark::cql {
namespace {

using enum catalog::IndexTarget;

std::string_view get_target_name(catalog::IndexTarget target) {
  for (const auto& [named_target, name] : kIndexTargetNames) {
    if (named_target == target) return name;
  }
  return "simple";
}

std::string format_target(const catalog::IndexDescriptor& index) {
  const std::string column = quote_identifier(index.attribute_name());
  return index.target() == INDEX_TARGET_SIMPLE ? column
                                               : fmt::format("{}({})", get_target_name(index.target()), column);
}

absl::Status check_target(catalog::IndexTarget target, const Type& type, const std::string& column_name) {
  const std::string_view target_name = get_target_name(target);
  if (contains_kind(type, TypeKind::kDuration)) {
    return make_invalid_error("Secondary indexes are not supported on duration columns or types containing durations");
  }
  const bool is_frozen_collection = type.is_collection() && !type.is_multi_cell();
  if (is_frozen_collection && target != INDEX_TARGET_FULL) {
    return make_invalid_error(
        "Cannot create {0}() index on frozen column {1}. Frozen collections are immutable and must be fully indexed by "
        "using the 'full({1})' modifier",
        target_name, column_name);
  }
  if (!is_frozen_collection && target == INDEX_TARGET_FULL)
    return make_invalid_error("full() indexes can only be created on frozen collections");
  if (!type.is_collection() && target != INDEX_TARGET_SIMPLE) {
    return make_invalid_error("Cannot create {}() index on {}. Non-collection columns only support simple indexes",
                              target_name, column_name);
  }
  if (type.kind != TypeKind::kMap && (target == INDEX_TARGET_KEYS || target == INDEX_TARGET_ENTRIES))
    return make_invalid_error("Cannot create index on {} of column {} with non-map type", target_name, column_name);
  if (type.kind == TypeKind::kUserType && type.is_multi_cell())
    return make_invalid_error("Cannot create index on non-frozen UDT column {}", column_name);
  return absl::OkStatus();
}

// Accepts only the values with which an index compares text as a filter does.
absl::StatusOr<TextMap> parse_index_options(const CreateIndex& statement) {
  static const TextMap kDefaults{{"ascii", "false"}, {"case_sensitive", "true"}, {"normalize", "false"}};
  TextMap options;
  for (const auto& [property, value] : statement.properties) {
    if (property != "options")
      return make_error(ErrorCode::kSyntaxError, fmt::format("Unknown property '{}'", property));
    if (statement.class_name.empty()) return make_invalid_error("Cannot specify options for a non-CUSTOM index");
    TIDEMARK_ASSIGN_OR_RETURN(options, parse_text_map(property, value));
  }
  for (const auto& [name, value] : options) {
    const auto default_value = kDefaults.find(name);
    if (default_value != kDefaults.end() && absl::EqualsIgnoreCase(value, default_value->second)) continue;
    return make_unsupported_error(fmt::format("The index option {}: {}", quote_string(name), quote_string(value)),
                                  "An index compares values exactly; store a normalized copy in another column");
  }
  return options;
}

}  // namespace

absl::StatusOr<catalog::IndexDescriptor> build_index(const CreateIndex& statement,
                                                     const catalog::KeyspaceDescriptor& keyspace,
                                                     const catalog::TableDescriptor& table) {
  TIDEMARK_ASSIGN_OR_RETURN(const TextMap options, parse_index_options(statement));
  if (catalog::is_counter_table(table))
    return make_invalid_error("Secondary indexes on counter tables aren't supported");
  const std::string& column_name = statement.column_name;
  const auto attribute = std::ranges::find(table.attributes(), column_name, &catalog::Attribute::name);
  if (attribute == table.attributes().end()) return make_invalid_error("Column '{}' doesn't exist", column_name);
  if (attribute->kind() == catalog::ATTRIBUTE_KIND_PARTITION_KEY &&
      std::ranges::count(table.attributes(), attribute->kind(), &catalog::Attribute::kind) == 1) {
    return make_invalid_error("Cannot create secondary index on the only partition key column {}", column_name);
  }
  TIDEMARK_ASSIGN_OR_RETURN(const TypePtr type, resolve_stored_type(keyspace, attribute->cql_type()));
  catalog::IndexDescriptor index;
  index.set_attribute_name(column_name);
  index.set_target(statement.target == INDEX_TARGET_SIMPLE && type->is_collection() ? INDEX_TARGET_VALUES
                                                                                    : statement.target);
  TIDEMARK_RETURN_IF_ERROR(check_target(index.target(), *type, column_name));
  TIDEMARK_ASSIGN_OR_RETURN(const auto schema, TableSchema::create_schema(keyspace, table));
  if (const Column* column = schema->find_column(column_name))
    index.set_definition(make_index_definition(*schema, *column, get_term_source(index)));
  index.set_class_name(statement.class_name);
  index.mutable_options()->insert(options.begin(), options.end());
  return index;
}

absl::Status check_column_indexes(const catalog::TableDescriptor& table, const std::string& column_name,
                                  const Type& type) {
  for (const catalog::IndexDescriptor& index : table.indexes()) {
    if (index.attribute_name() == column_name)
      TIDEMARK_RETURN_IF_ERROR(check_target(index.target(), type, column_name));
  }
  return absl::OkStatus();
}

TextMap list_index_options(const catalog::IndexDescriptor& index) {
  TextMap options(index.options().begin(), index.options().end());
  options["target"] = format_target(index);
  if (!index.class_name().empty()) options["class_name"] = index.class_name();
  return options;
}

std::string format_create_index(const catalog::TableDescriptor& table, const catalog::IndexDescriptor& index) {
  const bool is_custom = !index.class_name().empty();
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {}.{} ({})", is_custom ? "CUSTOM " : "", quote_identifier(index.name()),
                  quote_identifier(table.keyspace_name()), quote_identifier(table.name()), format_target(index));
  if (is_custom) text += " USING " + quote_string(index.class_name());
  if (!index.options().empty())
    text += " WITH OPTIONS = " + format_text_map(TextMap(index.options().begin(), index.options().end()));
  return text + ";";
}

}  // namespace tidemark::cql
