#pragma once

#include <string>
#include <vector>

#include "catalog/descriptors.pb.h"
#include "cql/session/topology.h"

// Formats descriptors as the statements that create them.
namespace tidemark::cql {

std::string format_create_keyspace(const catalog::KeyspaceDescriptor& keyspace, const Topology& topology);
std::string format_create_type(const std::string& keyspace_name, const catalog::UserType& type);
std::string format_create_table(const catalog::TableDescriptor& table);

// Returns the keyspace's types, each after those that it uses.
std::vector<const catalog::UserType*> sort_types_by_dependency(const catalog::KeyspaceDescriptor& keyspace);

}  // namespace tidemark::cql
