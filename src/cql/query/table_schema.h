#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cql/types/type.h"
#include "model/store_name.h"

namespace tidemark::catalog {
class TableDescriptor;
}

namespace tidemark::cql {

// In the order of SELECT *.
enum class ColumnKind : uint8_t { kPartitionKey, kClustering, kStatic, kRegular };

struct Column {
  std::string name;
  TypePtr type;
  ColumnKind kind = ColumnKind::kRegular;
  bool is_descending = false;
  uint32_t attribute_id = 0;
  size_t index = 0;  // In TableSchema::columns; set by create_schema.

  [[nodiscard]] bool is_primary_key() const { return kind <= ColumnKind::kClustering; }
};

// One revision of a table, with resolved types. Immutable.
struct TableSchema {
  std::string keyspace;
  std::string name;
  StoreName store_name;
  uint64_t revision = 0;
  uint32_t default_ttl_seconds = 0;
  bool is_virtual = false;
  // The partition key, the clustering columns, the static columns, then the regular columns.
  std::vector<Column> columns;
  size_t partition_key_count = 0;
  size_t clustering_count = 0;
  size_t static_count = 0;
  absl::flat_hash_map<std::string, size_t> indexes_by_name;
  absl::flat_hash_map<uint32_t, size_t> indexes_by_attribute_id;  // Static and regular columns only.

  // Static and regular columns are sorted by name. Returns DataLoss if a type cannot be decoded.
  static absl::StatusOr<std::shared_ptr<const TableSchema>> create_schema(const catalog::TableDescriptor& descriptor);

  // `columns` lists the partition key (one column), the clustering columns, then the others, and keeps that order.
  static std::shared_ptr<const TableSchema> create_virtual_schema(std::string keyspace, std::string name,
                                                                  std::vector<Column> columns);

  // Returns null if there is no such column.
  [[nodiscard]] const Column* find_column(const std::string& column_name) const;
  [[nodiscard]] size_t get_key_count() const { return partition_key_count + clustering_count; }
};

}  // namespace tidemark::cql
