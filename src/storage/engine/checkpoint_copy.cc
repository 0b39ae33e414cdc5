#include "storage/engine/checkpoint_copy.h"

#include "base/bytes.h"
#include "storage/rows/record_key.h"

namespace tidemark::storage {
namespace {

class CheckpointCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit CheckpointCollector(CheckpointTracker& tracker) : tracker_(tracker) {}

  [[nodiscard]] const char* Name() const override { return tracker_.Name(); }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber sequence, uint64_t /*file_size*/) override {
    if (key.size() != kStorePrefixBytes || type != rocksdb::kEntryPut) return rocksdb::Status::OK();
    const auto shard_id = static_cast<ShardId>(key[0]);
    if (key == make_store_prefix(shard_id, kCheckpointStore)) {
      tracker_.record_checkpoint(shard_id, sequence, value.ToStringView());
    }
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return rocksdb::Status::OK(); }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  CheckpointTracker& tracker_;
};

}  // namespace

std::string encode_checkpoint_copy(const CheckpointCopy& copy) {
  std::string payload;
  append_fixed(payload, copy.sequence);
  for (const std::string& checkpoint : copy.checkpoints) append_sized(payload, checkpoint);
  return payload;
}

std::optional<CheckpointCopy> decode_checkpoint_copy(std::string_view payload) {
  ByteReader reader(payload);
  CheckpointCopy copy{.sequence = reader.read_fixed<uint64_t>()};
  for (std::string& checkpoint : copy.checkpoints) checkpoint = reader.read_sized();
  return reader.is_ok() ? std::optional(std::move(copy)) : std::nullopt;
}

void CheckpointTracker::reset_checkpoints(const CheckpointCopy& copy) {
  const MutexLock lock(mutex_);
  checkpoints_ = copy.checkpoints;
  sequences_.fill(copy.sequence);
}

void CheckpointTracker::record_checkpoint(ShardId shard_id, uint64_t sequence, std::string_view checkpoint) {
  const MutexLock lock(mutex_);
  if (sequence <= sequences_[to_underlying(shard_id)]) return;  // A compaction rewrites it.
  sequences_[to_underlying(shard_id)] = sequence;
  checkpoints_[to_underlying(shard_id)] = checkpoint;
}

Checkpoints CheckpointTracker::get_checkpoints() const {
  const MutexLock lock(mutex_);
  return checkpoints_;
}

rocksdb::TablePropertiesCollector* CheckpointTracker::CreateTablePropertiesCollector(Context /*context*/) {
  return std::make_unique<CheckpointCollector>(*this).release();
}

}  // namespace tidemark::storage
