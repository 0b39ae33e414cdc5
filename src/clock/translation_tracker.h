#pragma once

#include <array>
#include <map>
#include <optional>

#include "clock/clock.pb.h"
#include "clock/version_clock.h"

namespace tidemark::clock {

// The constant between timestamps and versions.
struct TimestampTranslation {
  Duration wall_offset{};  // The cluster time minus the time servers' wall clock.
  // The **version lead** puts the version of a timely request above the upper bound at its arrival.
  Duration lead = kMaxTimelyAge;
};

// The servers' clocks differ by this much from each other and from their wall clocks. A smaller wall offset counts as
// zero, which is therefore its exact value in a synchronized cluster.
inline constexpr Duration kWallOffsetTolerance = kMaxSynchronizationError / 2;

// Measures the TimestampTranslation from the time servers' replies. Each value is a median over the servers' last
// replies, and contains no delay of this node's links, so all nodes get nearly the same one.
class TranslationTracker {
 public:
  void add_direct_reply(NodeId server_id, const ClockReply& reply, MonotonicTime now);
  void add_relayed_reply(const ClockReply& reply);
  void remove_server(NodeId server_id) { servers_.erase(server_id); }

  // Returns what nodes use until the cluster record has an epoch, as release 0.5 does. Unless a majority of the servers
  // has answered recently, the result is a relay's or the previous one.
  TimestampTranslation update_translation(bool has_direct_bounds);

  // Returns the wall offset that should follow `current`, which stays unless the time servers' answers contradict it.
  [[nodiscard]] Duration measure_wall_offset(Duration current) const;
  // The lower and the upper median, which differ for an even count of servers. Zero without a reply.
  [[nodiscard]] std::array<Duration, 2> measure_median_wall_offsets() const;

  // Adds this time server's proposal to `reply`, or the translation if the request is for relayed bounds.
  void complete_reply(ClockReply& reply) const;

 private:
  struct Server {
    Duration min_round_trip = Duration::max();  // Since this boot, so that slow links do not change the lead.
    std::optional<Duration> wall_offset;
    MonotonicTime wall_offset_time;
    std::optional<Duration> proposed_lead;
  };

  [[nodiscard]] std::vector<Duration> list_wall_offsets() const;
  // Of an even number of values, each median is the one between the middle two that is nearest to `preferred`.
  [[nodiscard]] TimestampTranslation compute_medians(const TimestampTranslation& preferred) const;
  [[nodiscard]] Duration propose_lead() const;

  std::map<NodeId, Server> servers_;
  MonotonicTime last_reply_time_;
  TimestampTranslation translation_;
  std::optional<TimestampTranslation> relayed_;  // Absent while this node polls the servers.
};

}  // namespace tidemark::clock
