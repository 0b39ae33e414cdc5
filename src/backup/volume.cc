#include "backup/volume.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "base/status_macros.h"
#include "net/file_descriptor.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

class LocalInputFile final : public InputFile {
 public:
  explicit LocalInputFile(std::unique_ptr<storage::File> file) : file_(std::move(file)) {}

  absl::StatusOr<std::string> read_bytes(uint64_t offset, size_t size_bytes) override {
    std::string bytes(size_bytes, '\0');
    TIDEMARK_ASSIGN_OR_RETURN(const size_t read_count, file_->read_at(offset, bytes));
    bytes.resize(read_count);
    return bytes;
  }

  absl::StatusOr<uint64_t> get_size() override { return file_->get_size(); }

 private:
  std::unique_ptr<storage::File> file_;
};

class LocalOutputFile final : public OutputFile {
 public:
  LocalOutputFile(std::string path, std::unique_ptr<storage::File> file)
      : path_(std::move(path)), file_(std::move(file)) {}

  absl::Status append_bytes(std::string_view bytes) override {
    return file_->write_at(std::exchange(size_bytes_, size_bytes_ + bytes.size()), bytes);
  }

  absl::Status truncate_file(uint64_t size_bytes) override {
    size_bytes_ = size_bytes;
    if (::truncate(path_.c_str(), static_cast<off_t>(size_bytes)) == 0) return absl::OkStatus();
    return absl::ErrnoToStatus(errno, "cannot truncate " + path_);
  }

  absl::Status sync_contents() override { return file_->sync_contents(); }

 private:
  std::string path_;
  std::unique_ptr<storage::File> file_;
  uint64_t size_bytes_ = 0;
};

struct LocalLock final : VolumeLock {
  net::FileDescriptor file;
};

class LocalVolume final : public Volume {
 public:
  absl::StatusOr<std::string> read_file(const std::string& path) override { return storage::read_file(files_, path); }

  absl::Status write_file(const std::string& path, std::string_view contents, Precondition /*precondition*/) override {
    const std::filesystem::path file_path = path;
    return replace_file(files_, file_path.parent_path(), file_path.filename(), contents);
  }

  absl::StatusOr<std::unique_ptr<InputFile>> open_file(const std::string& path) override {
    TIDEMARK_ASSIGN_OR_RETURN(auto file, files_.open_file(path, storage::OpenMode::kRead));
    return std::make_unique<LocalInputFile>(std::move(file));
  }

  absl::StatusOr<std::unique_ptr<OutputFile>> create_file(const std::string& path) override {
    TIDEMARK_RETURN_IF_ERROR(files_.remove_entry(path));
    TIDEMARK_ASSIGN_OR_RETURN(auto file, files_.open_file(path, storage::OpenMode::kWrite));
    return std::make_unique<LocalOutputFile>(path, std::move(file));
  }

  absl::Status create_directory(const std::string& path) override {
    if (std::error_code error; std::filesystem::is_directory(path, error)) return absl::OkStatus();
    TIDEMARK_RETURN_IF_ERROR(files_.create_directory(path));
    return files_.sync_directory(path + "/..");
  }

  absl::Status sync_directory(const std::string& path) override { return files_.sync_directory(path); }

  absl::StatusOr<std::vector<std::string>> list_names(const std::string& path) override {
    std::error_code error;
    const std::filesystem::file_type type = std::filesystem::status(path, error).type();
    if (type == std::filesystem::file_type::not_found || type == std::filesystem::file_type::regular)
      return std::vector<std::string>();
    return files_.list_directory(path);
  }

  absl::Status remove_entry(const std::string& path) override { return files_.remove_entry(path); }

  absl::StatusOr<std::unique_ptr<VolumeLock>> try_lock_file(const std::string& path) override {
    auto lock = std::make_unique<LocalLock>();
    lock->file = net::FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (lock->file.is_valid() && ::flock(lock->file.get_value(), LOCK_EX | LOCK_NB) == 0) return lock;
    if (errno == EWOULDBLOCK) return nullptr;
    return absl::ErrnoToStatus(errno, "cannot lock " + path);
  }

 private:
  storage::FileSystem& files_ = storage::get_posix_file_system();
};

}  // namespace

Directory::Directory(std::string local_path) : Directory(std::make_shared<LocalVolume>(), std::move(local_path)) {}

absl::StatusOr<bool> Directory::has_entry(const std::string& name) const {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> names, volume->list_names(path));
  return std::ranges::binary_search(names, name);
}

absl::StatusOr<std::string> Directory::read_checksummed_file(const std::string& name) const {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string contents, volume->read_file(get_path(name)));
  return storage::remove_checksum(contents, get_path(name));
}

absl::StatusOr<std::unique_ptr<VolumeLock>> Directory::lock_directory(const std::string& name) const {
  TIDEMARK_ASSIGN_OR_RETURN(auto lock, volume->try_lock_file(get_path(name)));
  if (lock != nullptr) return lock;
  return absl::FailedPreconditionError(fmt::format("another command is writing {:?}", path));
}

}  // namespace tidemark::backup
