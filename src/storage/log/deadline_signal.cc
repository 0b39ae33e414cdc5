#include "storage/log/deadline_signal.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <cerrno>

#include "base/check.h"

namespace tidemark::storage {

DeadlineSignal::DeadlineSignal()
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
  for (const int descriptor : {event_.get_value(), timer_.get_value()}) {
    epoll_event event{.events = EPOLLIN | EPOLLET};  // Edge-triggered, so neither descriptor is ever read.
    TIDEMARK_CHECK(::epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, descriptor, &event) == 0,
                   "cannot create the descriptors of the log's writer: errno={}", errno);
  }
}

void DeadlineSignal::wait_until(std::unique_lock<std::mutex>& lock, MonotonicTime deadline) {
  set_timer(deadline);
  is_waiting_ = true;
  lock.unlock();
  std::array<epoll_event, 2> events{};
  ::epoll_wait(epoll_.get_value(), events.data(), events.size(), -1);
  lock.lock();
  is_waiting_ = false;
}

void DeadlineSignal::notify_at(MonotonicTime deadline) {
  if (is_waiting_ && deadline < timer_deadline_) set_timer(deadline);
}

void DeadlineSignal::unlock_and_notify(std::unique_lock<std::mutex>& lock) {
  const bool was_waiting = std::exchange(is_waiting_, false);
  lock.unlock();
  if (was_waiting) ::eventfd_write(event_.get_value(), 1);
}

void DeadlineSignal::set_timer(MonotonicTime deadline) {
  timer_deadline_ = deadline;
  const Duration time = deadline == MonotonicTime::max() ? Duration::zero() : deadline.time_since_epoch();
  const itimerspec setting{.it_value = {time / std::chrono::seconds(1), (time % std::chrono::seconds(1)).count()}};
  TIDEMARK_CHECK(::timerfd_settime(timer_.get_value(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                 "timerfd_settime failed: errno={}", errno);
}

}  // namespace tidemark::storage
