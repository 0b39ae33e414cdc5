#pragma once

#include <string>
#include <vector>

#include "base/mutex.h"
#include "lifecycle/lifecycle_journal.h"
#include "lifecycle/part_stamp.h"
#include "lifecycle/small_file.h"
#include "storage/log/segmented_log.h"

namespace tidemark::lifecycle {

// Keeps the stamps of an open data directory current. Thread-safe; the methods block, and may be repeated after
// ResourceExhausted. Invariant: no field of the stamp decreases, and a nonzero founding id never changes.
class StampWriter {
 public:
  // The references must be valid during every call.
  StampWriter(storage::FileSystem& file_system, const std::string& directory, const DirectoryOwner& owner,
              const storage::SegmentedLog& log, const LifecycleJournal& journal);

  absl::Status write_stamps();

  // Makes the stamp of rows/ name the log and the journal that the data of the coming flush depends on.
  absl::Status prepare_flush();

  // Call it before the log is released. Does nothing unless the row store has flushed since the last stamps.
  absl::Status record_flush();

  // Does nothing if the stamps have it already, and returns FailedPrecondition if they have another one.
  absl::Status record_founding_id(uint64_t founding_id);
  [[nodiscard]] uint64_t get_founding_id();

 private:
  // These require mutex_.
  void update_positions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status store_progress() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  storage::FileSystem& file_system_;
  const std::string rows_path_;
  const storage::SegmentedLog& log_;
  const LifecycleJournal& journal_;

  Mutex mutex_;
  PartStamp stamp_ ABSL_GUARDED_BY(mutex_);
  std::vector<SmallFile> files_ ABSL_GUARDED_BY(mutex_);
  bool is_stamp_durable_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tidemark::lifecycle
