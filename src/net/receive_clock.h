#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/socket.h>

#include <optional>
#include <span>
#include <string_view>

#include "base/scheduler.h"

namespace tidemark::net {

// Reads from one TCP socket, and learns from the kernel when the bytes arrived.
//
// The kernel reports only the arrival of a read's last segment. Bytes that may have waited are therefore read in
// portions, with one system call, so that the delay of an event loop does not make their requests late.
class ReceiveClock {
 public:
  struct Portion {
    std::string_view bytes;
    MonotonicTime receive_time;  // All of `bytes` had arrived by then.
  };
  using Portions = absl::InlinedVector<Portion, 4>;

  // Enables receive timestamps on `descriptor`. Without them, bytes count as arrived when they are read.
  explicit ReceiveClock(int descriptor);

  // As recv(2), but appends the bytes to `portions`, which refer to `buffer`. Their times do not decrease.
  ssize_t receive_bytes(std::span<char> buffer, Portions& portions);

 private:
  struct ClockReading {
    MonotonicTime time;
    Duration wall_time{};
    std::optional<Duration> kernel_offset;  // The monotonic clock minus that of the timestamps, once it is needed.
  };

  ClockReading read_clocks();
  MonotonicTime get_receive_time(const msghdr& message, ClockReading& reading) const;

  int descriptor_;
  Duration wall_offset_;       // The wall clock minus the monotonic clock, at the previous read.
  Duration step_wall_time_{};  // When a step of the wall clock was last noticed.
  MonotonicTime receive_time_;
};

}  // namespace tidemark::net
