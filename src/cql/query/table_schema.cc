#include "cql/query/table_schema.h"

#include <algorithm>
#include <limits>
#include <map>

#include "base/status_macros.h"
#include "catalog/descriptors.pb.h"
#include "cql/error.h"

namespace tidemark::cql {
namespace {

// Resolves each user type of one keyspace once, so that shared field types cost no repeated work.
class StoredTypeResolver {
 public:
  explicit StoredTypeResolver(const catalog::KeyspaceDescriptor& keyspace) : keyspace_(keyspace) {}

  absl::StatusOr<TypePtr> resolve_text(std::string_view cql_type, bool is_frozen) {
    if (const auto kind = find_type_kind(cql_type); kind && *kind < TypeKind::kList) return get_scalar_type(*kind);
    TokenCursor cursor(cql_type);
    const TypeSyntax syntax = parse_type_syntax(cursor);
    TIDEMARK_RETURN_IF_ERROR(cursor.finish_statement());
    return resolve_type(
        syntax, [this](const QualifiedName& name) { return resolve_user_type(name.name); }, is_frozen);
  }

  absl::StatusOr<TypePtr> resolve_user_type(const std::string& name) {
    const auto [entry, is_new] = user_types_.try_emplace(name);
    if (entry->second) return entry->second;
    if (!is_new || depth_ == kMaxNestingDepth) {
      return make_invalid_error("User type {} contains itself or is nested too deeply", name);
    }
    const auto& definitions = keyspace_.user_types();
    const auto definition = std::find_if(definitions.begin(), definitions.end(),
                                         [&](const catalog::UserType& type) { return type.name() == name; });
    if (definition == definitions.end()) {
      return absl::NotFoundError(fmt::format("Unknown type {}.{}", keyspace_.name(), name));
    }
    std::vector<std::string> field_names;
    std::vector<TypePtr> field_types;
    ++depth_;
    for (const catalog::TypeField& field : definition->fields()) {
      field_names.push_back(field.name());
      TIDEMARK_ASSIGN_OR_RETURN(field_types.emplace_back(), resolve_text(field.cql_type(), true));
    }
    --depth_;
    return entry->second = make_user_type(keyspace_.name(), name, std::move(field_names), std::move(field_types));
  }

 private:
  const catalog::KeyspaceDescriptor& keyspace_;
  std::map<std::string, TypePtr> user_types_;  // Null while the type is being resolved.
  int depth_ = 0;
};

ColumnKind get_column_kind(const catalog::Attribute& attribute) {
  switch (attribute.kind()) {
    case catalog::ATTRIBUTE_KIND_PARTITION_KEY:
      return ColumnKind::kPartitionKey;
    case catalog::ATTRIBUTE_KIND_CLUSTERING:
      return ColumnKind::kClustering;
    case catalog::ATTRIBUTE_KIND_STATIC:
      return ColumnKind::kStatic;
    default:
      return ColumnKind::kRegular;
  }
}

bool precedes_attribute(const catalog::Attribute* left, const catalog::Attribute* right) {
  const ColumnKind kind = get_column_kind(*left);
  if (kind != get_column_kind(*right)) return kind < get_column_kind(*right);
  return kind <= ColumnKind::kClustering ? left->key_index() < right->key_index() : left->name() < right->name();
}

// A user type counts because it can gain a decimal field, and the result for a column must never change.
bool can_have_decimal_key(const Type& type, ColumnKind kind) {
  const bool has_element_keys = type.is_multi_cell() && (type.kind == TypeKind::kSet || type.kind == TypeKind::kMap);
  if (kind != ColumnKind::kClustering && !has_element_keys) return false;
  const Type& key_type = has_element_keys ? *type.parameters[0] : type;
  return contains_kind(key_type, TypeKind::kDecimal) || contains_kind(key_type, TypeKind::kUserType);
}

// Derives the counts and indexes from schema.columns, whose attribute ids are in [1, columns.size()].
std::shared_ptr<const TableSchema> index_columns(TableSchema schema) {
  std::vector<Column>& columns = schema.columns;
  schema.indexes_by_attribute_id.resize(columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    Column& column = columns[index];
    column.index = static_cast<uint16_t>(index);
    schema.indexes_by_attribute_id[column.attribute_id - 1] = column.index;
    schema.partition_key_count += column.kind == ColumnKind::kPartitionKey;
    schema.clustering_count += column.kind == ColumnKind::kClustering;
    schema.has_clustering_scales |= column.kind == ColumnKind::kClustering && column.has_key_scales;
    schema.static_count += column.kind == ColumnKind::kStatic;
  }
  schema.indexes_by_name = schema.indexes_by_attribute_id;
  std::sort(schema.indexes_by_name.begin(), schema.indexes_by_name.end(),
            [&](uint16_t left, uint16_t right) { return columns[left].name < columns[right].name; });
  return std::make_shared<const TableSchema>(std::move(schema));
}

}  // namespace

absl::StatusOr<std::shared_ptr<const TableSchema>> TableSchema::create_schema(
    const catalog::KeyspaceDescriptor& keyspace, const catalog::TableDescriptor& table) {
  TableSchema schema{
      .keyspace = table.keyspace_name(),
      .name = table.name(),
      .store_name = {table.table_id(), table.generation(), static_cast<StoreFormat>(table.store_format())},
      .keyspace_id = table.keyspace_id(),
      .default_ttl_seconds = table.options().default_ttl_seconds()};
  std::vector<const catalog::Attribute*> attributes;
  for (const catalog::Attribute& attribute : table.attributes()) {
    attributes.push_back(&attribute);
    if (attribute.attribute_id() != attributes.size() || attributes.size() > std::numeric_limits<uint16_t>::max()) {
      return absl::DataLossError(fmt::format("table {}.{}: attribute {} has the unexpected id {}", schema.keyspace,
                                             schema.name, attribute.name(), attribute.attribute_id()));
    }
  }
  std::sort(attributes.begin(), attributes.end(), precedes_attribute);
  StoredTypeResolver resolver(keyspace);
  schema.columns.reserve(attributes.size());
  for (const catalog::Attribute* attribute : attributes) {
    TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolver.resolve_text(attribute->cql_type(), false));
    const bool has_key_scales =
        attribute->keeps_decimal_scales() && can_have_decimal_key(*type, get_column_kind(*attribute));
    schema.columns.push_back({.name = attribute->name(),
                              .type = std::move(type),
                              .kind = get_column_kind(*attribute),
                              .is_descending = attribute->is_descending(),
                              .attribute_id = attribute->attribute_id(),
                              .has_key_scales = has_key_scales});
  }
  return index_columns(std::move(schema));
}

std::shared_ptr<const TableSchema> TableSchema::create_virtual_schema(std::string keyspace, std::string name,
                                                                      std::vector<Column> columns) {
  uint32_t attribute_id = 0;
  for (Column& column : columns) column.attribute_id = ++attribute_id;
  return index_columns(
      {.keyspace = std::move(keyspace), .name = std::move(name), .is_virtual = true, .columns = std::move(columns)});
}

const Column* TableSchema::find_column(std::string_view column_name) const {
  const auto found = std::partition_point(indexes_by_name.begin(), indexes_by_name.end(),
                                          [&](uint16_t index) { return columns[index].name < column_name; });
  return found != indexes_by_name.end() && columns[*found].name == column_name ? &columns[*found] : nullptr;
}

absl::StatusOr<TypePtr> find_user_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view name) {
  return StoredTypeResolver(keyspace).resolve_user_type(std::string(name));
}

absl::StatusOr<TypePtr> resolve_stored_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view cql_type) {
  return StoredTypeResolver(keyspace).resolve_text(cql_type, false);
}

}  // namespace tidemark::cql
