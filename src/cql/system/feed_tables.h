// What consumers of a change feed look up in the system tables.
#pragma once

#include "cql/query/virtual_table.h"
#include "cql/schema/catalog_reader.h"

namespace tidemark::cql {

// Returns the rows of a table of system_distributed. There is one generation of streams, which never ends.
std::vector<VirtualRow> make_stream_rows(std::string_view table_name);

// As read_schema, with the log table of each change feed. Keyspaces may repeat, and tables are in no order.
Coroutine<absl::StatusOr<SchemaPage>> read_schema_with_logs(catalog::Catalog& catalog, catalog::RolePointer role,
                                                            SchemaRequest request);

}  // namespace tidemark::cql
