#include "storage/engine/fence_set.h"

#include "base/status_macros.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {

absl::Status FenceSet::load_shard(RecordSource& source, ShardId shard_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<StoreName> fenced_stores, list_fenced_stores(source, shard_id, SIZE_MAX));
  for (const StoreName& store_name : fenced_stores) add_fence(shard_id, store_name);
  return absl::OkStatus();
}

void FenceSet::remove_fence(ShardId shard_id, const StoreName& store_name) {
  const auto entry = fenced_shards_.find(store_name);
  if (entry != fenced_shards_.end() && entry->second.reset(to_underlying(shard_id)).none()) fenced_shards_.erase(entry);
}

void FenceSet::clear_shard(ShardId shard_id) {
  absl::erase_if(fenced_shards_,
                 [shard_id](auto& entry) { return entry.second.reset(to_underlying(shard_id)).none(); });
}

}  // namespace tidemark::storage
