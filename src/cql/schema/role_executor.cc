#include "cql/schema/role_executor.h"

#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/statement_times.h"
#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/options.h"
#include "cql/schema/password.h"
#include "cql/schema/statement_access.h"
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

absl::StatusOr<QueryResult> make_void_result(const absl::Status& status) {
  if (!status.ok()) return status;
  return QueryResult{encode_void_result()};
}

void store_role(const OperationPointer& operation, const DefineRole& statement,
                const std::optional<std::string>& password_hash, catalog::ChangeCallback on_done) {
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
    return operation->catalog.create_role(std::move(role), statement.conditional, std::move(on_done),
                                          operation->catalog_statement);
  }
  const auto edit_role = [apply_options](RoleDescriptor& role) {
    apply_options(role);
    return absl::OkStatus();
  };
  operation->catalog.alter_role(statement.role_name, edit_role, std::move(on_done), operation->catalog_statement);
}

// Checks AUTHORIZE and then each permission of the statement, lowest bit first: a role passes on only what it has.
// Yields the id of the keyspace, or 0 for ALL KEYSPACES.
Coroutine<absl::StatusOr<uint64_t>> authorize_grant(const SchemaOperation& operation,
                                                    const ChangePermissions& statement) {
  catalog::KeyspacePointer keyspace;
  for (uint32_t bits = statement.permissions | catalog::PERMISSION_AUTHORIZE; bits != 0;) {
    const uint32_t permission = bits & -bits;
    bits = operation.role->descriptor.is_superuser() ? 0 : bits & ~permission;
    const catalog::Freshness freshness = bits == 0 ? catalog::Freshness::kStrong : catalog::Freshness::kCached;
    TIDEMARK_CO_ASSIGN_OR_RETURN(keyspace, co_await authorize_keyspace(operation.catalog, operation.role,
                                                                       statement.keyspace, permission, freshness));
  }
  if (keyspace == nullptr) co_return uint64_t{0};
  TIDEMARK_CO_RETURN_IF_ERROR(check_keyspace_order(operation, keyspace->descriptor));
  co_return keyspace->descriptor.keyspace_id();
}

// `grantee` is empty if it does not exist.
absl::Status check_delegation(const RoleDescriptor& caller, const RoleDescriptor& grantee,
                              const ChangePermissions& statement, uint64_t keyspace_id) {
  if (caller.is_superuser()) return absl::OkStatus();
  const uint32_t missing_bits =
      (statement.permissions | catalog::PERMISSION_AUTHORIZE) & ~catalog::get_permissions(caller, keyspace_id);
  if (missing_bits != 0) return make_permission_error(caller, statement.keyspace, missing_bits & -missing_bits);
  // A tenant must not learn of other tenants' roles, nor make its keyspace appear in their schema.
  if (!grantee.is_superuser() && has_permission(grantee, keyspace_id, catalog::PERMISSION_ALL)) return absl::OkStatus();
  return make_unauthorized_error(fmt::format("Only superusers may change the permissions of a role that has none on {}",
                                             format_resource(statement.keyspace)));
}

struct RoleChange {
  std::string role_name;
  uint64_t subject_id = 0;  // See catalog/statement_times.h.
  // Optional. `role` is empty if it does not exist.
  std::function<absl::Status(const RoleDescriptor& caller, const RoleDescriptor& role)> check_caller;
  std::function<void(catalog::ChangeCallback)> apply_change;
};

// A superuser has no precedence in statements on itself, or it could prevent its own demotion.
bool is_delegated(const SchemaOperation& operation, const RoleChange& change) {
  return !operation.role->descriptor.is_superuser() || change.role_name == operation.role->descriptor.name();
}

Coroutine<absl::StatusOr<bool>> apply_change(const RoleChange& change) {
  co_return co_await await_change([&](auto on_done) { change.apply_change(std::move(on_done)); });
}

// Reads the changed role, and after it the caller. The edit requires that nobody has restricted the former since then,
// so no restriction of both roles can be undone by an authority that it has removed.
Coroutine<absl::Status> confirm_authority(SchemaOperation& operation, const RoleChange& change) {
  const absl::StatusOr<catalog::RolePointer> changed = co_await load_latest_role(operation.catalog, change.role_name);
  if (!changed.ok() && !absl::IsNotFound(changed.status())) co_return changed.status();
  absl::StatusOr<catalog::RolePointer> caller = changed;
  if (change.role_name != operation.role->descriptor.name())
    caller = co_await load_latest_role(operation.catalog, operation.role->descriptor.name());
  TIDEMARK_CO_RETURN_IF_ERROR(check_role_current(operation.role->descriptor, caller));
  operation.role = *caller;
  const RoleDescriptor& role = changed.ok() ? (*changed)->descriptor : RoleDescriptor::default_instance();
  TIDEMARK_CO_RETURN_IF_ERROR(check_superuser_access(operation.role->descriptor, *operation.statement));
  if (change.check_caller) TIDEMARK_CO_RETURN_IF_ERROR(change.check_caller(operation.role->descriptor, role));
  const auto compute_digest = [subject_id = change.subject_id](const RoleDescriptor& current) {
    return catalog::is_visible(current) ? catalog::compute_restriction_digest(current, subject_id) : 0;
  };
  const auto check_role = [compute_digest, digest = compute_digest(role)](const RoleDescriptor& current) {
    return compute_digest(current) == digest ? absl::OkStatus() : absl::AbortedError("the role has been restricted");
  };
  operation.catalog_statement->set_authorization({is_delegated(operation, change), check_role});
  co_return absl::OkStatus();
}

Coroutine<absl::StatusOr<bool>> run_confirmed_change(SchemaOperation& operation, const RoleChange& change) {
  // The configured superuser cannot lose its authority.
  if (operation.role->descriptor.role_id() == 0) co_return co_await apply_change(change);
  do {
    TIDEMARK_CO_RETURN_IF_ERROR(co_await confirm_authority(operation, change));
    absl::StatusOr<bool> is_changed = co_await apply_change(change);
    if (!absl::IsAborted(is_changed.status())) co_return is_changed;
  } while (operation.catalog_statement->get_age() < catalog::kUpdateTimeout);
  co_return absl::DeadlineExceededError("Concurrent statements kept changing the role");
}

}  // namespace

absl::Status check_authentication_enabled(const SchemaOperation& operation) {
  if (!operation.superuser_name.empty()) return absl::OkStatus();
  return make_unauthorized_error("Roles and permissions require authentication, which is disabled on this node");
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DefineRole& statement) {
  TIDEMARK_CO_RETURN_IF_ERROR(check_definition(*operation, statement));
  std::optional<std::string> password_hash = statement.password_hash;
  if (statement.password) {
    const auto start_hashing = [&](auto on_done) { operation->hash_password(*statement.password, std::move(on_done)); };
    TIDEMARK_CO_ASSIGN_OR_RETURN(password_hash, co_await await_callback<absl::StatusOr<std::string>>(start_hashing));
  }
  const RoleChange change{.role_name = statement.role_name,
                          .subject_id = catalog::kOptionsSubject,
                          .apply_change = [&](catalog::ChangeCallback on_done) {
                            store_role(operation, statement, password_hash, std::move(on_done));
                          }};
  const absl::StatusOr<bool> is_changed = co_await run_confirmed_change(*operation, change);
  const bool may_be_missing = !statement.is_creation && statement.conditional == Conditional::kYes;
  co_return make_void_result(may_be_missing && absl::IsNotFound(is_changed.status()) ? absl::OkStatus()
                                                                                     : is_changed.status());
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DropRole& statement) {
  TIDEMARK_CO_RETURN_IF_ERROR(check_role_editable(*operation, statement.role_name));
  if (statement.role_name == operation->role->descriptor.name())
    co_return make_invalid_error("Cannot DROP the role of the current login");
  const absl::StatusOr<bool> is_dropped = co_await await_change([&](auto on_done) {
    operation->catalog.drop_role(statement.role_name, statement.conditional, std::move(on_done),
                                 operation->catalog_statement);
  });
  co_return make_void_result(is_dropped.status());
}

ResultCoroutine execute_statement(const OperationPointer& operation, const ChangePermissions& statement) {
  const bool is_superuser = operation->role->descriptor.is_superuser();
  if (is_superuser) TIDEMARK_CO_RETURN_IF_ERROR(check_role_editable(*operation, statement.role_name));
  TIDEMARK_CO_ASSIGN_OR_RETURN(const uint64_t keyspace_id, co_await authorize_grant(*operation, statement));
  catalog::Grant grant;
  grant.set_keyspace_name(statement.keyspace);
  grant.set_keyspace_id(keyspace_id);
  grant.set_permissions(statement.permissions);
  const auto change_permissions =
      statement.is_grant ? &catalog::Catalog::grant_permissions : &catalog::Catalog::revoke_permissions;
  const RoleChange change{.role_name = statement.role_name,
                          .subject_id = catalog::get_grant_subject(grant),
                          .check_caller =
                              [&](const RoleDescriptor& caller, const RoleDescriptor& grantee) {
                                return check_delegation(caller, grantee, statement, keyspace_id);
                              },
                          .apply_change =
                              [&](catalog::ChangeCallback on_done) {
                                (operation->catalog.*change_permissions)(statement.role_name, grant, std::move(on_done),
                                                                         operation->catalog_statement);
                              }};
  // A superuser's revocation gives nobody any access, and the grantee's own revocations must not restart it.
  const bool needs_confirmation = is_delegated(*operation, change) || statement.is_grant;
  Coroutine<absl::StatusOr<bool>> execution =
      needs_confirmation ? run_confirmed_change(*operation, change) : apply_change(change);
  const absl::StatusOr<bool> is_changed = co_await std::move(execution);
  co_return make_void_result(is_changed.status());
}

}  // namespace tidemark::cql
