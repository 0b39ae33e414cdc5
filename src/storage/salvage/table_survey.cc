#include "storage/salvage/table_survey.h"

#include <algorithm>

namespace tidemark::storage {
namespace {

constexpr std::string_view kFilterBlockPrefix = "partitionedfilter.";
constexpr uint8_t kMaxPointEntryType = 2;  // 0 is a deletion, 1 a value and 2 a merge operand.

// Appends the handles of an index block. Returns false if it is damaged.
bool read_index_block(TableFile& file, const BlockHandle& handle, std::vector<BlockHandle>& handles) {
  const std::optional<BlockEntries> entries = file.read_entries(handle, BlockKind::kIndex);
  if (!entries) return false;
  for (const BlockEntry& entry : *entries) handles.push_back(decode_block_handle(entry.value));
  return true;
}

std::optional<std::vector<BlockHandle>> read_index(TableFile& file, const BlockHandle& top_level) {
  std::vector<BlockHandle> partitions;
  std::vector<BlockHandle> data_blocks;
  if (!read_index_block(file, top_level, partitions)) return std::nullopt;
  for (const BlockHandle& partition : partitions) {
    if (!read_index_block(file, partition, data_blocks)) return std::nullopt;
  }
  return data_blocks;
}

bool is_filter_intact(TableFile& file, const BlockHandle& top_level) {
  std::vector<BlockHandle> partitions;
  return read_index_block(file, top_level, partitions) &&
         std::all_of(partitions.begin(), partitions.end(),
                     [&](const BlockHandle& partition) { return file.read_stored_block(partition).has_value(); });
}

void apply_properties(const BlockEntries& properties, TableSurvey& survey) {
  for (const auto& [name, value] : properties) {
    if (name == kUserKeyIndexProperty) survey.may_split_user_keys = ByteReader(value).read_varint() == 0;
    if (name == kRangeDeletionCountProperty && ByteReader(value).read_varint() == 0) survey.range_deletions.emplace();
  }
}

// Returns whether the metaindex and all blocks that it lists are intact.
bool survey_meta_blocks(TableFile& file, const BlockHandle& metaindex, TableSurvey& survey) {
  const std::optional<BlockEntries> blocks = file.read_entries(metaindex, BlockKind::kData);
  if (!blocks) return false;
  survey.range_deletions.emplace();
  bool is_intact = true;
  for (const auto& [name, handle] : *blocks) {
    if (name.starts_with(kFilterBlockPrefix)) {
      is_intact &= is_filter_intact(file, decode_block_handle(handle));
      continue;
    }
    const std::optional<BlockEntries> entries = file.read_entries(decode_block_handle(handle), BlockKind::kData);
    is_intact &= entries.has_value();
    if (name == kPropertiesBlockName && entries) apply_properties(*entries, survey);
    if (name == kRangeDeletionBlockName) survey.range_deletions = entries;
  }
  return is_intact;
}

void add_intact_block(const BlockHandle& handle, const BlockEntries& entries, TableSurvey& survey) {
  survey.intact_blocks.push_back({.handle = handle, .first_key = entries.front().key, .last_key = entries.back().key});
}

void survey_indexed_blocks(TableFile& file, const std::vector<BlockHandle>& handles, TableSurvey& survey) {
  survey.data_end_offset = handles.empty() ? 0 : handles.back().get_end_offset();
  for (const BlockHandle& handle : handles) {
    const std::optional<BlockEntries> entries = file.read_entries(handle, BlockKind::kData);
    if (!entries) survey.damaged_blocks.push_back(handle);
    if (entries && entries->empty()) survey.empty_blocks.push_back(handle);
    if (entries && !entries->empty()) add_intact_block(handle, *entries, survey);
  }
}

// Tells a data block from the other blocks that the search finds.
bool is_next_data_block(const BlockEntries& entries, const KeyRange& file_range, const TableSurvey& survey) {
  std::string_view previous_key =
      survey.intact_blocks.empty() ? file_range.start : get_user_key(survey.intact_blocks.back().last_key);
  for (const BlockEntry& entry : entries) {
    if (entry.key.size() <= kInternalKeySuffixBytes) return false;
    const std::string_view key = get_user_key(entry.key);
    const auto type = static_cast<uint8_t>(entry.key[key.size()]);
    if (key < previous_key || key >= file_range.end || type > kMaxPointEntryType) return false;
    previous_key = key;
  }
  return !entries.empty();
}

void survey_unindexed_blocks(TableFile& file, TableSurvey& survey) {
  for (const BlockHandle& handle : file.search_blocks()) {
    const std::optional<BlockEntries> entries = file.read_entries(handle, BlockKind::kData);
    if (!entries) continue;
    if (is_next_data_block(*entries, file.get_description().key_range, survey)) {
      add_intact_block(handle, *entries, survey);
    } else {
      apply_properties(*entries, survey);
    }
  }
}

}  // namespace

TableSurvey survey_table(TableFile& file) {
  TableSurvey survey;
  const std::optional<TableFooter> footer = decode_footer(
      file.read_bytes(file.get_description().size_bytes - kTableFooterBytes, kTableFooterBytes).value_or(""));
  const std::optional<std::vector<BlockHandle>> handles = footer ? read_index(file, footer->index) : std::nullopt;
  survey.is_metadata_intact = footer && survey_meta_blocks(file, footer->metaindex, survey) && handles;
  handles ? survey_indexed_blocks(file, *handles, survey) : survey_unindexed_blocks(file, survey);
  return survey;
}

std::vector<KeyRange> list_lost_ranges(const TableSurvey& survey, const KeyRange& file_range) {
  // With an index, a gap without a damaged block is one that an earlier salvage left.
  const auto is_lost = [&](uint64_t start_offset, uint64_t end_offset) {
    if (!survey.data_end_offset) return start_offset < end_offset;
    const auto damaged = std::partition_point(survey.damaged_blocks.begin(), survey.damaged_blocks.end(),
                                              [&](const BlockHandle& handle) { return handle.offset < start_offset; });
    return damaged != survey.damaged_blocks.end() && damaged->offset < end_offset;
  };
  std::vector<KeyRange> ranges;
  std::string start = file_range.start;
  uint64_t offset = 0;
  for (const DataBlock& block : survey.intact_blocks) {
    const std::string first_key(get_user_key(block.first_key));
    const std::string last_key(get_user_key(block.last_key));
    if (is_lost(offset, block.handle.offset)) {
      ranges.push_back({.start = start, .end = survey.may_split_user_keys ? get_next_key(first_key) : first_key});
    }
    start = survey.may_split_user_keys ? last_key : get_next_key(last_key);
    offset = block.handle.get_end_offset();
  }
  if (is_lost(offset, UINT64_MAX) && start < file_range.end) ranges.push_back({.start = start, .end = file_range.end});
  return survey.range_deletions ? ranges : std::vector{file_range};
}

}  // namespace tidemark::storage
