#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "storage/rows/key_range_set.h"
#include "storage/salvage/table_file.h"

namespace tidemark::storage {

// Reads the damaged table files that the TableSalvager has kept, whose read errors may have ended. Not thread-safe.
class KeptFileReader {
 public:
  explicit KeptFileReader(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns up to a few MiB of the readable records in `ranges` that it has not returned yet, with user keys. Blocks.
  BlockEntries read_new_records(const std::vector<KeyRange>& ranges);

 private:
  struct FileProgress {
    KeyRangeSet finished_ranges;
    std::set<std::tuple<uint64_t, std::string, std::string>> returned_blocks;  // Each offset with a requested range.
  };

  absl::Status read_file_records(const std::string& name, const std::vector<KeyRange>& ranges, BlockEntries& records,
                                 size_t& size_bytes);

  const std::filesystem::path directory_;
  std::map<std::string, FileProgress> progress_;  // By file name.
};

}  // namespace tidemark::storage
