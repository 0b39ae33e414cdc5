#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <vector>

#include "storage/rows/record_source.h"

namespace tidemark::storage {

// The drop fences of all shards, in memory. Start-up loads a bounded number for each shard, so that its time does not
// grow with the number of tables ever dropped; the owner completes the other shards in the background.
class FenceSet {
 public:
  absl::Status load_shard(RecordSource& source, ShardId shard_id);

  [[nodiscard]] bool contains_fence(ShardId shard_id, const StoreName& store_name) const {
    if (fenced_shards_.empty()) return false;
    const auto entry = fenced_shards_.find(store_name);
    return entry != fenced_shards_.end() && entry->second[to_underlying(shard_id)];
  }

  // False if the store may hold fences of the shard that this set lacks.
  [[nodiscard]] bool is_complete(ShardId shard_id) const { return !incomplete_shards_[to_underlying(shard_id)]; }

  void add_fence(ShardId shard_id, const StoreName& store_name) {
    fenced_shards_[store_name].set(to_underlying(shard_id));
  }

  // Adds all stored fences of the shard, unless it has been cleared since start-up.
  void complete_shard(ShardId shard_id, const std::vector<StoreName>& fenced_stores);

  void clear_shard(ShardId shard_id);

 private:
  absl::flat_hash_map<StoreName, std::bitset<kShardCount>> fenced_shards_;
  std::bitset<kShardCount> incomplete_shards_;
};

}  // namespace tidemark::storage
