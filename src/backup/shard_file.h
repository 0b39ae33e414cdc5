#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "backup/shard_index.h"
#include "storage/file_system.h"

// The rows of one shard in a backup (docs/formats/backup.md). All functions block.
namespace tidemark::backup {

// Must not be used after an error.
class ShardFileWriter {
 public:
  ShardFileWriter(std::string directory, uint32_t shard) : directory_(std::move(directory)), shard_(shard) {}

  // Ignores a block without rows. The first other one creates the file, or replaces it. Table ids must ascend.
  absl::Status append_block(const RowBlock& block);

  [[nodiscard]] const FilePosition& get_position() const { return position_; }

  // Removes the blocks after `position`, an earlier result of get_position.
  absl::Status truncate_file(const FilePosition& position);

  absl::Status sync_blocks();

  // Syncs the file and then writes its index. The result's size_bytes is zero if the shard has no rows, and no files.
  absl::StatusOr<ShardFile> finish_files();

 private:
  std::string directory_;
  uint32_t shard_;
  FilePosition position_;
  std::vector<IndexEntry> index_;
  std::unique_ptr<storage::File> file_;
};

// Returns nullopt unless `directory` holds the finished files of `shard`.
std::optional<ShardFile> find_finished_file(const std::string& directory, uint32_t shard);

// Moves finished files. It can be repeated if it was interrupted.
absl::Status move_shard_files(const std::string& source_directory, const std::string& target_directory,
                              const ShardFile& description);

// Sorted table ids, or nullopt for all tables.
using TableSelection = std::optional<std::vector<uint64_t>>;

// Passes each block of `tables` to `consume_block` once its checksum has matched, and stops at the first error. Without
// an intact index it passes all blocks. Returns their size, or DataLoss, naming the file, if one is missing or differs
// from `description`.
absl::StatusOr<uint64_t> read_shard_file(const std::string& directory, const ShardFile& description,
                                         const TableSelection& tables,
                                         absl::FunctionRef<absl::Status(RowBlock)> consume_block);

}  // namespace tidemark::backup
