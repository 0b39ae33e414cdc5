#pragma once

#include <string>

#include "catalog/descriptor_update.h"

// The role statements of Catalog, which states their contracts.
namespace tidemark::catalog {

void create_role(Context& context, RoleDescriptor role, Conditional conditional, const StatementPointer& statement,
                 ChangeCallback on_done);
void alter_role(Context& context, const std::string& role_name, Editor<RoleDescriptor> editor,
                const StatementPointer& statement, ChangeCallback on_done);
void drop_role(Context& context, const std::string& role_name, Conditional conditional,
               const StatementPointer& statement, ChangeCallback on_done);
void grant_permissions(Context& context, const std::string& role_name, Grant grant, const StatementPointer& statement,
                       ChangeCallback on_done);
void revoke_permissions(Context& context, const std::string& role_name, Grant grant, const StatementPointer& statement,
                        ChangeCallback on_done);

// Grants `creator` all permissions on the keyspace that may succeed `previous_keyspace_id` as `keyspace_name`, and
// yields that grant. Repeated and concurrent calls yield the same id.
void reserve_keyspace_id(Context& context, const RolePointer& creator, const std::string& keyspace_name,
                         uint64_t previous_keyspace_id, ResultCallback<Grant> on_done);

}  // namespace tidemark::catalog
