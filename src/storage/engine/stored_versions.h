#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include <array>
#include <atomic>

#include "base/ids.h"
#include "model/version.h"

namespace tidemark::storage {

// Bounds the versions in each shard's table files, through a property that it adds to every new file. Thread-safe.
class StoredVersions final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  [[nodiscard]] const char* Name() const override;
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override;

  // Includes the files that exist. One without the property, as release 0.3 writes it, leaves its shards unbounded.
  rocksdb::Status load_files(rocksdb::DB& database);

  // No cell in a table file of the shard has a higher clock reading.
  [[nodiscard]] ClockMicros get_bound(ShardId shard_id) const { return bounds_[to_underlying(shard_id)]; }

 private:
  class Collector;

  void raise_bound(size_t shard_index, ClockMicros clock_micros);

  std::array<std::atomic<ClockMicros>, kShardCount> bounds_{};
};

}  // namespace tidemark::storage
