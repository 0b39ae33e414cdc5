#include "clock/clock_samples.h"

#include <algorithm>

namespace tidemark::clock {
namespace {

// Bounds a clock that read `micros`, rounded down, while `reply` was written. The reply arrived at `arrival_time`.
ClockBounds make_sample(const ClockReply& reply, ClockMicros micros, MonotonicTime arrival_time) {
  const ClockBounds at_origin{.anchor_time = get_origin_time(reply), .latest = micros + 1};
  return {arrival_time, get_lease_end(reply), micros, at_origin.get_latest(arrival_time), reply.credit_micros()};
}

ClockBounds move_anchor(const ClockBounds& bounds, MonotonicTime now) {
  return {now, bounds.expiry_time, bounds.get_earliest(now), bounds.get_latest(now), bounds.credit_micros};
}

}  // namespace

MonotonicTime get_origin_time(const ClockReply& reply) {
  return MonotonicTime(Duration(static_cast<int64_t>(reply.request().origin_time())));
}

MonotonicTime get_lease_end(const ClockReply& reply) {
  return get_origin_time(reply) + std::chrono::microseconds(std::min<uint64_t>(reply.lease_micros(), INT32_MAX));
}

bool ClockSamples::is_below_bounds(const ClockReply& reply, MonotonicTime now) const {
  const std::optional<ClockBounds> known = get_bounds(now, Duration::zero());
  return known && make_sample(reply, reply.time_micros() + reply.step_micros(), now).latest < known->earliest;
}

void ClockSamples::add_reply(const ClockReply& reply, MonotonicTime now) {
  if (get_origin_time(reply) >= get_origin_time(last_reply_)) {
    last_reply_ = reply;
    last_reply_time_ = now;
  }
  std::erase_if(samples_, [now](const ClockBounds& sample) { return sample.expiry_time <= now; });
  ClockBounds sample = make_sample(reply, reply.time_micros(), now);
  if (sample.expiry_time <= now) return;
  sample.latest += reply.step_micros();
  // Disjoint samples mean that one of the two hardware clocks has stopped for a while. The newer one is right.
  const std::optional<ClockBounds> known = get_bounds(now, Duration::zero());
  if (known && (sample.earliest > known->latest || sample.latest < known->earliest)) samples_.clear();
  samples_.push_back(sample);
}

std::optional<ClockBounds> ClockSamples::get_bounds(MonotonicTime now, Duration min_lease) const {
  std::optional<ClockBounds> result;
  for (const ClockBounds& sample : samples_) {
    if (sample.expiry_time <= now + min_lease) continue;
    const ClockBounds current = move_anchor(sample, now);
    if (!result) result = current;
    result->expiry_time = std::min(result->expiry_time, current.expiry_time);
    result->earliest = std::max(result->earliest, current.earliest);
    const ClockMicros max_visible_micros =
        std::min(result->latest - result->credit_micros, current.latest - current.credit_micros);
    result->latest = std::min(result->latest, current.latest);
    result->credit_micros = result->latest - max_visible_micros;
  }
  return result;
}

std::optional<ServerObservation> ClockSamples::get_observation(MonotonicTime now) const {
  if (!last_reply_.has_request() || get_origin_time(last_reply_) + kClockLease <= now) return std::nullopt;
  ServerObservation observation{
      .wall_time = move_anchor(make_sample(last_reply_, last_reply_.wall_micros(), last_reply_time_), now),
      .ceiling = last_reply_.ceiling_micros(),
      .boot_nonce = last_reply_.boot_nonce(),
      .is_founder = last_reply_.is_founder(),
      .durable_epoch = last_reply_.durable_epoch(),
      .durable_schedule_revision = last_reply_.durable_schedule_revision()};
  if (last_reply_.time_micros() != 0) {
    observation.time =
        get_bounds(now, Duration::zero())
            .value_or(move_anchor(make_sample(last_reply_, last_reply_.time_micros(), last_reply_time_), now));
  }
  return observation;
}

ClockBounds combine_bounds(const std::vector<ClockBounds>& bounds, size_t quorum_size) {
  ClockBounds result = bounds.front();
  std::vector<ClockMicros> earliest_values;
  std::vector<ClockMicros> latest_values;
  for (const ClockBounds& element : bounds) {
    result.expiry_time = std::min(result.expiry_time, element.expiry_time);
    earliest_values.push_back(element.earliest);
    latest_values.push_back(element.latest);
    result.credit_micros = std::min(result.credit_micros, element.credit_micros);
  }
  std::sort(earliest_values.begin(), earliest_values.end(), std::greater<>());
  std::sort(latest_values.begin(), latest_values.end());
  result.earliest = earliest_values[quorum_size - 1];
  result.latest = latest_values[quorum_size - 1];
  return result;
}

}  // namespace tidemark::clock
