#include "clock/link_floor.h"

#include <algorithm>
#include <array>
#include <utility>

#include "clock/clock_samples.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;
using std::chrono::milliseconds;

// Neither direction of a link is assumed to take less than this share of its round trip.
constexpr int kRoundTripsPerFloor = 3;
// Each change of the lead takes an epoch, so it follows only a difference above this share, or above the maximum.
constexpr int kLeadToleranceDivisor = 5;
constexpr Duration kMaxLeadTolerance = 6ms;
// A measured floor is a multiple of this, so that scheduling delays do not change the cluster record.
using FloorSteps = std::chrono::duration<int64_t, std::ratio<5, 1000>>;

ClockMicros get_width(const ClockBounds& bounds) { return bounds.latest - std::min(bounds.latest, bounds.earliest); }

}  // namespace

ClockBounds combine_floored_bounds(const std::vector<ServerBounds>& servers, size_t server_count, Duration link_floor) {
  const size_t majority_size = server_count / 2 + 1;
  std::vector<ClockBounds> bounds;
  for (const ServerBounds& server : servers) bounds.push_back(server.bounds);
  ClockBounds result = combine_bounds(bounds, majority_size);
  const ClockMicros floor_micros = link_floor / 1us;
  if (floor_micros == 0) return result;

  // Narrow bounds refute the floor before the time servers have lowered it.
  const ClockMicros credited_micros = std::min(floor_micros, get_width(result) / kRoundTripsPerFloor);
  const ClockBounds nearest = std::ranges::min(bounds, {}, get_width);
  for (size_t index = 0; index < servers.size(); ++index) {
    // A remote server's sample is already as old as the floor. A local one matters only if the servers' clocks differ.
    if (servers[index].is_remote) {
      bounds[index].latest -= credited_micros;
    } else {
      bounds[index].earliest -= floor_micros;
    }
  }
  const ClockBounds floored = combine_bounds(bounds, majority_size);
  const ClockMicros latest = std::max(floored.latest, nearest.earliest + get_width(nearest) / 2);
  result.earliest = floored.earliest;
  result.credit_micros = result.latest - std::min(result.latest, latest) + credited_micros;
  return result;
}

void LinkTracker::add_reply(NodeId server_id, RegionIndex region, const ClockReply& reply, MonotonicTime now) {
  Server& server = servers_[server_id];
  server.region = region;
  // A stop of the hardware clock shortens the round trips that span it, so it takes two in sequence to count.
  if (get_origin_time(reply) >= server.last_reply_time) {
    const Duration round_trip = std::max(now - get_origin_time(reply), Duration::zero());
    server.min_round_trip =
        std::min(server.min_round_trip, std::max(round_trip, std::exchange(server.last_round_trip, round_trip)));
    server.last_reply_time = now;
  }
  if (reply.link_report().has_nearest_round_trip_micros()) server.report = reply.link_report();
}

LinkReport LinkTracker::make_report(RegionIndex region) const {
  std::array<Duration, kReplicaCount> round_trips;
  round_trips.fill(Duration::max());
  for (const auto& [server_id, server] : servers_)
    round_trips.at(server.region) = std::min(round_trips.at(server.region), server.min_round_trip);
  LinkReport report;
  const Duration first = round_trips.at((region + 1) % kReplicaCount);
  const Duration second = round_trips.at((region + 2) % kReplicaCount);
  // A region that has not answered since this boot may be the nearer one.
  if (std::max(first, second) == Duration::max()) return report;
  report.set_nearest_round_trip_micros(std::min(first, second) / 1us);
  report.set_timely_age_micros(settings_.timely_age / 1us);
  if (settings_.link_floor) report.set_link_floor_micros(*settings_.link_floor / 1us);
  return report;
}

std::optional<LinkPlan> LinkTracker::plan_links(std::optional<Duration> link_floor, Duration lead,
                                                size_t server_count) const {
  std::map<RegionIndex, Duration> round_trips;  // From each region to its nearest other one.
  Duration timely_age{};
  Duration configured_floor = kMaxLinkFloor;
  size_t configured_count = 0;
  for (const auto& [server_id, server] : servers_) {
    if (!server.report.has_nearest_round_trip_micros()) return std::nullopt;
    Duration& round_trip = round_trips.try_emplace(server.region, Duration::max()).first->second;
    round_trip = std::min<Duration>(round_trip, microseconds(server.report.nearest_round_trip_micros()));
    timely_age = std::max<Duration>(timely_age, microseconds(server.report.timely_age_micros()));
    if (!server.report.has_link_floor_micros()) continue;
    configured_floor = std::min<Duration>(configured_floor, microseconds(server.report.link_floor_micros()));
    ++configured_count;
  }
  if (servers_.empty() || servers_.size() < server_count) return std::nullopt;

  Duration shortest = Duration::max();
  Duration longest{};
  for (const auto& [region, round_trip] : round_trips) {
    shortest = std::min(shortest, round_trip);
    longest = std::max(longest, round_trip);
  }
  LinkPlan plan{std::min<Duration>(configured_floor, std::chrono::floor<FloorSteps>(shortest / kRoundTripsPerFloor))};
  // A measurement never raises it, because the links may only have been slow since the servers started.
  if (link_floor && configured_count < servers_.size()) plan.link_floor = std::min(plan.link_floor, *link_floor);
  // Half a round trip costs nothing. The second term gives the most remote region its timely age.
  plan.lead = std::chrono::floor<milliseconds>(std::max(shortest / 2, timely_age + longest / 2 - 2 * plan.link_floor));
  plan.lead = std::clamp<Duration>(plan.lead, 1ms, kMaxVersionLead);
  if (std::chrono::abs(plan.lead - lead) <= std::clamp<Duration>(lead / kLeadToleranceDivisor, 1ms, kMaxLeadTolerance))
    plan.lead = lead;
  return plan;
}

}  // namespace tidemark::clock
