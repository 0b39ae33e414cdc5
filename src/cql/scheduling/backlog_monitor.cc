#include "cql/scheduling/backlog_monitor.h"

#include <algorithm>
#include <utility>

#include "cql/scheduling/scheduled_request.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = BacklogMonitor::kSampleInterval;
// The rates of two consecutive periods are compared, each of this many intervals.
constexpr size_t kPeriodLength = 5;
// No tenant sheds load at a lower age, so a closed loop has this long to reach its concurrency.
constexpr Duration kMinSheddingAge = 2 * kPeriodLength * kSampleInterval;
constexpr size_t kMaxSampleCount = (kMaxRequestAge + 2 * kMinSheddingAge) / kSampleInterval;
// Rates that differ by less than this factor count as equal.
constexpr double kRateTolerance = 1.125;
constexpr Duration kForecastInterval = 1s;
// At the age limit, an open loop at 1.02 times the capacity adds more than this share of its backlog in each period.
constexpr int64_t kMinGrowthDivisor = 800;
constexpr size_t kGrowthPeriodCount = 3;

// By this fraction the limit of the lanes changes at most while the queue turns over once.
constexpr double kLaneLengthGain = 0.25;
constexpr double kMaxLaneLength = 8192;

// A client that repeats refused requests at once looks like an open loop, so shedding also ends by itself.
constexpr Duration kMaxSheddingDuration = 30s;

}  // namespace

void BacklogMonitor::record_arrival(MonotonicTime send_time) {
  ++arrival_count_;
  min_send_time_ = std::min(min_send_time_, send_time);
  if (samples_.empty() || send_time >= samples_.back().time) {
    ++unsampled_count_;
  } else {
    ++std::ranges::upper_bound(samples_, send_time, {}, &Sample::time)->sent_count;
  }
}

void BacklogMonitor::add_sample(Duration oldest_age, MonotonicTime now) {
  if (!samples_.empty() && now - samples_.back().time > kPeriodLength * kSampleInterval) {
    samples_.clear();
    complete_count_ = 0;
  } else if (samples_.size() == kMaxSampleCount) {
    samples_.erase(samples_.begin());
    complete_count_ -= complete_count_ > 0 ? 1 : 0;
  }
  // The connections are read in turn, each up to a different time.
  if (const MonotonicTime send_time = std::exchange(min_send_time_, MonotonicTime::max()); send_time <= now) {
    while (complete_count_ < samples_.size() && samples_[complete_count_].time <= send_time) ++complete_count_;
  }
  samples_.push_back({now, answer_count_, std::exchange(unsampled_count_, 0)});
  if (oldest_age < kMinSheddingAge || samples_.size() <= 2 * kPeriodLength || is_shedding(now)) return;
  const bool is_at_age_limit = oldest_age + kSampleInterval >= kMaxRequestAge;
  if (!(is_at_age_limit && is_backlog_growing()) && !will_exceed_age_limit(now)) return;
  shedding_end_time_ = now + kMaxSheddingDuration;
  refusal_time_ = now;
}

void BacklogMonitor::record_delay(Duration delay, size_t lane_count) {
  const double step = kLaneLengthGain / static_cast<double>(lane_count);
  max_lane_length_ = std::clamp(max_lane_length_ + (delay < kTargetDelay ? step : -step), 1.0, kMaxLaneLength);
}

// Whether the requests in flight have reached a new maximum in each of the last periods. Those of a closed loop do not,
// however old they get.
bool BacklogMonitor::is_backlog_growing() const {
  if (complete_count_ <= kGrowthPeriodCount * kPeriodLength) return false;
  auto sent_count = static_cast<int64_t>(arrival_count_ - unsampled_count_);
  for (const Sample& sample : samples_) sent_count -= static_cast<int64_t>(sample.sent_count);
  int64_t max_count = 0;
  int64_t previous_max_count = 0;
  for (size_t index = 0; index < complete_count_; ++index) {
    sent_count += static_cast<int64_t>(samples_[index].sent_count);
    max_count = std::max(max_count, sent_count - static_cast<int64_t>(samples_[index].answer_count));
    const size_t later_count = complete_count_ - 1 - index;
    if (later_count % kPeriodLength != 0) continue;
    const int64_t growth = max_count - std::exchange(previous_max_count, max_count);
    if (later_count < kGrowthPeriodCount * kPeriodLength && growth <= max_count / kMinGrowthDivisor) return false;
  }
  return true;
}

// Whether the requests in flight have increased in both periods without slowing down, and so fast that one which is
// sent after kForecastInterval will be too old to start. A closed loop's requests can accumulate at its slowest node
// just as steadily, until that holds them all.
bool BacklogMonitor::will_exceed_age_limit(MonotonicTime now) const {
  if (complete_count_ <= 2 * kPeriodLength) return false;
  struct Rates {
    double sent = 0;
    double answered = 0;
  };
  const auto count_sent = [this](size_t start_index, size_t end_index) {
    uint64_t count = 0;
    for (size_t index = start_index; index < end_index; ++index) count += samples_[index].sent_count;
    return count;
  };
  const auto compute_rates = [&](size_t end_index) {
    const Sample& start = samples_[end_index - kPeriodLength];
    const Sample& end = samples_[end_index];
    const double seconds = Seconds(end.time - start.time).count();
    // One request more than was answered is no growth.
    return Rates{static_cast<double>(count_sent(end_index - kPeriodLength + 1, end_index + 1)) / seconds,
                 static_cast<double>(end.answer_count - start.answer_count + 1) / seconds};
  };
  const auto exceeds = [](double left, double right) { return left > right * kRateTolerance; };
  const Rates earlier = compute_rates(complete_count_ - 1 - kPeriodLength);
  const Rates later = compute_rates(complete_count_ - 1);
  const double growth_rate = later.sent - later.answered;
  if (!exceeds(earlier.sent, earlier.answered) || !exceeds(later.sent, later.answered) ||
      exceeds(earlier.sent, later.sent) || exceeds(earlier.sent - earlier.answered, growth_rate)) {
    return false;
  }
  const Sample& last = samples_[complete_count_ - 1];
  const uint64_t sent_count = arrival_count_ - unsampled_count_ - count_sent(complete_count_, samples_.size());
  const double pending_count = static_cast<double>(sent_count) - static_cast<double>(last.answer_count) +
                               growth_rate * Seconds(now + kForecastInterval - last.time).count();
  return pending_count > std::max(earlier.answered, later.answered) * Seconds(kMaxRequestAge).count();
}

}  // namespace tidemark::cql
