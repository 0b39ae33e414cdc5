#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "base/mutex.h"
#include "lifecycle/directory_lock.h"

namespace tidemark::server {

// Holds the data directory of a node that waits to start, so that `tidemark init` names only disks that exist, that no
// other process uses, and that keep their ids in a restart. Thread-safe; the methods block.
class DiskReservation {
 public:
  explicit DiskReservation(std::string path) : path_(std::move(path)) {}

  // Locks the directory if it exists, also after a volume has been mounted on it. Fails as DirectoryLock does.
  absl::Status lock_existing_directory();

  // Creates and locks the directory, and returns the id that its log has or will have. That id is durable, and new
  // unless the log exists, so that no copy of the directory from before this call becomes a founding disk.
  absl::StatusOr<uint64_t> reserve_disk_id();

  // Releases the lock, because the node opens the directory. Later calls of reserve_disk_id fail.
  void end_reservation();

 private:
  absl::Status update_lock() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::string path_;
  Mutex mutex_;
  std::unique_ptr<lifecycle::DirectoryLock> lock_ ABSL_GUARDED_BY(mutex_);
  bool has_ended_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tidemark::server
