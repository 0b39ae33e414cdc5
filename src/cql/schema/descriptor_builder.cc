#include "cql/schema/descriptor_builder.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/status_macros.h"
#include "catalog/catalog.h"
#include "cql/error.h"
#include "cql/query/table_schema.h"
#include "cql/query/type_resolver.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxColumnCount = catalog::kMaxAttributeCount;

void collect_user_type_names(const Type& type, std::set<std::string>& names) {
  if (type.kind == TypeKind::kUserType) {
    names.insert(type.name);
    return;
  }
  for (const TypePtr& parameter : type.parameters) collect_user_type_names(*parameter, names);
}

// `Member` is Attribute or TypeField.
template <typename Member>
Member make_member(const std::string& name, const Type& type) {
  Member member;
  member.set_name(name);
  member.set_cql_type(format_type(type));
  std::set<std::string> type_names;
  collect_user_type_names(type, type_names);
  for (const std::string& type_name : type_names) member.add_user_type_names(type_name);
  return member;
}

absl::Status check_definitions(const std::vector<ColumnDefinition>& columns) {
  if (columns.size() > kMaxColumnCount) {
    return make_invalid_error("The statement defines {} columns, above the limit of {}", columns.size(),
                              kMaxColumnCount);
  }
  std::set<std::string_view> names;
  for (const ColumnDefinition& column : columns) {
    if (!names.insert(column.name).second) return make_invalid_error("Duplicate definition of '{}'", column.name);
  }
  return absl::OkStatus();
}

absl::Status assign_key(const std::vector<std::string>& key, catalog::AttributeKind kind, const CreateTable& statement,
                        const catalog::KeyspaceDescriptor& keyspace, std::vector<catalog::Attribute>& attributes) {
  TypeResolver resolver(keyspace, TypeRules::kStored);
  for (size_t key_index = 0; key_index < key.size(); ++key_index) {
    const std::string& name = key[key_index];
    const auto is_named = [&](const catalog::Attribute& attribute) { return attribute.name() == name; };
    const auto attribute = std::find_if(attributes.begin(), attributes.end(), is_named);
    if (attribute == attributes.end()) {
      return make_invalid_error("Unknown column '{}' referenced in PRIMARY KEY for table '{}'", name,
                                statement.table.name);
    }
    if (attribute->kind() == catalog::ATTRIBUTE_KIND_STATIC) {
      return make_invalid_error("Static column '{}' cannot be part of the PRIMARY KEY", name);
    }
    if (attribute->kind() != catalog::ATTRIBUTE_KIND_REGULAR) {
      return make_invalid_error("Duplicate column '{}' in PRIMARY KEY clause for table '{}'", name,
                                statement.table.name);
    }
    const ColumnDefinition& column = statement.columns[attribute - attributes.begin()];
    TIDEMARK_ASSIGN_OR_RETURN(const TypePtr type, resolver.resolve_new_type(column.type, /*is_frozen=*/false));
    TIDEMARK_RETURN_IF_ERROR(check_key_type(*type, name));
    attribute->set_kind(kind);
    attribute->set_key_index(static_cast<uint32_t>(key_index));
    attribute->set_is_descending(kind == catalog::ATTRIBUTE_KIND_CLUSTERING &&
                                 key_index < statement.clustering_order.size() &&
                                 statement.clustering_order[key_index].is_descending);
  }
  return absl::OkStatus();
}

absl::Status check_clustering_order(const CreateTable& statement) {
  const std::vector<std::string>& key = statement.clustering_key;
  for (size_t index = 0; index < statement.clustering_order.size(); ++index) {
    const std::string& name = statement.clustering_order[index].column_name;
    if (index >= key.size() || std::find(key.begin(), key.end(), name) == key.end()) {
      return make_invalid_error(
          "Only clustering key columns can be defined in CLUSTERING ORDER directive, each once: found '{}'", name);
    }
    if (key[index] != name) {
      return make_invalid_error(
          "The order of columns in the CLUSTERING ORDER directive must match that of the clustering columns ({} must "
          "appear before {})",
          key[index], name);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status validate_object_name(std::string_view object_kind, std::string_view name, size_t max_bytes) {
  const auto is_name_character = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '_';
  };
  if (name.empty() || name.size() > max_bytes || !std::all_of(name.begin(), name.end(), is_name_character)) {
    return make_invalid_error(
        "{} name must not be empty, more than {} characters long, or contain non-alphanumeric-underscore characters "
        "(got \"{}\")",
        object_kind, max_bytes, name);
  }
  return absl::OkStatus();
}

absl::StatusOr<TypePtr> resolve_keyspace_type(const catalog::KeyspaceDescriptor& keyspace, const TypeSyntax& syntax,
                                              bool is_frozen) {
  return TypeResolver(keyspace, TypeRules::kStored).resolve_new_type(syntax, is_frozen);
}

absl::StatusOr<std::vector<catalog::Attribute>> build_attributes(const std::vector<ColumnDefinition>& columns,
                                                                 const catalog::KeyspaceDescriptor& keyspace) {
  TIDEMARK_RETURN_IF_ERROR(check_definitions(columns));
  std::vector<catalog::Attribute> attributes;
  TypeResolver resolver(keyspace, TypeRules::kStored);
  for (const ColumnDefinition& column : columns) {
    TIDEMARK_ASSIGN_OR_RETURN(const TypePtr type, resolver.resolve_new_type(column.type, /*is_frozen=*/false));
    attributes.push_back(make_member<catalog::Attribute>(column.name, *type));
    if (column.is_static) attributes.back().set_kind(catalog::ATTRIBUTE_KIND_STATIC);
  }
  return attributes;
}

absl::StatusOr<catalog::TableDescriptor> build_table(const CreateTable& statement,
                                                     const catalog::KeyspaceDescriptor& keyspace) {
  TIDEMARK_RETURN_IF_ERROR(validate_object_name("Table", statement.table.name, kMaxTableNameBytes));
  if (statement.partition_key.empty()) {
    return make_invalid_error("No PRIMARY KEY specified for table '{}.{}' (exactly one required)",
                              statement.table.keyspace, statement.table.name);
  }
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<catalog::Attribute> attributes, build_attributes(statement.columns, keyspace));
  TIDEMARK_RETURN_IF_ERROR(
      assign_key(statement.partition_key, catalog::ATTRIBUTE_KIND_PARTITION_KEY, statement, keyspace, attributes));
  TIDEMARK_RETURN_IF_ERROR(
      assign_key(statement.clustering_key, catalog::ATTRIBUTE_KIND_CLUSTERING, statement, keyspace, attributes));
  TIDEMARK_RETURN_IF_ERROR(check_clustering_order(statement));

  catalog::TableDescriptor table;
  table.set_keyspace_name(keyspace.name());
  table.set_keyspace_id(keyspace.keyspace_id());
  table.set_name(statement.table.name);
  for (catalog::Attribute& attribute : attributes) {
    if (attribute.kind() == catalog::ATTRIBUTE_KIND_STATIC && statement.clustering_key.empty()) {
      return make_invalid_error(
          "Static columns are only useful (and thus allowed) if the table has at least one clustering column");
    }
    *table.add_attributes() = std::move(attribute);
  }
  return table;
}

absl::StatusOr<catalog::UserType> build_user_type(const std::string& name, const std::vector<ColumnDefinition>& fields,
                                                  const catalog::KeyspaceDescriptor& keyspace) {
  if (find_type_kind(name) || name == "frozen" || name == "counter" || name == "vector") {
    return make_invalid_error("Invalid (reserved) user type name {}", name);
  }
  TIDEMARK_RETURN_IF_ERROR(check_definitions(fields));
  catalog::UserType user_type;
  user_type.set_name(name);
  TypeResolver resolver(keyspace, TypeRules::kStored);
  for (const ColumnDefinition& field : fields) {
    TIDEMARK_ASSIGN_OR_RETURN(const TypePtr type, resolver.resolve_new_type(field.type, /*is_frozen=*/true));
    *user_type.add_fields() = make_member<catalog::TypeField>(field.name, *type);
  }
  return user_type;
}

std::vector<const catalog::Attribute*> sort_attributes(const catalog::TableDescriptor& table) {
  std::vector<const catalog::Attribute*> attributes;
  for (const catalog::Attribute& attribute : table.attributes()) attributes.push_back(&attribute);
  const auto make_sort_key = [](const catalog::Attribute* attribute) {
    return std::tuple<bool, int, uint32_t, const std::string&>(attribute->kind() == catalog::ATTRIBUTE_KIND_REGULAR,
                                                               attribute->kind(), attribute->key_index(),
                                                               attribute->name());
  };
  std::sort(attributes.begin(), attributes.end(),
            [&](const auto* left, const auto* right) { return make_sort_key(left) < make_sort_key(right); });
  return attributes;
}

}  // namespace tidemark::cql
