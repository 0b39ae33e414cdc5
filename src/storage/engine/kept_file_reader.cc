#include "storage/engine/kept_file_reader.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "storage/salvage/table_survey.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMaxReturnedBytes = size_t{4} << 20;
constexpr char kDeletionEntryType = 0;

// Returns the size of the appended records.
size_t append_records(BlockEntries entries, const KeyRange& range, BlockEntries& records) {
  size_t size_bytes = 0;
  for (BlockEntry& entry : entries) {
    const std::string_view key = get_user_key(entry.key);
    if (key < range.start || key >= range.end || entry.key[key.size()] == kDeletionEntryType) continue;
    size_bytes += sizeof(entry) + key.size() + entry.value.size();
    records.push_back({std::string(key), std::move(entry.value)});
  }
  return size_bytes;
}

}  // namespace

BlockEntries KeptFileReader::read_new_records(const std::vector<KeyRange>& ranges) {
  BlockEntries records;
  size_t size_bytes = 0;
  const absl::StatusOr<std::vector<std::string>> names = get_posix_file_system().list_directory(directory_);
  if (!names.ok()) return records;
  for (const std::string& name : *names) {
    if (!name.ends_with(".sst") || size_bytes >= kMaxReturnedBytes) continue;
    if (const absl::Status status = read_file_records(name, ranges, records, size_bytes); !status.ok())
      spdlog::debug("row store: cannot read a kept table file yet: {}", status.ToString());
  }
  return records;
}

absl::Status KeptFileReader::read_file_records(const std::string& name, const std::vector<KeyRange>& ranges,
                                               BlockEntries& records, size_t& size_bytes) {
  FileProgress& progress = progress_[name];
  KeyRangeSet pending_ranges;
  for (const KeyRange& range : ranges) pending_ranges.add_range(range);
  for (const KeyRange& range : progress.finished_ranges.list_ranges()) pending_ranges.remove_range(range);
  if (pending_ranges.is_empty()) return absl::OkStatus();
  std::error_code error;
  const TableDescription description{.path = directory_ / name,
                                     .size_bytes = std::filesystem::file_size(directory_ / name, error),
                                     .key_range = {.end = get_shard_range(static_cast<ShardId>(kShardCount - 1)).end}};
  if (error) return absl::UnavailableError(description.path + ": " + error.message());
  TIDEMARK_ASSIGN_OR_RETURN(TableFile file, TableFile::open_table(get_posix_file_system(), description));
  const TableSurvey survey = survey_table(file);
  for (const DataBlock& block : survey.intact_blocks) {
    const KeyRange block_range{std::string(get_user_key(block.first_key)), get_next_key(get_user_key(block.last_key))};
    for (const KeyRange& range : pending_ranges.intersect_range(block_range)) {
      if (size_bytes >= kMaxReturnedBytes) return absl::OkStatus();
      std::optional<BlockEntries> entries = file.read_entries(block.handle, BlockKind::kData);
      if (entries && progress.returned_blocks.emplace(block.handle.offset, range.start, range.end).second)
        size_bytes += append_records(*std::move(entries), range, records);
    }
  }
  if (file.get_failed_read_count() > 0) return absl::OkStatus();
  for (const KeyRange& range : ranges) progress.finished_ranges.add_range(range);
  progress.returned_blocks.clear();
  return absl::OkStatus();
}

}  // namespace tidemark::storage
