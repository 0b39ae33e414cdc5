#pragma once

#include "cql/schema/schema_executor.h"

namespace tidemark::cql {

// Pages end after a whole keyspace and resume by name, so concurrent schema changes never fail the next page.
// `statement` is part of `operation`.
ResultCoroutine execute_statement(const OperationPointer& operation, const Describe& statement);

}  // namespace tidemark::cql
