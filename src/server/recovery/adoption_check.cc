#include "server/recovery/adoption_check.h"

#include <fmt/format.h>

#include "catalog/cached_descriptors.h"

namespace tidemark::server {

using catalog::RoleDescriptor;

void add_roles(const catalog::History& history, std::vector<RoleDescriptor>& roles) {
  for (const auto& [key, record] : history) {
    if (!has_kind(key.name, catalog::DescriptorKind::kRole)) continue;
    auto role = catalog::parse_descriptor<RoleDescriptor>(record);
    if (role.ok() && is_visible(*role)) roles.push_back(*std::move(role));
  }
}

void check_adoptions(const RoleHistories& roles, catalog::MergeEffects& effects) {
  for (const catalog::KeyspaceAdoption& adoption : effects.adoptions) {
    effects.notes.insert(
        fmt::format("Keyspace {} receives the tables of another keyspace of that name, whose grants do not apply.",
                    adoption.keyspace_name));
    for (const RoleDescriptor& role : roles.merged_roles) {
      uint32_t gained_bits = get_permissions(role, adoption.target_id) & ~get_permissions(role, adoption.source_id);
      if (gained_bits == 0) continue;
      for (const RoleDescriptor& returning : roles.returning_roles) {
        if (returning.role_id() == role.role_id()) gained_bits &= ~get_permissions(returning, adoption.source_id);
      }
      if (gained_bits == 0) continue;
      effects.conflicts.insert(
          fmt::format("Keyspace {0} is another keyspace on each side, and role {1} would gain access to the returning "
                      "tables. Revoke its permissions on {0} until the merge has finished.",
                      adoption.keyspace_name, role.name()));
    }
  }
}

}  // namespace tidemark::server
