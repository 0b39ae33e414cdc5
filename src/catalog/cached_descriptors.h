#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "base/scheduler.h"
#include "catalog/descriptors.pb.h"

namespace tidemark::catalog {

// The part common to cached descriptors, which are immutable and shared by all loops of a node.
struct CachedDescriptor {
  // Grows with every change of the name, also across a drop and a re-creation.
  uint64_t revision = 0;
  size_t size_bytes = 0;  // The estimated memory.
  // Set once the cache holds a later revision or has evicted this one.
  mutable std::atomic<bool> is_superseded = false;

  // The remaining members are private to the cache.
  std::string cache_key;
  uint64_t update_id = 0;                                // A name that a recovery has lost starts again at revision 1.
  mutable std::atomic<MonotonicTime> revalidation_time;  // The next hit from this time on starts a read.
  mutable std::atomic<MonotonicTime> expiry_time;        // Not served from this time on.
};

struct CachedKeyspace : CachedDescriptor {
  KeyspaceDescriptor descriptor;
};

struct CachedRole : CachedDescriptor {
  RoleDescriptor descriptor;
};

struct CachedTable : CachedDescriptor {
  // Defines every user-defined type that the table uses.
  std::shared_ptr<const CachedKeyspace> keyspace;
  // The result of Environment::compile_table. The cache keeps no parsed descriptor, which is several times larger.
  std::shared_ptr<const void> compiled_schema;
};

using KeyspacePointer = std::shared_ptr<const CachedKeyspace>;
using RolePointer = std::shared_ptr<const CachedRole>;
using TablePointer = std::shared_ptr<const CachedTable>;

// Returns the Permission bits that `role` has on the keyspace with `keyspace_id`, grants on ALL KEYSPACES included.
// With keyspace_id 0, returns those on ALL KEYSPACES. A superuser has all.
inline uint32_t get_permissions(const RoleDescriptor& role, uint64_t keyspace_id) {
  if (role.is_superuser()) return PERMISSION_ALL;
  uint32_t permissions = 0;
  for (const Grant& grant : role.grants()) {
    if (grant.keyspace_id() == 0 || grant.keyspace_id() == keyspace_id) permissions |= grant.permissions();
  }
  return permissions;
}

}  // namespace tidemark::catalog
