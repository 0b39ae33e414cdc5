#include "lifecycle/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tidemark::lifecycle {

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

DirectoryLock::~DirectoryLock() { ::close(descriptor_); }

}  // namespace tidemark::lifecycle
