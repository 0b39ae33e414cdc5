#include "clock/late_version_recorder.h"

namespace tidemark::clock {

struct LateVersionRecorder::Recording {
  size_t max_bytes = 0;
  std::vector<std::pair<Version, ClockMicros>> versions;
  bool has_overflowed = false;
};

std::shared_ptr<LateVersionRecorder::Recording> LateVersionRecorder::start_recording(size_t max_bytes) {
  auto recording = std::make_shared<Recording>(Recording{.max_bytes = max_bytes});
  const MutexLock lock(mutex_);
  std::erase_if(recordings_, [](const auto& existing) { return existing.expired(); });
  recordings_.push_back(recording);
  return recording;
}

void LateVersionRecorder::record_version(const Version& version, ClockMicros max_visible_micros) {
  const MutexLock lock(mutex_);
  for (const std::weak_ptr<Recording>& weak_recording : recordings_) {
    const std::shared_ptr<Recording> recording = weak_recording.lock();
    if (!recording) continue;
    auto& versions = recording->versions;
    recording->has_overflowed = versions.size() * sizeof(versions.front()) >= recording->max_bytes;
    if (!recording->has_overflowed) versions.emplace_back(version, max_visible_micros);
  }
}

std::optional<std::vector<Version>> LateVersionRecorder::list_versions(const Recording& recording,
                                                                       ClockMicros cut_micros) {
  const MutexLock lock(mutex_);
  if (recording.has_overflowed) return std::nullopt;
  std::vector<Version> versions;
  for (const auto& [version, max_visible_micros] : recording.versions) {
    if (version.clock_micros <= cut_micros && max_visible_micros > cut_micros) versions.push_back(version);
  }
  return versions;
}

}  // namespace tidemark::clock
