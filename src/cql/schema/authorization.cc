#include "cql/schema/authorization.h"

#include <algorithm>

#include "cql/error.h"

namespace tidemark::cql {
namespace {

using catalog::Freshness;
using catalog::KeyspacePointer;
using catalog::RolePointer;
using KeyspaceCallback = catalog::ResultCallback<KeyspacePointer>;

bool has_grant_on_name(const catalog::RoleDescriptor& role, std::string_view keyspace_name, uint32_t permissions) {
  return has_permission(role, 0, permissions) ||
         std::any_of(role.grants().begin(), role.grants().end(), [&](const catalog::Grant& grant) {
           return grant.keyspace_name() == keyspace_name && (grant.permissions() & permissions) != 0;
         });
}

void check_keyspace(catalog::Catalog& catalog, const RolePointer& role, const std::string& keyspace_name,
                    uint32_t permissions, Freshness freshness, KeyspaceCallback on_done) {
  if (!has_grant_on_name(role->descriptor, keyspace_name, permissions)) {
    return on_done(make_permission_error(role->descriptor, keyspace_name, permissions));
  }
  if (keyspace_name.empty()) return on_done(KeyspacePointer());
  catalog.load_keyspace(
      keyspace_name, freshness,
      [role, permissions, on_done = std::move(on_done)](absl::StatusOr<KeyspacePointer> keyspace) mutable {
        if (keyspace.ok() && !has_permission(role->descriptor, (*keyspace)->descriptor.keyspace_id(), permissions)) {
          return on_done(make_permission_error(role->descriptor, (*keyspace)->descriptor.name(), permissions));
        }
        on_done(std::move(keyspace));
      });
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

void authorize_keyspace(catalog::Catalog& catalog, RolePointer role, std::string keyspace_name, uint32_t permissions,
                        Freshness freshness, KeyspaceCallback on_done) {
  auto retry_if_refused = [&catalog, role, keyspace_name, permissions,
                           on_done = std::move(on_done)](absl::StatusOr<KeyspacePointer> keyspace) mutable {
    if (keyspace.ok() || get_error_code(keyspace.status()) != ErrorCode::kUnauthorized) {
      return on_done(std::move(keyspace));
    }
    catalog.load_role(role->descriptor.name(), Freshness::kStrong,
                      [&catalog, role, keyspace_name, permissions,
                       on_done = std::move(on_done)](const absl::StatusOr<RolePointer>& latest) mutable {
                        const absl::Status status = check_role_current(role->descriptor, latest);
                        if (!status.ok()) return on_done(status);
                        check_keyspace(catalog, *latest, keyspace_name, permissions, Freshness::kStrong,
                                       std::move(on_done));
                      });
  };
  check_keyspace(catalog, role, keyspace_name, permissions, freshness, std::move(retry_if_refused));
}

}  // namespace tidemark::cql
