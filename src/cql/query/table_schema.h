#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cql/types/conversion_rules.h"
#include "cql/types/type.h"
#include "model/store_name.h"

namespace tidemark::catalog {
class IndexDescriptor;
class KeyspaceDescriptor;
class TableDescriptor;
}  // namespace tidemark::catalog

namespace tidemark::cql {

// In the order of SELECT *.
enum class ColumnKind : uint8_t { kPartitionKey, kClustering, kStatic, kRegular };

struct Column {
  std::string name;
  TypePtr type;
  ColumnKind kind = ColumnKind::kRegular;
  bool is_descending = false;
  uint16_t index = 0;  // In TableSchema::columns. TableSchema's factories set it and attribute_id.
  uint32_t attribute_id = 0;
  // Cells store the decimal scales of this clustering column, or of this column's element keys (docs/formats/keys.md).
  bool has_key_scales = false;

  [[nodiscard]] bool is_primary_key() const { return kind <= ColumnKind::kClustering; }
};

// The terms that a secondary index derives from its column.
enum class TermSource : uint8_t { kValue, kMapKeys, kElements, kMapEntries };

struct SecondaryIndex {
  uint16_t column_index = 0;
  TermSource source{};
  std::optional<uint64_t> index_id;  // Absent if it has no entries.
};

// Replaces the row marker, which has no value, in a table with clustering scales.
inline constexpr uint32_t kScaledRowMarkerId = 0;

// One revision of a table, with resolved types. Immutable.
struct TableSchema {
  std::string keyspace;
  std::string name;
  StoreName store_name;
  uint64_t keyspace_id = 0;
  uint32_t history_retention_seconds = 0;
  uint32_t default_ttl_seconds = 0;
  ClockMicros default_ttl_change_micros = 0;  // An attempt with a version up to this one may have used another default.
  ClockMicros generation_start_micros = 0;    // Of the creation or the last truncation; zero if it was not recorded.
  bool is_truncated = false;                  // A truncation began the generation.
  bool is_virtual = false;
  bool uses_type_ids = false;        // See catalog::TableDescriptor.
  bool is_in_backfill_mode = false;  // It takes explicit timestamps of any age.
  // It has counter columns but no counter store, because a node of release 0.5 has restored it.
  bool has_wrong_counter_store = false;
  ConversionRules conversion_rules = ConversionRules::kFormat1;
  bool has_clustering_scales = false;  // A clustering column has_key_scales.
  // The partition key, the clustering columns, the static columns, then the regular columns.
  std::vector<Column> columns;
  std::vector<SecondaryIndex> secondary_indexes;
  size_t partition_key_count = 0;
  size_t clustering_count = 0;
  size_t static_count = 0;
  std::vector<uint16_t> indexes_by_name;          // The column indexes, sorted by column name.
  std::vector<uint16_t> indexes_by_attribute_id;  // The same, sorted by attribute id.
  size_t dense_attribute_count = 0;               // The ids from 1 to this count all exist.
  size_t size_bytes = 0;                          // The memory of the columns, without user types, which tables share.

  // Static and regular columns are sorted by name.
  static absl::StatusOr<std::shared_ptr<const TableSchema>> create_schema(const catalog::KeyspaceDescriptor& keyspace,
                                                                          const catalog::TableDescriptor& table);

  // `columns` lists the partition key (one column), the clustering columns, then the others, and keeps that order.
  static std::shared_ptr<const TableSchema> create_virtual_schema(std::string keyspace, std::string name,
                                                                  std::vector<Column> columns);

  // Returns null if there is no such column.
  [[nodiscard]] const Column* find_column(std::string_view column_name) const;
  [[nodiscard]] const Column* find_attribute(uint32_t attribute_id) const {
    if (attribute_id - 1 < dense_attribute_count) return &columns[indexes_by_attribute_id[attribute_id - 1]];
    return find_derived_attribute(attribute_id);
  }
  [[nodiscard]] const Column* find_derived_attribute(uint32_t attribute_id) const;
  [[nodiscard]] bool has_counters() const { return is_counter_store(store_name); }
  [[nodiscard]] size_t get_key_count() const { return partition_key_count + clustering_count; }
};

TermSource get_term_source(const catalog::IndexDescriptor& index);

// Returns the frozen user type `name` of `keyspace`, or NotFound.
absl::StatusOr<TypePtr> find_user_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view name);

// Resolves the result of format_type, as descriptors store it.
absl::StatusOr<TypePtr> resolve_stored_type(const catalog::KeyspaceDescriptor& keyspace, std::string_view cql_type);

}  // namespace tidemark::cql
