#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

namespace tidemark::lifecycle {

// An exclusive flock on a directory itself, so that taking it changes no byte. It ends with the object, with the
// process, or at exec.
class DirectoryLock {
 public:
  // Returns FailedPrecondition if another lock on `path` exists.
  static absl::StatusOr<std::unique_ptr<DirectoryLock>> lock_directory(const std::string& path);

  // As lock_directory, but first durably creates `path` and its parents, unless they exist.
  static absl::StatusOr<std::unique_ptr<DirectoryLock>> create_locked_directory(const std::string& path);

  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

  // False once `path` names another directory than the locked one, as after a mount or a rename.
  [[nodiscard]] bool is_locking(const std::string& path) const;

 private:
  explicit DirectoryLock(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
};

}  // namespace tidemark::lifecycle
