#pragma once

#include "cql/schema/schema_executor.h"

// LIST ROLES, LIST USERS and LIST PERMISSIONS. `statement` is part of `operation`.
namespace tidemark::cql {

// The memory of one page of such a listing. A longer listing needs a client that pages.
inline constexpr size_t kMaxRoleListingBytes = size_t{8} << 20;

ResultCoroutine execute_statement(const OperationPointer& operation, const ListRoles& statement);
ResultCoroutine execute_statement(const OperationPointer& operation, const ListPermissions& statement);

}  // namespace tidemark::cql
