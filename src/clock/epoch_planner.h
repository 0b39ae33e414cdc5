#pragma once

#include <optional>

#include "clock/translation_tracker.h"
#include "cluster/cluster_record.h"

// The changes of cluster::TimestampSchedule. journal/uncalibrated-timestamps.md has the argument for each rule.
namespace tidemark::clock {

// Requires an epoch.
TimestampSchedule convert_schedule(const cluster::TimestampSchedule& schedule);

// A lower bound on the version of the timestamp that lies `delay` after the one with the version `version_micros`.
// During a ramp, versions advance at half the rate of timestamps.
ClockMicros advance_version(const TimestampSchedule& schedule, ClockMicros version_micros, Duration delay);

// What a node uses until the cluster record has an epoch. Like release 0.5, it accepts the clients that follow the
// cluster time if the wall clocks are far from that.
TimestampSchedule make_measured_schedule(const TimestampTranslation& translation);

// What a time server with current bounds knows.
struct EpochEvidence {
  ClockMicros latest_micros = 0;  // The upper bound on the cluster time.
  cluster::TimestampSchedule schedule;
  TimestampTranslation measured;
  ClientEvidence clients;
  // A majority of the time servers stored the proposal in `schedule` before its deadline.
  bool is_proposal_stored = false;
  std::optional<Duration> link_floor;  // The one that the schedule should have, which measured.lead presumes.
};

// Decides when the schedule changes. An epoch is first proposed. It is agreed if every node with a clock must have
// learned of it before accepting any timestamp that it concerns, and cancelled otherwise.
class EpochPlanner {
 public:
  // Returns the schedule that should replace evidence.schedule by compare-and-set, once that has been due for `delay`.
  // Call several times per second.
  std::optional<cluster::TimestampSchedule> plan_schedule(const EpochEvidence& evidence, MonotonicTime now,
                                                          Duration delay);

 private:
  struct DueChange {
    uint64_t revision = 0;
    Duration wall_offset{};
    MonotonicTime start_time;
    ClockMicros start_micros = 0;
  };

  // Returns the wall offset that the clients need: that of the time servers, unless their timestamps contradict it.
  Duration select_wall_offset(const EpochEvidence& evidence);
  // `schedule` is evidence.schedule with its next revision, and has no proposal.
  std::optional<cluster::TimestampSchedule> plan_next_epoch(const EpochEvidence& evidence,
                                                            cluster::TimestampSchedule schedule, MonotonicTime now,
                                                            Duration delay);
  // Returns whether `wall_offset` has been due for `period`.
  bool track_change(const EpochEvidence& evidence, Duration wall_offset, MonotonicTime now, Duration period);

  std::optional<DueChange> due_change_;
  Duration requested_offset_{};  // The latest possible wall offset that a timestamp has matched, and when.
  ClockMicros request_micros_ = 0;
  int cancellation_count_ = 0;  // Since the last agreement.
};

}  // namespace tidemark::clock
