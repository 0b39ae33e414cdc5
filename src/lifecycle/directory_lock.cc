#include "lifecycle/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

#include "base/status_macros.h"
#include "storage/file_system.h"

namespace tidemark::lifecycle {
namespace {

absl::Status create_missing_directories(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::exists(path, error) || !path.has_relative_path()) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(create_missing_directories(path.parent_path()));
  TIDEMARK_RETURN_IF_ERROR(storage::get_posix_file_system().create_directory(path));
  return storage::get_posix_file_system().sync_directory(path.parent_path());
}

}  // namespace

absl::StatusOr<std::unique_ptr<DirectoryLock>> DirectoryLock::lock_directory(const std::string& path) {
  const auto make_error = [&](int error_number) {
    return absl::FailedPreconditionError(fmt::format(
        "data directory {}: {}", path,
        error_number == EWOULDBLOCK ? "locked by another process" : std::generic_category().message(error_number)));
  };
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_error(errno);
  std::unique_ptr<DirectoryLock> lock(new DirectoryLock(descriptor));
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0) return make_error(errno);
  return lock;
}

absl::StatusOr<std::unique_ptr<DirectoryLock>> DirectoryLock::create_locked_directory(const std::string& path) {
  TIDEMARK_RETURN_IF_ERROR(create_missing_directories(std::filesystem::absolute(path)));
  return lock_directory(path);
}

bool DirectoryLock::is_locking(const std::string& path) const {
  struct stat locked {};
  struct stat named {};
  return ::fstat(descriptor_, &locked) == 0 && ::stat(path.c_str(), &named) == 0 && locked.st_dev == named.st_dev &&
         locked.st_ino == named.st_ino;
}

DirectoryLock::~DirectoryLock() { ::close(descriptor_); }

}  // namespace tidemark::lifecycle
