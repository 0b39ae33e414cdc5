#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

namespace tidemark {

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::steady_clock::time_point;

// A move-only completion handler.
template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;
using Task = Callback<>;

// The time, timers and randomness of one event loop, real or simulated. All methods are called on that loop, and all
// tasks run on it. Tasks that have not run when the loop stops are destroyed without running.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual MonotonicTime get_time() const = 0;

  // Runs `task` once, no earlier than `delay` from now. Timers cannot be cancelled.
  virtual void schedule_task(Duration delay, Task task) = 0;

  // Runs `task` after the events that are ready now and before the loop sleeps, in call order. Used for batching.
  virtual void defer_task(Task task) = 0;

  // Uniform and seeded from the operating system in production; not for secrets.
  virtual uint64_t generate_random() = 0;
};

}  // namespace tidemark
