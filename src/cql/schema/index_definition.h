#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <string>

#include "cql/schema/options.h"
#include "cql/schema/schema_statement.h"
#include "cql/types/type.h"

// Converts between the text and the descriptor of an index.
namespace tidemark::cql {

inline constexpr std::array<std::pair<catalog::IndexTarget, std::string_view>, 4> kIndexTargetNames{{
    {catalog::INDEX_TARGET_FULL, "full"},
    {catalog::INDEX_TARGET_KEYS, "keys"},
    {catalog::INDEX_TARGET_VALUES, "values"},
    {catalog::INDEX_TARGET_ENTRIES, "entries"},
}};

// Validates `statement` against `table`, and builds everything but the name.
absl::StatusOr<catalog::IndexDescriptor> build_index(const CreateIndex& statement,
                                                     const catalog::KeyspaceDescriptor& keyspace,
                                                     const catalog::TableDescriptor& table);

// Returns InvalidArgument if CREATE INDEX would refuse one of the indexes of `table` on a column of `type`.
absl::Status check_column_indexes(const catalog::TableDescriptor& table, const std::string& column_name,
                                  const Type& type);

// Returns the `options` of system_schema.indexes.
TextMap list_index_options(const catalog::IndexDescriptor& index);

std::string format_create_index(const catalog::TableDescriptor& table, const catalog::IndexDescriptor& index);

}  // namespace tidemark::cql
