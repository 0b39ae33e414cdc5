#include "storage/log/log_relabeling.h"

#include "base/random_id.h"
#include "base/status_macros.h"
#include "storage/log/log_record.h"
#include "storage/log/segmented_log.h"

namespace tidemark::storage {
namespace {

constexpr size_t kWindowBytes = size_t{1} << 20;

// Replaces the file with a copy of its intact records. Damaged records become zeros, and so remain a gap.
absl::Status relabel_segment(FileSystem& file_system, const std::string& directory, const Segment& segment,
                             uint64_t old_disk_id, uint64_t new_disk_id) {
  const std::string path = directory + "/" + get_segment_name(segment.base_position);
  TIDEMARK_ASSIGN_OR_RETURN(auto file, file_system.open_file(path, OpenMode::kDirectRead));
  SegmentReader new_reader(std::move(file), new_disk_id, segment.base_position, segment.end_position, kBlockBytes);
  TIDEMARK_ASSIGN_OR_RETURN(const auto relabeled_record, new_reader.read_record(segment.base_position));
  if (relabeled_record) return absl::OkStatus();

  TIDEMARK_ASSIGN_OR_RETURN(file, file_system.open_file(path, OpenMode::kDirectRead));
  SegmentReader reader(std::move(file), old_disk_id, segment.base_position, segment.end_position, kWindowBytes);
  const std::string copy_path = directory + "/" + std::string(kSegmentNamePrefix) + "copy";
  TIDEMARK_ASSIGN_OR_RETURN(const auto copy, file_system.open_file(copy_path, OpenMode::kWrite));
  TIDEMARK_RETURN_IF_ERROR(copy->allocate_space(segment.capacity_bytes));
  bool has_record = false;
  for (LogPosition position = segment.base_position; position < segment.end_position;) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, reader.read_record(position));
    if (!record) {
      TIDEMARK_ASSIGN_OR_RETURN(position, reader.find_next_record(position));
      continue;
    }
    TIDEMARK_RETURN_IF_ERROR(
        copy->write_at(position - segment.base_position, reencode_record(new_disk_id, position, *record)));
    has_record = true;
    position = record->next_position;
  }
  // The segment may have been relabeled, and start with a gap.
  if (!has_record) return file_system.remove_entry(copy_path);
  TIDEMARK_RETURN_IF_ERROR(copy->sync_contents());
  TIDEMARK_RETURN_IF_ERROR(file_system.rename_entry(copy_path, path));
  return file_system.sync_directory(directory);
}

}  // namespace

absl::Status relabel_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id) {
  TIDEMARK_ASSIGN_OR_RETURN(LogControl control, LogControlFile(file_system, directory).load_control());
  if (control.disk_id == disk_id) return absl::OkStatus();
  // Stores the end of the last segment, which no scan finds once it is relabeled, and removes an interrupted copy.
  TIDEMARK_RETURN_IF_ERROR(
      SegmentedLog::open_log(file_system, directory, generate_nonzero_id<uint32_t>(), {}).status());
  LogControlFile control_file(file_system, directory);
  TIDEMARK_ASSIGN_OR_RETURN(control, control_file.load_control());
  for (const Segment& segment : control.segments) {
    TIDEMARK_RETURN_IF_ERROR(relabel_segment(file_system, directory, segment, control.disk_id, disk_id));
  }
  // The previous process may have died between a rename and its sync.
  TIDEMARK_RETURN_IF_ERROR(file_system.sync_directory(directory));
  control.disk_id = disk_id;
  return control_file.store_control(control);
}

}  // namespace tidemark::storage
