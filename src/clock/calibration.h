#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "clock/timestamp_sample.h"

namespace tidemark::clock {

// A window holds the requests that arrive within this interval after its first one.
inline constexpr Duration kRecalibrationInterval = std::chrono::milliseconds(500);
// A clock that steps back is recalibrated after this many windows.
inline constexpr size_t kRecalibrationCount = 16;
// This many windows replace an assumed offset if they agree, and any offset that they exceed by kMinStepAge.
inline constexpr size_t kQuickRecalibrationCount = 3;
inline constexpr Duration kMinStepAge = std::chrono::minutes(1);

// The late writes of a connection since its last timely request.
struct LateWriteCounts {
  size_t count = 0;
  size_t refused_count = 0;
  bool has_resend = false;  // Another attempt of one of them was stored already.
};

// Estimates a client's clock offset as the smallest offset of its recent requests. Idle time expires nothing.
class Calibration {
 public:
  // Assumes that a request like `reference` has no delay.
  void assume_offset(const TimestampSample& reference);

  // Call both for each sample, in the order of arrival.
  void advance_window(const TimestampSample& sample, const LateWriteCounts& late_writes);
  void add_sample(const TimestampSample& sample);

  // Call before add_sample. The first sample after a forward step may be a resend, so its offset is provisional.
  void record_forward_step();

  // Requires a sample or an assumption.
  [[nodiscard]] Duration get_offset(MonotonicTime time) const { return extrapolate_offset(best_, time); }

  // The sample or assumption that get_offset extrapolates.
  [[nodiscard]] const TimestampSample& get_best_sample() const { return best_; }

  // The smallest offset of the last two windows. Requires a sample.
  [[nodiscard]] Duration get_recent_min_offset() const;

  // False while the offset may include a delay: after a quick recalibration or a forward step, and for a slow clock.
  [[nodiscard]] bool is_reliable() const;

 private:
  [[nodiscard]] Duration extrapolate_offset(const TimestampSample& sample, MonotonicTime time) const;
  void close_window(MonotonicTime now, const LateWriteCounts& late_writes);
  [[nodiscard]] bool should_recalibrate_quickly(MonotonicTime now, size_t refused_count) const;
  [[nodiscard]] bool may_be_speculative(const TimestampSample& sample, MonotonicTime now) const;
  [[nodiscard]] double estimate_loss_rate() const;

  static constexpr double kMinLossRate = 200e-6;

  TimestampSample best_;
  bool is_assumed_ = false;
  size_t provisional_window_count_ = 0;  // The windows that must close before the offset is reliable.
  double loss_rate_ = kMinLossRate;      // The part of the elapsed time that the client's clock may lose.
  std::optional<MonotonicTime> window_start_time_;
  TimestampSample window_minimum_;
  std::vector<TimestampSample> minima_;  // Of the closed windows, oldest first.
};

}  // namespace tidemark::clock
