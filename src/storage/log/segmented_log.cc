#include "storage/log/segmented_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <utility>

#include "base/status_macros.h"
#include "storage/log/log_record.h"
#include "storage/log/log_recovery.h"
#include "storage/log/rewrite_blocks.h"

namespace tidemark::storage {

absl::Status SegmentedLog::create_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id) {
  TIDEMARK_RETURN_IF_ERROR(file_system.create_directory(directory));
  TIDEMARK_RETURN_IF_ERROR(LogControlFile(file_system, directory).store_control({.disk_id = disk_id}));
  return file_system.sync_directory(std::filesystem::path(directory).parent_path());
}

absl::StatusOr<std::unique_ptr<SegmentedLog>> SegmentedLog::open_log(FileSystem& file_system,
                                                                     const std::string& directory, uint32_t boot_id,
                                                                     const LogOptions& options) {
  std::unique_ptr<SegmentedLog> log(new SegmentedLog(file_system, directory, options));
  TIDEMARK_RETURN_IF_ERROR(log->recover_log(boot_id));
  return log;
}

SegmentedLog::SegmentedLog(FileSystem& file_system, std::string directory, const LogOptions& options)
    : file_system_(file_system),
      directory_(std::move(directory)),
      options_(options),
      control_file_(file_system, directory_) {}

absl::Status SegmentedLog::recover_log(uint32_t boot_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const ScannedLog scanned, scan_log(file_system_, directory_, control_file_));
  control_ = scanned.control;
  end_position_ = storage::get_end_position(control_);
  begin_position_ = control_.segments.empty() ? end_position_.load() : control_.segments.front().base_position;

  // The previous process may have died between a write and its sync.
  if (scanned.synced_position < end_position_) {
    const Segment& segment = control_.segments.back();
    TIDEMARK_RETURN_IF_ERROR(rewrite_blocks(file_system_, get_segment_path(segment.base_position),
                                            scanned.synced_position - segment.base_position, get_used_bytes(segment)));
  }
  TIDEMARK_RETURN_IF_ERROR(control_file_.sync_loaded_copy());

  if (scanned.lost_tail_position) {
    // A mark in the lost tail must expose the disk as an old copy. The added byte assigns the gap to its boot.
    for (DurableMark& boot : control_.boots) boot.position = std::min(boot.position, *scanned.lost_tail_position + 1);
  }
  control_.boots.push_back({.boot_id = boot_id, .position = end_position_});
  TIDEMARK_RETURN_IF_ERROR(control_file_.store_control(control_));
  // Only after the control file has the end position, since appended zeros would look like a torn write.
  for (const Segment& segment : scanned.short_segments) {
    spdlog::error("a log segment is truncated or missing, and is extended with zeros: path={}",
                  get_segment_path(segment.base_position));
    TIDEMARK_RETURN_IF_ERROR(allocate_segment(segment).status());
  }
  return remove_unlisted_segments();
}

absl::StatusOr<std::unique_ptr<File>> SegmentedLog::allocate_segment(const Segment& segment) {
  TIDEMARK_ASSIGN_OR_RETURN(auto file,
                            file_system_.open_file(get_segment_path(segment.base_position), OpenMode::kDirectWrite));
  TIDEMARK_RETURN_IF_ERROR(file->allocate_space(segment.capacity_bytes));
  TIDEMARK_RETURN_IF_ERROR(file->sync_contents());
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return file;
}

absl::Status SegmentedLog::remove_unlisted_segments() {
  std::set<std::string> listed_names;
  for (const Segment& segment : control_.segments) listed_names.insert(get_segment_name(segment.base_position));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (!name.starts_with(kSegmentNamePrefix) || listed_names.contains(name)) continue;
    TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(directory_ + "/" + name));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<LogPosition>> SegmentedLog::write_group(std::span<const std::string> batches,
                                                                   std::span<const std::string> indexes) {
  const uint64_t group_bytes = get_group_size(batches, next_seal_);
  // Each boot starts a segment, so the remains of a torn write are never followed by new records.
  if (!active_file_ ||
      get_used_bytes(control_.segments.back()) + group_bytes > control_.segments.back().capacity_bytes) {
    TIDEMARK_RETURN_IF_ERROR(start_segment(group_bytes));
  }
  TIDEMARK_RETURN_IF_ERROR(store_changed_control());

  Segment& segment = control_.segments.back();
  const uint64_t offset = get_used_bytes(segment);
  uint64_t write_bytes = group_bytes;
  // Zeros pay off only if they cover several later groups.
  if (offset + group_bytes > written_bytes_ && group_bytes <= options_.zero_fill_bytes / 4) {
    write_bytes = std::min(round_up_to_block(options_.zero_fill_bytes), segment.capacity_bytes - offset);
  }
  const std::span<char> blocks = buffer_.acquire_bytes(write_bytes);
  std::vector<LogPosition> positions =
      encode_group(control_.disk_id, segment.end_position, batches, next_seal_, blocks);
  TIDEMARK_RETURN_IF_ERROR(active_file_->write_at(offset, {blocks.data(), blocks.size()}));

  written_bytes_ = std::max(written_bytes_, offset + write_bytes);
  is_sealed_ = batches.empty();
  next_seal_ = encode_seal(segment.end_position, positions, indexes);
  const MutexLock lock(mutex_);
  segment.end_position += group_bytes;
  end_position_ = segment.end_position;
  return positions;
}

absl::Status SegmentedLog::seal_last_group() { return is_sealed_ ? absl::OkStatus() : write_group({}).status(); }

absl::Status SegmentedLog::start_segment(uint64_t group_bytes) {
  const uint64_t target_bytes =
      std::clamp((end_position_ - begin_position_) / 4, options_.min_segment_bytes, options_.max_segment_bytes);
  // The gap gives a distinct name to the successor of an empty segment.
  const LogPosition base_position = round_up_to_block(storage::get_end_position(control_)) + kBlockBytes;
  Segment segment{.base_position = base_position,
                  .end_position = base_position,
                  .capacity_bytes = round_up_to_block(std::max(target_bytes, group_bytes))};
  const std::string path = get_segment_path(base_position);
  uint64_t written_bytes = 0;
  if (const std::optional<Segment> spare = take_newest_spare()) {
    TIDEMARK_RETURN_IF_ERROR(file_system_.rename_entry(get_segment_path(spare->base_position), path));
    written_bytes = round_down_to_block(get_used_bytes(*spare));
    // Extending a spare that is nearly large enough would only add unwritten blocks.
    if (spare->capacity_bytes >= std::max(target_bytes / 2, group_bytes))
      segment.capacity_bytes = spare->capacity_bytes;
  }
  TIDEMARK_ASSIGN_OR_RETURN(active_file_, allocate_segment(segment));
  written_bytes_ = written_bytes;
  is_control_changed_ = true;
  const MutexLock lock(mutex_);
  control_.segments.push_back(segment);
  return absl::OkStatus();
}

absl::Status SegmentedLog::store_changed_control() {
  if (!is_control_changed_) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(control_file_.store_control(control_));
  is_control_changed_ = false;
  const MutexLock lock(mutex_);
  spare_segments_.insert(spare_segments_.end(), released_segments_.begin(), released_segments_.end());
  released_segments_.clear();
  return absl::OkStatus();
}

bool SegmentedLog::has_segment_before(LogPosition position) const {
  const MutexLock lock(mutex_);
  return control_.segments.size() > 1 && control_.segments.front().end_position <= position;
}

absl::Status SegmentedLog::release_before(LogPosition position) {
  while (has_segment_before(position)) {
    const MutexLock lock(mutex_);
    released_segments_.push_back(control_.segments.front());
    control_.segments.erase(control_.segments.begin());
    begin_position_ = std::min(control_.segments.front().base_position, end_position_.load());
    is_control_changed_ = true;
  }
  return store_changed_control();
}

std::optional<Segment> SegmentedLog::take_newest_spare() {
  const MutexLock lock(mutex_);
  if (spare_segments_.empty()) return std::nullopt;
  const Segment spare = spare_segments_.back();
  spare_segments_.pop_back();
  return spare;
}

absl::Status SegmentedLog::remove_spare_segments(size_t kept_count) {
  std::vector<Segment> removed_segments;
  {
    const MutexLock lock(mutex_);
    const auto first_kept =
        spare_segments_.end() - static_cast<ptrdiff_t>(std::min(kept_count, spare_segments_.size()));
    removed_segments.assign(spare_segments_.begin(), first_kept);
    spare_segments_.erase(spare_segments_.begin(), first_kept);
  }
  for (const Segment& segment : removed_segments) {
    TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(get_segment_path(segment.base_position)));
  }
  return absl::OkStatus();
}

absl::StatusOr<LogChunk> SegmentedLog::read_batches(LogPosition start, size_t max_bytes) const {
  LogChunk chunk{.next_position = start};
  while (true) {
    Segment segment;
    {
      const MutexLock lock(mutex_);
      const auto found = std::partition_point(control_.segments.begin(), control_.segments.end(),
                                              [&](const Segment& s) { return s.end_position <= chunk.next_position; });
      // The last segment is empty until its first group is durable.
      chunk.is_end = found == control_.segments.end() || chunk.next_position >= end_position_;
      if (chunk.is_end || !chunk.batches.empty()) return chunk;
      segment = *found;
    }
    const size_t gap_count = chunk.gaps.size();
    absl::Status status = read_segment(file_system_, directory_, control_.disk_id, segment, max_bytes, chunk);
    if (status.ok() && chunk.damage.ok()) continue;
    for (LogGap& gap : std::span(chunk.gaps).subspan(gap_count)) {
      status.Update(read_gap_index(file_system_, directory_, copy_control(), gap));
    }
    // The file of a segment that was released during the read may have been reused or removed.
    const MutexLock lock(mutex_);
    if (segment.base_position < control_.segments.front().base_position) {
      chunk = {.next_position = segment.end_position};
    } else if (!status.ok()) {
      return status;
    } else {
      damage_end_position_ = std::max(damage_end_position_.load(), chunk.gaps.back().end_position);
    }
  }
}

LogControl SegmentedLog::copy_control() const {
  const MutexLock lock(mutex_);
  return control_;
}

absl::StatusOr<FreeSpace> SegmentedLog::measure_free_space() const {
  TIDEMARK_ASSIGN_OR_RETURN(const VolumeSpace space, file_system_.get_volume_space(directory_));
  if (space.free_bytes < std::min(options_.min_free_bytes, space.capacity_bytes / 8)) return FreeSpace::kCritical;
  const bool is_low = space.free_bytes < std::min(4 * options_.min_free_bytes, space.capacity_bytes / 4);
  return is_low ? FreeSpace::kLow : FreeSpace::kSufficient;
}

bool SegmentedLog::contains_mark(DurableMark mark) const {
  if (mark.boot_id == get_boot_id()) return mark.position <= end_position_;
  return std::any_of(control_.boots.rbegin(), control_.boots.rend(), [&](const DurableMark& boot) {
    return boot.boot_id == mark.boot_id && boot.position >= mark.position;
  });
}

std::string SegmentedLog::get_segment_path(LogPosition base_position) const {
  return directory_ + "/" + get_segment_name(base_position);
}

}  // namespace tidemark::storage
