#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/salvage/table_file.h"

namespace tidemark::storage {

struct DataBlock {
  BlockHandle handle;
  std::string first_key;  // Internal keys.
  std::string last_key;
};

// What is intact in a table file.
struct TableSurvey {
  std::vector<DataBlock> intact_blocks;
  // Known only if the index is intact.
  std::vector<BlockHandle> damaged_blocks;
  std::vector<BlockHandle> empty_blocks;  // An earlier salvage has put them in the place of damaged ones.
  std::optional<uint64_t> data_end_offset;

  // Everything after the data blocks: filters, indexes, range deletions, properties and the footer.
  bool is_metadata_intact = false;
  // Absent if the file may have had range deletions that are not readable.
  std::optional<BlockEntries> range_deletions;
  // Whether the entries of one user key may lie in two blocks.
  bool may_split_user_keys = true;

  [[nodiscard]] bool is_intact() const { return is_metadata_intact && damaged_blocks.empty(); }
};

// Reads and verifies the whole file.
TableSurvey survey_table(TableFile& file);

// Returns ranges that contain every user key of which `survey` lacks an entry.
std::vector<KeyRange> list_lost_ranges(const TableSurvey& survey, const KeyRange& file_range);

}  // namespace tidemark::storage
