#include "storage/log/log_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "storage/log/log_record.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMaxWindowBytes = size_t{1} << 20;

absl::Status make_damaged_record_error(const std::string& directory, const Segment& segment, LogPosition position) {
  return absl::DataLossError(fmt::format("{}/{}: checksum mismatch at offset {}", directory,
                                         get_segment_name(segment.base_position), position - segment.base_position));
}

struct SegmentFile {
  std::unique_ptr<File> file;    // Null if it is missing.
  LogPosition end_position = 0;  // Of the bytes that the file still has.
};

absl::StatusOr<SegmentFile> open_segment(FileSystem& file_system, const std::string& directory,
                                         const Segment& segment) {
  auto file = file_system.open_file(directory + "/" + get_segment_name(segment.base_position), OpenMode::kDirectRead);
  if (absl::IsNotFound(file.status())) return SegmentFile{nullptr, segment.base_position};
  TIDEMARK_RETURN_IF_ERROR(file.status());
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, (*file)->get_size());
  return SegmentFile{*std::move(file), segment.base_position + std::min(size_bytes, segment.capacity_bytes)};
}

// Whether the truncated last segment, whose intact records end at `end_position`, may have had further records.
absl::StatusOr<bool> may_lack_records(SegmentReader& reader, LogPosition end_position, LogPosition file_end_position) {
  if (end_position % kBlockBytes != 0 || end_position + kBlockBytes > file_end_position) return true;
  // Groups are contiguous, so the next one would have started in the remaining part.
  TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogPosition> next_group, reader.find_continuation(end_position - 1));
  return next_group.has_value();
}

absl::Status find_log_end(FileSystem& file_system, const std::string& directory, ScannedLog& log) {
  Segment& segment = log.control.segments.back();
  TIDEMARK_ASSIGN_OR_RETURN(SegmentFile opened, open_segment(file_system, directory, segment));
  SegmentReader reader(std::move(opened.file), log.control.disk_id, segment.base_position, opened.end_position,
                       kMaxWindowBytes);
  while (true) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, reader.read_record(segment.end_position));
    if (record) {
      log.synced_position = std::max(round_down_to_block(log.synced_position), record->group_position);
      segment.end_position = record->next_position;
      continue;
    }
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogPosition> next, reader.find_continuation(segment.end_position));
    if (!next) break;
    log.synced_position = segment.end_position = *next;
  }
  const LogPosition capacity_position = segment.base_position + segment.capacity_bytes;
  if (opened.end_position == capacity_position) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_tail_lost,
                            may_lack_records(reader, segment.end_position, opened.end_position));
  if (is_tail_lost) {
    log.lost_tail_position = std::min(segment.end_position, opened.end_position);
    log.synced_position = segment.end_position = capacity_position;
  }
  return absl::OkStatus();
}

}  // namespace

LogPosition get_end_position(const LogControl& control) {
  return control.segments.empty() ? kFirstLogPosition : control.segments.back().end_position;
}

absl::StatusOr<ScannedLog> scan_log(FileSystem& file_system, const std::string& directory,
                                    LogControlFile& control_file) {
  ScannedLog log;
  LogControl& control = log.control;
  TIDEMARK_ASSIGN_OR_RETURN(control, control_file.load_control());
  log.synced_position = get_end_position(control);
  for (const Segment& segment : control.segments) {
    TIDEMARK_ASSIGN_OR_RETURN(const SegmentFile opened, open_segment(file_system, directory, segment));
    if (opened.end_position < segment.base_position + segment.capacity_bytes) log.short_segments.push_back(segment);
  }
  if (!control.segments.empty()) {
    TIDEMARK_RETURN_IF_ERROR(find_log_end(file_system, directory, log));
  }
  if (!control.boots.empty()) control.boots.back().position = get_end_position(control);
  return log;
}

absl::Status read_segment(FileSystem& file_system, const std::string& directory, uint64_t disk_id,
                          const Segment& segment, size_t max_bytes, LogChunk& chunk) {
  TIDEMARK_ASSIGN_OR_RETURN(SegmentFile opened, open_segment(file_system, directory, segment));
  // The last record usually extends past `max_bytes`, and must not cost a second window.
  const size_t window_bytes = std::clamp(max_bytes, kBlockBytes, kMaxWindowBytes) * 9 / 8;
  const LogPosition limit_position = std::min(segment.end_position, opened.end_position);
  SegmentReader reader(std::move(opened.file), disk_id, segment.base_position, limit_position, window_bytes);
  const LogPosition start = std::max(chunk.next_position, segment.base_position);
  LogPosition& position = chunk.next_position;
  position = start;
  while (position < segment.end_position && (position - start < max_bytes || chunk.batches.empty())) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, reader.read_record(position));
    if (!record) {
      chunk.damage.Update(make_damaged_record_error(directory, segment, position));
      TIDEMARK_ASSIGN_OR_RETURN(LogPosition next_position, reader.find_next_record(position));
      if (next_position >= limit_position) next_position = segment.end_position;
      chunk.gaps.push_back({.start_position = std::exchange(position, next_position), .end_position = next_position});
      continue;
    }
    if (record->is_batch) chunk.batches.push_back({.position = position, .data = std::string(record->data)});
    position = record->next_position;
  }
  return absl::OkStatus();
}

absl::Status read_gap_index(FileSystem& file_system, const std::string& directory, const LogControl& control,
                            LogGap& gap) {
  const auto boot = std::ranges::upper_bound(control.boots, gap.start_position, {}, &DurableMark::position);
  gap.boot_end_position = boot != control.boots.end() ? boot->position : get_end_position(control);
  LogPosition indexed_position = gap.start_position;
  std::optional<LogPosition> next_group_position;
  for (const Segment& segment : control.segments) {
    if (segment.end_position <= gap.end_position) continue;
    TIDEMARK_ASSIGN_OR_RETURN(SegmentFile opened, open_segment(file_system, directory, segment));
    const LogPosition limit_position = std::min(segment.end_position, opened.end_position);
    SegmentReader reader(std::move(opened.file), control.disk_id, segment.base_position, limit_position, kBlockBytes);
    for (LogPosition position = std::max(gap.end_position, segment.base_position); position < limit_position;) {
      TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, reader.read_record(position));
      if (!record) {
        TIDEMARK_ASSIGN_OR_RETURN(position, reader.find_next_record(position));
        continue;
      }
      position = record->next_position;
      // The last seal that matters ends the first group after the gap.
      if (record->group_position >= gap.end_position && !next_group_position)
        next_group_position = record->group_position;
      if (next_group_position && record->group_position > *next_group_position) return absl::OkStatus();
      const std::optional<Seal> seal = record->is_batch ? std::nullopt : decode_seal(record->data);
      if (!seal) continue;
      for (const auto& [batch_position, index] : seal->indexes) {
        if (batch_position >= gap.start_position && batch_position < gap.end_position) gap.index += index;
      }
      if (seal->group_position <= indexed_position)
        indexed_position = std::max(indexed_position, record->group_position);
      gap.is_index_complete = indexed_position >= gap.end_position;
    }
  }
  return absl::OkStatus();
}

absl::Status read_closed_log(FileSystem& file_system, const std::string& directory,
                             const std::function<absl::Status(const LogBatch&)>& visit_batch, absl::Status* damage) {
  LogControlFile control_file(file_system, directory);
  TIDEMARK_ASSIGN_OR_RETURN(const ScannedLog log, scan_log(file_system, directory, control_file));
  const LogControl& control = log.control;
  for (const Segment& segment : control.segments) {
    LogChunk chunk;
    TIDEMARK_RETURN_IF_ERROR(read_segment(file_system, directory, control.disk_id, segment, SIZE_MAX, chunk));
    if (damage == nullptr) TIDEMARK_RETURN_IF_ERROR(chunk.damage);
    if (damage != nullptr) damage->Update(chunk.damage);
    for (const LogBatch& batch : chunk.batches) TIDEMARK_RETURN_IF_ERROR(visit_batch(batch));
  }
  return absl::OkStatus();
}

}  // namespace tidemark::storage
