#include "server/startup/disk_reservation.h"

#include <filesystem>

#include "base/random_id.h"
#include "base/status_macros.h"
#include "lifecycle/directory_layout.h"
#include "lifecycle/directory_survey.h"

namespace tidemark::server {

absl::Status DiskReservation::lock_existing_directory() {
  const MutexLock lock(mutex_);
  return update_lock();
}

absl::Status DiskReservation::update_lock() {
  if (lock_ != nullptr && lock_->is_locking(path_)) return absl::OkStatus();
  lock_.reset();
  if (std::error_code error; !std::filesystem::exists(path_, error)) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(lock_, lifecycle::DirectoryLock::lock_directory(path_));
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> DiskReservation::reserve_disk_id() {
  const MutexLock lock(mutex_);
  if (has_ended_) return absl::FailedPreconditionError("the node already belongs to a cluster");
  TIDEMARK_RETURN_IF_ERROR(update_lock());
  if (lock_ == nullptr) {
    TIDEMARK_ASSIGN_OR_RETURN(lock_, lifecycle::DirectoryLock::create_locked_directory(path_));
  }
  storage::FileSystem& file_system = storage::get_posix_file_system();
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::DirectorySurvey survey, lifecycle::survey_directory(file_system, path_));
  if (survey.has_data || !survey.manifest_damage.empty())
    return absl::FailedPreconditionError(path_ + " already holds data");
  if (survey.disk_id != 0) return survey.disk_id;
  const auto disk_id = generate_nonzero_id<uint64_t>();
  TIDEMARK_RETURN_IF_ERROR(lifecycle::DirectoryLayout(file_system, path_).reserve_disk_id(disk_id));
  return disk_id;
}

void DiskReservation::end_reservation() {
  const MutexLock lock(mutex_);
  has_ended_ = true;
  lock_.reset();
}

}  // namespace tidemark::server
