#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "cql/query/table_schema.h"
#include "cql/schema/catalog_reader.h"

// The definitions of the read-only keyspaces from which drivers learn the topology and the schema.
namespace tidemark::cql {

// Whether `name` is one of get_system_keyspaces().
bool is_system_keyspace(std::string_view name);

// Whether CREATE KEYSPACE refuses `name`, because drivers or Cassandra's tools give it a meaning.
bool is_reserved_keyspace(std::string_view name);

absl::Status make_system_keyspace_error(std::string_view name);

const std::vector<KeyspaceContents>& get_system_keyspaces();

// The schemas to register with a QueryEngine. Their columns are in the order of definition.
const std::vector<std::shared_ptr<const TableSchema>>& get_system_table_schemas();

}  // namespace tidemark::cql
