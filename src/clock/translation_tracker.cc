#include "clock/translation_tracker.h"

#include <algorithm>
#include <vector>

#include "clock/timeouts.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// Before the first epoch, the lead has few values, so that the servers' proposals are equal and constant. Each covers
// kMaxTimelyAge and the distance of the upper bound from the cluster time, which is half the round trip to the nearest
// other region.
constexpr Duration kMaxLocalRoundTrip = 10ms;
constexpr Duration kMaxContinentalRoundTrip = 200ms;
constexpr Duration kLeadStep = 50ms;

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
  if (reply.lead_micros() != 0) server.proposed_lead = microseconds(reply.lead_micros());
}

void TranslationTracker::add_relayed_reply(const ClockReply& reply) {
  if (reply.lease_micros() != 0 && reply.lead_micros() != 0) {
    relayed_ = {microseconds(reply.wall_offset_micros()), microseconds(reply.lead_micros())};
  }
}

TimestampTranslation TranslationTracker::update_translation(bool has_direct_bounds) {
  if (has_direct_bounds || (!relayed_ && servers_.empty())) {
    relayed_.reset();
    translation_ = compute_medians({0ns, propose_lead()});
    translation_.wall_offset -= std::clamp(translation_.wall_offset, -kWallOffsetTolerance, kWallOffsetTolerance);
  } else if (relayed_) {
    translation_ = *relayed_;
  }
  return translation_;
}

Duration TranslationTracker::measure_wall_offset(Duration current) const {
  const Duration wall_offset = compute_medians({current}).wall_offset;
  return std::chrono::abs(wall_offset) <= kWallOffsetTolerance ? 0ns : wall_offset;
}

std::array<Duration, 2> TranslationTracker::measure_median_wall_offsets() const {
  const std::vector<Duration> wall_offsets = list_wall_offsets();
  if (wall_offsets.empty()) return {};
  return {select_median(wall_offsets, Duration::min()), select_median(wall_offsets, Duration::max())};
}

std::vector<Duration> TranslationTracker::list_wall_offsets() const {
  std::vector<Duration> wall_offsets;
  for (const auto& [server_id, server] : servers_) {
    // The cluster time may have jumped since an older reply.
    if (server.wall_offset && last_reply_time_ - server.wall_offset_time < kClockLease)
      wall_offsets.push_back(*server.wall_offset);
  }
  return wall_offsets;
}

TimestampTranslation TranslationTracker::compute_medians(const TimestampTranslation& preferred) const {
  std::vector<Duration> leads;
  for (const auto& [server_id, server] : servers_) {
    if (server.proposed_lead) leads.push_back(*server.proposed_lead);
  }
  return {select_median(list_wall_offsets(), preferred.wall_offset), select_median(std::move(leads), preferred.lead)};
}

void TranslationTracker::complete_reply(ClockReply& reply) const {
  if (!reply.request().is_relayed()) return reply.set_lead_micros(propose_lead() / 1us);
  reply.set_lead_micros(translation_.lead / 1us);
  reply.set_wall_offset_micros(translation_.wall_offset / 1us);
}

Duration TranslationTracker::propose_lead() const {
  Duration round_trip{};
  for (const auto& [server_id, server] : servers_) round_trip = std::max(round_trip, server.min_round_trip);
  if (round_trip <= kMaxLocalRoundTrip) return kMaxTimelyAge;
  return kMaxTimelyAge + (round_trip <= kMaxContinentalRoundTrip ? kLeadStep : 2 * kLeadStep);
}

}  // namespace tidemark::clock
