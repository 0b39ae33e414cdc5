// The permissions that schema statements need, for their execution and for PREPARE.
#pragma once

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
void authorize_preparation(catalog::Catalog& catalog, const catalog::RolePointer& role,
                           const SchemaStatement& statement, Callback<absl::Status> on_done);

}  // namespace tidemark::cql
