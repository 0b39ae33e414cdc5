#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/log_control.h"

namespace tidemark::storage {

// The end position of a log that has no segment.
inline constexpr LogPosition kFirstLogPosition = kBlockBytes;

LogPosition get_end_position(const LogControl& control);

struct ScannedLog {
  LogControl control;
  LogPosition synced_position = 0;      // The records from here to the end are intact, but may not be durable.
  std::vector<Segment> short_segments;  // Their files are truncated or missing.
  // Set if the last segment may have lost records from here on. The log then ends at that segment's capacity.
  std::optional<LogPosition> lost_tail_position;
};

// Loads the control file, and advances the end positions over the records of the last segment. Reads no other segment
// and changes nothing. Returns DataLoss if no control file is intact.
absl::StatusOr<ScannedLog> scan_log(FileSystem& file_system, const std::string& directory,
                                    LogControlFile& control_file);

// Reads the batches of `segment` from chunk.next_position into `chunk`, until it has one and has advanced by
// `max_bytes`, or to the segment's end. The records that a truncated or missing file lacks are a gap.
absl::Status read_segment(FileSystem& file_system, const std::string& directory, uint64_t disk_id,
                          const Segment& segment, size_t max_bytes, LogChunk& chunk);

// Completes a gap that read_segment has found with the indexes in the seals after it.
absl::Status read_gap_index(FileSystem& file_system, const std::string& directory, const LogControl& control,
                            LogGap& gap);

// Passes each batch of a log that is not open to `visit_batch`, stopping at its first error. Changes nothing. A
// damaged record is such an error, unless `damage` receives it.
absl::Status read_closed_log(FileSystem& file_system, const std::string& directory,
                             const std::function<absl::Status(const LogBatch&)>& visit_batch,
                             absl::Status* damage = nullptr);

}  // namespace tidemark::storage
