#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "catalog/descriptors.pb.h"
#include "cql/schema/schema_statement.h"
#include "cql/types/type.h"

// Validates definitions and converts them into the catalog's descriptors. User types are resolved in `keyspace`.
namespace tidemark::cql {

inline constexpr size_t kMaxObjectNameBytes = 48;
inline constexpr size_t kMaxTableNameBytes = 222;  // As in Cassandra 5.
inline constexpr size_t kMaxIndexNameBytes = 512;

// Checks the name of a new keyspace, table or index. `object_kind`, such as "Table", starts the message.
absl::Status validate_object_name(std::string_view object_kind, std::string_view name,
                                  size_t max_bytes = kMaxObjectNameBytes);

// `is_frozen` implies frozen<>, as for a user type's field.
absl::StatusOr<TypePtr> resolve_keyspace_type(const catalog::KeyspaceDescriptor& keyspace, const TypeSyntax& syntax,
                                              bool is_frozen = false);

// Builds everything but the options.
absl::StatusOr<catalog::TableDescriptor> build_table(const CreateTable& statement,
                                                     const catalog::KeyspaceDescriptor& keyspace);

// Builds static and regular attributes.
absl::StatusOr<std::vector<catalog::Attribute>> build_attributes(const std::vector<ColumnDefinition>& columns,
                                                                 const catalog::KeyspaceDescriptor& keyspace);

absl::StatusOr<catalog::UserType> build_user_type(const std::string& name, const std::vector<ColumnDefinition>& fields,
                                                  const catalog::KeyspaceDescriptor& keyspace);

// Returns the attributes of `table` in the order of SELECT *.
std::vector<const catalog::Attribute*> sort_attributes(const catalog::TableDescriptor& table);

}  // namespace tidemark::cql
