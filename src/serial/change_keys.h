// Hashes of what a mutation changes, with which an index finds the few writes that may not commute with it.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "replication/partition_hash.h"

namespace tidemark::serial {

// Two writes commute unless they have keys with one target and different effects. A change also has a key for each
// enclosing target, all with one effect, like the intention locks of a lock hierarchy.
struct ChangeKey {
  uint64_t target = 0;  // A partition, a row, a column of a row, an element, or the order of a list.
  uint64_t effect = 0;  // Below UINT64_MAX.

  auto operator<=>(const ChangeKey&) const = default;
};

// Returns the distinct keys of the stamped, well-formed `mutation`. An empty one stands for any change of `partition`.
std::vector<ChangeKey> list_change_keys(ShardId shard_id, replication::PartitionHash partition,
                                        std::string_view mutation);

}  // namespace tidemark::serial
