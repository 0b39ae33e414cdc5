#include "cluster/time_server.h"

#include <algorithm>

#include "base/bytes.h"

namespace tidemark::cluster {
namespace {

using std::chrono::milliseconds;

// After this much of the server's hardware time, a lease has expired by every other node's.
constexpr Duration kLeaseExpiryDelay = kClockLease + milliseconds(5);
constexpr uint64_t kLeaseMicros = kClockLease / std::chrono::microseconds(1);
constexpr uint64_t kCeilingSlackMicros = 500'000;  // Each ceiling lasts for a lease plus this much.

// Together with two hardware clocks that are each within 100 ppm, these add up to kMaxRateErrorPpm.
constexpr int64_t kMaxPeerSlewPpm = 180;
constexpr int64_t kMaxWallSlewPpm = 115;
// A smaller lag is removed by slewing.
constexpr uint64_t kMinStepMicros = 300;

// The two middle values, which are equal for an odd count.
struct Median {
  ClockMicros low = 0;
  ClockMicros high = 0;
};

Median compute_median(std::vector<ClockMicros> values) {
  std::sort(values.begin(), values.end());
  return {values[(values.size() - 1) / 2], values[values.size() / 2]};
}

ClockMicros get_midpoint(const ClockBounds& bounds) { return (bounds.earliest + bounds.latest) / 2; }

// A wall clock that agrees with `bounds` is usually more precise than their midpoint.
ClockMicros estimate_time(const ClockBounds& bounds, ClockMicros wall_time) {
  return wall_time >= bounds.earliest && wall_time <= bounds.latest ? wall_time : get_midpoint(bounds);
}

bool has_history(const ServerObservation& peer) { return peer.time.has_value() || peer.ceiling != 0; }

// Would remove the difference within a second.
int64_t compute_slew_ppm(ClockMicros time, ClockMicros target_time, int64_t max_ppm) {
  return std::clamp(static_cast<int64_t>(target_time - time), -max_ppm, max_ppm);
}

}  // namespace

TimeServer::TimeServer(ClockEnvironment& environment, uint64_t boot_nonce)
    : environment_(environment),
      boot_nonce_(boot_nonce),
      boot_time_(environment.clock.get_hardware_time()),
      ceiling_(ByteReader(environment.stored_ceiling).read_fixed<uint64_t>()),
      floor_(ceiling_) {}

int64_t TimeServer::get_nanos(MonotonicTime now) const {
  const int64_t elapsed_nanos = (now - anchor_time_).count();
  return anchor_nanos_ + elapsed_nanos + elapsed_nanos / 1000 * slew_ppm_ / 1000;
}

ClockMicros TimeServer::get_time(MonotonicTime now) const { return anchor_nanos_ == 0 ? 0 : get_nanos(now) / 1000; }

uint64_t TimeServer::get_lease_micros(MonotonicTime now) const {
  const ClockMicros time = get_time(now);
  if (time == 0 || time < floor_ || time + step_micros_ >= ceiling_) return 0;
  const uint64_t headroom_micros = ceiling_ - time - step_micros_;
  return std::min(kLeaseMicros, headroom_micros - headroom_micros / 1000);
}

ClockReply TimeServer::answer_request(const ClockRequest& request, MonotonicTime now) {
  // A node that outlived all time servers has kept counting, and its readings must not be repeated.
  if (anchor_nanos_ == 0) floor_ = std::max(floor_, request.reading_micros());
  ClockReply reply;
  *reply.mutable_request() = request;
  reply.set_time_micros(get_time(now));
  reply.set_step_micros(step_micros_);
  reply.set_lease_micros(get_lease_micros(now));
  reply.set_ceiling_micros(ceiling_);
  reply.set_wall_micros(environment_.read_wall_time());
  reply.set_is_founder(founder_nonces_.contains(request.boot_nonce()));
  reply.set_boot_nonce(boot_nonce_);
  return reply;
}

void TimeServer::update_clock(const std::vector<ServerObservation>& peers, MonotonicTime now) {
  if (anchor_nanos_ != 0) {
    steer_clock(peers, now);
  } else if (can_start(peers, now)) {
    start_clock(peers, now);
  } else {
    return;
  }
  renew_ceiling(now);
}

bool TimeServer::can_start(const std::vector<ServerObservation>& peers, MonotonicTime now) const {
  if (std::any_of(peers.begin(), peers.end(), [](const auto& peer) { return peer.is_founder; })) return true;
  const size_t majority_size = environment_.time_server_ids.size() / 2 + 1;
  const bool have_all_answered = peers.size() + 1 == environment_.time_server_ids.size();
  const auto history_count = static_cast<size_t>(std::count_if(peers.begin(), peers.end(), has_history));
  const bool is_new_cluster = ceiling_ == 0 && history_count == 0;
  if (is_new_cluster && have_all_answered) return true;  // No lease has ever been granted.
  if (now < boot_time_ + kLeaseExpiryDelay || peers.size() + 1 < majority_size) return false;
  // An empty disk has lost its ceiling, so it must hear from a member of every majority that it was part of.
  return ceiling_ != 0 || is_new_cluster || have_all_answered || history_count >= majority_size;
}

void TimeServer::start_clock(const std::vector<ServerObservation>& peers, MonotonicTime now) {
  const ClockMicros wall_time = environment_.read_wall_time();
  std::vector<ClockMicros> wall_times = {wall_time};
  std::vector<ClockMicros> peer_times;
  const bool is_new_cluster = ceiling_ == 0 && std::none_of(peers.begin(), peers.end(), has_history);
  for (const ServerObservation& peer : peers) {
    wall_times.push_back(estimate_time(peer.wall_time, wall_time));
    if (peer.time) peer_times.push_back(estimate_time(*peer.time, wall_time));
    // The peers stand in for a ceiling that was lost or restored from an old copy.
    floor_ = std::max(floor_, peer.time ? peer.time->latest : peer.ceiling);
    if (is_new_cluster) founder_nonces_.insert(peer.boot_nonce);
  }
  // Of two wall clocks the earlier one is used, since the clock can never return from the future.
  const ClockMicros estimate = peer_times.empty() ? compute_median(wall_times).low : compute_median(peer_times).high;
  // A ceiling is ahead of the time at which it was written. Waiting for it, instead of jumping to it, keeps restarts
  // from moving the clock ahead of the wall clocks.
  anchor_nanos_ = static_cast<int64_t>(std::max(estimate + kCeilingSlackMicros, floor_) - kCeilingSlackMicros) * 1000;
  anchor_time_ = now;
}

void TimeServer::steer_clock(const std::vector<ServerObservation>& peers, MonotonicTime now) {
  anchor_nanos_ = get_nanos(now);
  anchor_time_ = now;
  if (now >= step_time_) anchor_nanos_ += static_cast<int64_t>(std::exchange(step_micros_, 0)) * 1000;

  const ClockMicros time = get_time(now) + step_micros_;
  std::vector<ClockMicros> earliest_times = {time};
  std::vector<ClockMicros> midpoints = {time};
  std::vector<ClockMicros> wall_times = {environment_.read_wall_time()};
  for (const ServerObservation& peer : peers) {
    wall_times.push_back(get_midpoint(peer.wall_time));
    if (!peer.time) continue;
    earliest_times.push_back(peer.time->earliest);
    midpoints.push_back(get_midpoint(*peer.time));
  }
  const Median peer_median = compute_median(midpoints);
  const Median wall_median = compute_median(wall_times);
  slew_ppm_ = compute_slew_ppm(time, (peer_median.low + peer_median.high) / 2, kMaxPeerSlewPpm);
  if (!peers.empty()) {
    slew_ppm_ += compute_slew_ppm(time, std::clamp(time, wall_median.low, wall_median.high), kMaxWallSlewPpm);
  }
  // Stepping only to a lower bound cannot overshoot, so the servers never push each other ahead.
  const ClockMicros reached_time = compute_median(earliest_times).high;
  if (step_micros_ == 0 && reached_time > time + kMinStepMicros) {
    step_micros_ = reached_time - time;
    step_time_ = now + kLeaseExpiryDelay;
  }
}

void TimeServer::renew_ceiling(MonotonicTime now) {
  const ClockMicros lease_end = get_time(now) + step_micros_ + kLeaseMicros;
  if (is_persisting_ || ceiling_ >= lease_end) return;
  is_persisting_ = true;
  const ClockMicros ceiling = lease_end + kCeilingSlackMicros;
  std::string bytes;
  append_fixed(bytes, ceiling);
  environment_.persist_ceiling(std::move(bytes), [this, ceiling] {
    ceiling_ = ceiling;
    is_persisting_ = false;
  });
}

}  // namespace tidemark::cluster
