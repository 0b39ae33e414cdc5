#include "cql/schema/role_executor.h"

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/options.h"
#include "cql/schema/password.h"
#include "cql/schema/statement_order.h"

namespace tidemark::cql {
namespace {

using catalog::RoleDescriptor;

absl::Status make_unauthorized_error(std::string_view message) { return make_error(ErrorCode::kUnauthorized, message); }

absl::Status check_role_editable(const SchemaOperation& operation, const std::string& role_name) {
  TIDEMARK_RETURN_IF_ERROR(check_authentication_enabled(operation));
  if (role_name.empty() || role_name.size() > kMaxRoleNameBytes) {
    return make_invalid_error("A role name must have 1 to {} bytes", kMaxRoleNameBytes);
  }
  if (role_name == operation.superuser_name) {
    return make_invalid_error("Role {} is defined in the nodes' configuration and can be changed only there",
                              role_name);
  }
  return absl::OkStatus();
}

absl::Status check_definition(const SchemaOperation& operation, const DefineRole& statement) {
  const RoleDescriptor& caller = operation.role->descriptor;
  const bool is_own_role = !statement.is_creation && statement.role_name == caller.name();
  TIDEMARK_RETURN_IF_ERROR(check_role_editable(operation, statement.role_name));
  if (is_own_role && statement.is_superuser)
    return make_unauthorized_error("A role may not alter its own superuser status");
  if (statement.password && statement.password_hash) {
    return make_error(ErrorCode::kSyntaxError, "Options 'password' and 'hashed password' are mutually exclusive");
  }
  if (statement.password) TIDEMARK_RETURN_IF_ERROR(validate_password(*statement.password));
  if (statement.password_hash) TIDEMARK_RETURN_IF_ERROR(validate_password_hash(*statement.password_hash));
  return statement.options ? parse_role_quotas(*statement.options).status() : absl::OkStatus();
}

catalog::ChangeCallback finish_with_void(const OperationPointer& operation, Conditional if_exists = Conditional::kNo) {
  return [operation, if_exists](const absl::StatusOr<bool>& is_changed) {
    if (is_changed.ok() || (if_exists == Conditional::kYes && absl::IsNotFound(is_changed.status()))) {
      return operation->finish_with_body(encode_void_result());
    }
    operation->finish_with_error(is_changed.status());
  };
}

void store_role(const OperationPointer& operation, const DefineRole& statement,
                const std::optional<std::string>& password_hash) {
  const auto apply_options = [operation, &statement, password_hash](RoleDescriptor& role) {
    if (password_hash) role.set_password_hash(*password_hash);
    if (statement.can_login) role.set_can_login(*statement.can_login);
    if (statement.is_superuser) role.set_is_superuser(*statement.is_superuser);
    if (statement.options) *role.mutable_quotas() = parse_role_quotas(*statement.options).value();
  };
  if (statement.is_creation) {
    RoleDescriptor role;
    role.set_name(statement.role_name);
    apply_options(role);
    return operation->catalog.create_role(std::move(role), statement.conditional, finish_with_void(operation),
                                          operation->catalog_statement);
  }
  const auto edit_role = [operation, apply_options](RoleDescriptor& role) {
    const RoleDescriptor& caller = operation->role->descriptor;
    if (!caller.is_superuser() && role.role_id() != caller.role_id())
      return make_unauthorized_error("The role was dropped");
    apply_options(role);
    return absl::OkStatus();
  };
  operation->catalog.alter_role(statement.role_name, edit_role, finish_with_void(operation, statement.conditional),
                                operation->catalog_statement);
}

void store_grant(const OperationPointer& operation, const ChangePermissions& statement, uint64_t keyspace_id) {
  catalog::Grant grant;
  grant.set_keyspace_name(statement.keyspace);
  grant.set_keyspace_id(keyspace_id);
  grant.set_permissions(statement.permissions);
  if (statement.is_grant) {
    operation->catalog.grant_permissions(statement.role_name, grant, finish_with_void(operation),
                                         operation->catalog_statement);
  } else {
    operation->catalog.revoke_permissions(statement.role_name, grant, finish_with_void(operation),
                                          operation->catalog_statement);
  }
}

// A tenant must not learn of other tenants' roles, nor make its keyspace appear in their schema.
void check_grantee(const OperationPointer& operation, const ChangePermissions& statement, uint64_t keyspace_id) {
  if (operation->role->descriptor.is_superuser()) return store_grant(operation, statement, keyspace_id);
  operation->catalog.load_role(
      statement.role_name, catalog::Freshness::kStrong,
      [operation, &statement, keyspace_id](const absl::StatusOr<catalog::RolePointer>& grantee) {
        if (!grantee.ok() && !absl::IsNotFound(grantee.status())) return operation->finish_with_error(grantee.status());
        if (grantee.ok() && !(*grantee)->descriptor.is_superuser() &&
            has_permission((*grantee)->descriptor, keyspace_id, catalog::PERMISSION_ALL)) {
          return store_grant(operation, statement, keyspace_id);
        }
        operation->on_done(make_unauthorized_error(
            fmt::format("Only superusers may change the permissions of a role that has none on {}",
                        format_resource(statement.keyspace))));
      });
}

// Checks AUTHORIZE and then each permission of the statement, lowest bit first: a role passes on only what it has.
void authorize_grant(const OperationPointer& operation, const ChangePermissions& statement, uint32_t unchecked_bits) {
  const uint32_t permission = unchecked_bits & ~(unchecked_bits - 1);
  const uint32_t remaining_bits = operation->role->descriptor.is_superuser() ? 0 : unchecked_bits & ~permission;
  authorize_keyspace(operation->catalog, operation->role, statement.keyspace, permission,
                     remaining_bits == 0 ? catalog::Freshness::kStrong : catalog::Freshness::kCached,
                     [operation, &statement, remaining_bits](const absl::StatusOr<catalog::KeyspacePointer>& keyspace) {
                       if (!keyspace.ok()) return operation->finish_with_error(keyspace.status());
                       if (remaining_bits != 0) return authorize_grant(operation, statement, remaining_bits);
                       if (*keyspace) {
                         const absl::Status status = check_keyspace_order(*operation, (*keyspace)->descriptor);
                         if (!status.ok()) return operation->finish_with_error(status);
                       }
                       check_grantee(operation, statement, *keyspace ? (*keyspace)->descriptor.keyspace_id() : 0);
                     });
}

}  // namespace

absl::Status check_authentication_enabled(const SchemaOperation& operation) {
  if (!operation.superuser_name.empty()) return absl::OkStatus();
  return make_unauthorized_error("Roles and permissions require authentication, which is disabled on this node");
}

void execute_statement(const OperationPointer& operation, const DefineRole& statement) {
  const absl::Status status = check_definition(*operation, statement);
  if (!status.ok()) return operation->on_done(status);
  if (!statement.password) return store_role(operation, statement, statement.password_hash);
  operation->hash_password(*statement.password, [operation, &statement](const absl::StatusOr<std::string>& hash) {
    if (!hash.ok()) return operation->on_done(hash.status());
    store_role(operation, statement, *hash);
  });
}

void execute_statement(const OperationPointer& operation, const DropRole& statement) {
  const RoleDescriptor& caller = operation->role->descriptor;
  absl::Status status = check_role_editable(*operation, statement.role_name);
  if (statement.role_name == caller.name())
    status.Update(make_invalid_error("Cannot DROP the role of the current login"));
  if (!status.ok()) return operation->on_done(status);
  operation->catalog.drop_role(statement.role_name, statement.conditional, finish_with_void(operation),
                               operation->catalog_statement);
}

void execute_statement(const OperationPointer& operation, const ChangePermissions& statement) {
  const absl::Status status = operation->role->descriptor.is_superuser()
                                  ? check_role_editable(*operation, statement.role_name)
                                  : absl::OkStatus();
  if (!status.ok()) return operation->on_done(status);
  authorize_grant(operation, statement, statement.permissions | catalog::PERMISSION_AUTHORIZE);
}

}  // namespace tidemark::cql
