#pragma once

#include <rocksdb/sst_partitioner.h>

#include <array>
#include <atomic>
#include <memory>

#include "base/ids.h"

namespace tidemark::storage {

// Makes compactions end a table file after the last key of each shard that is being imported. RocksDB ingests a file
// only into a level in which no other file spans its key range; from a higher level, compactions would rewrite it.
// Thread-safe.
class ImportPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  // Calls may nest.
  void begin_import(ShardId shard_id) { ++import_counts_[to_underlying(shard_id)]; }
  void end_import(ShardId shard_id) { --import_counts_[to_underlying(shard_id)]; }

  [[nodiscard]] const char* Name() const override;

  // Returns null while no shard is being imported.
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& context) const override;

 private:
  std::array<std::atomic<int>, kShardCount> import_counts_{};
};

}  // namespace tidemark::storage
