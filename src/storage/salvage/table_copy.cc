#include "storage/salvage/table_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

constexpr uint64_t kCopyBufferBytes = uint64_t{1} << 20;
constexpr uint32_t kPartitionedIndexType = 2;
constexpr uint32_t kIngestedFileVersion = 2;

absl::Status make_changed_file_error(const TableFile& file, uint64_t offset) {
  return absl::UnavailableError(
      fmt::format("{}: offset {} became unreadable during the copy", file.get_description().path, offset));
}

std::string encode_varint(uint64_t value) {
  std::string bytes;
  append_varint(bytes, value);
  return bytes;
}

std::string encode_fixed(uint32_t value) {
  std::string bytes;
  append_fixed(bytes, value);
  return bytes;
}

// Returns a short user key that is at least `last_key`, and below `next_key` unless the two are equal.
std::string_view find_separator(std::string_view last_key, std::string_view next_key) {
  const size_t common_bytes =
      std::mismatch(last_key.begin(), last_key.end(), next_key.begin(), next_key.end()).first - last_key.begin();
  return common_bytes + 1 < next_key.size() ? next_key.substr(0, common_bytes + 1) : last_key;
}

BlockEntries list_index_entries(const TableSurvey& survey) {
  const std::vector<DataBlock>& blocks = survey.intact_blocks;
  BlockEntries entries;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const std::string_view last_key = get_user_key(blocks[index].last_key);
    std::string key(index + 1 < blocks.size() ? find_separator(last_key, get_user_key(blocks[index + 1].first_key))
                                              : last_key);
    if (survey.may_split_user_keys) key += blocks[index].last_key.substr(last_key.size());
    entries.push_back({.key = std::move(key), .value = encode_block_handle(blocks[index].handle)});
  }
  return entries;
}

// The keys of an ingested file have sequence zero, and RocksDB substitutes the one from the MANIFEST.
bool is_ingested(const TableSurvey& survey, const TableDescription& description) {
  if (survey.intact_blocks.empty()) return false;
  const std::string_view key = survey.intact_blocks.front().first_key;
  return ByteReader(key.substr(get_user_key(key).size())).read_fixed<uint64_t>() >> 8 < description.smallest_sequence;
}

BlockEntries list_properties(const TableSurvey& survey, const TableDescription& description) {
  BlockEntries properties = {{"rocksdb.block.based.table.index.type", encode_fixed(kPartitionedIndexType)}};
  if (is_ingested(survey, description)) {
    properties.push_back({"rocksdb.external_sst_file.version", encode_fixed(kIngestedFileVersion)});
  }
  properties.push_back({std::string(kUserKeyIndexProperty), encode_varint(survey.may_split_user_keys ? 0 : 1)});
  properties.push_back({"rocksdb.index.value.is.delta.encoded", encode_varint(1)});
  return properties;
}

struct Metadata {
  uint64_t offset = 0;
  std::string blocks;
  TableFooter footer;

  BlockHandle append_block(const BlockEntries& entries, BlockKind kind, char compression_type) {
    const std::string block = encode_block(entries, kind, compression_type);
    blocks += block;
    return {.offset = offset + blocks.size() - block.size(), .content_bytes = block.size() - kBlockTrailerBytes};
  }
};

// The result has no Bloom filter, which nearly always leaves enough space for the rest.
Metadata build_metadata(const TableSurvey& survey, const TableDescription& description) {
  Metadata metadata{.offset = survey.intact_blocks.empty() ? 0 : survey.intact_blocks.back().handle.get_end_offset()};
  BlockEntries partitions;
  if (const BlockEntries entries = list_index_entries(survey); !entries.empty()) {
    const BlockHandle handle = metadata.append_block(entries, BlockKind::kIndex, kLz4Block);
    partitions.push_back({entries.back().key, encode_block_handle(handle)});
  }
  metadata.footer.index = metadata.append_block(partitions, BlockKind::kIndex, kLz4Block);
  BlockEntries metaindex;
  const auto append_meta_block = [&](std::string_view name, const BlockEntries& entries) {
    const BlockHandle handle = metadata.append_block(entries, BlockKind::kData, kUncompressedBlock);
    metaindex.push_back({std::string(name), encode_block_handle(handle)});
  };
  append_meta_block(kPropertiesBlockName, list_properties(survey, description));
  if (survey.range_deletions && !survey.range_deletions->empty()) {
    append_meta_block(kRangeDeletionBlockName, *survey.range_deletions);
  }
  metadata.footer.metaindex = metadata.append_block(metaindex, BlockKind::kData, kUncompressedBlock);
  return metadata;
}

// Removes the last blocks from `survey` if the metadata needs their space.
absl::Status write_new_metadata(const TableDescription& description, TableSurvey& survey, File& output) {
  const uint64_t footer_offset = description.size_bytes - kTableFooterBytes;
  Metadata metadata = build_metadata(survey, description);
  while (metadata.offset + metadata.blocks.size() > footer_offset) {
    if (survey.intact_blocks.empty()) {
      return absl::DataLossError(fmt::format("{}: no table fits in {} bytes", description.path, footer_offset));
    }
    survey.intact_blocks.pop_back();
    survey.data_end_offset.reset();
    metadata = build_metadata(survey, description);
  }
  TIDEMARK_RETURN_IF_ERROR(output.write_at(metadata.offset, metadata.blocks));
  return output.write_at(footer_offset, encode_footer(metadata.footer));
}

absl::Status copy_metadata(TableFile& file, const TableSurvey& survey, File& output) {
  for (const auto* handles : {&survey.damaged_blocks, &survey.empty_blocks}) {
    for (const BlockHandle& handle : *handles) {
      TIDEMARK_RETURN_IF_ERROR(output.write_at(handle.offset, encode_empty_block(handle.content_bytes)));
    }
  }
  const uint64_t size_bytes = file.get_description().size_bytes;
  for (uint64_t offset = *survey.data_end_offset; offset < size_bytes; offset += kCopyBufferBytes) {
    const std::optional<std::string> bytes = file.read_bytes(offset, std::min(kCopyBufferBytes, size_bytes - offset));
    if (!bytes) return make_changed_file_error(file, offset);
    TIDEMARK_RETURN_IF_ERROR(output.write_at(offset, *bytes));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<KeyRange>> copy_intact_blocks(TableFile& file, TableSurvey survey, File& output) {
  TIDEMARK_RETURN_IF_ERROR(survey.is_metadata_intact ? copy_metadata(file, survey, output)
                                                     : write_new_metadata(file.get_description(), survey, output));
  for (const DataBlock& block : survey.intact_blocks) {
    const std::optional<std::string> bytes = file.read_stored_block(block.handle);
    if (!bytes) return make_changed_file_error(file, block.handle.offset);
    TIDEMARK_RETURN_IF_ERROR(output.write_at(block.handle.offset, *bytes));
  }
  TIDEMARK_RETURN_IF_ERROR(output.sync_contents());
  return list_lost_ranges(survey, file.get_description().key_range);
}

}  // namespace tidemark::storage
