#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/log.h"
#include "base/mutex.h"
#include "storage/background_thread.h"
#include "storage/log/deadline_signal.h"
#include "storage/log/segmented_log.h"

namespace tidemark::storage {

// Since the log was opened.
struct SyncStatistics {
  uint64_t sync_count = 0;
  Duration total_time{};  // Includes the elapsed part of a sync in progress.
};

// Shares a SegmentedLog between event loops. One thread commits the batches of all loops in groups; another serves
// reads and removes files, so that neither delays a commit. Destroy it after the loops have stopped; batches that are
// not durable by then are discarded.
class ThreadedLog {
 public:
  // Runs a task on one loop, in call order. Thread-safe.
  using PostFunction = std::function<void(Task)>;

  ThreadedLog(std::unique_ptr<SegmentedLog> log, std::vector<PostFunction> post_functions);
  ThreadedLog(const ThreadedLog&) = delete;
  ThreadedLog& operator=(const ThreadedLog&) = delete;
  ~ThreadedLog();

  Log& get_handle(size_t loop_index);

  [[nodiscard]] SyncStatistics get_sync_statistics() const;

  // Finishes the group in progress and seals it. No later batch becomes durable. The loops may still be running.
  void stop_writer();

 private:
  class Handle;
  struct QueuedBatch {
    size_t loop_index = 0;
    std::string data;
    std::string index;
  };

  void enqueue_batch(QueuedBatch batch, Duration max_delay);
  void request_release(size_t loop_index, LogPosition position);

  void run_writer();
  // Returns false if the log is being destroyed.
  bool wait_for_work();
  // When a writer that has been idle since `idle_time` must commit, seal or release.
  [[nodiscard]] MonotonicTime get_work_deadline(MonotonicTime idle_time) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_commit_due() const { return commit_deadline_.load() <= std::chrono::steady_clock::now(); }
  void take_queued_batches() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Without a batch, seals the last group. Returns false if the disk is full.
  bool commit_group();
  void set_disk_full(bool is_disk_full);

  void maintain_files();

  const std::unique_ptr<SegmentedLog> log_;
  std::vector<std::unique_ptr<Handle>> handles_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> is_disk_full_ = false;  // The writer's last attempt failed.
  std::atomic<FreeSpace> free_space_ = FreeSpace::kSufficient;
  // Written by the writer only. During a sync, its start time is subtracted from the total, which is then negative.
  std::atomic<Duration> sync_time_{};
  std::atomic<uint64_t> sync_count_ = 0;

  Mutex mutex_;
  DeadlineSignal work_signal_ ABSL_GUARDED_BY(mutex_);
  std::atomic<MonotonicTime> commit_deadline_ = MonotonicTime::max();  // Of queue_. Written under mutex_.
  std::deque<QueuedBatch> queue_ ABSL_GUARDED_BY(mutex_);
  std::vector<LogPosition> release_positions_ ABSL_GUARDED_BY(mutex_);
  LogPosition requested_release_ ABSL_GUARDED_BY(mutex_) = 0;  // Nonzero while the writer has a segment to release.
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;

  // The writer's current group, and the index and the loop of each batch.
  std::vector<std::string> group_;
  std::vector<std::string> group_indexes_;
  std::vector<size_t> group_loop_indexes_;
  size_t group_bytes_ = 0;

  // The state of maintain_files.
  LogPosition maintained_end_position_ = 0;
  size_t kept_spare_count_ = 0;

  std::thread writer_;
  BackgroundThread reader_;
};

}  // namespace tidemark::storage
