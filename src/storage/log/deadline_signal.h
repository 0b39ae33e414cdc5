#pragma once

#include <mutex>

#include "base/scheduler.h"
#include "net/file_descriptor.h"

namespace tidemark::storage {

// A condition variable for one waiter, whose timeout another thread can shorten without waking it. All calls hold the
// same mutex.
class DeadlineSignal {
 public:
  DeadlineSignal();

  // Releases `lock` until `deadline`, which may be MonotonicTime::max(), or a notification. May return early.
  void wait_until(std::unique_lock<std::mutex>& lock, MonotonicTime deadline);

  // Ends the current wait, if any, at `deadline` at the latest.
  void notify_at(MonotonicTime deadline);

  // Ends it now. The waiter would block again if `lock` were still held.
  void unlock_and_notify(std::unique_lock<std::mutex>& lock);

 private:
  void set_timer(MonotonicTime deadline);

  net::FileDescriptor epoll_;
  net::FileDescriptor event_;
  net::FileDescriptor timer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  bool is_waiting_ = false;
};

}  // namespace tidemark::storage
