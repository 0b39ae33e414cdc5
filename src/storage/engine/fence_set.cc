#include "storage/engine/fence_set.h"

#include "base/status_macros.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMaxBootFenceCount = 512;

}  // namespace

absl::Status FenceSet::load_shard(RecordSource& source, ShardId shard_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<StoreName> fenced_stores,
                            list_fenced_stores(source, shard_id, kMaxBootFenceCount));
  for (const StoreName& store_name : fenced_stores) add_fence(shard_id, store_name);
  incomplete_shards_[to_underlying(shard_id)] = fenced_stores.size() == kMaxBootFenceCount;
  return absl::OkStatus();
}

void FenceSet::complete_shard(ShardId shard_id, const std::vector<StoreName>& fenced_stores) {
  if (is_complete(shard_id)) return;
  for (const StoreName& store_name : fenced_stores) add_fence(shard_id, store_name);
  incomplete_shards_.reset(to_underlying(shard_id));
}

void FenceSet::clear_shard(ShardId shard_id) {
  for (auto& [store_name, shards] : fenced_shards_) shards.reset(to_underlying(shard_id));
  incomplete_shards_.reset(to_underlying(shard_id));
}

}  // namespace tidemark::storage
