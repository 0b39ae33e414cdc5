#include "cql/schema/statement_access.h"

#include "cql/error.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"

namespace tidemark::cql {
namespace {

using enum catalog::Permission;

struct AccessVisitor {
  KeyspaceAccess operator()(const CreateKeyspace& /*statement*/) const { return {"", PERMISSION_CREATE}; }
  KeyspaceAccess operator()(const AlterKeyspace& statement) const { return {statement.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const DropKeyspace& statement) const { return {statement.keyspace, PERMISSION_DROP}; }
  KeyspaceAccess operator()(const CreateTable& statement) const {
    return {statement.table.keyspace, PERMISSION_CREATE};
  }
  KeyspaceAccess operator()(const AddColumns& statement) const { return {statement.table.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const AlterTableOptions& statement) const {
    return {statement.table.keyspace, PERMISSION_ALTER};
  }
  KeyspaceAccess operator()(const TruncateTable& statement) const {
    return {statement.table.keyspace, PERMISSION_MODIFY};
  }
  KeyspaceAccess operator()(const DropTable& statement) const { return {statement.table.keyspace, PERMISSION_DROP}; }
  KeyspaceAccess operator()(const CreateType& statement) const { return {statement.type.keyspace, PERMISSION_CREATE}; }
  KeyspaceAccess operator()(const AddTypeField& statement) const { return {statement.type.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const DropType& statement) const { return {statement.type.keyspace, PERMISSION_DROP}; }
  KeyspaceAccess operator()(const ChangePermissions& statement) const {
    return {statement.keyspace, statement.permissions | PERMISSION_AUTHORIZE};
  }
  KeyspaceAccess operator()(const auto& /*statement*/) const { return {}; }
};

// Checks the permissions one at a time, lowest bit first.
void authorize_access(catalog::Catalog& catalog, const catalog::RolePointer& role, KeyspaceAccess access,
                      Callback<absl::Status> on_done) {
  if (access.permissions == 0) return on_done(absl::OkStatus());
  const uint32_t permission = access.permissions & ~(access.permissions - 1);
  access.permissions &= ~permission;
  authorize_keyspace(catalog, role, access.keyspace_name, permission, catalog::Freshness::kCached,
                     [&catalog, role, access,
                      on_done = std::move(on_done)](const absl::StatusOr<catalog::KeyspacePointer>& keyspace) mutable {
                       if (!keyspace.ok() && !absl::IsNotFound(keyspace.status())) {
                         return on_done(convert_catalog_error(keyspace.status()));
                       }
                       authorize_access(catalog, role, std::move(access), std::move(on_done));
                     });
}

}  // namespace

KeyspaceAccess get_keyspace_access(const SchemaStatement& statement) { return std::visit(AccessVisitor(), statement); }

absl::Status check_superuser_access(const catalog::RoleDescriptor& caller, const SchemaStatement& statement) {
  if (caller.is_superuser()) return absl::OkStatus();
  if (const auto* definition = std::get_if<DefineRole>(&statement)) {
    const bool sets_only_password = !definition->can_login && !definition->is_superuser && !definition->options;
    if (!definition->is_creation && definition->role_name == caller.name() && sets_only_password) {
      return absl::OkStatus();
    }
    return make_error(ErrorCode::kUnauthorized,
                      "Only superusers may create or alter roles; other roles may change their own password");
  }
  if (std::holds_alternative<DropRole>(statement)) {
    return make_error(ErrorCode::kUnauthorized, "Only superusers may drop roles");
  }
  std::optional<std::string> listed_name;
  if (const auto* listing = std::get_if<ListRoles>(&statement)) listed_name = listing->role_name;
  if (const auto* listing = std::get_if<ListPermissions>(&statement)) listed_name = listing->role_name;
  if (!listed_name || *listed_name == caller.name()) return absl::OkStatus();
  return make_error(ErrorCode::kUnauthorized, "Only superusers may list other roles");
}

void authorize_preparation(catalog::Catalog& catalog, const catalog::RolePointer& role,
                           const SchemaStatement& statement, Callback<absl::Status> on_done) {
  const absl::Status status = check_superuser_access(role->descriptor, statement);
  if (!status.ok() || role->descriptor.is_superuser()) return on_done(status);
  authorize_access(catalog, role, get_keyspace_access(statement), std::move(on_done));
}

}  // namespace tidemark::cql
