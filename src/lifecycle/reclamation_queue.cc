#include "lifecycle/reclamation_queue.h"

#include <utility>

namespace tidemark::lifecycle {

void ReclamationQueue::add_store(ShardId shard_id, const StoreName& store_name) {
  queued_stores_[store_name].set(to_underlying(shard_id));
  start_batches();
}

void ReclamationQueue::cancel_shard(ShardId shard_id) {
  for (StoreShards* stores : {&queued_stores_, &unflushed_stores_})
    absl::erase_if(*stores, [shard_id](auto& entry) { return entry.second.reset(to_underlying(shard_id)).none(); });
}

void ReclamationQueue::start_batches() {
  while (running_count_ < kMaxBatchStoreCount && !queued_stores_.empty()) start_batch();
  wait_for_flush();
}

// A batch has one shard, because each shard's removals seal its write buffer.
void ReclamationQueue::start_batch() {
  size_t removal_count = 0;
  auto entry = queued_stores_.begin();
  size_t shard_index = 0;
  while (!entry->second[shard_index]) ++shard_index;
  for (size_t count = 0; count < kMaxBatchStoreCount && entry != queued_stores_.end(); ++count) {
    if (entry->second[shard_index]) {
      store_.reclaim_store(static_cast<ShardId>(shard_index), entry->first);
      unflushed_stores_[entry->first].set(shard_index);
      ++removal_count;
    }
    entry = entry->second.reset(shard_index).none() ? queued_stores_.erase(entry) : std::next(entry);
  }
  running_count_ += removal_count;
  store_.wait_for_reclamation([this, removal_count] {
    running_count_ -= removal_count;
    start_batches();
  });
}

void ReclamationQueue::wait_for_flush() {
  if (unflushed_stores_.empty() || flush_waiter_count_ == kMaxFlushWaiterCount) return;
  ++flush_waiter_count_;
  store_.wait_for_flush(FlushUrgency::kLazy, [this, stores = std::exchange(unflushed_stores_, {})] {
    for (const auto& [store_name, shards] : stores) {
      for (size_t index = 0; index < kShardCount; ++index) {
        if (shards[index]) journal_.record_reclaimed(store_name, static_cast<ShardId>(index));
      }
    }
    --flush_waiter_count_;
    wait_for_flush();
  });
}

}  // namespace tidemark::lifecycle
