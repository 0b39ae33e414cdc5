#include "storage/engine/stored_versions.h"

#include <absl/strings/numbers.h>

#include "model/record_summary.h"
#include "storage/rows/record_key.h"

namespace tidemark::storage {
namespace {

constexpr const char* kPropertyName = "tidemark.max_cell_micros";

std::optional<ClockMicros> read_bound(const rocksdb::TablePropertiesCollection& files, const std::string& path) {
  const auto file = files.find(path);
  if (file == files.end()) return std::nullopt;
  const rocksdb::UserCollectedProperties& properties = file->second->user_collected_properties;
  const auto property = properties.find(kPropertyName);
  ClockMicros bound = 0;
  if (property == properties.end() || !absl::SimpleAtoi(property->second, &bound)) return std::nullopt;
  return bound;
}

}  // namespace

class StoredVersions::Collector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit Collector(StoredVersions& owner) : owner_(owner) {}

  [[nodiscard]] const char* Name() const override { return kPropertyName; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber /*sequence*/, uint64_t /*file_size*/) override {
    ByteReader key_reader(key.ToStringView().substr(sizeof(ShardId)));
    if ((type == rocksdb::kEntryPut || type == rocksdb::kEntryMerge) && !is_system_store(read_store_name(key_reader))) {
      ClockMicros& bound = bounds_[static_cast<uint8_t>(key[0])];
      bound = std::max(bound, summarize_record(value.ToStringView()).coverage.max_cell_micros);
    }
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    for (size_t index = 0; index < kShardCount; ++index) owner_.raise_bound(index, bounds_[index]);
    properties->emplace(kPropertyName, std::to_string(std::ranges::max(bounds_)));
    return rocksdb::Status::OK();
  }

  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  StoredVersions& owner_;
  std::array<ClockMicros, kShardCount> bounds_{};
};

const char* StoredVersions::Name() const { return kPropertyName; }

rocksdb::TablePropertiesCollector* StoredVersions::CreateTablePropertiesCollector(Context /*context*/) {
  return std::make_unique<Collector>(*this).release();
}

rocksdb::Status StoredVersions::load_files(rocksdb::DB& database) {
  rocksdb::TablePropertiesCollection properties;
  if (rocksdb::Status status = database.GetPropertiesOfAllTables(&properties); !status.ok()) return status;
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  for (const rocksdb::LiveFileMetaData& file : files) {
    const ClockMicros bound = read_bound(properties, file.db_path + file.name).value_or(UINT64_MAX);
    const size_t last_index = static_cast<uint8_t>(file.largestkey[0]);
    for (size_t index = static_cast<uint8_t>(file.smallestkey[0]); index <= last_index; ++index)
      raise_bound(index, bound);
  }
  return rocksdb::Status::OK();
}

void StoredVersions::raise_bound(size_t shard_index, ClockMicros clock_micros) {
  ClockMicros bound = bounds_[shard_index];
  while (bound < clock_micros && !bounds_[shard_index].compare_exchange_weak(bound, clock_micros)) {
  }
}

}  // namespace tidemark::storage
