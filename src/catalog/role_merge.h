#pragma once

#include <optional>

#include "catalog/descriptors.pb.h"

namespace tidemark::catalog {

// Returns the form of `role` that a RecoveryBase holds.
RoleDescriptor make_base_role(RoleDescriptor role);

// Adds to `current` the restrictions that `returning` has made since `base`, and its password and quotas unless
// `current` has set its own. Without a base, only what both permit remains.
RoleDescriptor merge_roles(const RoleDescriptor& current, const RoleDescriptor& returning,
                           const std::optional<RoleDescriptor>& base);

}  // namespace tidemark::catalog
