#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/log/aligned_buffer.h"
#include "storage/log/log_control.h"

// The records inside a segment (docs/formats/log.md). A group is the records of one synchronous write.
namespace tidemark::storage {

// A seal ends a group. It proves that the previous group was synced, and holds the indexes of that group's batches.
struct Seal {
  LogPosition group_position = 0;  // Of the previous group.
  std::vector<std::pair<LogPosition, std::string_view>> indexes;
};

// `indexes` has no element, or one for each of `positions`.
std::string encode_seal(LogPosition group_position, std::span<const LogPosition> positions,
                        std::span<const std::string> indexes);
// Returns nullopt for the empty seal of a boot's first group or of an earlier release. The views point into `data`.
std::optional<Seal> decode_seal(std::string_view data);

// The size of the group that holds `batches` and `seal`, a multiple of kBlockBytes.
size_t get_group_size(std::span<const std::string> batches, std::string_view seal);

// Encodes one record per batch and one for the seal, and zeroes the rest of `output`, which has at least
// get_group_size bytes. Returns the batches' positions.
std::vector<LogPosition> encode_group(uint64_t disk_id, LogPosition group_position,
                                      std::span<const std::string> batches, std::string_view seal,
                                      std::span<char> output);

struct LogRecord {
  bool is_batch = false;  // False for a seal.
  std::string_view data;  // Valid until the reader's next call.
  LogPosition group_position = 0;
  LogPosition next_position = 0;
};

// Returns the header and the data of `record`, which was read at `position`, for a log with `disk_id`.
std::string reencode_record(uint64_t disk_id, LogPosition position, const LogRecord& record);

// Reads the records of one segment through a window of at least `window_bytes`. An unreadable block among
// readable ones counts as damage; more I/O errors than that are returned. Not thread-safe.
class SegmentReader {
 public:
  // Reads no record beyond `limit_position`. `file` is open for direct reads.
  SegmentReader(std::unique_ptr<File> file, uint64_t disk_id, LogPosition base_position, LogPosition limit_position,
                size_t window_bytes);

  // Returns nullopt if no intact record starts at `position`.
  absl::StatusOr<std::optional<LogRecord>> read_record(LogPosition position);

  // Returns the position of the first intact record after `position`, or the limit.
  absl::StatusOr<LogPosition> find_next_record(LogPosition position);

  // For a record that read_record has just refused: returns where the log continues, or nullopt if it ends with that
  // record as a torn write. It continues at a group that was written after the record had been synced, or after an
  // unreadable block of the record.
  absl::StatusOr<std::optional<LogPosition>> find_continuation(LogPosition position);

 private:
  // Returns fewer than `size_bytes` bytes at the limit or at the end of the file.
  absl::StatusOr<std::string_view> read_bytes(LogPosition position, size_t size_bytes);
  // Fills the window after its read has failed with `error`, with zeros for the unreadable blocks.
  absl::Status read_single_blocks(std::span<char> blocks, const absl::Status& error);

  std::unique_ptr<File> file_;
  uint64_t disk_id_;
  LogPosition base_position_;
  LogPosition limit_position_;
  size_t window_bytes_;
  AlignedBuffer buffer_;
  LogPosition window_position_ = 0;
  std::string_view window_;
  std::set<LogPosition> unreadable_blocks_;
  LogPosition read_end_position_ = 0;  // Of the last read_bytes.
};

}  // namespace tidemark::storage
