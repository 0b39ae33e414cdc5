#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/log.h"
#include "storage/file_system.h"

namespace tidemark::storage {

// One file of the log. The byte at `offset` has position base_position + offset.
struct Segment {
  LogPosition base_position = 0;
  LogPosition end_position = 0;  // The end of its synced records.
  uint64_t capacity_bytes = 0;   // The size of the file.
};

inline uint64_t get_used_bytes(const Segment& segment) { return segment.end_position - segment.base_position; }

// What a log consists of. On disk, the end positions of the last segment and the last boot are lower bounds.
struct LogControl {
  uint64_t disk_id = 0;
  std::vector<Segment> segments;   // Ascending.
  std::vector<DurableMark> boots;  // Oldest first, each with its end position.
};

inline constexpr std::string_view kSegmentNamePrefix = "segment-";

std::string get_segment_name(LogPosition base_position);

// Stores a LogControl in two files that are overwritten in turn, so an update needs no free space, a crash leaves one
// of them intact, and the corruption of one loses nothing. Not thread-safe.
class LogControlFile {
 public:
  LogControlFile(FileSystem& file_system, std::string directory);

  // Returns the newest intact copy, or DataLoss. Changes nothing.
  absl::StatusOr<LogControl> load_control();

  // Makes `control` durable. After a crash, load_control returns it or an earlier argument. May be retried after an
  // error.
  absl::Status store_control(const LogControl& control);

  // Makes the copy that load_control returned durable. Call before the first store_control that follows it.
  absl::Status sync_loaded_copy();

 private:
  [[nodiscard]] std::string get_copy_path(size_t copy_index) const;

  FileSystem& file_system_;
  std::string directory_;
  uint64_t generation_ = 0;
  size_t next_copy_index_ = 0;  // The other copy is intact.
};

}  // namespace tidemark::storage
