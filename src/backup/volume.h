// Where a backup or an archive is stored: the local file system, or an object store.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark::backup {

class InputFile {
 public:
  virtual ~InputFile() = default;

  // Returns fewer bytes only at the end of the file.
  virtual absl::StatusOr<std::string> read_bytes(uint64_t offset, size_t size_bytes) = 0;
  virtual absl::StatusOr<uint64_t> get_size() = 0;
};

// Readers may miss the file, or see an earlier state of it, until sync_contents.
class OutputFile {
 public:
  virtual ~OutputFile() = default;

  virtual absl::Status append_bytes(std::string_view bytes) = 0;
  virtual absl::Status truncate_file(uint64_t size_bytes) = 0;
  virtual absl::Status sync_contents() = 0;
};

// Excludes other commands until it is destroyed.
class VolumeLock {
 public:
  virtual ~VolumeLock() = default;
};

// What a write expects. An object store checks it, because its locks can expire; a mismatch is Unavailable.
enum class Precondition : uint8_t {
  kNone,
  kAbsent,
  kUnchanged,  // The file is as this volume last read or wrote it, or else absent.
};

// Thread-safe; all methods block. Errors name the path, and are NotFound for a missing file.
class Volume {
 public:
  virtual ~Volume() = default;

  virtual absl::StatusOr<std::string> read_file(const std::string& path) = 0;
  // Atomic and durable.
  virtual absl::Status write_file(const std::string& path, std::string_view contents, Precondition precondition) = 0;

  virtual absl::StatusOr<std::unique_ptr<InputFile>> open_file(const std::string& path) = 0;
  // Replaces an existing file.
  virtual absl::StatusOr<std::unique_ptr<OutputFile>> create_file(const std::string& path) = 0;

  // Durable. Succeeds if the directory exists. Its parent must exist.
  virtual absl::Status create_directory(const std::string& path) = 0;
  // Makes the entries of created and moved files durable.
  virtual absl::Status sync_directory(const std::string& path) = 0;
  // Returns the sorted names of the entries, and none if `path` is missing or a file.
  virtual absl::StatusOr<std::vector<std::string>> list_names(const std::string& path) = 0;
  // Removes a file or a directory tree. Succeeds if `path` does not exist.
  virtual absl::Status remove_entry(const std::string& path) = 0;

  // Returns null if another command holds the lock. The volume must outlive the lock.
  virtual absl::StatusOr<std::unique_ptr<VolumeLock>> try_lock_file(const std::string& path) = 0;
};

struct Directory {
  // A directory of the local file system.
  Directory(std::string local_path = "");
  Directory(const std::filesystem::path& local_path) : Directory(local_path.string()) {}
  Directory(std::shared_ptr<Volume> volume, std::string path) : volume(std::move(volume)), path(std::move(path)) {}

  [[nodiscard]] std::string get_path(const std::string& name) const { return path + "/" + name; }
  [[nodiscard]] absl::StatusOr<bool> has_entry(const std::string& name) const;

  // Reads the result of storage::add_checksum, and returns its payload or DataLoss.
  [[nodiscard]] absl::StatusOr<std::string> read_checksummed_file(const std::string& name) const;

  // Fails with FailedPrecondition if another command holds the lock `name`.
  [[nodiscard]] absl::StatusOr<std::unique_ptr<VolumeLock>> lock_directory(const std::string& name) const;

  std::shared_ptr<Volume> volume;
  std::string path;
};

}  // namespace tidemark::backup
