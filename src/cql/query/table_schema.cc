#include "cql/query/table_schema.h"

#include <algorithm>
#include <limits>
#include <map>

#include "base/status_macros.h"
#include "catalog/counter_tables.h"
#include "catalog/descriptor_records.h"
#include "catalog/descriptors.pb.h"
#include "catalog/recovery_ids.h"
#include "cql/error.h"
#include "cql/query/type_resolver.h"
#include "model/secondary_index.h"

namespace tidemark::cql {
namespace {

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

size_t measure_unshared_type(const Type& type) {
  if (type.is_scalar() || type.kind == TypeKind::kUserType) return 0;
  size_t size_bytes = sizeof(Type);
  for (const TypePtr& parameter : type.parameters) size_bytes += sizeof(TypePtr) + measure_unshared_type(*parameter);
  return size_bytes;
}

// Derives the counts and indexes from schema.columns.
std::shared_ptr<const TableSchema> index_columns(TableSchema schema) {
  std::vector<Column>& columns = schema.columns;
  schema.indexes_by_attribute_id.resize(columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    Column& column = columns[index];
    column.index = static_cast<uint16_t>(index);
    schema.indexes_by_attribute_id[index] = column.index;
    schema.partition_key_count += column.kind == ColumnKind::kPartitionKey;
    schema.clustering_count += column.kind == ColumnKind::kClustering;
    schema.has_clustering_scales |= column.kind == ColumnKind::kClustering && column.has_key_scales;
    schema.static_count += column.kind == ColumnKind::kStatic;
    schema.size_bytes += sizeof(Column) + column.name.size() + measure_unshared_type(*column.type);
  }
  std::ranges::sort(schema.indexes_by_attribute_id, {}, [&](uint16_t index) { return columns[index].attribute_id; });
  for (const uint16_t index : schema.indexes_by_attribute_id) {
    if (columns[index].attribute_id == schema.dense_attribute_count + 1) ++schema.dense_attribute_count;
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
      .history_retention_seconds = keyspace.options().history_retention_seconds(),
      .default_ttl_seconds = table.options().default_ttl_seconds(),
      .default_ttl_change_micros = table.default_ttl_change_micros(),
      .generation_start_micros = catalog::find_generation_start(table).value_or(0),
      .is_truncated = table.generation_start().is_truncation(),
      .uses_type_ids = table.uses_type_ids(),
      .is_in_backfill_mode = table.options().keeps_tombstones(),
      .has_wrong_counter_store = catalog::has_wrong_counter_store(table),
      .conversion_rules = table.has_cassandra_conversions() ? ConversionRules::kFormat5
                          : table.unmaps_addresses()        ? ConversionRules::kFormat4
                                                            : ConversionRules::kFormat1};
  std::vector<const catalog::Attribute*> attributes;
  for (const catalog::Attribute& attribute : table.attributes()) {
    // Release 0.3 accepted more, and could not write to such a table afterwards.
    if (attributes.size() == std::numeric_limits<uint16_t>::max()) break;
    attributes.push_back(&attribute);
    if (attribute.attribute_id() != attributes.size() && attribute.attribute_id() < catalog::kFirstDerivedId) {
      return absl::DataLossError(fmt::format("table {}.{}: attribute {} has the unexpected id {}", schema.keyspace,
                                             schema.name, attribute.name(), attribute.attribute_id()));
    }
  }
  std::sort(attributes.begin(), attributes.end(), precedes_attribute);
  TypeResolver resolver(keyspace, TypeRules::kStored);
  schema.columns.reserve(attributes.size());
  for (const catalog::Attribute* attribute : attributes) {
    TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolver.resolve_column_type(attribute->cql_type()));
    const bool has_key_scales =
        attribute->keeps_decimal_scales() && can_have_decimal_key(*type, get_column_kind(*attribute));
    schema.columns.push_back({.name = attribute->name(),
                              .type = std::move(type),
                              .kind = get_column_kind(*attribute),
                              .is_descending = attribute->is_descending(),
                              .attribute_id = attribute->attribute_id(),
                              .has_key_scales = has_key_scales});
  }
  for (const catalog::IndexDescriptor& index : table.indexes()) {
    const auto column = std::ranges::find(schema.columns, index.attribute_name(), &Column::name);
    if (column == schema.columns.end()) continue;
    schema.secondary_indexes.push_back(
        {.column_index = static_cast<uint16_t>(column - schema.columns.begin()), .source = get_term_source(index)});
    if (!index.definition().empty()) schema.secondary_indexes.back().index_id = compute_index_id(index.definition());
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

const Column* TableSchema::find_derived_attribute(uint32_t attribute_id) const {
  const auto found = std::partition_point(
      indexes_by_attribute_id.begin() + static_cast<ptrdiff_t>(dense_attribute_count), indexes_by_attribute_id.end(),
      [&](uint16_t index) { return columns[index].attribute_id < attribute_id; });
  return found != indexes_by_attribute_id.end() && columns[*found].attribute_id == attribute_id ? &columns[*found]
                                                                                                : nullptr;
}

TermSource get_term_source(const catalog::IndexDescriptor& index) {
  switch (index.target()) {
    case catalog::INDEX_TARGET_KEYS:
      return TermSource::kMapKeys;
    case catalog::INDEX_TARGET_VALUES:
      return TermSource::kElements;
    case catalog::INDEX_TARGET_ENTRIES:
      return TermSource::kMapEntries;
    default:
      return TermSource::kValue;
  }
}

absl::StatusOr<TypePtr> find_user_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view name) {
  return TypeResolver(keyspace, TypeRules::kStored).find_user_type(name);
}

absl::StatusOr<TypePtr> resolve_stored_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view cql_type) {
  return TypeResolver(keyspace, TypeRules::kStored).resolve_column_type(cql_type);
}

}  // namespace tidemark::cql
