#pragma once

#include "catalog/statement.h"
#include "cql/schema/schema_executor.h"

namespace tidemark::cql {

// Returns the start of `operation`, whose execution begins now, in the form with which the catalog refuses a delayed
// change (docs/write-order.md).
catalog::StatementPointer make_catalog_statement(const SchemaOperation& operation);

// Returns DeadlineExceeded if `keyspace` was created after `operation` started, which therefore meant another keyspace.
absl::Status check_keyspace_order(const SchemaOperation& operation, const catalog::KeyspaceDescriptor& keyspace);

}  // namespace tidemark::cql
