#include "clock/client_clock.h"

#include <algorithm>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr int64_t kMinTimestampMicros = 1'000'000'000'000'000;
constexpr int64_t kMaxTimestampMicros = 4'000'000'000'000'000;
// The usual variation of the shortest delay. Node.js has timestamps of this resolution.
constexpr Duration kJitter = 1ms;
// After this long, the allowance for drift is less accurate than the assumption that a correct clock is still correct.
constexpr Duration kMaxExtrapolationTime = 30s;
// Below kMaxWriteAge, so that a new connection whose clock is this far behind can still write.
constexpr Duration kMaxResendAge = kMaxWriteAge - kRecalibrationInterval;
// A clock this near to a reference counts as correct.
constexpr Duration kMaxSynchronizationError = 10ms;
// Limits how often a draining queue updates each late request.
constexpr Duration kMinBoundImprovement = 100us;

}  // namespace

bool is_clock_reading(int64_t timestamp_micros) {
  return timestamp_micros >= kMinTimestampMicros && timestamp_micros <= kMaxTimestampMicros;
}

RequestStart ClientClock::estimate_start(int64_t timestamp_micros, MonotonicTime arrival_time,
                                         int64_t successor_micros) {
  if (!is_clock_reading(timestamp_micros)) return {arrival_time};
  const TimestampSample sample{arrival_time, microseconds(timestamp_micros)};
  const bool has_successor = is_clock_reading(successor_micros) && successor_micros > timestamp_micros;
  const TimestampSample successor{arrival_time, has_successor ? microseconds(successor_micros) : sample.timestamp};
  backlog_ ? update_calibration(sample) : start_calibration(sample, successor);
  const bool is_ambiguous = min_unconfirmed_offset_ && recheck_references(sample);
  const Duration offset = calibration_.get_offset(arrival_time);
  const MonotonicTime stamp_time(sample.timestamp + offset);

  while (!late_requests_.empty() && late_requests_.front().latest_time.use_count() == 1) late_requests_.pop_front();
  const bool is_late = arrival_time - stamp_time > kMaxTimelyAge;
  is_probably_behind_ = is_probably_behind_ && is_late;
  if (is_late) late_requests_.push_back({sample, std::make_shared<MonotonicTime>(arrival_time)});
  const bool is_in_burst = backlog_->add_sample(sample);
  if (const Duration error = backlog_->get_max_clock_offset() - offset; error <= kMaxTimelyAge - kJitter) {
    calibration_error_ = std::max(error, Duration::zero());
    if (is_in_burst) bound_late_requests(offset + error, arrival_time);
  }
  if (is_late) {
    const bool has_lowest_age = sample.get_offset() - calibration_.get_recent_min_offset() <= kMaxTimelyAge;
    return {stamp_time + calibration_error_ + kJitter, late_requests_.back().latest_time,
            has_lowest_age ? late_writes_ : nullptr, is_ambiguous};
  }

  min_unconfirmed_offset_.reset();
  *late_writes_ = {};
  // A request that was stamped before a late one arrived may have been stamped before a step, too.
  if (calibration_.is_reliable()) bound_late_requests(sample.get_offset(), stamp_time);
  // The kernel reports one arrival time for all requests that waited in a socket. Their timestamps tell them apart,
  // unless the clock stepped forward.
  if (successor.get_offset() + kJitter < offset) return {arrival_time};
  return {std::min(arrival_time, MonotonicTime(sample.timestamp + successor.get_offset() + kJitter))};
}

// The first request on a connection may be delayed too, or be a resend that is older than the connection. A reference
// shows that, unless the request seems to precede the connection by more than kMaxResendAge. Then the client's clock is
// taken to be wrong, and only a successor can.
void ClientClock::start_calibration(const TimestampSample& sample, const TimestampSample& successor) {
  backlog_.emplace(sample);
  References references = read_references_();
  if (references[0].get_offset() == references[1].get_offset() &&
      std::chrono::abs(sample.get_offset() - references[0].get_offset()) > kMaxTimelyAge) {
    unreferenced_timestamp_ = sample.timestamp;
  }
  // A reference that agrees with the request comes first. Otherwise the greater age does, because it is checked.
  std::ranges::sort(references, {}, [&](const TimestampSample& reference) {
    const Duration age = sample.get_offset() - reference.get_offset();
    return std::pair(std::chrono::abs(age) > kMaxTimelyAge, -age);
  });
  is_constant_ = true;
  for (const TimestampSample& reference : references) {
    const MonotonicTime stamp_time(sample.timestamp + reference.get_offset());
    if (stamp_time < open_time_ - kMaxResendAge) continue;
    calibration_.assume_offset(reference);
    is_probably_behind_ = stamp_time < open_time_;
    is_constant_ = false;
    break;
  }
  calibration_.add_sample(successor.timestamp - sample.timestamp > kMinStepAge ? sample : successor);
}

void ClientClock::redate_first_request() {
  const auto [wall_reference, cluster_reference] = read_references_();
  const Duration offset = cluster_reference.get_offset();
  if (offset == wall_reference.get_offset()) return;
  const MonotonicTime stamp_time(*std::exchange(unreferenced_timestamp_, std::nullopt) + offset);
  const Duration calibrated_offset = calibration_.get_best_sample().get_offset();
  if (stamp_time < open_time_ - kMaxResendAge || offset >= calibrated_offset - kMaxTimelyAge) return;
  calibration_.assume_offset(cluster_reference);
  if (!min_unconfirmed_offset_) min_unconfirmed_offset_ = calibrated_offset;
  is_constant_ = false;
}

void ClientClock::update_calibration(const TimestampSample& sample) {
  if (unreferenced_timestamp_) redate_first_request();
  const TimestampSample& previous = backlog_->get_last_sample();
  const Duration offset = calibration_.get_offset(sample.arrival_time);
  // After a forward step, a request says nothing about the clock before it.
  if (sample.get_offset() < offset - kMaxTimelyAge) late_requests_.clear();
  // Without the allowance for drift, which exceeds kMaxTimelyAge on an idle connection.
  if (sample.get_offset() < calibration_.get_best_sample().get_offset() - kMaxTimelyAge) {
    calibration_.record_forward_step();
  }
  is_constant_ = is_constant_ && sample.timestamp == previous.timestamp;
  if (is_constant_) calibration_ = {};
  const TimestampSample& best = calibration_.get_best_sample();
  // A resend explains the ages, so it renews the calibration as a timely request does.
  if (late_writes_->has_resend) {
    const Duration reference_offset = read_nearest_reference(best.get_offset()).get_offset();
    const bool is_correct = std::chrono::abs(reference_offset - best.get_offset()) <= kMaxSynchronizationError;
    const Duration clock_offset = is_correct ? reference_offset : best.get_offset();
    calibration_.add_sample({sample.arrival_time, sample.arrival_time.time_since_epoch() - clock_offset});
    *late_writes_ = {};
  }
  calibration_.advance_window(sample, *late_writes_);
  if (!is_constant_ && sample.arrival_time - best.arrival_time > kMaxExtrapolationTime && calibration_.is_reliable()) {
    const TimestampSample reference = read_nearest_reference(best.get_offset());
    const Duration allowance = calibration_.get_offset(sample.arrival_time) - best.get_offset();
    if (std::chrono::abs(reference.get_offset() - best.get_offset()) < allowance) calibration_.assume_offset(reference);
  }
  calibration_.add_sample(sample);
}

bool ClientClock::recheck_references(const TimestampSample& sample) {
  const Duration min_offset = std::min(*min_unconfirmed_offset_, sample.get_offset());
  min_unconfirmed_offset_ = min_offset;
  const Duration max_timely_offset = calibration_.get_offset(sample.arrival_time) + kMaxTimelyAge;
  if (sample.get_offset() <= max_timely_offset) return false;
  bool is_ambiguous = false;
  for (const TimestampSample& reference : read_references_()) {
    const Duration offset = reference.get_offset();
    if (offset >= sample.get_offset() - kMaxSynchronizationError && offset <= min_offset + kMaxSynchronizationError) {
      calibration_.assume_offset(reference);
      calibration_.add_sample(sample);
      return false;
    }
    is_ambiguous = is_ambiguous || (offset > max_timely_offset && offset <= min_offset + kMaxTimelyAge);
  }
  return is_ambiguous;
}

TimestampSample ClientClock::read_nearest_reference(Duration offset) const {
  return std::ranges::min(read_references_(), {}, [offset](const TimestampSample& reference) {
    return std::chrono::abs(reference.get_offset() - offset);
  });
}

void ClientClock::bound_late_requests(Duration max_offset, MonotonicTime arrival_time) {
  if (late_requests_.empty()) return;
  auto request = std::ranges::partition_point(
      late_requests_, [&](const LateRequest& late) { return late.sample.arrival_time <= arrival_time; });
  // An earlier request has had every bound that a later one has.
  while (request != late_requests_.begin()) {
    --request;
    const MonotonicTime latest_time(request->sample.timestamp + max_offset);
    if (latest_time + kMinBoundImprovement > *request->latest_time &&
        *request->latest_time < request->sample.arrival_time) {
      break;
    }
    *request->latest_time = std::min(latest_time, *request->latest_time);
  }
}

}  // namespace tidemark::clock
