#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/cached_descriptors.h"
#include "model/revision_floor.h"

namespace tidemark::simulation {

// The revisions of roles that any node has returned.
class RoleHistory {
 public:
  void record_role(const catalog::CachedRole& role) {
    revisions_[role.descriptor.name()][role.revision] = role.descriptor;
  }

  // Returns the revisions of `role_name` that give more access than `latest`, which is empty after a drop.
  [[nodiscard]] std::vector<ObjectRevision> list_withdrawn_revisions(const std::string& role_name,
                                                                     const catalog::RoleDescriptor& latest) {
    std::vector<ObjectRevision> withdrawn;
    for (const auto& [revision, role] : revisions_[role_name]) {
      if (role.role_id() != latest.role_id() || (get_permissions(role, 0) & ~get_permissions(latest, 0)) != 0)
        withdrawn.push_back({role.role_id(), revision});
    }
    return withdrawn;
  }

 private:
  std::map<std::string, std::map<uint64_t, catalog::RoleDescriptor>> revisions_;
};

}  // namespace tidemark::simulation
