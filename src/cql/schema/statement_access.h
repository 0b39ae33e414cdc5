// The permissions that schema statements need, for their execution and for PREPARE.
#pragma once

#include "base/coroutine.h"
#include "cql/schema/schema_statement.h"

namespace tidemark::cql {

struct KeyspaceAccess {
  std::string keyspace_name;  // Empty for ALL KEYSPACES.
  uint32_t permissions = 0;   // Each of these catalog::Permission bits is required.
};

KeyspaceAccess get_keyspace_access(const SchemaStatement& statement);

// Returns kUnauthorized if `statement` needs a superuser and `caller` is none.
absl::Status check_superuser_access(const catalog::RoleDescriptor& caller, const SchemaStatement& statement);

// Checks both without executing `statement`. A missing keyspace is no error.
Coroutine<absl::Status> authorize_preparation(catalog::Catalog& catalog, catalog::RolePointer role,
                                              const SchemaStatement& statement);

}  // namespace tidemark::cql
