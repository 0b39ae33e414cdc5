#pragma once

#include <deque>
#include <map>

#include "clock/clock.pb.h"
#include "clock/version_clock.h"

namespace tidemark::clock {

// For at least how long each of two hardware clocks has stopped within the last kClockLease.
struct ClockStops {
  Duration own_stop{};
  Duration sender_stop{};
};

// Compares this node's hardware clock with those of the nodes that it polls. Bounds on the cluster time are a WAN round
// trip wide and hide a stop of that length; this comparison is as precise as the round trip to the polled node.
class StopDetector {
 public:
  // Compares `reply`, which arrived at `now`, with the recorded replies of the same boot of `sender_id`.
  [[nodiscard]] ClockStops measure_stops(NodeId sender_id, const ClockReply& reply, MonotonicTime now) const;

  void record_reply(NodeId sender_id, const ClockReply& reply, MonotonicTime now);
  void remove_expired_replies(MonotonicTime now);
  void clear_replies() { offsets_.clear(); }

 private:
  // Bounds on the sender's hardware time minus this node's.
  struct Offset {
    uint64_t boot_nonce = 0;
    MonotonicTime origin_time;
    MonotonicTime arrival_time;
    Duration min_offset{};
    Duration max_offset{};
  };

  static Offset make_offset(const ClockReply& reply, MonotonicTime now);

  std::map<NodeId, std::deque<Offset>> offsets_;  // In the order of their arrivals.
};

}  // namespace tidemark::clock
