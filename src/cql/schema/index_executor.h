#pragma once

#include "cql/schema/schema_executor.h"

// The name of an index is unique in its keyspace, and only its table's descriptor holds it. Both statements therefore
// list the keyspace's tables.
namespace tidemark::cql {

ResultCoroutine execute_statement(const OperationPointer& operation, const CreateIndex& statement);
ResultCoroutine execute_statement(const OperationPointer& operation, const DropIndex& statement);

}  // namespace tidemark::cql
