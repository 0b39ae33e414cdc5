// The urgent work of an EventLoop. journal/fair-scheduling.md has the measurements.

#include <absl/algorithm/container.h>
#include <sys/epoll.h>

#include <array>

#include "net/event_loop.h"

namespace tidemark::net {
namespace {

constexpr Duration kUrgentPollInterval = std::chrono::microseconds(50);
constexpr int kMaxEventsPerUrgentPoll = 64;

}  // namespace

void EventLoop::send_task_with_priority(EventLoop& target, Task task) {
  if (!is_in_urgent_work_) return send_task(target, std::move(task));
  MutexLock lock(target.posted_mutex_);
  target.urgent_tasks_.push_back(std::move(task));
  if (target.has_urgent_tasks_.exchange(true)) return;
  lock.unlock();
  // In case the target sleeps or is not preemptive.
  target.post_task([&target] { target.run_urgent_tasks(); });
}

void EventLoop::run_urgent_work() {
  const MonotonicTime now = get_time();
  if (now < next_urgent_poll_time_ && !has_urgent_tasks_.load(std::memory_order_relaxed)) return;
  is_in_urgent_work_ = true;
  if (now >= next_urgent_poll_time_) run_urgent_handlers();
  run_urgent_tasks();
  // NOLINTNEXTLINE(modernize-loop-convert): a flush may request further flushes.
  for (size_t index = 0; index < flush_requests_.size(); ++index) {
    Flushable*& output = flush_requests_[index];
    if (output != nullptr && output->is_urgent()) std::exchange(output, nullptr)->flush_output();
  }
  is_in_urgent_work_ = false;
  if (now < next_urgent_poll_time_) return;
  // Other work gets at least half of the time.
  const MonotonicTime end_time = get_time();
  next_urgent_poll_time_ = end_time + std::max(kUrgentPollInterval, end_time - now);
}

void EventLoop::run_urgent_handlers() {
  std::array<epoll_event, kMaxEventsPerUrgentPoll> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const int event_count = ::epoll_wait(epoll_.get_value(), events.data(), events.size(), 0);
  // The poll may have consumed the edge of the timer descriptor.
  armed_deadline_ = {};
  removed_handlers_.clear();
  for (int index = 0; index < event_count; ++index) {
    auto* handler = static_cast<EventHandler*>(events[index].data.ptr);
    if (handler != nullptr && !absl::c_linear_search(removed_handlers_, handler) && handler->is_urgent()) {
      handler->handle_events(events[index].events);
    }
  }
}

void EventLoop::run_urgent_tasks() {
  if (!has_urgent_tasks_.load()) return;
  MutexLock lock(posted_mutex_);
  std::vector<Task> tasks = std::exchange(urgent_tasks_, {});
  has_urgent_tasks_.store(false);
  lock.unlock();
  for (Task& task : tasks) task();
}

}  // namespace tidemark::net
