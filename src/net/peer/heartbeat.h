#pragma once

#include <cstdint>

#include "base/scheduler.h"

namespace tidemark::net {

// Decides when a connection is pinged, counts as silent and is closed, and estimates its round trip. Timeouts count
// ticks, so a local stall cannot make a peer silent. Performs no I/O.
class Heartbeat {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(200);

  enum class Action : uint8_t { kNone, kSendPing, kCloseSilent, kCloseIdle };

  // `was_used` refers to the time since the last tick. An unused connection is closed `idle_timeout` after its last
  // input.
  Action handle_tick(bool was_used, Duration idle_timeout);

  void record_input();
  void record_ping(MonotonicTime now);
  void record_pong(MonotonicTime now);

  // Whether nothing has arrived for much longer than a ping's round trip.
  [[nodiscard]] bool is_silent() const { return is_silent_; }

  // Smoothed; zero until measured.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

  // Whether the first few round trips, and all since, were too long for one data center.
  [[nodiscard]] bool is_wide_area() const;

 private:
  MonotonicTime ping_time_;
  Duration round_trip_{};
  Duration min_round_trip_ = Duration::max();
  uint64_t sample_count_ = 0;
  int quiet_tick_count_ = 0;       // Since the last input.
  int unconfirmed_use_count_ = 0;  // The ticks with use since the last input.
  int unmeasured_use_count_ = 0;   // The ticks with use since the last ping.
  int unanswered_tick_count_ = 0;  // Since the outstanding ping or the last input, whichever is later.
  bool is_ping_outstanding_ = false;
  bool is_silent_ = false;
};

}  // namespace tidemark::net
