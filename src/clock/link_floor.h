// The **link floor** is a time below which no message between two regions arrives. It lets a node tell that a write is
// timely although its version is below the clock's upper bound, so the version lead fits into the round trip that the
// write needs anyway. A wrong floor only skips a conflict search. See journal/timely-credit.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "clock/clock.pb.h"
#include "clock/version_clock.h"

namespace tidemark::clock {

inline constexpr Duration kMaxLinkFloor = std::chrono::milliseconds(20);
inline constexpr Duration kMaxVersionLead = std::chrono::milliseconds(250);

// What the operator has configured on one node.
struct LinkSettings {
  Duration timely_age = kDefaultTimelyAge;
  std::optional<Duration> link_floor;
};

struct ServerBounds {
  ClockBounds bounds;
  bool is_remote = false;  // The server is in another region.
};

// As combine_bounds for a majority of `server_count`, with a lower bound that trails the cluster time by at least
// `link_floor`, and with the credit that follows if all nodes' lower bounds do.
ClockBounds combine_floored_bounds(const std::vector<ServerBounds>& servers, size_t server_count, Duration link_floor);

struct LinkPlan {
  Duration link_floor{};
  Duration lead{};
};

// Derives the link floor and the version lead from the time servers' shortest round trips.
class LinkTracker {
 public:
  explicit LinkTracker(LinkSettings settings) : settings_(settings) {}

  void add_reply(NodeId server_id, RegionIndex region, const ClockReply& reply, MonotonicTime now);
  void remove_server(NodeId server_id) { servers_.erase(server_id); }

  // What a time server in `region` adds to its replies.
  [[nodiscard]] LinkReport make_report(RegionIndex region) const;

  // Returns what should follow the agreed values, or nullopt until all `server_count` time servers have reported.
  [[nodiscard]] std::optional<LinkPlan> plan_links(std::optional<Duration> link_floor, Duration lead,
                                                   size_t server_count) const;

 private:
  struct Server {
    RegionIndex region = 0;
    Duration min_round_trip = Duration::max();  // Since this boot, so that slow links change nothing.
    Duration last_round_trip = Duration::max();
    MonotonicTime last_reply_time;
    LinkReport report;
  };

  LinkSettings settings_;
  std::map<NodeId, Server> servers_;
};

}  // namespace tidemark::clock
