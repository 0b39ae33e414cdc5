#include "clock/translation_tracker.h"

#include <algorithm>
#include <vector>

#include "clock/timeouts.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// The lead has few values, so that the servers' proposals are equal and constant. Each covers kMaxTimelyAge and the
// distance of the upper bound from the cluster time, which is half the round trip to the nearest other region.
constexpr Duration kMaxLocalRoundTrip = 10ms;
constexpr Duration kMaxContinentalRoundTrip = 200ms;
constexpr Duration kLeadStep = 50ms;
// The servers' clocks differ by this much from each other and from their wall clocks. It is left out of the wall
// offset, which is therefore exactly zero in a synchronized cluster.
constexpr Duration kWallOffsetTolerance = kMaxSynchronizationError / 2;

Duration select_median(std::vector<Duration> values, Duration default_value) {
  if (values.empty()) return default_value;
  std::ranges::sort(values);
  return std::clamp(default_value, values[(values.size() - 1) / 2], values[values.size() / 2]);
}

}  // namespace

void TranslationTracker::add_direct_reply(NodeId server_id, const ClockReply& reply, MonotonicTime now) {
  Server& server = servers_[server_id];
  const Duration round_trip = now.time_since_epoch() - Duration(reply.request().origin_time());
  server.min_round_trip = std::min(server.min_round_trip, round_trip);
  if (reply.time_micros() == 0) return;
  server.wall_offset = microseconds(reply.time_micros()) - microseconds(reply.wall_micros());
  server.wall_offset_time = last_reply_time_ = now;
  server.proposed_lead.reset();  // The server may have been rolled back.
  if (reply.lead_micros() != 0) server.proposed_lead = microseconds(reply.lead_micros());
}

void TranslationTracker::add_relayed_reply(const ClockReply& reply) {
  if (reply.lease_micros() == 0) return;
  const Duration width = microseconds(reply.step_micros());
  min_relayed_width_ = std::min(width, min_relayed_width_.value_or(width));
  if (reply.lead_micros() != 0) {
    relayed_ = {microseconds(reply.wall_offset_micros()), microseconds(reply.lead_micros())};
  }
}

TimestampTranslation TranslationTracker::update_translation(bool has_direct_bounds) {
  if (has_direct_bounds || (!relayed_ && servers_.empty())) {
    relayed_.reset();
    translation_ = compute_medians();
  } else if (relayed_) {
    translation_ = *relayed_;
  }
  return translation_;
}

TimestampTranslation TranslationTracker::compute_medians() const {
  std::vector<Duration> wall_offsets;
  std::vector<Duration> leads;
  for (const auto& [server_id, server] : servers_) {
    // The cluster time may have jumped since an older reply.
    if (server.wall_offset && last_reply_time_ - server.wall_offset_time < kClockLease)
      wall_offsets.push_back(*server.wall_offset);
    if (server.proposed_lead) leads.push_back(*server.proposed_lead);
  }
  if (has_server_without_lead() && !leads.empty()) leads = {std::ranges::min(leads)};
  const Duration wall_offset = select_median(std::move(wall_offsets), 0ns);
  return {wall_offset - std::clamp(wall_offset, -kWallOffsetTolerance, kWallOffsetTolerance),
          select_median(std::move(leads), propose_lead())};
}

void TranslationTracker::complete_reply(ClockReply& reply) const {
  if (!reply.request().is_relayed()) return reply.set_lead_micros(propose_lead() / 1us);
  reply.set_lead_micros(translation_.lead / 1us);
  reply.set_wall_offset_micros(translation_.wall_offset / 1us);
}

bool TranslationTracker::has_server_without_lead() const {
  return std::ranges::any_of(servers_,
                             [](const auto& entry) { return entry.second.wall_offset && !entry.second.proposed_lead; });
}

Duration TranslationTracker::propose_lead() const {
  std::vector<Duration> round_trips;
  round_trips.reserve(servers_.size());
  for (const auto& [server_id, server] : servers_) round_trips.push_back(server.min_round_trip);
  std::ranges::sort(round_trips);
  Duration round_trip = round_trips.empty() ? min_relayed_width_.value_or(0ns) : round_trips.back();
  // An older release adds only half its round trip to a majority of the servers, and any further lead adds to δ.
  if (has_server_without_lead()) round_trip = round_trips[round_trips.size() / 2];
  if (round_trip <= kMaxLocalRoundTrip) return kMaxTimelyAge;
  return kMaxTimelyAge + (round_trip <= kMaxContinentalRoundTrip ? kLeadStep : 2 * kLeadStep);
}

}  // namespace tidemark::clock
