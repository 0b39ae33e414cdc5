#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "backup/backup.pb.h"
#include "storage/file_system.h"

// The directory of a backup (docs/formats/backup.md). All functions block.
namespace tidemark::backup {

// Creates `directory`, whose parent must exist. Fails with FailedPrecondition if it exists and is not empty.
absl::Status create_backup_directory(const std::string& directory);

// Durably completes the backup. Its shard files must be finished.
absl::Status write_manifest(const std::string& directory, Manifest manifest);

// Fails with a message that tells an interrupted backup, a damaged one and one of a newer format apart.
absl::StatusOr<Manifest> read_manifest(const std::string& directory);

class ShardFileWriter {
 public:
  ShardFileWriter(std::string directory, uint32_t shard);

  // The first call creates the file.
  absl::Status append_block(const RowBlock& block);

  // restore_checkpoint removes the blocks that were appended since the last set_checkpoint.
  void set_checkpoint() { checkpoint_ = description_; }
  absl::Status restore_checkpoint();

  // Syncs the file. The result's size_bytes is zero if there is none.
  absl::StatusOr<ShardFile> finish_file();

 private:
  std::string directory_;
  ShardFile description_;
  ShardFile checkpoint_;
  std::unique_ptr<storage::File> file_;
};

// Passes each block to `consume_block` once its checksum has matched, and stops at the first error. Returns DataLoss,
// naming the file, if it is missing or differs from `description`.
absl::Status read_shard_file(const std::string& directory, const ShardFile& description,
                             absl::FunctionRef<absl::Status(RowBlock)> consume_block);

}  // namespace tidemark::backup
