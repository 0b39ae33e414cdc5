#include "cql/scheduling/backlog_monitor.h"

#include <algorithm>

#include "cql/scheduling/scheduled_request.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = 100ms;
// The rates of two consecutive periods are compared, each of this many intervals.
constexpr size_t kPeriodLength = 5;
// No tenant sheds load at a lower age, so a closed loop has this long to reach its concurrency.
constexpr Duration kMinSheddingAge = 2 * kPeriodLength * kSampleInterval;
constexpr size_t kMaxSampleCount = (kMaxRequestAge + 2 * kMinSheddingAge) / kSampleInterval;
// Rates that differ by less than this factor count as equal.
constexpr double kRateTolerance = 1.125;
constexpr Duration kForecastInterval = 1s;

constexpr Duration kRefusalTimeout = 1s;
// A client that repeats refused requests at once looks like an open loop, so shedding also ends by itself.
constexpr Duration kMaxSheddingDuration = 30s;

}  // namespace

void BacklogMonitor::record_arrival(MonotonicTime send_time) {
  while (complete_count_ < samples_.size() && samples_[complete_count_].time <= send_time)
    samples_[complete_count_++].sent_count = arrival_count_;
  ++arrival_count_;
}

void BacklogMonitor::update_state(Duration oldest_age, MonotonicTime now) {
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  if (!samples_.empty() && now - samples_.back().time > kPeriodLength * kSampleInterval) {
    samples_.clear();
    complete_count_ = 0;
  } else if (samples_.size() == kMaxSampleCount) {
    samples_.erase(samples_.begin());
    complete_count_ -= complete_count_ > 0 ? 1 : 0;
  }
  samples_.push_back({now, answer_count_});
  if (oldest_age < kMinSheddingAge || samples_.size() <= 2 * kPeriodLength || is_shedding(now)) return;
  if (oldest_age + kSampleInterval < kMaxRequestAge && !will_exceed_age_limit(now)) return;
  shedding_end_time_ = now + kMaxSheddingDuration;
  refusal_time_ = now;
}

bool BacklogMonitor::is_shedding(MonotonicTime now) const {
  return now < shedding_end_time_ && now < refusal_time_ + kRefusalTimeout;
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
  const auto compute_rates = [this](size_t end_index) {
    const Sample& start = samples_[end_index - kPeriodLength];
    const Sample& end = samples_[end_index];
    const double seconds = Seconds(end.time - start.time).count();
    // One request more than was answered is no growth.
    return Rates{static_cast<double>(end.sent_count - start.sent_count) / seconds,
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
  const double pending_count = static_cast<double>(last.sent_count) - static_cast<double>(last.answer_count) +
                               growth_rate * Seconds(now + kForecastInterval - last.time).count();
  return pending_count > std::max(earlier.answered, later.answered) * Seconds(kMaxRequestAge).count();
}

}  // namespace tidemark::cql
