#include "cql/schema/table_compiler.h"

#include <fmt/format.h>

#include "cql/query/table_schema.h"
#include "cql/query/type_resolver.h"
#include "cql/schema/index_definition.h"

namespace tidemark::cql {

absl::StatusOr<std::shared_ptr<const void>> compile_table(const catalog::KeyspaceDescriptor& keyspace,
                                                          const catalog::TableDescriptor& table) {
  return TableSchema::create_schema(keyspace, table);
}

absl::Status validate_types(const catalog::KeyspaceDescriptor& keyspace, const catalog::TypeUses& uses) {
  TypeResolver resolver(keyspace, TypeRules::kNew);
  const auto name_user = [](const absl::Status& error, const std::string& user) {
    return absl::InvalidArgumentError(fmt::format("{} (in {})", std::string(error.message()), user));
  };
  for (const std::string& name : uses.type_names) {
    if (const absl::Status status = resolver.find_user_type(name).status(); !status.ok())
      return name_user(status, "type " + name);
  }
  std::set<std::pair<std::string_view, bool>> checked_types;
  for (const auto& [table, attribute] : uses.attributes) {
    const bool is_key = attribute->kind() == catalog::ATTRIBUTE_KIND_PARTITION_KEY ||
                        attribute->kind() == catalog::ATTRIBUTE_KIND_CLUSTERING;
    if (!checked_types.emplace(attribute->cql_type(), is_key).second && table->indexes().empty()) continue;
    const absl::StatusOr<TypePtr> type = resolver.resolve_column_type(attribute->cql_type());
    absl::Status status = type.ok() && is_key ? check_key_type(**type, attribute->name()) : type.status();
    if (status.ok()) status = check_column_indexes(*table, attribute->name(), **type);
    if (!status.ok()) return name_user(status, fmt::format("column {} of table {}", attribute->name(), table->name()));
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cql
