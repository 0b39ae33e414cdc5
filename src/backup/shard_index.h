#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <vector>

#include "backup/backup.pb.h"

// The index of a shard file, which locates each table's blocks (docs/formats/backup.md). All functions block, and
// return DataLoss for a missing or damaged index.
namespace tidemark::backup {

// A boundary between two blocks of a shard file.
struct FilePosition {
  uint64_t offset = 0;
  uint64_t checksum = 0;   // Of the preceding block.
  uint64_t row_count = 0;  // Of all preceding blocks.
};

struct IndexEntry {
  uint64_t table_id = 0;
  FilePosition start;
  FilePosition end;
};

std::string get_index_name(uint32_t shard);

// Durably writes `entries`, which ascend by table id and are not empty. Returns the description of their shard file.
absl::StatusOr<ShardFile> write_index(const std::string& directory, uint32_t shard,
                                      std::span<const IndexEntry> entries);

// Returns what write_index returned.
absl::StatusOr<ShardFile> read_file_description(const std::string& directory, uint32_t shard);

// Returns the entries of the sorted `table_ids`, by binary search.
absl::StatusOr<std::vector<IndexEntry>> find_index_entries(const std::string& directory, const ShardFile& description,
                                                           std::span<const uint64_t> table_ids);

// Succeeds also if `description` names no index.
absl::Status verify_index(const std::string& directory, const ShardFile& description);

}  // namespace tidemark::backup
