#include "storage/log/threaded_log.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "net/event_loop.h"
#include "storage/disk_errors.h"
#include "storage/log/log_handle.h"

namespace tidemark::storage {
namespace {

// A group takes no further batch beyond this size, which bounds the delay of the batches at its start.
constexpr size_t kTargetGroupBytes = size_t{8} << 20;
// An idle writer runs the completions of such a group itself. Longer work would delay the next group.
constexpr size_t kMaxInlinedGroupBytes = size_t{8} << 10;
// Sharing a sync saves little beyond this size, and a larger write would delay the batch that joins it.
constexpr size_t kMaxDelayedBytes = size_t{256} << 10;
constexpr std::chrono::seconds kMaintenanceInterval{1};
// Each interval in which the log grows by less than this lowers the number of spare segments that it keeps by one.
constexpr uint64_t kBusyBytesPerInterval = 32 * kBlockBytes;

const char* describe_space(FreeSpace space) {
  if (space == FreeSpace::kCritical) return "the disk is nearly full: new writes are refused";
  if (space == FreeSpace::kLow) return "disk space is low: the log is not retained for lagging peers";
  return "the disk has free space again";
}

}  // namespace

class ThreadedLog::Handle final : public LogHandle {
 public:
  Handle(ThreadedLog& owner, size_t loop_index, PostFunction post_task)
      : LogHandle(*owner.log_),
        owner_(owner),
        loop_index_(loop_index),
        post_task_(std::move(post_task)),
        scratch_files_(
            owner.log_->get_scratch_directory(), [&owner](Task task) { owner.reader_.post_task(std::move(task)); },
            post_task_) {}

  void append_batch(std::string data, std::string index, Duration max_delay, AppendCallback on_durable) override {
    append_callbacks_.push_back(std::move(on_durable));
    owner_.enqueue_batch({.loop_index = loop_index_, .data = std::move(data), .index = std::move(index)}, max_delay);
  }

  void read_batches(LogPosition start, size_t max_bytes, Callback<absl::StatusOr<LogChunk>> on_done) override {
    read_callbacks_.push_back(std::move(on_done));
    owner_.reader_.post_task([this, start, max_bytes] {
      post_task_([this, chunk = owner_.log_->read_batches(start, max_bytes)]() mutable {
        take_first(read_callbacks_)(std::move(chunk));
      });
    });
  }

  void release_before(LogPosition position) override { owner_.request_release(loop_index_, position); }

  ScratchSpace& get_scratch_space() override { return scratch_files_; }

  [[nodiscard]] bool is_overloaded() const override {
    return owner_.is_disk_full_ || owner_.free_space_ == FreeSpace::kCritical ||
           owner_.queued_bytes_ > owner_.log_->get_options().max_queued_bytes;
  }

  [[nodiscard]] bool is_space_low() const override { return owner_.free_space_ != FreeSpace::kSufficient; }

  // Called by the writer for each of this loop's batches in a group, and then once for the group.
  void add_durable_batch(LogBatch batch) { durable_batches_.push_back(std::move(batch)); }
  void post_durable_batches() {
    if (durable_batches_.empty()) return;
    post_task_([this, batches = std::exchange(durable_batches_, {})]() mutable {
      for (LogBatch& batch : batches) take_first(append_callbacks_)(batch.position, std::move(batch.data));
    });
  }

 private:
  template <typename Element>
  static Element take_first(std::deque<Element>& queue) {
    Element element = std::move(queue.front());
    queue.pop_front();
    return element;
  }

  ThreadedLog& owner_;
  const size_t loop_index_;
  const PostFunction post_task_;
  ScratchFiles scratch_files_;
  // Callbacks never leave the loop's thread.
  std::deque<AppendCallback> append_callbacks_;
  std::deque<Callback<absl::StatusOr<LogChunk>>> read_callbacks_;
  std::vector<LogBatch> durable_batches_;
};

ThreadedLog::ThreadedLog(std::unique_ptr<SegmentedLog> log, std::vector<PostFunction> post_functions)
    : log_(std::move(log)),
      release_positions_(post_functions.size()),
      reader_("log-reader", kMaintenanceInterval, [this] { maintain_files(); }) {
  for (PostFunction& post_task : post_functions) {
    handles_.push_back(std::make_unique<Handle>(*this, handles_.size(), std::move(post_task)));
  }
  reader_.post_task([this] { maintain_files(); });
  writer_ = std::thread([this] { run_writer(); });
  pthread_setname_np(writer_.native_handle(), "log-writer");
}

ThreadedLog::~ThreadedLog() { stop_writer(); }

void ThreadedLog::stop_writer() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  work_signal_.unlock_and_notify(lock);
  if (writer_.joinable()) writer_.join();
}

Log& ThreadedLog::get_handle(size_t loop_index) { return *handles_.at(loop_index); }

SyncStatistics ThreadedLog::get_sync_statistics() const {
  const Duration time = sync_time_;
  return {sync_count_, time < Duration::zero() ? time + std::chrono::steady_clock::now().time_since_epoch() : time};
}

void ThreadedLog::enqueue_batch(QueuedBatch batch, Duration max_delay) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  MutexLock lock(mutex_);
  queued_bytes_ += batch.data.size();
  queue_.push_back(std::move(batch));
  const MonotonicTime deadline =
      std::min(commit_deadline_.load(), queued_bytes_ < kMaxDelayedBytes ? now + max_delay : now);
  commit_deadline_ = deadline;
  deadline > now ? work_signal_.notify_at(deadline) : work_signal_.unlock_and_notify(lock);
}

void ThreadedLog::request_release(size_t loop_index, LogPosition position) {
  MutexLock lock(mutex_);
  release_positions_[loop_index] = std::max(release_positions_[loop_index], position);
  const LogPosition lowest = *std::min_element(release_positions_.begin(), release_positions_.end());
  if (!log_->has_segment_before(lowest)) return;
  requested_release_ = lowest;
  work_signal_.unlock_and_notify(lock);
}

void ThreadedLog::run_writer() {
  apply_thread_options(log_->get_options().writer_thread);
  MonotonicTime next_commit_time;
  while (wait_for_work()) {
    if (const Duration interval = log_->get_options().min_commit_interval; interval > Duration::zero()) {
      std::this_thread::sleep_until(next_commit_time);
      next_commit_time = std::chrono::steady_clock::now() + interval;
    }
    LogPosition release_position = 0;
    {
      const MutexLock lock(mutex_);
      take_queued_batches();
      release_position = std::exchange(requested_release_, 0);
    }
    const bool is_committed = commit_group();
    // Also runs on a full disk, where it provides the spare segments that let the commit proceed.
    const bool is_released = check_disk_write(log_->release_before(release_position));
    set_disk_full(!is_committed || !is_released);
  }
  if (!is_disk_full_) check_disk_write(log_->seal_last_group());
}

bool ThreadedLog::wait_for_work() {
  poll_until(std::chrono::steady_clock::now() + log_->get_options().writer_thread.poll_duration,
             [this] { return is_commit_due(); });
  MutexLock lock(mutex_);
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  for (MonotonicTime now = start_time; !is_stopping_; now = std::chrono::steady_clock::now()) {
    const MonotonicTime deadline = get_work_deadline(start_time);
    if (now >= deadline) return true;
    work_signal_.wait_until(lock, deadline);
  }
  return false;
}

MonotonicTime ThreadedLog::get_work_deadline(MonotonicTime idle_time) const {
  if (is_disk_full_) return idle_time + kFullDiskRetryInterval;
  if (requested_release_ != 0) return idle_time;
  return std::min(commit_deadline_.load(), log_->is_sealed() ? MonotonicTime::max() : idle_time + kSealDelay);
}

void ThreadedLog::take_queued_batches() {
  // A group that failed is repeated unchanged, so that whichever attempt survives a crash has the same records.
  if (!group_.empty()) return;
  while (!queue_.empty() && group_bytes_ < kTargetGroupBytes) {
    group_bytes_ += queue_.front().data.size();
    group_loop_indexes_.push_back(queue_.front().loop_index);
    group_.push_back(std::move(queue_.front().data));
    group_indexes_.push_back(std::move(queue_.front().index));
    queue_.pop_front();
  }
  if (queue_.empty()) commit_deadline_ = MonotonicTime::max();
}

bool ThreadedLog::commit_group() {
  if (group_.empty()) return check_disk_write(log_->seal_last_group());
  constexpr auto kRelaxed = std::memory_order_relaxed;
  sync_time_.store(sync_time_.load(kRelaxed) - std::chrono::steady_clock::now().time_since_epoch(), kRelaxed);
  const absl::StatusOr<std::vector<LogPosition>> positions = log_->write_group(group_, group_indexes_);
  sync_time_.store(sync_time_.load(kRelaxed) + std::chrono::steady_clock::now().time_since_epoch(), kRelaxed);
  sync_count_.store(sync_count_.load(kRelaxed) + 1, kRelaxed);
  if (!check_disk_write(positions.status())) return false;
  std::optional<net::EventLoop::InlineScope> inline_scope;
  if (group_bytes_ <= kMaxInlinedGroupBytes && !is_commit_due()) inline_scope.emplace();
  queued_bytes_ -= std::exchange(group_bytes_, 0);
  for (size_t index = 0; index < group_.size(); ++index) {
    handles_[group_loop_indexes_[index]]->add_durable_batch({(*positions)[index], std::move(group_[index])});
  }
  for (const std::unique_ptr<Handle>& handle : handles_) handle->post_durable_batches();
  group_.clear();
  group_indexes_.clear();
  group_loop_indexes_.clear();
  return true;
}

void ThreadedLog::set_disk_full(bool is_disk_full) {
  if (is_disk_full_ == is_disk_full) return;
  is_disk_full_ = is_disk_full;
  spdlog::warn(is_disk_full ? "the disk is full: the log waits for space" : "the log is writable again");
}

void ThreadedLog::maintain_files() {
  const LogPosition end_position = log_->get_end_position();
  const uint64_t growth_bytes = end_position - std::exchange(maintained_end_position_, end_position);
  if (growth_bytes >= kBusyBytesPerInterval) {
    kept_spare_count_ = log_->get_options().max_spare_segments;
  } else if (kept_spare_count_ > 0) {
    --kept_spare_count_;
  }
  check_disk_write(log_->remove_spare_segments(free_space_ == FreeSpace::kSufficient ? kept_spare_count_ : 0));

  const absl::StatusOr<FreeSpace> space = log_->measure_free_space();
  if (check_disk_write(space.status()) && free_space_.exchange(*space) != *space) spdlog::warn(describe_space(*space));
}

}  // namespace tidemark::storage
