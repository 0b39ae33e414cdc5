#pragma once

#include <absl/status/status.h>

#include <bitset>
#include <map>
#include <vector>

#include "base/mutex.h"
#include "batch/intent.h"
#include "lifecycle/store_observer.h"
#include "storage/store_handle.h"

namespace tidemark::backup {

// By the version of their batch, then by shard.
using RecordedIntents = std::map<Version, std::map<ShardId, batch::Intent>>;

// Collects the batch intents that a node's replicas hold at some time during its life, removed ones included.
// Thread-safe.
class IntentRecorder final : public lifecycle::StoreObserver {
 public:
  explicit IntentRecorder(size_t max_bytes) : max_bytes_(max_bytes) {}

  void handle_system_mutation(ShardId shard_id, std::string_view mutation) override;
  void handle_bulk_change(ShardId shard_id) override;

  // Adds the intents that `shard` holds. Blocks on the disk.
  absl::Status add_stored_intents(ShardId shard_id, storage::PinnedShard& shard);

  struct Recording {
    RecordedIntents intents;
    std::bitset<kShardCount> incomplete_shards;  // Intents may have passed through them unseen.
  };

  // Returns ResourceExhausted if the intents exceeded `max_bytes`.
  absl::StatusOr<Recording> take_recording();

 private:
  void add_intent(ShardId shard_id, batch::Intent intent);

  const size_t max_bytes_;
  Mutex mutex_;
  Recording recording_ ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tidemark::backup
