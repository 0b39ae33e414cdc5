#pragma once

#include "base/scheduler.h"

namespace tidemark::clock {

// One request's driver timestamp, and its arrival on this node's hardware clock.
struct TimestampSample {
  MonotonicTime arrival_time;
  Duration timestamp{};

  // The client's **clock offset**, which translates its timestamps to hardware time, plus the request's delay.
  [[nodiscard]] Duration get_offset() const { return arrival_time.time_since_epoch() - timestamp; }
};

}  // namespace tidemark::clock
