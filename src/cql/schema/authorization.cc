#include "cql/schema/authorization.h"

#include <algorithm>

#include "cql/error.h"

namespace tidemark::cql {
namespace {

using catalog::Freshness;
using catalog::KeyspacePointer;
using catalog::RolePointer;

bool has_grant_on_name(const catalog::RoleDescriptor& role, std::string_view keyspace_name, uint32_t permissions) {
  return has_permission(role, 0, permissions) ||
         std::any_of(role.grants().begin(), role.grants().end(), [&](const catalog::Grant& grant) {
           return grant.keyspace_name() == keyspace_name && (grant.permissions() & permissions) != 0;
         });
}

Coroutine<absl::StatusOr<KeyspacePointer>> check_keyspace(catalog::Catalog& catalog,
                                                          const catalog::RoleDescriptor& role,
                                                          const std::string& keyspace_name, uint32_t permissions,
                                                          Freshness freshness) {
  if (!has_grant_on_name(role, keyspace_name, permissions))
    co_return make_permission_error(role, keyspace_name, permissions);
  if (keyspace_name.empty()) co_return KeyspacePointer();
  absl::StatusOr<KeyspacePointer> keyspace = co_await await_callback<absl::StatusOr<KeyspacePointer>>(
      [&](auto on_done) { catalog.load_keyspace(keyspace_name, freshness, std::move(on_done)); });
  if (!keyspace.ok() && !absl::IsNotFound(keyspace.status())) co_return keyspace;
  // A grant ends with its keyspace, so only one on ALL KEYSPACES covers a missing keyspace.
  if (!has_permission(role, keyspace.ok() ? (*keyspace)->descriptor.keyspace_id() : 0, permissions))
    co_return make_permission_error(role, keyspace_name, permissions);
  co_return keyspace;
}

}  // namespace

std::string format_resource(std::string_view keyspace_name) {
  return keyspace_name.empty() ? "<all keyspaces>" : fmt::format("<keyspace {}>", keyspace_name);
}

absl::Status make_permission_error(const catalog::RoleDescriptor& role, std::string_view keyspace_name,
                                   uint32_t permissions) {
  std::string permission_name;
  for (const auto& [bit, name] : kPermissionNames) {
    if (bit == permissions) permission_name = fmt::format("{} ", name);
  }
  return make_error(ErrorCode::kUnauthorized,
                    fmt::format("User {} has no {}permission on {} or any of its parents", role.name(), permission_name,
                                format_resource(keyspace_name)));
}

absl::Status check_role_current(const catalog::RoleDescriptor& role, const absl::StatusOr<RolePointer>& latest) {
  if (!latest.ok() && !absl::IsNotFound(latest.status())) return latest.status();
  if (latest.ok() && (*latest)->descriptor.role_id() == role.role_id() && (*latest)->descriptor.can_login()) {
    return absl::OkStatus();
  }
  return make_error(ErrorCode::kUnauthorized, fmt::format("Role {} was dropped or may no longer log in", role.name()));
}

Coroutine<absl::StatusOr<KeyspacePointer>> authorize_keyspace(catalog::Catalog& catalog, RolePointer role,
                                                              const std::string& keyspace_name, uint32_t permissions,
                                                              Freshness freshness) {
  absl::StatusOr<KeyspacePointer> keyspace =
      co_await check_keyspace(catalog, role->descriptor, keyspace_name, permissions, freshness);
  if (keyspace.ok() || get_error_code(keyspace.status()) != ErrorCode::kUnauthorized) co_return keyspace;
  const absl::StatusOr<RolePointer> latest = co_await load_latest_role(catalog, role->descriptor.name());
  TIDEMARK_CO_RETURN_IF_ERROR(check_role_current(role->descriptor, latest));
  co_return co_await check_keyspace(catalog, (*latest)->descriptor, keyspace_name, permissions, Freshness::kStrong);
}

}  // namespace tidemark::cql
