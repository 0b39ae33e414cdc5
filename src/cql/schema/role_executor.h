#pragma once

#include "cql/schema/schema_executor.h"

// The role and permission statements. `statement` is part of `operation`.
namespace tidemark::cql {

ResultCoroutine execute_statement(const OperationPointer& operation, const DefineRole& statement);
ResultCoroutine execute_statement(const OperationPointer& operation, const DropRole& statement);
ResultCoroutine execute_statement(const OperationPointer& operation, const ChangePermissions& statement);

// Returns an Unauthorized error on a node without authentication.
absl::Status check_authentication_enabled(const SchemaOperation& operation);

}  // namespace tidemark::cql
