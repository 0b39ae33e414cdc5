#include "storage/engine/level0_compactor.h"

#include <algorithm>

#include "storage/engine/level0_policy.h"

namespace tidemark::storage {

rocksdb::Status Level0Compactor::update_level0(rocksdb::DB& database, uint64_t durable_sequence,
                                               std::vector<std::string>& input_paths) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  const std::vector<rocksdb::SstFileMetaData>& files = metadata.levels.front().files;
  std::vector<uint64_t> file_bytes;
  for (const rocksdb::SstFileMetaData& file : files) {
    if (file.being_compacted) break;
    file_bytes.push_back(file.size);
  }
  const auto base_level = std::find_if(metadata.levels.begin() + 1, metadata.levels.end(),
                                       [](const rocksdb::LevelMetaData& level) { return level.size > 0; });
  // A base level above its target is being compacted itself.
  const uint64_t base_bytes = base_level == metadata.levels.end() ? 0 : base_level->size;
  const Level0Plan plan = plan_level0(file_bytes, std::min(base_bytes, database.GetOptions().max_bytes_for_level_base));

  size_t file_count = plan.compacts_into_base ? kLevel0CompactionFileCount : kSuspendedFileCount;
  // More large files follow only while the load fills the memtables.
  if (plan.compacts_into_base && !was_memtable_full_) file_count = std::min(file_count, file_bytes.size());
  if (trigger_file_count_.exchange(file_count) != file_count) {
    rocksdb::Status status = database.SetOptions({{"level0_file_num_compaction_trigger", std::to_string(file_count)}});
    if (!status.ok()) return status;
  }
  // RocksDB 7.8 misorders level 0 if a merge includes an ingested file that is newer than a memtable.
  if (plan.merged_file_count == 0 || files.front().largest_seqno > durable_sequence) return rocksdb::Status::OK();
  for (size_t index = 0; index < plan.merged_file_count; ++index) input_paths.push_back(files[index].relative_filename);
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Selects that of the column family.
  return database.CompactFiles(options, input_paths, /*output_level=*/0);
}

}  // namespace tidemark::storage
