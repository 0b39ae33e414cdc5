#pragma once

#include "cql/schema/schema_executor.h"

// The role and permission statements. `statement` is part of `operation`.
namespace tidemark::cql {

void execute_statement(const OperationPointer& operation, const DefineRole& statement);
void execute_statement(const OperationPointer& operation, const DropRole& statement);
void execute_statement(const OperationPointer& operation, const ChangePermissions& statement);
void execute_statement(const OperationPointer& operation, const ListRoles& statement);
void execute_statement(const OperationPointer& operation, const ListPermissions& statement);

}  // namespace tidemark::cql
