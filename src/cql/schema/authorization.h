#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/coroutine.h"
#include "catalog/catalog.h"

// Permission checks. Their errors are the same whether or not another tenant's keyspace exists.
namespace tidemark::cql {

inline constexpr std::array<std::pair<uint32_t, const char*>, 6> kPermissionNames = {{
    {catalog::PERMISSION_CREATE, "CREATE"},
    {catalog::PERMISSION_ALTER, "ALTER"},
    {catalog::PERMISSION_DROP, "DROP"},
    {catalog::PERMISSION_SELECT, "SELECT"},
    {catalog::PERMISSION_MODIFY, "MODIFY"},
    {catalog::PERMISSION_AUTHORIZE, "AUTHORIZE"},
}};

// Returns "<keyspace name>", or "<all keyspaces>" for an empty name.
std::string format_resource(std::string_view keyspace_name);

// Whether `role` has at least one of the `permissions` bits on the keyspace with `keyspace_id`; 0 is ALL KEYSPACES.
inline bool has_permission(const catalog::RoleDescriptor& role, uint64_t keyspace_id, uint32_t permissions) {
  return (catalog::get_permissions(role, keyspace_id) & permissions) != 0;
}

absl::Status make_permission_error(const catalog::RoleDescriptor& role, std::string_view keyspace_name,
                                   uint32_t permissions);

// Returns kUnauthorized unless `latest`, the result of loading the name of `role`, is the same role and may log in.
absl::Status check_role_current(const catalog::RoleDescriptor& role,
                                const absl::StatusOr<catalog::RolePointer>& latest);

inline auto load_latest_role(catalog::Catalog& catalog, std::string_view role_name) {
  return await_callback<absl::StatusOr<catalog::RolePointer>>(
      [&](auto on_done) { catalog.load_role(role_name, catalog::Freshness::kStrong, std::move(on_done)); });
}

// Loads the keyspace if `role` has at least one of the `permissions` bits on it. Reads the role and the keyspace
// strongly before it refuses. Fails with kUnauthorized, or with a catalog error such as NotFound. With an empty
// `keyspace_name` it checks ALL KEYSPACES, and yields null.
Coroutine<absl::StatusOr<catalog::KeyspacePointer>> authorize_keyspace(catalog::Catalog& catalog,
                                                                       catalog::RolePointer role,
                                                                       const std::string& keyspace_name,
                                                                       uint32_t permissions,
                                                                       catalog::Freshness freshness);

}  // namespace tidemark::cql
