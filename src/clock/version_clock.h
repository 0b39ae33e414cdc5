#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "base/scheduler.h"
#include "clock/late_version_recorder.h"
#include "clock/request_start.h"
#include "clock/sequence_lock.h"
#include "model/version.h"

namespace tidemark::clock {

// The most by which a time server's clock, slewing included, gains or loses against any node's hardware clock.
inline constexpr int64_t kMaxRateErrorPpm = 500;

// Reads CLOCK_MONOTONIC_RAW, which NTP daemons neither step nor slew.
MonotonicTime read_hardware_clock();

// Reads CLOCK_REALTIME.
ClockMicros read_wall_clock();

// Bounds on a clock: it read between `earliest` and `latest` at hardware time `anchor_time`. They widen at
// kMaxRateErrorPpm, and hold from `anchor_time` until `expiry_time`.
struct ClockBounds {
  MonotonicTime anchor_time;
  MonotonicTime expiry_time;
  ClockMicros earliest = 0;
  ClockMicros latest = 0;
  ClockMicros credit_micros =
      0;  // Every version that any node has acknowledged or returned is this far below `latest`.

  [[nodiscard]] ClockMicros get_earliest(MonotonicTime now) const;
  [[nodiscard]] ClockMicros get_latest(MonotonicTime now) const;
};

// A node's view of the cluster time, which is the median of the time servers' clocks; see docs/clock.md. A write's
// version is an upper bound on the cluster time at its start, and its acknowledgement waits until a lower bound has
// passed the version, so a write that starts later on any node gets a higher version (P6).
//
// One ClockSynchronizer publishes the bounds. All other methods are thread-safe and take no lock; each costs one
// reading of the hardware clock.
class VersionClock {
 public:
  explicit VersionClock(std::function<MonotonicTime()> read_hardware_time = read_hardware_clock)
      : read_hardware_time_(std::move(read_hardware_time)) {}

  // For closed timestamps, acknowledgements and TTL: a lower bound on the cluster time that never decreases, not even
  // across a restart. It keeps running when the bounds expire. Returns nullopt until the first synchronization, and
  // while the reading is past its limit, as just after a pause.
  [[nodiscard]] std::optional<ClockMicros> read_clock() const;

  // The current width of the bounds, or nullopt if there are none and no version can be assigned.
  [[nodiscard]] std::optional<Duration> get_uncertainty() const;

  [[nodiscard]] MonotonicTime get_hardware_time() const { return read_hardware_time_(); }

  // The last published bounds, which may have expired. All members are zero before the first synchronization.
  [[nodiscard]] ClockBounds get_bounds() const { return bounds_.load_value(); }

  // Leaves node_wall_time to the caller.
  [[nodiscard]] ClockReference read_reference() const;
  [[nodiscard]] Duration get_version_lead() const { return version_lead_.load(std::memory_order_relaxed); }

  // The hardware time since which there have been bounds without a gap.
  [[nodiscard]] MonotonicTime get_continuity_start() const { return continuity_start_.load(); }
  // Extends the upper bound from before that gap to the hardware time `time`. Returns nullopt if there was none.
  [[nodiscard]] std::optional<ClockMicros> extrapolate_across_gap(MonotonicTime time) const;

  // Reports that the bounds were contradicted. No version is assigned until the synchronizer has new samples.
  void report_contradiction() { is_contradicted_.store(true, std::memory_order_relaxed); }
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_.load(std::memory_order_relaxed); }

  // For the synchronizer only: the hardware clock has stopped for longer than the version lead. That contradicts the
  // bounds, and no version that was assigned until get_stop_report_time is acknowledged.
  void report_stop();
  [[nodiscard]] MonotonicTime get_stop_report_time() const { return stop_report_time_.load(); }

  // Reports that a version is needed, so that the synchronizer keeps the bounds tight.
  void report_use() {
    if (!is_used_.load(std::memory_order_relaxed)) is_used_.store(true, std::memory_order_relaxed);
  }
  // For the synchronizer only: whether report_use was called since the last call.
  bool take_use() { return is_used_.exchange(false, std::memory_order_relaxed); }

  // Reports a write whose replicas answered too late to confirm the upper bound at its assignment.
  void report_slow_write();
  // For the synchronizer only. Returns true once for each such report, within kMaxConfirmationCredit.
  bool take_confirmation_credit();

  // Reports a request whose timestamp had the age `age` at its arrival.
  void report_timestamp_age(Duration age);
  // For the synchronizer only: whether such an age was small since the last call, and the last one that was not.
  std::pair<bool, std::optional<Duration>> take_timestamp_ages();

  // For the synchronizer only. A schedule must precede the bounds whose replies carried it.
  void publish_schedule(const TimestampSchedule& schedule) { schedule_.store_value(schedule); }
  void publish_bounds(const ClockBounds& bounds);
  void publish_wall_offsets(const std::array<Duration, 2>& offsets) { measured_wall_offsets_.store_value(offsets); }
  // For the synchronizer only: another node's clock read `time_micros` after the hardware time `poll_time`.
  void record_poll(MonotonicTime poll_time, ClockMicros time_micros);
  // Whether a later poll shows that the cluster time was at most `max_micros` at the hardware time `time`.
  [[nodiscard]] bool is_upper_bound_confirmed(MonotonicTime time, ClockMicros max_micros) const;
  // For the synchronizer only: expires the bounds and clears the contradiction.
  void revoke_bounds();

  // For the synchronizer only. No reading exceeds the limit, which the bounds raise as far as they reach. The
  // synchronizer stores any higher limit first, and passes the stored one to the next boot's set_previous_limit.
  void set_previous_limit(ClockMicros limit) { previous_limit_ = limit; }
  void raise_limit(ClockMicros limit) { reading_limit_.store(std::max(limit, get_limit())); }
  [[nodiscard]] ClockMicros get_limit() const { return reading_limit_.load(std::memory_order_relaxed); }
  // The reading, even if read_clock withholds it. Zero until the first synchronization.
  [[nodiscard]] ClockMicros get_raw_reading() const;

  LateVersionRecorder& get_late_version_recorder() { return late_version_recorder_; }

 private:
  void advance_reading(const ClockBounds& bounds, bool has_run_unbounded);

  const std::function<MonotonicTime()> read_hardware_time_;
  SequenceLocked<ClockBounds> bounds_;
  SequenceLocked<TimestampSchedule> schedule_;
  SequenceLocked<std::array<Duration, 2>> measured_wall_offsets_;
  // read_clock adds the offset to the slowed hardware clock, and returns nullopt below the floor.
  std::atomic<int64_t> reading_offset_ = 0;
  std::atomic<ClockMicros> reading_floor_ = UINT64_MAX;
  std::atomic<ClockMicros> reading_limit_ = 0;
  // Used by the synchronizer's thread only.
  bool has_started_reading_ = false;
  ClockMicros previous_limit_ = 0;
  std::atomic<MonotonicTime> continuity_start_;
  std::atomic<MonotonicTime> stop_report_time_ = MonotonicTime::min();
  std::atomic<MonotonicTime> last_poll_time_;
  std::atomic<int64_t> last_poll_offset_micros_ = 0;  // Its lowest answer minus last_poll_time_.
  std::atomic<int64_t> offset_before_gap_micros_ = 0;
  std::atomic<Duration> version_lead_ = kMaxTimelyAge;  // Of the current epoch.
  std::atomic<bool> is_contradicted_ = false;
  std::atomic<bool> is_used_ = false;
  std::atomic<int> confirmation_credit_ = 0;
  std::atomic<bool> has_small_age_ = false;
  std::atomic<Duration> large_age_;  // Zero if there is none.
  LateVersionRecorder late_version_recorder_;
};

struct AssignedVersion {
  Version version;
  RequestStart start;
  ClockMicros arrival_micros = 0;  // An upper bound on the cluster time at assignment_time, and thus at the arrival.
  // No write with a higher version was acknowledged or returned when the request arrived. Zero for the node's own.
  ClockMicros max_visible_micros = 0;
  MonotonicTime assignment_time;
  MonotonicTime release_time;  // Until then the request is held, because its timestamp is ahead.
  bool is_ranked = false;      // Ranks order it among the versions of the same timestamp.
  // The hardware clock may have stopped before the assignment. Set by get_acknowledgement_delay.
  bool is_suspect = false;
  bool awaits_new_samples = false;  // It stays suspect until all samples of the bounds follow its start.
  // False if the request started before the first synchronization. The cluster time may have jumped since, so the
  // request has no version, and the other members are empty.
  bool is_dated = true;
  // Nonzero if the request has no timestamp and its arrival is an interval, from start.time to start.arrival_time. The
  // version is that of the upper bound, and this is the clock reading of the lower one.
  ClockMicros min_version_micros = 0;

  [[nodiscard]] Version get_min_version() const {
    return min_version_micros == 0 ? version : Version{min_version_micros, version.logical_counter, version.writer_id};
  }
  // Whether a write may have started and been acknowledged within that interval.
  [[nodiscard]] bool has_uncertain_arrival() const {
    return min_version_micros != 0 && min_version_micros < max_visible_micros;
  }
  // By then, the timely writes with lower versions have replicated, unless a fault delays them.
  [[nodiscard]] MonotonicTime get_replication_time() const {
    return (min_version_micros == 0 ? start.time : start.arrival_time) +
           std::chrono::microseconds(version.clock_micros - start.micros);
  }

  // Whether the version beats every write that was visible at the arrival, whatever the client's clock says (P6).
  // Otherwise the request is **late**.
  [[nodiscard]] bool is_certain() const { return version.clock_micros >= max_visible_micros; }

  // Lets the version beat those of other statements with the same timestamp, if it is ranked.
  void rank_as_delete();

  // Changes to the next unique version with the same clock reading, for a write that a fence makes the coordinator
  // repeat. Returns false if there is none.
  bool prepare_repetition();
};

// Assigns the versions of one event loop's writes. Not thread-safe.
class VersionAssigner {
 public:
  // `boot_id` is Log::get_boot_id(), and `loop_index` is below 1024. `clock` must outlive the assigner.
  VersionAssigner(VersionClock& clock, NodeId node_id, uint32_t boot_id, size_t loop_index);

  // Returns a unique version of at least `min_micros`: start.micros plus the version lead. If start.micros is zero, it
  // is an upper bound on the present cluster time instead; those versions increase strictly. Returns nullopt while no
  // majority of the time servers has answered recently and promptly: try again shortly, then answer Unavailable.
  // With `ranks_ties`, a timestamp alone determines the clock reading, whatever `min_micros` is.
  std::optional<AssignedVersion> assign_version(RequestStart start, ClockMicros min_micros, bool ranks_ties = false);
  // For a write that starts now. Also calls VersionClock::report_use.
  std::optional<AssignedVersion> assign_version();

  // Call when the write has succeeded, with WriteResult::replica_clock_micros. Returns how long the acknowledgement
  // must still wait, which is normally zero. Returns nullopt if the write's order cannot be guaranteed, because this
  // node's hardware clock had stopped or the bounds have expired: answer WriteTimeout.
  // If `assigned.is_suspect` is set on return, call again after the delay instead of acknowledging.
  std::optional<Duration> get_acknowledgement_delay(AssignedVersion& assigned, ClockMicros replica_clock_micros);

 private:
  AssignedVersion assign_client_version(RequestStart start, ClockMicros min_micros, bool ranks_ties,
                                        const ClockBounds& bounds, MonotonicTime now);
  // Returns the usual width of the bounds: their minimum, which then rises slowly.
  int64_t update_usual_width_micros(const ClockBounds& bounds, MonotonicTime now);
  // Whether a request of this `age` should wait for better samples, because the upper bound is too far ahead.
  bool should_await_samples(const ClockBounds& bounds, MonotonicTime now, Duration age);

  VersionClock& clock_;
  Version last_version_;
  uint32_t backdated_count_ = 0;
  int64_t min_width_micros_ = INT32_MAX;
  MonotonicTime min_width_time_;
  MonotonicTime first_wide_time_;  // These two delimit the latest period of unusually wide bounds.
  MonotonicTime last_wide_time_;
};

}  // namespace tidemark::clock
