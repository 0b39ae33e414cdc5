#include "clock/request_start.h"

#include <algorithm>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// The year 2096. The arithmetic on later timestamps could overflow.
constexpr int64_t kMaxTimestampMicros = 4'000'000'000'000'000;

}  // namespace

Duration ClockReference::estimate_time() const {
  const Duration by_wall_clock =
      node_wall_time + microseconds(schedule.find_current_epoch(latest / 1us).wall_offset_micros);
  if (latest == Duration::zero() || (by_wall_clock >= earliest && by_wall_clock <= latest)) return by_wall_clock;
  return earliest + (latest - earliest) / 2;
}

RequestStart ClockReference::date_arrival(MonotonicTime arrival_time) const {
  return {arrival_time,
          static_cast<ClockMicros>(std::max<int64_t>((estimate_time() - (time - arrival_time)) / 1us, 1))};
}

DatedTimestamp ClockReference::date_timestamp(int64_t timestamp_micros, MonotonicTime arrival_time) const {
  timestamp_micros = std::clamp<int64_t>(timestamp_micros, 0, kMaxTimestampMicros);
  const Duration now = estimate_time();
  const auto is_in_window = [&](Duration start, Duration estimate, Duration upper_bound) {
    return start >= estimate - (time - arrival_time) - kMaxWriteAge && start <= upper_bound + max_timestamp_lead;
  };
  bool is_undecided = !are_bounds_current;
  for (size_t index = 0; index < schedule.epoch_count && are_bounds_current; ++index) {
    const TimestampEpoch& epoch = schedule.epochs[index];
    const int64_t half_micros = epoch.compute_half_micros(timestamp_micros);
    const microseconds start(half_micros / 2 - epoch.lead_micros);
    // A ramp defers the start, which prolongs the hold but is no error of the client's clock.
    const Duration ramp_delay = start - microseconds(timestamp_micros + epoch.wall_offset_micros);
    if (timestamp_micros < epoch.first_timestamp_micros || !is_in_window(start, now, latest + ramp_delay)) continue;
    const size_t agreed_count = schedule.epoch_count - schedule.proposed_count;
    const bool has_ended =
        index + 1 < schedule.epoch_count && timestamp_micros >= schedule.epochs[index + 1].previous_end_micros;
    if (!has_ended && index < agreed_count) {
      return {TimestampVerdict::kAccepted,
              {time - (now - start), static_cast<ClockMicros>(start.count()), arrival_time,
               static_cast<uint64_t>(half_micros), schedule.is_agreed}};
    }
    is_undecided |= schedule.proposed_count != 0 && index + 1 >= agreed_count;
  }
  const microseconds timestamp(timestamp_micros);
  const Duration age = now - timestamp - microseconds(schedule.find_current_epoch(now / 1us).wall_offset_micros);
  const RequestStart start{.time = time - age, .arrival_time = arrival_time};
  if (is_undecided) return {TimestampVerdict::kUndecided, start};
  const microseconds previous_offset(schedule.epochs[std::max(schedule.epoch_count, 2U) - 2].wall_offset_micros);
  const auto matches_offset = [&](Duration offset) { return is_in_window(timestamp + offset, now, now); };
  if (is_in_window(timestamp, node_wall_time, node_wall_time) || matches_offset({}) ||
      matches_offset(previous_offset) || std::ranges::any_of(measured_wall_offsets, matches_offset)) {
    return {TimestampVerdict::kWallClockStep, start};
  }
  return {age > Duration::zero() ? TimestampVerdict::kTooOld : TimestampVerdict::kTooNew, start};
}

}  // namespace tidemark::clock
