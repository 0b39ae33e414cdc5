#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark::storage {

// The alignment of buffers, offsets and sizes in direct I/O. It is a multiple of the physical sector size, so a power
// loss during an aligned write damages no byte outside of it.
inline constexpr size_t kBlockBytes = 4096;

constexpr uint64_t round_down_to_block(uint64_t value) { return value / kBlockBytes * kBlockBytes; }
constexpr uint64_t round_up_to_block(uint64_t value) { return round_down_to_block(value + kBlockBytes - 1); }

enum class OpenMode : uint8_t {
  kRead,
  kDirectRead,   // Bypasses the page cache.
  kWrite,        // Creates a missing file and keeps existing contents.
  kDirectWrite,  // As kWrite, but bypasses the page cache, and each write is durable when it returns.
};

struct VolumeSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;  // Available to this process.
};

// An open file. All methods block.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than buffer.size() only at the end of the file.
  virtual absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) = 0;

  // After an error or a power loss, any subset of the written sectors may hold the new data.
  virtual absl::Status write_at(uint64_t offset, std::string_view data) = 0;

  // Reserves disk space, and extends the file with zeros if it is shorter than `size_bytes`.
  virtual absl::Status allocate_space(uint64_t size_bytes) = 0;

  // Makes the contents and the size durable, but not the directory entry. After an error, unsynced writes may be lost
  // even if a later call succeeds.
  virtual absl::Status sync_contents() = 0;

  virtual absl::StatusOr<uint64_t> get_size() = 0;
};

// The operating system's files, real or simulated. Thread-safe; all methods block. A creation, rename or removal is
// durable only after sync_directory of the parent. Errors name the path: NotFound for a missing file,
// ResourceExhausted for a full disk or quota (and for nothing else), and Internal otherwise.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;

  // Returns the names of the entries, sorted.
  virtual absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) = 0;

  // Succeeds if the directory exists. Its parent must exist.
  virtual absl::Status create_directory(const std::string& path) = 0;

  // Atomically renames a file, replacing `target_path`, or a directory.
  virtual absl::Status rename_entry(const std::string& source_path, const std::string& target_path) = 0;

  // Removes a file or a directory tree. Succeeds if `path` does not exist.
  virtual absl::Status remove_entry(const std::string& path) = 0;

  virtual absl::Status sync_directory(const std::string& path) = 0;

  // Describes the volume that holds `path`.
  virtual absl::StatusOr<VolumeSpace> get_volume_space(const std::string& path) = 0;

  // Follows each attempt of read_file. Returns true, after a delay, if `status` is an error that may be transient.
  virtual bool wait_for_read_retry(const std::string& /*path*/, const absl::Status& /*status*/) { return false; }
};

// Returns the process-wide POSIX implementation.
FileSystem& get_posix_file_system();

absl::StatusOr<bool> has_entry(FileSystem& file_system, const std::string& directory, const std::string& name);

// False for an I/O error, after which the file may still be intact.
inline bool is_missing_or_damaged(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// On the POSIX file system, returns a read error only once the reads of `path` have failed for 5 seconds.
absl::StatusOr<std::string> read_file(FileSystem& file_system, const std::string& path);

// Durably replaces `directory`/`name` with `contents`. After a crash the file has its old or its new contents.
absl::Status replace_file(FileSystem& file_system, const std::string& directory, const std::string& name,
                          std::string_view contents);

// Prefixes `payload` with its checksum and size.
std::string add_checksum(std::string_view payload);

// Returns the payload of add_checksum's result, ignoring trailing bytes, or DataLoss naming `path`.
absl::StatusOr<std::string> read_checksummed_file(FileSystem& file_system, const std::string& path);

// Returns `contents`, the result of reading `path`, with DataLoss in place of a read error. For a file that can be
// written again. A file that cannot be opened is not damaged, so that error is kept.
absl::StatusOr<std::string> convert_read_error(FileSystem& file_system, const std::string& path,
                                               absl::StatusOr<std::string> contents);

}  // namespace tidemark::storage
