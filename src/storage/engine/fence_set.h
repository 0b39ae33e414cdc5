#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "storage/rows/record_source.h"

namespace tidemark::storage {

// The stored drop fences of all shards, in memory, so that no write waits for the disk.
class FenceSet {
 public:
  absl::Status load_shard(RecordSource& source, ShardId shard_id);

  [[nodiscard]] bool contains_fence(ShardId shard_id, const StoreName& store_name) const {
    if (fenced_shards_.empty()) return false;
    const auto entry = fenced_shards_.find(store_name);
    return entry != fenced_shards_.end() && entry->second[to_underlying(shard_id)];
  }

  void add_fence(ShardId shard_id, const StoreName& store_name) {
    fenced_shards_[store_name].set(to_underlying(shard_id));
  }

  void remove_fence(ShardId shard_id, const StoreName& store_name);
  void clear_shard(ShardId shard_id);

 private:
  absl::flat_hash_map<StoreName, std::bitset<kShardCount>> fenced_shards_;
};

}  // namespace tidemark::storage
