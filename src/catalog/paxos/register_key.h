#pragma once

#include <compare>
#include <string>

#include "base/ids.h"
#include "model/token.h"

namespace tidemark::catalog {

inline constexpr int kMaxUpdateIdCount = 64;  // Of RegisterRecord.update_ids.

// Names a replicated register. Both members are nonempty. The partition selects the shard. Names that start with "k",
// "r" or "t" belong to the catalog.
struct RegisterKey {
  std::string partition;
  std::string name;

  auto operator<=>(const RegisterKey&) const = default;
};

inline ShardId get_register_shard(const RegisterKey& key) { return get_partition_shard(key.partition); }

}  // namespace tidemark::catalog
