#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "model/version.h"

namespace tidemark::clock {

// Records the versions that a node assigns to late requests, for the snapshots of backups. Thread-safe.
class LateVersionRecorder {
 public:
  struct Recording;

  // Records up to `max_bytes`, for as long as the result exists.
  std::shared_ptr<Recording> start_recording(size_t max_bytes);

  // See AssignedVersion for `max_visible_micros`.
  void record_version(const Version& version, ClockMicros max_visible_micros);

  // Returns the versions up to `cut_micros` whose requests may have arrived later, or nullopt after an overflow.
  std::optional<std::vector<Version>> list_versions(const Recording& recording, ClockMicros cut_micros);

 private:
  Mutex mutex_;  // Also guards the contents of the recordings.
  std::vector<std::weak_ptr<Recording>> recordings_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::clock
