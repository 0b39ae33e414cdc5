#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/log.h"
#include "base/mutex.h"
#include "storage/file_system.h"
#include "storage/log/aligned_buffer.h"
#include "storage/log/log_control.h"
#include "storage/log/log_options.h"
#include "storage/log/scratch_files.h"

namespace tidemark::storage {

// Relative to the reserve that LogOptions::min_free_bytes describes.
enum class FreeSpace : uint8_t {
  kSufficient,
  kLow,       // Below four times the reserve, and below a quarter of the volume.
  kCritical,  // Below the reserve.
};

// The synchronous core of a checksummed, segmented log (docs/formats/log.md). It has no threads and reads no clock.
// One thread at a time calls the writer's methods; the others are thread-safe. After ResourceExhausted (a full disk) a
// call may be repeated; after any other error of a writer's method the log must be reopened.
class SegmentedLog {
 public:
  // Durably creates an empty log in `directory`, whose parent exists and which holds no log. `disk_id` is nonzero.
  static absl::Status create_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id);

  // Recovers the log as scan_log describes, syncs what survived, and durably records the start of boot `boot_id`.
  // `file_system` must outlive the result.
  static absl::StatusOr<std::unique_ptr<SegmentedLog>> open_log(FileSystem& file_system, const std::string& directory,
                                                                uint32_t boot_id, const LogOptions& options);

  // Writer. Appends `batches` with one synchronous write and returns their positions. After an error or a crash, any
  // prefix of them may be recovered. `indexes` has no element, or one for each batch; see Log::append_batch.
  absl::StatusOr<std::vector<LogPosition>> write_group(std::span<const std::string> batches,
                                                       std::span<const std::string> indexes = {});

  // Writer. Records that the last group was synced, so that damage to it is no longer taken for a torn write.
  absl::Status seal_last_group();
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }

  // Writer. Durably drops the segments that end at or before `position`, except the last. Their files become spares.
  absl::Status release_before(LogPosition position);
  [[nodiscard]] bool has_segment_before(LogPosition position) const;

  // Removes the oldest spare files, which tend to be the smallest, until `kept_count` remain.
  absl::Status remove_spare_segments(size_t kept_count);

  // As Log::read_batches. A chunk has at least one batch unless it is the end.
  [[nodiscard]] absl::StatusOr<LogChunk> read_batches(LogPosition start, size_t max_bytes) const;

  [[nodiscard]] absl::StatusOr<FreeSpace> measure_free_space() const;

  [[nodiscard]] LogPosition get_begin_position() const { return begin_position_; }
  [[nodiscard]] LogPosition get_end_position() const { return end_position_; }
  [[nodiscard]] bool has_damage() const { return damage_end_position_ > begin_position_; }
  [[nodiscard]] uint64_t get_disk_id() const { return control_.disk_id; }
  [[nodiscard]] uint32_t get_boot_id() const { return control_.boots.back().boot_id; }
  [[nodiscard]] bool contains_mark(DurableMark mark) const;
  [[nodiscard]] const LogOptions& get_options() const { return options_; }
  [[nodiscard]] ScratchDirectory& get_scratch_directory() { return scratch_directory_; }

 private:
  SegmentedLog(FileSystem& file_system, std::string directory, const LogOptions& options);

  absl::Status recover_log(uint32_t boot_id);
  absl::Status remove_unlisted_segments();
  absl::StatusOr<std::unique_ptr<File>> allocate_segment(const Segment& segment);
  absl::Status start_segment(uint64_t group_bytes);
  absl::Status store_changed_control();
  std::optional<Segment> take_newest_spare();
  [[nodiscard]] LogControl copy_control() const;
  [[nodiscard]] std::string get_segment_path(LogPosition base_position) const;

  FileSystem& file_system_;
  const std::string directory_;
  const LogOptions options_;
  ScratchDirectory scratch_directory_{file_system_, directory_, options_.max_segment_bytes / 4};

  // Guards spare_segments_, and control_.segments, which the writer alone may read without it.
  mutable Mutex mutex_;
  LogControl control_;
  std::vector<Segment> spare_segments_ ABSL_GUARDED_BY(mutex_);
  std::atomic<LogPosition> begin_position_ = 0;
  std::atomic<LogPosition> end_position_ = 0;
  mutable std::atomic<LogPosition> damage_end_position_ = 0;  // Of the last gap that a read has found.

  // The writer's state.
  LogControlFile control_file_;
  bool is_control_changed_ = false;
  std::vector<Segment> released_segments_;  // Still listed in the control file.
  std::unique_ptr<File> active_file_;       // The last segment. Null until this boot's first write.
  uint64_t written_bytes_ = 0;              // The prefix of active_file_ whose blocks have ever been written.
  AlignedBuffer buffer_;
  bool is_sealed_ = true;  // The last group has no batch.
  std::string next_seal_;  // Describes the last group.
};

}  // namespace tidemark::storage
