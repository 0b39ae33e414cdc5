#pragma once

#include <absl/container/btree_map.h>

#include <bitset>

#include "lifecycle/lifecycle_journal.h"
#include "storage/store_handle.h"

namespace tidemark::lifecycle {

// Removes the records of one loop's dropped stores, and closes their drop intents. The row store has fewer than
// 2 * kMaxBatchStoreCount removals at a time, which bounds the delay of other writes. The queue's memory grows with
// stores, not with stores times shards.
class ReclamationQueue {
 public:
  static constexpr size_t kMaxBatchStoreCount = 256;
  static constexpr size_t kMaxFlushWaiterCount = 512;

  // `store` and `journal` must outlive the queue, which must outlive the callbacks of `store`.
  ReclamationQueue(storage::StoreHandle& store, LifecycleJournal& journal) : store_(store), journal_(journal) {}

  // The store has a drop intent and a fence in the shard.
  void add_store(ShardId shard_id, const StoreName& store_name);

  // The shard's copy is being removed, and its next copy may be of a history without the drops.
  void cancel_shard(ShardId shard_id);

 private:
  using StoreShards = absl::btree_map<StoreName, std::bitset<kShardCount>>;  // No bitset is empty.

  void start_batches();
  void start_batch();
  void wait_for_flush();

  storage::StoreHandle& store_;
  LifecycleJournal& journal_;
  StoreShards queued_stores_;
  StoreShards unflushed_stores_;  // Reclaimed, and without a flush waiter.
  size_t running_count_ = 0;      // Of removals.
  size_t flush_waiter_count_ = 0;
};

}  // namespace tidemark::lifecycle
