// Keeps a merge from giving a role access to returning tables that it could not access before.
#pragma once

#include <vector>

#include "catalog/history_merge.h"

namespace tidemark::server {

// The visible roles of all shards.
struct RoleHistories {
  std::vector<catalog::RoleDescriptor> merged_roles;
  std::vector<catalog::RoleDescriptor> returning_roles;
};

// Appends the visible roles of `history` to `roles`.
void add_roles(const catalog::History& history, std::vector<catalog::RoleDescriptor>& roles);

// Adds a note for each of effects.adoptions, and a conflict for each role that would gain a permission by it.
void check_adoptions(const RoleHistories& roles, catalog::MergeEffects& effects);

}  // namespace tidemark::server
