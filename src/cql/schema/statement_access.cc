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
  KeyspaceAccess operator()(const CreateIndex& statement) const { return {statement.table.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const DropIndex& statement) const { return {statement.index.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const CreateType& statement) const { return {statement.type.keyspace, PERMISSION_CREATE}; }
  KeyspaceAccess operator()(const AddTypeField& statement) const { return {statement.type.keyspace, PERMISSION_ALTER}; }
  KeyspaceAccess operator()(const DropType& statement) const { return {statement.type.keyspace, PERMISSION_DROP}; }
  KeyspaceAccess operator()(const ChangePermissions& statement) const {
    return {statement.keyspace, statement.permissions | PERMISSION_AUTHORIZE};
  }
  KeyspaceAccess operator()(const auto& /*statement*/) const { return {}; }
};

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

Coroutine<absl::Status> authorize_preparation(catalog::Catalog& catalog, catalog::RolePointer role,
                                              const SchemaStatement& statement) {
  if (role->descriptor.is_superuser()) co_return absl::OkStatus();
  TIDEMARK_CO_RETURN_IF_ERROR(check_superuser_access(role->descriptor, statement));
  const KeyspaceAccess access = get_keyspace_access(statement);
  for (uint32_t bits = access.permissions; bits != 0; bits &= bits - 1) {
    const absl::StatusOr<catalog::KeyspacePointer> keyspace =
        co_await authorize_keyspace(catalog, role, access.keyspace_name, bits & -bits, catalog::Freshness::kCached);
    if (!keyspace.ok() && !absl::IsNotFound(keyspace.status())) co_return convert_catalog_error(keyspace.status());
  }
  co_return absl::OkStatus();
}

}  // namespace tidemark::cql
