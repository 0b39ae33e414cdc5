#pragma once

#include <rocksdb/file_system.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "storage/file_system.h"

// RocksDB cannot open a store whose MANIFEST has one damaged byte, so each MANIFEST has a second copy.
namespace tidemark::storage {

// Returns the path of the mirror if `path` names a MANIFEST.
std::optional<std::string> get_mirror_path(const std::filesystem::path& path);

// The result writes to `manifest`, and appends to `mirror` what it has synced there.
std::unique_ptr<rocksdb::FSWritableFile> make_mirrored_file(std::unique_ptr<rocksdb::FSWritableFile> manifest,
                                                            std::unique_ptr<rocksdb::FSWritableFile> mirror);

// Returns DataLoss if restore_manifest could not yield an intact MANIFEST. Changes nothing.
absl::Status check_manifest_copies(FileSystem& file_system, const std::filesystem::path& directory);

// For a closed store: replaces each MANIFEST whose mirror has more intact records, restores a damaged CURRENT if only
// one MANIFEST exists, and removes obsolete mirrors.
// An unreadable mirror only sets `mirror_read_error`, since the MANIFEST may be intact.
absl::Status restore_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                              absl::Status& mirror_read_error);

}  // namespace tidemark::storage
