#pragma once

#include <rocksdb/table_properties.h>

#include <array>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/mutex.h"

namespace tidemark::storage {

using Checkpoints = std::array<std::string, kShardCount>;

// The shards' checkpoints as of one flush. No peer can restore a checkpoint, so each flush stores this second copy.
struct CheckpointCopy {
  uint64_t sequence = 0;
  Checkpoints checkpoints;
};

std::string encode_checkpoint_copy(const CheckpointCopy& copy);
std::optional<CheckpointCopy> decode_checkpoint_copy(std::string_view payload);

// Remembers the newest checkpoint of each shard that RocksDB has written to a table file. Thread-safe.
class CheckpointTracker final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  // `copy` holds the checkpoints that were found at start-up.
  void reset_checkpoints(const CheckpointCopy& copy);

  void record_checkpoint(ShardId shard_id, uint64_t sequence, std::string_view checkpoint);
  [[nodiscard]] Checkpoints get_checkpoints() const;

  [[nodiscard]] const char* Name() const override { return "tidemark.checkpoints"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override;

 private:
  mutable Mutex mutex_;
  Checkpoints checkpoints_ ABSL_GUARDED_BY(mutex_);
  std::array<uint64_t, kShardCount> sequences_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace tidemark::storage
