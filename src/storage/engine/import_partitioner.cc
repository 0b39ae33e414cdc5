#include "storage/engine/import_partitioner.h"

#include <bitset>

namespace tidemark::storage {
namespace {

constexpr const char* kPartitionerName = "tidemark.imports";
constexpr int kLastLevel = 6;  // Of RocksDB's default of seven levels.

class ImportPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit ImportPartitioner(const std::bitset<kShardCount>& imported_shards) : imported_shards_(imported_shards) {}

  [[nodiscard]] const char* Name() const override { return kPartitionerName; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return spans_import(*request.prev_user_key, *request.current_user_key) ? rocksdb::kRequired : rocksdb::kNotRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& first_key, const rocksdb::Slice& last_key) override {
    return !spans_import(first_key, last_key);
  }

 private:
  // A key starts with its shard.
  [[nodiscard]] bool spans_import(const rocksdb::Slice& first_key, const rocksdb::Slice& last_key) const {
    if (first_key.empty() || last_key.empty()) return false;
    for (size_t shard = static_cast<uint8_t>(first_key[0]); shard < static_cast<uint8_t>(last_key[0]); ++shard) {
      if (imported_shards_[shard]) return true;
    }
    return false;
  }

  std::bitset<kShardCount> imported_shards_;
};

}  // namespace

const char* ImportPartitionerFactory::Name() const { return kPartitionerName; }

std::unique_ptr<rocksdb::SstPartitioner> ImportPartitionerFactory::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& context) const {
  std::bitset<kShardCount> imported_shards;
  for (size_t shard = 0; shard < kShardCount; ++shard) imported_shards[shard] = import_counts_[shard] > 0;
  if (imported_shards.none() || context.output_level != kLastLevel) return nullptr;
  return std::make_unique<ImportPartitioner>(imported_shards);
}

}  // namespace tidemark::storage
