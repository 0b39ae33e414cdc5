#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "base/thread_options.h"
#include "net/file_descriptor.h"
#include "net/timer_queue.h"

struct epoll_event;

namespace tidemark::net {

// Receives the readiness events of one descriptor, on the loop that watches it.
class EventHandler {
 public:
  virtual ~EventHandler() = default;

  // `events` is a set of EPOLL* flags.
  virtual void handle_events(uint32_t events) = 0;

  // See EventLoop::enable_preemption.
  [[nodiscard]] virtual bool is_urgent() const { return false; }
};

// Output that is accumulated during an iteration of the loop and written at its end.
class Flushable {
 public:
  virtual ~Flushable() = default;

  virtual void flush_output() = 0;
  [[nodiscard]] virtual bool is_urgent() const { return false; }
};

// One thread around epoll. An iteration runs descriptor events, posted tasks, due timers and deferred tasks, in that
// order, and then flushes output. While the thread sleeps, another one may run an iteration in its place (see
// InlineScope), so tasks never overlap but must not depend on the identity of their thread. Unless a method says
// otherwise, it is called on the loop's thread, or while that thread is not running.
class EventLoop final : public Scheduler {
 public:
  // A loop that has not polled its descriptors for this long counts as stalled.
  static constexpr Duration kStallThreshold = std::chrono::seconds(1);

  // An iteration that handles a few dozen requests and writes to a few sockets takes less.
  static constexpr Duration kShortIteration = std::chrono::microseconds(700);

  // Waking a thread costs more than a small request does. While this scope exists, the tasks that its thread posts wake
  // no loop; its destructor runs them in place of each loop that sleeps. For a thread that holds no lock then, and has
  // nothing else to do. See journal/wake-ups.md.
  class InlineScope {
   public:
    InlineScope();
    InlineScope(const InlineScope&) = delete;
    InlineScope& operator=(const InlineScope&) = delete;
    ~InlineScope();

   private:
    friend class EventLoop;
    mutable absl::InlinedVector<EventLoop*, 4> targets_;
  };

  // Fails if the process is out of descriptors.
  static absl::StatusOr<std::unique_ptr<EventLoop>> create_loop();

  // The loop whose iteration the calling thread is running, or null.
  static const EventLoop* get_running_loop();

  // Stops the thread.
  ~EventLoop() override;

  // Both are called by the loop's owner, on another thread. stop_thread returns after the current iteration.
  // Tasks that have not run are destroyed with the loop.
  void start_thread(const std::string& thread_name, const ThreadOptions& options = {});
  void stop_thread();

  [[nodiscard]] MonotonicTime get_time() const override { return std::chrono::steady_clock::now(); }
  void schedule_task(Duration delay, Task task) override;
  void defer_task(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  uint64_t generate_random() override { return random_(); }

  // Thread-safe. Runs `task` on this loop; the tasks of one thread run in call order. Makes a system call only if the
  // loop sleeps.
  void post_task(Task task);

  // Called on another thread. Runs `task` on this loop and waits for it. The loop's thread must be running.
  void run_task_and_wait(Task task);

  // Runs `task` on `target`, in call order. All tasks of one iteration for one target share one lock and one wake-up.
  void send_task(EventLoop& target, Task task);

  // Thread-safe. Until `end_time`, urgent handlers, tasks and output run between any two others, instead of waiting
  // for their turn in a long iteration. That costs batching, and needs level-triggered descriptors.
  void enable_preemption(MonotonicTime end_time) { preemption_end_time_.store(end_time, std::memory_order_relaxed); }

  [[nodiscard]] bool is_preemptive() const { return is_preemptive_; }
  [[nodiscard]] bool is_in_urgent_work() const { return is_in_urgent_work_; }

  // Runs urgent work, if the loop is preemptive. A task may call it between the independent items of a batch; an event
  // handler may not, because urgent handlers use the read buffer.
  void allow_preemption() {
    if (is_preemptive_) [[unlikely]]
      run_urgent_work();
  }

  // As send_task, but if urgent work calls it, the task is urgent too and may overtake others.
  void send_task_with_priority(EventLoop& target, Task task);

  // Level-triggered. `handler` receives no event after remove_descriptor, which precedes its destruction.
  void add_descriptor(int descriptor, uint32_t events, EventHandler& handler);
  void modify_descriptor(int descriptor, uint32_t events, EventHandler& handler);
  void remove_descriptor(int descriptor, EventHandler& handler);

  // Calls output.flush_output() once at the end of this iteration, unless cancel_flush is called first.
  void request_flush(Flushable& output) { flush_requests_.push_back(&output); }
  void cancel_flush(Flushable& output);

  // The start of the current iteration. Cheaper than get_time.
  [[nodiscard]] MonotonicTime get_iteration_time() const { return iteration_time_; }

  // Every descriptor that was ready at this time has been handled in an earlier iteration.
  [[nodiscard]] MonotonicTime get_handled_time() const { return handled_time_; }
  // While the sum of all `change`s is positive, that time is at most 20 ms old when an idle loop wakes.
  void count_frequent_pollers(int change) { frequent_poller_count_ += change; }

  // True from a stall, also one during the current iteration, until every descriptor that became ready during the
  // stall has been handled once.
  [[nodiscard]] bool is_stalled() const { return stalled_poll_count_ > 0 || get_time() - poll_time_ > kStallThreshold; }

  // Thread-safe. When the oldest task that the loop has not yet taken was posted; MonotonicTime::max() without one.
  [[nodiscard]] MonotonicTime get_first_post_time() const { return first_post_time_.load(std::memory_order_relaxed); }

  // Thread-safe. The total time by which iterations have exceeded kShortIteration, during which events waited.
  [[nodiscard]] Duration get_blocked_time() const { return blocked_time_.load(std::memory_order_relaxed); }

  // Scratch space for reads, shared by all handlers of this loop.
  [[nodiscard]] std::span<char> get_read_buffer() const { return {read_buffer_.get(), kReadBufferBytes}; }

 private:
  static constexpr size_t kReadBufferBytes = size_t{256} << 10;

  struct ReadyEvent {
    EventHandler* handler = nullptr;
    uint32_t events = 0;
  };
  struct Outbox {
    EventLoop* target = nullptr;
    std::vector<Task> tasks;
  };

  EventLoop(FileDescriptor epoll, FileDescriptor wake_event, FileDescriptor timer);

  void run_iteration();
  void run_inline_or_wake();
  void wake_thread();
  void finish_iteration();
  void poll_descriptors();
  int wait_for_events(std::span<epoll_event> events);
  bool arm_timer();
  void run_urgent_work();
  void run_urgent_handlers();
  void run_urgent_tasks();
  void run_posted_tasks();
  void run_deferred_tasks();
  void flush_outputs();
  void post_tasks(std::span<Task> tasks);
  void control_descriptor(int operation, int descriptor, uint32_t events, EventHandler* handler);

  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  FileDescriptor timer_;
  std::thread thread_;
  Duration poll_duration_{};
  bool is_stopping_ = false;
  MonotonicTime iteration_time_;
  MonotonicTime poll_time_;
  MonotonicTime handled_time_;
  MonotonicTime next_handled_time_;  // Once the events of the last poll have been handled.
  int frequent_poller_count_ = 0;
  MonotonicTime armed_deadline_;
  int stalled_poll_count_ = 0;  // The iterations that still handle events from a stall, the current one included.
  bool was_poll_full_ = false;
  bool is_preemptive_ = false;  // In this iteration. Never in an inline one, which must not poll.
  bool is_in_urgent_work_ = false;
  MonotonicTime next_urgent_poll_time_;
  TimerQueue timers_;
  std::vector<ReadyEvent> ready_events_;
  std::vector<EventHandler*> removed_handlers_;  // Since the last poll began, which may still return their events.
  std::vector<Task> deferred_tasks_;
  std::vector<Task> running_tasks_;
  std::vector<Flushable*> flush_requests_;
  std::vector<Outbox> outboxes_;
  std::mt19937_64 random_;
  std::unique_ptr<char[]>
      read_buffer_;  // NOLINT(modernize-avoid-c-arrays): uninitialized, so untouched pages are free.

  // Shared with other threads, on a separate cache line.
  alignas(64) Mutex posted_mutex_;
  std::vector<Task> posted_tasks_ ABSL_GUARDED_BY(posted_mutex_);
  std::vector<Task> urgent_tasks_ ABSL_GUARDED_BY(posted_mutex_);
  std::atomic<bool> has_posted_tasks_ = false;
  std::atomic<bool> has_urgent_tasks_ = false;
  std::atomic<MonotonicTime> preemption_end_time_{};
  std::atomic<MonotonicTime> first_post_time_ = MonotonicTime::max();
  std::atomic<bool> is_sleeping_ = false;
  std::mutex iteration_mutex_;  // Held by the loop's thread except while it sleeps, and during an inline iteration.
  std::atomic<bool> is_running_inline_ = false;
  std::atomic<Duration> blocked_time_{};
};

}  // namespace tidemark::net
