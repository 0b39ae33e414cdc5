#pragma once

#include <chrono>
#include <cstdint>

#include "base/ids.h"
#include "base/scheduler.h"
#include "clock/timestamp_schedule.h"

namespace tidemark::clock {

// On a healthy node, a younger write needs no conflict search.
inline constexpr Duration kDefaultTimelyAge = std::chrono::milliseconds(30);
// That age before the cluster record has a link floor. A younger request also counts as undelayed.
inline constexpr Duration kMaxTimelyAge = std::chrono::milliseconds(50);
// An older write is refused.
inline constexpr Duration kMaxWriteAge = std::chrono::seconds(7);
// A write whose timestamp is further ahead of the clock's upper bound is held, up to the second limit.
inline constexpr Duration kMaxSynchronizationError = std::chrono::milliseconds(10);
inline constexpr Duration kMaxTimestampLead = std::chrono::seconds(1);
// A timestamp that is further behind is attributed to a clock rather than to a delay.
inline constexpr Duration kMaxPlausibleDelay = std::chrono::minutes(1);

// When a client started a request, if its clock is correct. Only the arrival is a certain upper bound.
struct RequestStart {
  MonotonicTime time;      // On the hardware clock.
  ClockMicros micros = 0;  // On the cluster time. Zero for the node's own writes.
  MonotonicTime arrival_time = time;
  // The version that the request's timestamp has on every node, in half microseconds. Zero without a timestamp.
  uint64_t version_half_micros = 0;
  bool has_agreed_version = false;  // That version is from a timestamp epoch, and not from this node's measurement.
  uint64_t connection_id = 0;       // Never reused within a process. Zero for the node's own writes.
  bool follows_timely_tie = false;  // A timely request of its connection has had the same timestamp.
  bool is_retry = false;            // Its connection has had a timestamp that is over kMaxTimelyAge higher.
  bool is_overtaken = false;        // An earlier request of its connection, such as a PREPARE, has a higher version.
};

enum class TimestampVerdict : uint8_t {
  kAccepted,
  kUndecided,  // The node has no current bounds, or the timestamp's epoch is only proposed.
  kTooOld,
  kTooNew,
  kWallClockStep,  // It agrees with this node's or the time servers' wall clock, the cluster time or the previous
                   // epoch.
};

struct DatedTimestamp {
  TimestampVerdict verdict{};
  RequestStart start;  // Unless the timestamp is accepted, only the hardware times are set.
};

// What a node knows of the clocks at the hardware time `time`.
struct ClockReference {
  MonotonicTime time;
  // The last bounds on the cluster time, even if they have expired. Zero before the first synchronization.
  Duration earliest{};
  Duration latest{};
  bool are_bounds_current = false;
  TimestampSchedule schedule;
  // kMaxSynchronizationError while a node of release 0.5 may calibrate a clock that is further ahead.
  Duration max_timestamp_lead = kMaxTimestampLead;
  Duration node_wall_time{};
  // The lower and upper median of the time servers' wall offsets. The next epoch may adopt either.
  std::array<Duration, 2> measured_wall_offsets{};
  // Nonzero only while VersionClock::read_clock withholds its reading because that exceeds the durable limit.
  ClockMicros withheld_reading_micros = 0;
  ClockMicros reading_limit_micros = 0;

  // Within the bounds, the node's wall clock is usually more precise than their midpoint.
  [[nodiscard]] Duration estimate_time() const;
  // The start of a request without a timestamp.
  [[nodiscard]] RequestStart date_arrival(MonotonicTime arrival_time) const;
  // Translates any driver timestamp by the schedule alone, so that neither a delay nor the connection affects it.
  [[nodiscard]] DatedTimestamp date_timestamp(int64_t timestamp_micros, MonotonicTime arrival_time) const;
};

}  // namespace tidemark::clock
