#include "clock/time_server.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "clock/median.h"
#include "cluster/time_server_set.h"

namespace tidemark::clock {
namespace {

constexpr uint64_t kLeaseMicros = kClockLease / std::chrono::microseconds(1);
constexpr uint64_t kCeilingSlackMicros = 500'000;  // Each ceiling lasts for a lease plus this much.

// Together with two hardware clocks that are each within 100 ppm, these add up to kMaxRateErrorPpm.
constexpr int64_t kMaxPeerSlewPpm = 180;
constexpr int64_t kMaxWallSlewPpm = 115;
// A smaller lag is removed by slewing.
constexpr uint64_t kMinStepMicros = 300;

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

TimeServer::TimeServer(ClockEnvironment& environment, ClockFile& file)
    : environment_(environment),
      file_(file),
      stop_time_(environment.clock.get_hardware_time()),
      ceiling_(file.ceiling),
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
  return reply;
}

void TimeServer::update_clock(const cluster::TimeServerSet& servers, const ServerObservations& peers,
                              MonotonicTime now) {
  for (const auto& [node_id, peer] : peers) {
    if (peer.ceiling <= max_peer_ceiling_) continue;
    max_peer_ceiling_ = peer.ceiling;
    peer_ceiling_time_ = now;
  }
  if (anchor_nanos_ != 0) {
    steer_clock(peers, now);
  } else if (can_start(servers, peers, now)) {
    start_clock(servers, peers, now);
  } else {
    time_jump_.reset();
  }
  if (anchor_nanos_ != 0) renew_ceiling(now);
}

void TimeServer::update_regions(const cluster::ClusterRecord& record) {
  regions_.clear();
  for (const cluster::Member& member : record.members()) regions_[NodeId{member.node_id()}] = member.region();
}

void TimeServer::stop_clock(MonotonicTime now) {
  time_jump_.reset();
  if (std::exchange(anchor_nanos_, 0) == 0) return;
  stop_time_ = now;
  floor_ = std::max(floor_, ceiling_);
  slew_ppm_ = 0;
  step_micros_ = 0;
}

bool TimeServer::is_new_cluster(const cluster::TimeServerSet& servers, const ServerObservations& peers) const {
  return servers.epoch() == 0 && ceiling_ == 0 &&
         absl::c_none_of(peers, [](const auto& peer) { return has_history(peer.second); });
}

bool TimeServer::can_start(const cluster::TimeServerSet& servers, const ServerObservations& peers,
                           MonotonicTime now) const {
  const bool is_founder = absl::c_any_of(peers, [](const auto& peer) { return peer.second.is_founder; });
  if (is_founder && servers.epoch() == 0) return true;
  // Only if all have answered has no lease ever been granted: a majority may have lost its disks.
  if (is_new_cluster(servers, peers) && !are_lost_ceilings_accepted_) {
    return std::ssize(peers) + 1 == servers.node_ids_size();
  }
  return now >= stop_time_ + kLeaseExpiryDelay &&
         absl::c_all_of(list_voting_groups(servers), [&](const auto& group) { return has_start_quorum(group, peers); });
}

bool TimeServer::has_start_quorum(const std::vector<NodeId>& group, const ServerObservations& peers) const {
  const bool is_in_group = absl::c_linear_search(group, environment_.node_id);
  size_t answer_count = is_in_group ? 1 : 0;
  size_t history_count = 0;
  for (const auto& [node_id, peer] : peers) {
    if (!absl::c_linear_search(group, node_id)) continue;
    ++answer_count;
    history_count += has_history(peer) ? 1 : 0;
  }
  const size_t majority_size = group.size() / 2 + 1;
  // An empty disk has lost its ceiling, so it must hear from a member of every majority that it was part of.
  return answer_count >= majority_size && (ceiling_ != 0 || are_lost_ceilings_accepted_ ||
                                           answer_count == group.size() || history_count >= majority_size);
}

void TimeServer::start_clock(const cluster::TimeServerSet& servers, const ServerObservations& peers,
                             MonotonicTime now) {
  const ClockMicros wall_time = environment_.read_wall_time();
  StartEvidence evidence{.confirmed_micros = confirmed_micros_, .measured_micros = file_.measure_time()};
  evidence.wall_times[regions_[environment_.node_id]].push_back(wall_time);
  std::vector<ClockMicros> peer_times;
  const bool is_founding = is_new_cluster(servers, peers);
  for (const auto& [node_id, peer] : peers) {
    if (const auto region = regions_.find(node_id); region != regions_.end()) {
      evidence.wall_times[region->second].push_back(estimate_time(peer.wall_time, wall_time));
    }
    if (peer.time) peer_times.push_back(estimate_time(*peer.time, wall_time));
    // The peers stand in for a ceiling that was lost or restored from an old copy.
    floor_ = std::max(floor_, peer.time ? peer.time->latest : peer.ceiling);
    if (is_founding) founder_nonces_.insert(peer.boot_nonce);
  }
  evidence.last_known_micros = floor_;
  const auto start_time = peer_times.empty() ? choose_start_time(std::move(evidence)) : compute_median(peer_times).high;
  if (const auto* jump = std::get_if<TimeJump>(&start_time)) {
    if (std::exchange(time_jump_, *jump)) return;
    return spdlog::error(
        "the clock does not start, because the wall clocks are far ahead of the last known time; correct them, "
        "or confirm the time with `tidemark recover`: jump_seconds={}",
        (jump->wall_micros - jump->last_known_micros) / 1'000'000);
  }
  time_jump_.reset();
  const ClockMicros estimate = std::get<ClockMicros>(start_time);
  // A peer that stopped after this server has a ceiling up to a lease further ahead than the wait below covers.
  // Only its age shows that, since the estimate may come from a wall clock that is behind.
  if (peer_times.empty() && max_peer_ceiling_ > estimate + kCeilingSlackMicros &&
      now < peer_ceiling_time_ + kLeaseExpiryDelay) {
    return;
  }
  // A ceiling is ahead of the time at which it was written. Waiting for it, instead of jumping to it, keeps the clock
  // from starting ahead of the wall clocks or of its running peers, to which it could only slew back.
  const uint64_t max_wait_micros = peer_times.empty() ? kCeilingSlackMicros : 2 * (kLeaseMicros + kCeilingSlackMicros);
  anchor_nanos_ = static_cast<int64_t>(std::max(estimate + max_wait_micros, floor_) - max_wait_micros) * 1000;
  anchor_time_ = now;
}

void TimeServer::steer_clock(const ServerObservations& peers, MonotonicTime now) {
  anchor_nanos_ = get_nanos(now);
  anchor_time_ = now;
  if (now >= step_time_) anchor_nanos_ += static_cast<int64_t>(std::exchange(step_micros_, 0)) * 1000;

  const ClockMicros time = get_time(now) + step_micros_;
  std::vector<ClockMicros> earliest_times = {time};
  std::vector<ClockMicros> midpoints = {time};
  std::vector<ClockMicros> wall_times = {environment_.read_wall_time()};
  for (const auto& [node_id, peer] : peers) {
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
  file_.record_time(get_time(now) + step_micros_);
  file_.ceiling = lease_end + kCeilingSlackMicros;
  file_.persist_values([this] {
    ceiling_ = file_.ceiling;
    is_persisting_ = false;
  });
}

}  // namespace tidemark::clock
