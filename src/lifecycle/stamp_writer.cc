#include "lifecycle/stamp_writer.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "lifecycle/directory_layout.h"
#include "storage/engine/flush_marks.h"

namespace tidemark::lifecycle {

StampWriter::StampWriter(storage::FileSystem& file_system, const std::string& directory, const DirectoryOwner& owner,
                         const storage::SegmentedLog& log, const LifecycleJournal& journal)
    : file_system_(file_system),
      rows_path_(DirectoryLayout(file_system, directory).get_rows_path()),
      log_(log),
      journal_(journal),
      stamp_{.owner = owner, .disk_id = log.get_disk_id(), .log_mark = {.boot_id = log.get_boot_id()}} {
  for (const std::string_view name : kStampedPartNames) {
    files_.emplace_back(file_system, fmt::format("{}/{}", directory, name), kStampFileName);
  }
}

absl::Status StampWriter::write_stamps() {
  const MutexLock lock(mutex_);
  return store_progress();
}

absl::Status StampWriter::prepare_flush() {
  static_assert(kStampedPartNames.front() == "rows");
  const MutexLock lock(mutex_);
  update_positions();
  return files_.front().store_contents(encode_stamp(stamp_));
}

absl::Status StampWriter::record_flush() {
  const MutexLock lock(mutex_);
  const bool is_current =
      is_stamp_durable_ && storage::read_flushed_sequence(file_system_, rows_path_).value_or(0) <= stamp_.rows_sequence;
  return is_current ? absl::OkStatus() : store_progress();
}

absl::Status StampWriter::record_founding_id(uint64_t founding_id) {
  const MutexLock lock(mutex_);
  uint64_t& stamped_id = stamp_.owner.founding_id;
  if (stamped_id == founding_id && is_stamp_durable_) return absl::OkStatus();
  if (stamped_id != founding_id && stamped_id != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the data directory has founding_id={:016x}, but the cluster {:016x}", stamped_id, founding_id));
  }
  stamped_id = founding_id;
  return store_progress();
}

uint64_t StampWriter::get_founding_id() {
  const MutexLock lock(mutex_);
  return stamp_.owner.founding_id;
}

absl::Status StampWriter::store_progress() {
  is_stamp_durable_ = false;
  // The previous sequence is still a lower bound, so a failed read does not stop the node.
  stamp_.rows_sequence =
      std::max(stamp_.rows_sequence, storage::read_flushed_sequence(file_system_, rows_path_).value_or(0));
  // The row store does not sync the rename of the file that was just read.
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(rows_path_));
  update_positions();
  for (SmallFile& file : files_) TIDEMARK_RETURN_IF_ERROR(file.store_contents(encode_stamp(stamp_)));
  is_stamp_durable_ = true;
  return absl::OkStatus();
}

void StampWriter::update_positions() {
  const LogPosition log_position = log_.get_end_position();
  const LogPosition journal_position = journal_.get_end_position();
  TIDEMARK_CHECK(log_position >= stamp_.log_mark.position && journal_position >= stamp_.journal_position,
                 "log_position={} or journal_position={} has decreased", log_position, journal_position);
  stamp_.log_mark.position = log_position;
  stamp_.journal_position = journal_position;
}

}  // namespace tidemark::lifecycle
