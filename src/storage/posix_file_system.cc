#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <map>
#include <system_error>
#include <thread>

#include "base/mutex.h"
#include "base/status_macros.h"
#include "storage/disk_errors.h"
#include "storage/file_system.h"

namespace tidemark::storage {
namespace {

constexpr mode_t kFileMode = 0640;
constexpr mode_t kDirectoryMode = 0750;

constexpr std::chrono::seconds kReadRetryTimeout{5};
constexpr std::chrono::milliseconds kReadRetryInterval{50};

absl::Status make_status(std::string_view operation, const std::string& path, int error_number) {
  if (error_number == 0) return absl::OkStatus();
  const std::string message = fmt::format("{} {}: {}", operation, path, std::generic_category().message(error_number));
  if (error_number == ENOENT) return absl::NotFoundError(message);
  if (error_number == ENOSPC || error_number == EDQUOT) return absl::ResourceExhaustedError(message);
  return absl::InternalError(message);
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) override {
    size_t read_bytes = 0;
    for (int failure_count = 0;;) {
      const std::span<char> rest = buffer.subspan(read_bytes);
      const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_, rest.data(), rest.size(), offset + read_bytes));
      if (count < 0) {
        if (failure_count++ == kMaxReadRetryCount) return make_status("read", path_, errno);
        continue;
      }
      read_bytes += count;
      if (count == 0 || read_bytes == buffer.size()) return read_bytes;
      // A read is also short before a failing page. A direct read at an unaligned end of the file could be refused.
      TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size());
      if (offset + read_bytes >= size_bytes) return read_bytes;
    }
  }

  absl::Status write_at(uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, data.data(), data.size(), offset));
      if (count < 0) return make_status("write", path_, errno);
      data.remove_prefix(count);
      offset += count;
    }
    return absl::OkStatus();
  }

  absl::Status allocate_space(uint64_t size_bytes) override {
    int error_number = EINTR;
    while (error_number == EINTR) error_number = ::posix_fallocate(descriptor_, 0, static_cast<off_t>(size_bytes));
    return make_status("fallocate", path_, error_number);
  }

  absl::Status sync_contents() override { return make_status("fsync", path_, ::fsync(descriptor_) == 0 ? 0 : errno); }

  absl::StatusOr<uint64_t> get_size() override {
    struct stat attributes {};
    if (::fstat(descriptor_, &attributes) != 0) return make_status("stat", path_, errno);
    return static_cast<uint64_t>(attributes.st_size);
  }

 private:
  int descriptor_;
  std::string path_;
};

int get_open_flags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY;
    case OpenMode::kDirectRead:
      return O_RDONLY | O_DIRECT;
    case OpenMode::kWrite:
      return O_RDWR | O_CREAT;
    case OpenMode::kDirectWrite:
      return O_RDWR | O_CREAT | O_DIRECT | O_DSYNC;
  }
  return O_RDONLY;
}

class PosixFileSystem final : public FileSystem {
 public:
  absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    const int flags = get_open_flags(mode) | O_CLOEXEC;
    int descriptor = ::open(path.c_str(), flags, kFileMode);
    // tmpfs before Linux 6.6 refuses O_DIRECT. O_DSYNC alone is as durable.
    if (descriptor < 0 && errno == EINVAL) descriptor = ::open(path.c_str(), flags & ~O_DIRECT, kFileMode);
    if (descriptor < 0) return make_status("open", path, errno);
    return std::make_unique<PosixFile>(descriptor, path);
  }

  absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    TIDEMARK_RETURN_IF_ERROR(make_status("list", path, error.value()));
    std::sort(names.begin(), names.end());
    return names;
  }

  absl::Status create_directory(const std::string& path) override {
    const bool exists = ::mkdir(path.c_str(), kDirectoryMode) == 0 || errno == EEXIST;
    return make_status("mkdir", path, exists ? 0 : errno);
  }

  absl::Status rename_entry(const std::string& source_path, const std::string& target_path) override {
    return make_status("rename", source_path, ::rename(source_path.c_str(), target_path.c_str()) == 0 ? 0 : errno);
  }

  absl::Status remove_entry(const std::string& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return make_status("remove", path, error.value());
  }

  absl::Status sync_directory(const std::string& path) override {
    TIDEMARK_ASSIGN_OR_RETURN(const auto directory, open_file(path, OpenMode::kRead));
    return directory->sync_contents();
  }

  absl::StatusOr<VolumeSpace> get_volume_space(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    TIDEMARK_RETURN_IF_ERROR(make_status("statvfs", path, error.value()));
    return VolumeSpace{.capacity_bytes = space.capacity, .free_bytes = space.available};
  }

  bool wait_for_read_retry(const std::string& path, const absl::Status& status) override {
    {
      const MutexLock lock(mutex_);
      if (status.ok()) {
        first_failure_times_.erase(path);
        return false;
      }
      const auto now = std::chrono::steady_clock::now();
      if (now - first_failure_times_.try_emplace(path, now).first->second >= kReadRetryTimeout) return false;
    }
    std::this_thread::sleep_for(kReadRetryInterval);
    return true;
  }

 private:
  Mutex mutex_;
  // By path. Start-up reads some files several times, and waits for each only once.
  std::map<std::string, std::chrono::steady_clock::time_point> first_failure_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace tidemark::storage
