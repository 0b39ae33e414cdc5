#pragma once

#include "clock/timestamp_sample.h"

namespace tidemark::clock {

// Bounds a client's clock offset during a burst whose requests queue in the client. The end of such a burst is late,
// and no timely request follows it. But a backward step shows in dense timestamps: they decrease, stand still or have a
// gap. An offset that jumps between two dense timestamps is therefore a stall of the sender.
class BacklogDetector {
 public:
  explicit BacklogDetector(const TimestampSample& first_sample)
      : previous_(first_sample), segment_start_(first_sample), max_start_offset_(first_sample.get_offset()) {}

  // Call in the order of arrival. Returns true if the client's clock has been seen running since the last stall, so
  // that get_max_clock_offset holds for all samples so far.
  bool add_sample(const TimestampSample& sample);

  [[nodiscard]] Duration get_max_clock_offset() const;
  [[nodiscard]] const TimestampSample& get_last_sample() const { return previous_; }

 private:
  void start_segment(Duration max_clock_offset);

  TimestampSample previous_;
  TimestampSample segment_start_;  // A segment is a series of dense timestamps without a stall.
  int segment_length_ = 0;
  Duration burst_timestamp_{};     // The last timestamp of the last complete segment.
  int stall_count_ = 0;            // Since the last complete segment.
  bool is_clock_running_ = false;  // The current segment continues a complete one.
  Duration max_start_offset_;      // The bound on the clock offset at segment_start_.
};

}  // namespace tidemark::clock
