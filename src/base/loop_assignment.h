#pragma once

#include <vector>

#include "base/ids.h"

namespace tidemark {

// Returns the event loop that owns a shard; shard 0 belongs to loop 0. A node's shards form arithmetic progressions, so
// `shard % loop_count` would often put all of them on one loop. Fibonacci hashing spreads them.
constexpr size_t get_loop_index(ShardId shard_id, size_t loop_count) {
  constexpr size_t kMultiplier = 157;  // Odd, and near kShardCount divided by the golden ratio.
  return to_underlying(shard_id) * kMultiplier % kShardCount * loop_count / kShardCount;
}

// Returns the shards that one of `loop_count` event loops owns. Not empty for a loop_count up to kShardCount.
inline std::vector<ShardId> list_loop_shards(size_t loop_index, size_t loop_count) {
  std::vector<ShardId> shard_ids;
  for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    const auto shard_id = static_cast<ShardId>(shard_index);
    if (get_loop_index(shard_id, loop_count) == loop_index) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

}  // namespace tidemark
