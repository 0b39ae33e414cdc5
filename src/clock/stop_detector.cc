#include "clock/stop_detector.h"

#include <algorithm>

#include "clock/clock_samples.h"

namespace tidemark::clock {

StopDetector::Offset StopDetector::make_offset(const ClockReply& reply, MonotonicTime now) {
  const MonotonicTime sender_time{Duration(static_cast<int64_t>(reply.hardware_time()))};
  return {reply.boot_nonce(), get_origin_time(reply), now, sender_time - now, sender_time - get_origin_time(reply)};
}

ClockStops StopDetector::measure_stops(NodeId sender_id, const ClockReply& reply, MonotonicTime now) const {
  ClockStops stops;
  const auto recorded_offsets = offsets_.find(sender_id);
  if (recorded_offsets == offsets_.end()) return stops;
  const Offset current = make_offset(reply, now);
  for (const Offset& recorded : recorded_offsets->second) {
    if (recorded.boot_nonce != current.boot_nonce) continue;
    const Duration elapsed = now - std::min(recorded.origin_time, current.origin_time);
    const Duration max_drift = elapsed / (1'000'000 / kMaxRateErrorPpm);
    stops.own_stop = std::max(stops.own_stop, current.min_offset - recorded.max_offset - max_drift);
    stops.sender_stop = std::max(stops.sender_stop, recorded.min_offset - current.max_offset - max_drift);
  }
  return stops;
}

void StopDetector::record_reply(NodeId sender_id, const ClockReply& reply, MonotonicTime now) {
  if (reply.has_hardware_time()) offsets_[sender_id].push_back(make_offset(reply, now));
}

void StopDetector::remove_expired_replies(MonotonicTime now) {
  for (auto& [node_id, offsets] : offsets_) {
    while (!offsets.empty() && offsets.front().arrival_time + kClockLease < now) offsets.pop_front();
  }
  std::erase_if(offsets_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tidemark::clock
