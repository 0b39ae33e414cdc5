#include "support/simulated_log.h"

#include <filesystem>
#include <utility>

#include "base/status_macros.h"
#include "storage/disk_errors.h"

namespace tidemark::storage {

absl::Status create_missing_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id) {
  if (absl::IsNotFound(file_system.list_directory(directory).status())) {
    const std::string temporary_directory = directory + ".tmp";
    TIDEMARK_RETURN_IF_ERROR(file_system.remove_entry(temporary_directory));
    TIDEMARK_RETURN_IF_ERROR(SegmentedLog::create_log(file_system, temporary_directory, disk_id));
    TIDEMARK_RETURN_IF_ERROR(file_system.rename_entry(temporary_directory, directory));
  }
  return file_system.sync_directory(std::filesystem::path(directory).parent_path());
}

absl::StatusOr<std::unique_ptr<SimulatedLog>> SimulatedLog::open_log(Scheduler& scheduler, FileSystem& file_system,
                                                                     const SimulatedLogOptions& options) {
  TIDEMARK_RETURN_IF_ERROR(create_missing_log(file_system, options.directory, scheduler.generate_random() | 1));
  const uint32_t boot_id = static_cast<uint32_t>(scheduler.generate_random()) | 1;
  TIDEMARK_ASSIGN_OR_RETURN(auto log, SegmentedLog::open_log(file_system, options.directory, boot_id, options.log));
  return std::make_unique<SimulatedLog>(scheduler, std::move(log), options.max_delay);
}

SimulatedLog::SimulatedLog(Scheduler& scheduler, std::unique_ptr<SegmentedLog> log, Duration max_delay)
    : LogHandle(*log),
      scheduler_(scheduler),
      log_(std::move(log)),
      max_delay_(max_delay),
      scratch_files_(
          log_->get_scratch_directory(), [](Task task) { task(); },
          [this](Task task) { schedule_disk_task(std::move(task)); }) {}

void SimulatedLog::append_batch(std::string data, std::string index, Duration max_delay, AppendCallback on_durable) {
  batches_.push_back(std::move(data));
  indexes_.push_back(std::move(index));
  callbacks_.push_back(std::move(on_durable));
  commit_deadline_ = std::min(commit_deadline_, scheduler_.get_time() + max_delay);
  if (!is_committing_) continue_commits();
}

void SimulatedLog::read_batches(LogPosition start, size_t max_bytes, Callback<absl::StatusOr<LogChunk>> on_done) {
  schedule_disk_task([this, start, max_bytes, on_done = std::move(on_done)]() mutable {
    schedule_disk_task([chunk = log_->read_batches(start, max_bytes), on_done = std::move(on_done)]() mutable {
      on_done(std::move(chunk));
    });
  });
}

void SimulatedLog::release_before(LogPosition position) {
  if (!log_->has_segment_before(position)) return;
  schedule_disk_task([this, position] {
    if (!check_status(log_->release_before(position))) return;
    check_status(log_->remove_spare_segments(is_overloaded() ? 0 : log_->get_options().max_spare_segments));
  });
}

bool SimulatedLog::is_overloaded() const {
  return is_disk_full_ || log_->measure_free_space().value() == FreeSpace::kCritical;
}

bool SimulatedLog::is_space_low() const { return log_->measure_free_space().value() != FreeSpace::kSufficient; }

void SimulatedLog::write_queued_batches() {
  if (failure_.ok() && commit_deadline_ <= scheduler_.get_time()) log_->write_group(batches_, indexes_).IgnoreError();
  failure_.Update(absl::AbortedError("the process has crashed"));
}

void SimulatedLog::schedule_disk_task(Task task) {
  const Duration delay(scheduler_.generate_random() % (max_delay_.count() + 1));
  scheduler_.schedule_task(delay, [this, lifetime = std::weak_ptr(lifetime_), task = std::move(task)]() mutable {
    if (!lifetime.expired() && failure_.ok()) task();
  });
}

void SimulatedLog::commit_group() {
  absl::StatusOr<std::vector<LogPosition>> positions = log_->write_group(batches_, indexes_);
  is_disk_full_ = !check_status(positions.status());
  if (is_disk_full_) {
    scheduler_.schedule_task(kFullDiskRetryInterval, [this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) continue_commits();
    });
    return;
  }
  indexes_.clear();
  commit_deadline_ = MonotonicTime::max();
  schedule_disk_task([this, positions = *std::move(positions), batches = std::exchange(batches_, {}),
                      callbacks = std::exchange(callbacks_, {})]() mutable {
    continue_commits();
    for (size_t index = 0; index < positions.size(); ++index)
      callbacks[index](positions[index], std::move(batches[index]));
  });
}

void SimulatedLog::continue_commits() {
  is_committing_ = commit_deadline_ <= scheduler_.get_time();
  commit_timer_.set_deadline(is_committing_ ? MonotonicTime::max() : commit_deadline_);
  if (is_committing_) schedule_disk_task([this] { commit_group(); });
}

bool SimulatedLog::check_status(const absl::Status& status) {
  if (!absl::IsResourceExhausted(status)) failure_.Update(status);
  return status.ok();
}

}  // namespace tidemark::storage
