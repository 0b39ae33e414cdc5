#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "base/timer.h"
#include "storage/log/log_handle.h"

namespace tidemark::storage {

struct SimulatedLogOptions {
  std::string directory = "/log";
  // Each sync, completion and read takes a uniformly random time up to this.
  Duration max_delay = std::chrono::milliseconds(2);
  LogOptions log{.min_segment_bytes = 32 << 10,
                 .max_segment_bytes = 128 << 10,
                 .zero_fill_bytes = 16 << 10,
                 .max_spare_segments = 2,
                 .min_free_bytes = 64 << 10};
};

// Atomically creates an empty log unless `directory` exists.
absl::Status create_missing_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id);

// Drives the production SegmentedLog from one simulated event loop. Timers that outlive it do nothing. After a disk
// error other than a full disk it stops, where the production driver would end the process: see get_failure.
class SimulatedLog final : public LogHandle {
 public:
  // Creates the log, with a random disk id, if its directory has none. Returns SegmentedLog::open_log's errors.
  static absl::StatusOr<std::unique_ptr<SimulatedLog>> open_log(Scheduler& scheduler, FileSystem& file_system,
                                                                const SimulatedLogOptions& options = {});

  SimulatedLog(Scheduler& scheduler, std::unique_ptr<SegmentedLog> log, Duration max_delay);

  void append_batch(std::string data, std::string index, Duration max_delay, AppendCallback on_durable) override;
  void read_batches(LogPosition start, size_t max_bytes, Callback<absl::StatusOr<LogChunk>> on_done) override;
  void release_before(LogPosition position) override;
  ScratchSpace& get_scratch_space() override { return scratch_files_; }
  [[nodiscard]] bool is_overloaded() const override;
  [[nodiscard]] bool is_space_low() const override;

  // Writes the queued batches now if they are due, without calling back, and stops. After
  // MemoryFileSystem::crash_after(0) this leaves an unsynced write for a power loss to tear.
  void write_queued_batches();

  // Returns status.ok(), and stops on an error other than a full disk.
  bool check_status(const absl::Status& status);

  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }
  [[nodiscard]] const absl::Status& get_failure() const { return failure_; }

 private:
  void schedule_disk_task(Task task);
  void commit_group();
  void continue_commits();

  Scheduler& scheduler_;
  std::unique_ptr<SegmentedLog> log_;
  Duration max_delay_;
  ScratchFiles scratch_files_;
  std::vector<std::string> batches_;
  std::vector<std::string> indexes_;
  std::vector<AppendCallback> callbacks_;
  MonotonicTime commit_deadline_ = MonotonicTime::max();  // Of batches_.
  Timer commit_timer_{scheduler_, [this] { continue_commits(); }};
  bool is_committing_ = false;
  bool is_disk_full_ = false;
  absl::Status failure_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tidemark::storage
