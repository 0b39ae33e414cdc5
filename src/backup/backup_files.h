#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "backup/backup.pb.h"
#include "backup/store.h"
#include "net/file_descriptor.h"

// The directory of a backup (docs/formats/backup.md). All functions block.
namespace tidemark::backup {

// Returns DataLoss.
absl::Status make_damage_error(const std::string& detail);

// Creates `directory`, whose parent must exist, and durably stores `plan` and the stores to copy. Fails with
// FailedPrecondition if it exists and is not empty.
absl::Status create_backup_directory(const std::string& directory, const BackupPlan& plan,
                                     const StoreSelection& stores);

// Excludes other commands from an unfinished backup until the result is closed. Fails with FailedPrecondition if
// another command holds the lock, and with NotFound if there is no unfinished backup.
absl::StatusOr<net::FileDescriptor> lock_unfinished_backup(const std::string& directory);

absl::StatusOr<BackupPlan> read_plan(const std::string& directory);

// Fails unless `directory` holds an unfinished backup of `snapshot_id`, so a node writes into no other directory.
absl::StatusOr<StoreSelection> read_selected_stores(const std::string& directory, uint64_t snapshot_id);

// Where a node writes its shard files. Each has its own, since a node that was replaced as the writer may still write.
std::string get_staging_directory(const std::string& directory, uint32_t node_id);

// Durably completes the backup. Its shard files must be finished.
absl::Status write_manifest(const std::string& directory, Manifest manifest);

// Removes the plan and the staging directories.
absl::Status remove_temporary_files(const std::string& directory);

// Fails with a message that tells an interrupted backup, a damaged one and one of a newer format apart.
absl::StatusOr<Manifest> read_manifest(const std::string& directory);

}  // namespace tidemark::backup
