#pragma once

#include <array>
#include <variant>
#include <vector>

#include "base/ids.h"

// Where the cluster time starts when no time server runs. It can never return from the future, and rows expire by it.
namespace tidemark::clock {

// A start that needs the operator's confirmation.
struct TimeJump {
  ClockMicros last_known_micros = 0;
  ClockMicros wall_micros = 0;

  bool operator==(const TimeJump&) const = default;
};

struct StartEvidence {
  // The wall clocks of the time servers that answer, by region. At least one is present.
  std::array<std::vector<ClockMicros>, kReplicaCount> wall_times;
  // The highest ceiling or reading of any of them. Zero in a new cluster.
  ClockMicros last_known_micros = 0;
  // The operator has confirmed that the true time is at least this.
  ClockMicros confirmed_micros = 0;
  // The present time according to this machine's uptime. Zero if it has rebooted since it last served time.
  ClockMicros measured_micros = 0;
};

// A region's wall clock is the median of its servers'. A new cluster starts at the median of the regions. Any other
// starts at the earliest one that is not behind the last known time, provided that the jump is confirmed or at most 10
// minutes. A measured time replaces an unconfirmed wall clock that is ahead of it by up to a day, and one that is
// behind it up to the latest region's. If two regions are behind the last known time, it resumes from the measured or
// else the last known time.
std::variant<ClockMicros, TimeJump> choose_start_time(StartEvidence evidence);

}  // namespace tidemark::clock
