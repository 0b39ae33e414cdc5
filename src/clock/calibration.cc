#include "clock/calibration.h"

#include <algorithm>
#include <span>

namespace tidemark::clock {
namespace {

// The window in which a clock steps back still has the old offset as its minimum.
constexpr size_t kHistoryLength = kRecalibrationCount - 1;
// The offsets of a wrong clock repeat within this tolerance. The delays of a busy client do not.
constexpr Duration kAgreementTolerance = std::chrono::milliseconds(5);
constexpr Duration kMinSpeculationDelay = std::chrono::milliseconds(40);
constexpr Duration kMaxSpeculationDelay = std::chrono::milliseconds(1200);
constexpr size_t kMinLateWriteCount = kRecalibrationCount / 2;
// A faster loss looks like a growing queue, and is followed only if it lasts through all windows.
constexpr double kMaxDriftRate = 0.02;

double compute_slope(const TimestampSample& first, const TimestampSample& second) {
  const std::chrono::duration<double> loss = second.get_offset() - first.get_offset();
  return loss / std::max(second.arrival_time - first.arrival_time, Duration(1));
}

}  // namespace

void Calibration::assume_offset(const TimestampSample& reference) {
  best_ = reference;
  is_assumed_ = true;
}

void Calibration::advance_window(const TimestampSample& sample, const LateWriteCounts& late_writes) {
  if (!window_start_time_) return;
  const bool has_stepped = sample.get_offset() > window_minimum_.get_offset() + kMinStepAge;
  if (!has_stepped && sample.arrival_time - *window_start_time_ < kRecalibrationInterval) return;
  close_window(sample.arrival_time, late_writes);
  window_start_time_.reset();
}

void Calibration::add_sample(const TimestampSample& sample) {
  const MonotonicTime now = sample.arrival_time;
  if (!window_start_time_) {
    if (minima_.empty() && !is_assumed_) best_ = sample;
    window_start_time_ = now;
    window_minimum_ = sample;
  }
  if (sample.get_offset() < window_minimum_.get_offset()) window_minimum_ = sample;
  const Duration age = sample.get_offset() - get_offset(now);
  if (age <= Duration::zero()) best_ = sample;
  if (age <= kAgreementTolerance) is_assumed_ = false;
}

void Calibration::record_forward_step() { provisional_window_count_ = kHistoryLength; }

Duration Calibration::get_recent_min_offset() const {
  return std::min(window_minimum_.get_offset(), minima_.empty() ? Duration::max() : minima_.back().get_offset());
}

bool Calibration::is_reliable() const { return provisional_window_count_ == 0 && loss_rate_ <= kMaxDriftRate; }

Duration Calibration::extrapolate_offset(const TimestampSample& sample, MonotonicTime time) const {
  const Duration elapsed = std::max(time - sample.arrival_time, Duration::zero());
  return sample.get_offset() + std::chrono::duration_cast<Duration>(elapsed * loss_rate_);
}

void Calibration::close_window(MonotonicTime now, const LateWriteCounts& late_writes) {
  if (minima_.size() == kHistoryLength) minima_.erase(minima_.begin());
  minima_.push_back(window_minimum_);
  const bool is_quick = should_recalibrate_quickly(now, late_writes.refused_count);
  if (is_quick) minima_.erase(minima_.begin(), minima_.end() - kQuickRecalibrationCount);
  const bool is_full = minima_.size() == kHistoryLength;
  if (provisional_window_count_ > 0) --provisional_window_count_;
  if (is_quick) provisional_window_count_ = kHistoryLength - kQuickRecalibrationCount;
  loss_rate_ = estimate_loss_rate();
  const TimestampSample lowest =
      std::ranges::min(minima_, {}, [&](const TimestampSample& minimum) { return extrapolate_offset(minimum, now); });
  const bool has_expired = is_full && (!may_be_speculative(lowest, now) || late_writes.count >= kMinLateWriteCount);
  if (is_quick || has_expired || extrapolate_offset(lowest, now) < get_offset(now)) {
    best_ = lowest;
    is_assumed_ = false;
  }
}

bool Calibration::should_recalibrate_quickly(MonotonicTime now, size_t refused_count) const {
  if (minima_.size() < kQuickRecalibrationCount) return false;
  const auto [lowest, highest] =
      std::ranges::minmax(std::span(minima_).last(kQuickRecalibrationCount), {}, &TimestampSample::get_offset);
  if (lowest.get_offset() - get_offset(now) > kMinStepAge) return true;
  return is_assumed_ && highest.get_offset() - lowest.get_offset() <= kAgreementTolerance &&
         (!may_be_speculative(lowest, now) || refused_count >= kQuickRecalibrationCount);
}

// A connection that carries only speculative attempts has a constant delay, like a clock that is behind.
bool Calibration::may_be_speculative(const TimestampSample& sample, MonotonicTime now) const {
  const Duration age = extrapolate_offset(sample, now) - get_offset(now);
  return age > kMinSpeculationDelay && age < kMaxSpeculationDelay;
}

// A slow clock loses time between most windows, which a step does not, and never regains it, which a queue does.
double Calibration::estimate_loss_rate() const {
  if (minima_.size() <= kQuickRecalibrationCount) return kMinLossRate;
  std::vector<double> slopes;
  double lasting_slope = 1;
  for (size_t index = 1; index < minima_.size(); ++index) {
    slopes.push_back(compute_slope(minima_[index - 1], minima_[index]));
    if (index < kQuickRecalibrationCount) continue;
    lasting_slope = std::min(lasting_slope, compute_slope(minima_.front(), minima_[index]));
  }
  std::ranges::sort(slopes);
  const bool has_always_lost = minima_.size() == kHistoryLength && slopes.front() > 0;
  return std::clamp(std::min(slopes[slopes.size() / 4], lasting_slope), kMinLossRate,
                    has_always_lost ? 1 : kMaxDriftRate);
}

}  // namespace tidemark::clock
