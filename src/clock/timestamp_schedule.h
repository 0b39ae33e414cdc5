#pragma once

#include <array>
#include <cstdint>

#include "base/ids.h"

namespace tidemark::clock {

// A period in which all nodes add the same constant to timestamps. cluster::TimestampEpoch describes the members.
struct TimestampEpoch {
  int64_t first_timestamp_micros = 0;
  int64_t previous_end_micros = 0;
  int64_t wall_offset_micros = 0;
  int64_t lead_micros = 0;
  int64_t ramp_micros = 0;

  // The version of a timestamp from first_timestamp_micros on, in half microseconds. It increases strictly.
  [[nodiscard]] int64_t compute_half_micros(int64_t timestamp_micros) const {
    const int64_t ramp_left_micros = first_timestamp_micros + 2 * ramp_micros - timestamp_micros;
    return 2 * (timestamp_micros + wall_offset_micros + lead_micros) + (ramp_left_micros > 0 ? ramp_left_micros : 0);
  }
};

// The latest epochs, oldest first, in the form that event loops copy without a lock.
struct TimestampSchedule {
  static constexpr size_t kMaxEpochCount = 4;

  std::array<TimestampEpoch, kMaxEpochCount> epochs{};
  uint32_t epoch_count = 1;
  uint32_t proposed_count = 0;  // One if the last epoch may still be cancelled, else zero.
  bool is_agreed = false;       // Otherwise this node has measured the constant.

  // The latest agreed epoch that has begun at the cluster time `now_micros`.
  [[nodiscard]] const TimestampEpoch& find_current_epoch(ClockMicros now_micros) const {
    size_t index = epoch_count - proposed_count - 1;
    while (index > 0 && epochs[index].previous_end_micros + epochs[index - 1].wall_offset_micros >
                            static_cast<int64_t>(now_micros)) {
      --index;
    }
    return epochs[index];
  }

  // Whether versions advance at half the rate of timestamps anywhere between these two.
  [[nodiscard]] bool has_ramp(ClockMicros first_version_micros, ClockMicros last_version_micros) const {
    for (size_t index = 0; index < epoch_count; ++index) {
      const TimestampEpoch& epoch = epochs[index];
      const auto start_micros = static_cast<ClockMicros>(epoch.compute_half_micros(epoch.first_timestamp_micros) / 2);
      if (epoch.ramp_micros > 0 && last_version_micros > start_micros &&
          first_version_micros < start_micros + epoch.ramp_micros) {
        return true;
      }
    }
    return false;
  }
};

}  // namespace tidemark::clock
