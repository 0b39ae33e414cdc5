#include "net/event_loop.h"

#include <absl/algorithm/container.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <future>
#include <optional>

#include "base/callback_prefetch.h"
#include "base/check.h"
#include "base/object_cache.h"

namespace tidemark::net {
namespace {

// A sleeping loop wakes at least this often, so that a longer gap between iterations proves a stall.
constexpr Duration kMaxSleep = EventLoop::kStallThreshold / 2;
// A pause during a sleep cannot be told from the sleep, so EventLoop::get_handled_time trails by two of them.
constexpr Duration kShortSleep = std::chrono::milliseconds(10);
constexpr int kMaxEventsPerPoll = 256;
// Deferred tasks may defer further tasks. After this many rounds the loop polls again, so they cannot starve I/O.
constexpr int kMaxDeferredRounds = 8;
constexpr size_t kMaxThreadNameLength = 15;
// After a longer iteration, more work is likely to be waiting, so other loops run their tasks on their own cores.
constexpr Duration kMaxIterationBeforeInlining = std::chrono::microseconds(150);

thread_local EventLoop::InlineScope* current_inline_scope = nullptr;
thread_local const EventLoop* running_loop = nullptr;

}  // namespace

EventLoop::InlineScope::InlineScope() {
  TIDEMARK_CHECK(std::exchange(current_inline_scope, this) == nullptr, "inline scopes do not nest");
}

EventLoop::InlineScope::~InlineScope() {
  current_inline_scope = nullptr;
  for (EventLoop* target : targets_) target->run_inline_or_wake();
}

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::create_loop() {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wake_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  FileDescriptor timer(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!epoll.is_valid() || !wake_event.is_valid() || !timer.is_valid()) {
    return absl::ErrnoToStatus(errno, "cannot create an event loop");
  }
  return std::unique_ptr<EventLoop>(new EventLoop(std::move(epoll), std::move(wake_event), std::move(timer)));
}

EventLoop::EventLoop(FileDescriptor epoll, FileDescriptor wake_event, FileDescriptor timer)
    : epoll_(std::move(epoll)),
      wake_event_(std::move(wake_event)),
      timer_(std::move(timer)),
      iteration_time_(std::chrono::steady_clock::now()),
      poll_time_(iteration_time_),
      random_(uint64_t{std::random_device()()} << 32 | std::random_device()()),
      read_buffer_(new char[kReadBufferBytes]) {
  // Edge-triggered: each write and each expiry is a new event, so neither descriptor is ever read.
  control_descriptor(EPOLL_CTL_ADD, wake_event_.get_value(), EPOLLIN | EPOLLET, nullptr);
  control_descriptor(EPOLL_CTL_ADD, timer_.get_value(), EPOLLIN | EPOLLET, nullptr);
}

const EventLoop* EventLoop::get_running_loop() { return running_loop; }

EventLoop::~EventLoop() { stop_thread(); }

void EventLoop::start_thread(const std::string& thread_name, const ThreadOptions& options) {
  poll_duration_ = options.poll_duration;
  poll_time_ = iteration_time_ = get_time();
  thread_ = std::thread([this, options, name = thread_name.substr(0, kMaxThreadNameLength)] {
    ::pthread_setname_np(::pthread_self(), name.c_str());
    apply_thread_options(options);
    running_loop = this;
    const ObjectCache::Storage object_storage(thread_object_cache);
    const std::lock_guard lock(iteration_mutex_);
    while (!is_stopping_) run_iteration();
  });
}

void EventLoop::stop_thread() {
  if (!thread_.joinable()) return;
  post_task([this] { is_stopping_ = true; });
  thread_.join();
}

void EventLoop::schedule_task(Duration delay, Task task) { timers_.add_timer(get_time() + delay, std::move(task)); }

void EventLoop::post_task(Task task) { post_tasks({&task, 1}); }

void EventLoop::run_task_and_wait(Task task) {
  std::promise<void> completion;
  const std::future<void> result = completion.get_future();
  post_task([&task, completion = std::move(completion)]() mutable {
    task();
    completion.set_value();
  });
  result.wait();
}

void EventLoop::post_tasks(std::span<Task> tasks) {
  {
    const MutexLock lock(posted_mutex_);
    if (posted_tasks_.empty()) first_post_time_.store(get_time(), std::memory_order_relaxed);
    std::move(tasks.begin(), tasks.end(), std::back_inserter(posted_tasks_));
    has_posted_tasks_.store(true);
  }
  if (current_inline_scope == nullptr) return wake_thread();
  current_inline_scope->targets_.push_back(this);
}

void EventLoop::run_inline_or_wake() {
  // Urgent work could preempt neither this loop nor the calling one.
  if (get_time() < preemption_end_time_.load(std::memory_order_relaxed)) return wake_thread();
  // This thread may be the one that runs it inline, further up its stack.
  if (!is_sleeping_.load() || is_running_inline_.exchange(true)) return wake_thread();
  bool is_idle = false;
  if (const std::unique_lock lock(iteration_mutex_, std::try_to_lock); lock && !is_stopping_) {
    iteration_time_ = get_time();
    const EventLoop* calling_loop = std::exchange(running_loop, this);
    finish_iteration();
    running_loop = calling_loop;
    is_idle = deferred_tasks_.empty() && !is_stopping_ && arm_timer();
  }
  is_running_inline_.store(false);
  if (!is_idle) wake_thread();
}

// Sequentially consistent with wait_for_events: either the loop sees the posted tasks or this thread sees it sleep.
void EventLoop::wake_thread() {
  if (is_sleeping_.load() && is_sleeping_.exchange(false)) ::eventfd_write(wake_event_.get_value(), 1);
}

void EventLoop::send_task(EventLoop& target, Task task) {
  auto outbox =
      std::find_if(outboxes_.begin(), outboxes_.end(), [&](const Outbox& other) { return other.target == &target; });
  if (outbox == outboxes_.end()) outbox = outboxes_.insert(outbox, {.target = &target});
  outbox->tasks.push_back(std::move(task));
}

void EventLoop::add_descriptor(int descriptor, uint32_t events, EventHandler& handler) {
  control_descriptor(EPOLL_CTL_ADD, descriptor, events, &handler);
}

void EventLoop::modify_descriptor(int descriptor, uint32_t events, EventHandler& handler) {
  control_descriptor(EPOLL_CTL_MOD, descriptor, events, &handler);
}

void EventLoop::remove_descriptor(int descriptor, EventHandler& handler) {
  control_descriptor(EPOLL_CTL_DEL, descriptor, 0, nullptr);
  removed_handlers_.push_back(&handler);
  for (ReadyEvent& event : ready_events_) {
    if (event.handler == &handler) event.handler = nullptr;
  }
}

void EventLoop::control_descriptor(int operation, int descriptor, uint32_t events, EventHandler* handler) {
  epoll_event event{.events = events, .data = {.ptr = handler}};
  TIDEMARK_CHECK(::epoll_ctl(epoll_.get_value(), operation, descriptor, &event) == 0,
                 "epoll_ctl failed: operation={} descriptor={} errno={}", operation, descriptor, errno);
}

void EventLoop::cancel_flush(Flushable& output) {
  std::replace(flush_requests_.begin(), flush_requests_.end(), &output, static_cast<Flushable*>(nullptr));
}

void EventLoop::run_iteration() {
  poll_descriptors();
  is_preemptive_ = iteration_time_ < preemption_end_time_.load(std::memory_order_relaxed);
  for (const ReadyEvent& event : ready_events_) {
    allow_preemption();
    is_in_urgent_work_ = is_preemptive_ && event.handler != nullptr && event.handler->is_urgent();
    if (event.handler != nullptr) event.handler->handle_events(event.events);
  }
  is_in_urgent_work_ = false;
  ready_events_.clear();
  finish_iteration();
  is_preemptive_ = false;
}

void EventLoop::finish_iteration() {
  run_posted_tasks();
  timers_.run_due_timers(iteration_time_, [this] { allow_preemption(); });
  run_deferred_tasks();
  flush_outputs();
  if (const Duration excess = get_time() - iteration_time_ - kShortIteration; excess > Duration::zero()) {
    blocked_time_.store(get_blocked_time() + excess, std::memory_order_relaxed);
  }
}

void EventLoop::poll_descriptors() {
  std::array<epoll_event, kMaxEventsPerPoll> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  removed_handlers_.clear();
  const int event_count = wait_for_events(events);
  iteration_time_ = get_time();
  handled_time_ = next_handled_time_;
  if (event_count >= 0 && event_count < kMaxEventsPerPoll) next_handled_time_ = poll_time_;
  if (iteration_time_ - std::exchange(poll_time_, iteration_time_) > kStallThreshold) {
    stalled_poll_count_ = 2;  // This poll may have preceded the stall, or been interrupted by it.
  } else if (stalled_poll_count_ > 0 && !was_poll_full_) {
    --stalled_poll_count_;
  }
  was_poll_full_ = event_count == kMaxEventsPerPoll;
  for (int index = 0; index < event_count; ++index) {
    auto* handler = static_cast<EventHandler*>(events[index].data.ptr);
    if (!absl::c_linear_search(removed_handlers_, handler)) ready_events_.push_back({handler, events[index].events});
  }
}

// Returns the result of epoll_wait.
int EventLoop::wait_for_events(std::span<epoll_event> events) {
  const auto read_events = [&](int timeout_ms) {
    const int event_count =
        ::epoll_wait(epoll_.get_value(), events.data(), static_cast<int>(events.size()), timeout_ms);
    TIDEMARK_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait failed: errno={}", errno);
    return event_count;
  };
  if (!deferred_tasks_.empty() || !flush_requests_.empty() || stalled_poll_count_ > 0) return read_events(0);
  if (poll_duration_ > Duration::zero()) {
    int event_count = 0;
    const bool has_work = poll_until(std::min(get_time() + poll_duration_, timers_.get_next_deadline()), [&] {
      event_count = read_events(0);
      return event_count != 0 || has_posted_tasks_.load();
    });
    if (has_work || timers_.get_next_deadline() <= get_time()) return event_count;
  }
  if (!arm_timer()) return read_events(0);
  is_sleeping_.store(true);
  const int timeout_ms = has_posted_tasks_.load() ? 0 : -1;
  iteration_mutex_.unlock();
  const int event_count = read_events(timeout_ms);
  is_sleeping_.store(false);
  iteration_mutex_.lock();
  return event_count;
}

// Returns false if a timer is due. The timer descriptor is set only when it has expired or would expire too late,
// whereas a timeout argument of epoll_wait would program a kernel timer for every sleep.
bool EventLoop::arm_timer() {
  const Duration max_sleep = frequent_poller_count_ > 0 ? kShortSleep : kMaxSleep;
  const MonotonicTime deadline = std::min(timers_.get_next_deadline(), poll_time_ + max_sleep);
  if (deadline < armed_deadline_ || armed_deadline_ <= iteration_time_) {
    if (deadline <= get_time()) return false;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(deadline.time_since_epoch());
    const itimerspec setting{.it_value = {seconds.count(), (deadline.time_since_epoch() - seconds).count()}};
    TIDEMARK_CHECK(::timerfd_settime(timer_.get_value(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                   "timerfd_settime failed: errno={}", errno);
    armed_deadline_ = deadline;
  }
  return true;
}

void EventLoop::run_posted_tasks() {
  if (!has_posted_tasks_.load()) return;
  {
    const MutexLock lock(posted_mutex_);
    running_tasks_.swap(posted_tasks_);
    first_post_time_.store(MonotonicTime::max(), std::memory_order_relaxed);
    has_posted_tasks_.store(false, std::memory_order_relaxed);
  }
  for (Task& task : running_tasks_) {
    allow_preemption();
    if (&task != &running_tasks_.back()) prefetch_callback(*(&task + 1));
    task();
  }
  running_tasks_.clear();
}

void EventLoop::run_deferred_tasks() {
  for (int round = 0; round < kMaxDeferredRounds && !deferred_tasks_.empty(); ++round) {
    running_tasks_.swap(deferred_tasks_);
    for (Task& task : running_tasks_) {
      allow_preemption();
      task();
    }
    running_tasks_.clear();
  }
}

void EventLoop::flush_outputs() {
  // NOLINTNEXTLINE(modernize-loop-convert): a flush may request further flushes.
  for (size_t index = 0; index < flush_requests_.size(); ++index) {
    allow_preemption();
    if (Flushable* output = std::exchange(flush_requests_[index], nullptr)) output->flush_output();
  }
  flush_requests_.clear();
  std::optional<InlineScope> inline_scope;
  for (Outbox& outbox : outboxes_) {
    if (outbox.tasks.empty()) continue;
    if (!inline_scope && get_time() - iteration_time_ < kMaxIterationBeforeInlining) inline_scope.emplace();
    outbox.target->post_tasks(outbox.tasks);
    outbox.tasks.clear();
  }
}

}  // namespace tidemark::net
