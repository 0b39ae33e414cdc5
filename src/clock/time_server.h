#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "clock/clock_file.h"
#include "clock/clock_samples.h"
#include "clock/clock_synchronizer.h"

namespace tidemark::clock {

// One of the clocks whose median is the cluster time. Not thread-safe.
//
// Invariants, on which P6 rests. Agreement between the servers is not among them; it only keeps the waits short.
// - During the lease of a reply, the clock advances at the hardware rate within kMaxRateErrorPpm, plus at most the step
//   that the reply announced, and stays below the durable ceiling.
// - A boot grants its first lease after those of the previous boot have expired, and above the previous ceiling.
class TimeServer {
 public:
  // The references must outlive the server.
  TimeServer(ClockEnvironment& environment, ClockFile& file);

  ClockReply answer_request(const ClockRequest& request, MonotonicTime now);

  // Starts or steers the clock, and renews the ceiling. `peers` are the others of `servers` that answered recently.
  void update_clock(const cluster::TimeServerSet& servers, const ServerObservations& peers, MonotonicTime now);

  void update_regions(const cluster::ClusterRecord& record);

  // See ClockSynchronizer::confirm_time.
  void confirm_time(ClockMicros time_micros) { confirmed_micros_ = time_micros; }

  // See ClockSynchronizer::accept_lost_ceilings.
  void accept_lost_ceilings() { are_lost_ceilings_accepted_ = true; }
  [[nodiscard]] bool has_ceiling() const { return ceiling_ != 0; }

  // Set while only the wall clocks keep the clock from starting.
  [[nodiscard]] const std::optional<TimeJump>& get_time_jump() const { return time_jump_; }

  // Ends the service. A later update_clock starts the clock as after a restart.
  void stop_clock(MonotonicTime now);

  [[nodiscard]] bool is_serving(MonotonicTime now) const { return get_lease_micros(now) > 0; }

 private:
  [[nodiscard]] ClockMicros get_time(MonotonicTime now) const;
  [[nodiscard]] int64_t get_nanos(MonotonicTime now) const;
  [[nodiscard]] uint64_t get_lease_micros(MonotonicTime now) const;
  [[nodiscard]] bool can_start(const cluster::TimeServerSet& servers, const ServerObservations& peers,
                               MonotonicTime now) const;
  [[nodiscard]] bool has_start_quorum(const std::vector<NodeId>& group, const ServerObservations& peers) const;
  [[nodiscard]] bool is_new_cluster(const cluster::TimeServerSet& servers, const ServerObservations& peers) const;
  void start_clock(const cluster::TimeServerSet& servers, const ServerObservations& peers, MonotonicTime now);
  void steer_clock(const ServerObservations& peers, MonotonicTime now);
  void renew_ceiling(MonotonicTime now);

  ClockEnvironment& environment_;
  ClockFile& file_;
  MonotonicTime stop_time_;  // No lease has been granted between this time and the start of the clock.
  ClockMicros ceiling_ = 0;  // Durable. Zero if this disk has never served time.
  bool is_persisting_ = false;
  ClockMicros max_peer_ceiling_ = 0;  // And when it was first reported.
  MonotonicTime peer_ceiling_time_;
  ClockMicros floor_ = 0;  // No lease is granted below it.
  std::set<uint64_t> founder_nonces_;
  std::map<NodeId, RegionIndex> regions_;  // Of all members.
  ClockMicros confirmed_micros_ = 0;
  bool are_lost_ceilings_accepted_ = false;
  std::optional<TimeJump> time_jump_;

  // The clock read anchor_nanos_ at anchor_time_. Zero until it has started.
  int64_t anchor_nanos_ = 0;
  MonotonicTime anchor_time_;
  int64_t slew_ppm_ = 0;
  uint64_t step_micros_ = 0;  // Announced, and applied at step_time_.
  MonotonicTime step_time_;
};

}  // namespace tidemark::clock
