#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/coroutine.h"
#include "catalog/catalog.h"

// Reads the part of the catalog that a role may see: the system keyspaces, and those on which it has any permission.
namespace tidemark::cql {

struct KeyspaceContents {
  catalog::KeyspaceDescriptor keyspace;
  std::vector<catalog::TableDescriptor> tables;  // In name order.
};

struct SchemaRequest {
  std::optional<std::vector<std::string>> keyspace_names;  // Absent: all.
  std::string first_keyspace_name;                         // Earlier keyspaces are skipped.
  // If present, a page may start and end inside a keyspace, and earlier tables of the first keyspace are skipped.
  // Otherwise the read fails for a keyspace whose tables are too large for one page.
  std::optional<std::string> first_table_name;
  // Which parts of KeyspaceContents are needed; the keyspace's name is always set.
  bool needs_keyspace = true;
  bool needs_tables = false;
  std::optional<std::string> table_name;  // Absent: all.
  size_t table_count_hint = 0;  // If nonzero, the read may stop after a keyspace once it has this many tables.
  catalog::Fallback fallback = catalog::Fallback::kNone;
};

struct SchemaPage {
  std::vector<KeyspaceContents> keyspaces;  // In name order.
  std::optional<std::string> next_keyspace_name;
  std::string next_table_name;  // Empty if the next page has all of that keyspace.
};

// Without a fallback, reflects every change that was acknowledged before the call. Missing and invisible objects are
// omitted.
Coroutine<absl::StatusOr<SchemaPage>> read_schema(catalog::Catalog& catalog, catalog::RolePointer role,
                                                  SchemaRequest request);

// Visits the tables of a keyspace in name order, holding one catalog page at a time. Checks no permission.
Coroutine<absl::Status> visit_tables(catalog::Catalog& catalog, const std::string& keyspace_name,
                                     std::function<void(catalog::TableDescriptor)> visit_table);

// Visits the stored roles in no particular order, holding one catalog page at a time.
Coroutine<absl::Status> visit_roles(catalog::Catalog& catalog, std::function<void(catalog::RoleDescriptor)> visit_role);

}  // namespace tidemark::cql
