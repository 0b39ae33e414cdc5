#include "clock/version_clock.h"

#include <algorithm>
#include <ctime>

#include "base/check.h"
#include "clock/clock_samples.h"
#include "cluster/cluster_record.h"
#include "model/logical_counter.h"

namespace tidemark::clock {
namespace {

constexpr int64_t kRateErrorDivisor = 1'000'000 / kMaxRateErrorPpm;
constexpr size_t kLoopIndexBits = 10;

// Just after a pause or a partition, the only samples may be delayed ones. Requests then wait for the next polls,
// rather than conflict with the writes of the following second. The loss of a region widens the bounds by less.
constexpr Duration kMaxExcessWidth = std::chrono::milliseconds(100);
// Below kMaxExcessWidth, an old request waits if the excess is above this plus a multiple of the usual width. Its wait
// blocks the later requests of its connection, so the loss of a region's time servers must not cause it (K1490).
constexpr Duration kMaxLateExcessWidth = std::chrono::milliseconds(25);
constexpr int kMaxLateExcessFactor = 2;
constexpr Duration kMaxSampleWait = std::chrono::milliseconds(700);

// Narrower bounds consist of scheduling delays, which vary too much to reveal a stopped clock.
constexpr int64_t kMinSuspicionWidthMicros = 5000;
constexpr Duration kTimePerWidthMicrosecond = std::chrono::milliseconds(1);
constexpr Duration kSuspectRecheckInterval = std::chrono::milliseconds(50);
// How long a committed write waits after the bounds have expired. A node whose relays have all failed first has to
// connect to the time servers of other regions.
constexpr Duration kNewBoundsTimeout = std::chrono::seconds(1);

// The least by which a time server's clock advances during `elapsed` of hardware time.
int64_t get_min_advance_micros(Duration elapsed) {
  return (elapsed.count() - elapsed.count() / kRateErrorDivisor) / 1000;
}

// The most by which it advances.
int64_t get_max_advance_micros(Duration elapsed) {
  return (elapsed.count() + elapsed.count() / kRateErrorDivisor + 999) / 1000;
}

// The version lead and the version of a request without a timestamp. A lower lead takes effect at half the rate of
// time, as it does for timestamps, so that versions keep increasing.
std::pair<ClockMicros, ClockMicros> date_cluster_time(const TimestampSchedule& schedule, ClockMicros start_micros) {
  const TimestampEpoch& epoch = schedule.find_current_epoch(start_micros);
  int64_t lead_micros = epoch.lead_micros;
  if (&epoch != schedule.epochs.data()) {
    const TimestampEpoch& previous = *std::prev(&epoch);
    const int64_t elapsed_micros =
        static_cast<int64_t>(start_micros) - epoch.previous_end_micros - previous.wall_offset_micros;
    lead_micros = std::max(lead_micros, previous.lead_micros - elapsed_micros / 2);
  }
  return {epoch.lead_micros, start_micros + lead_micros};
}

// The hardware time by which the clock that stamped the request has passed its version, whatever that clock's error,
// and even if it is read in whole milliseconds. An explicit timestamp from that clock then beats the write.
MonotonicTime get_client_passing_time(const AssignedVersion& assigned) {
  constexpr ClockMicros kClientResolutionMicros = 1000;
  if (assigned.start.version_half_micros == 0) return {};
  const ClockMicros passed_micros =
      (assigned.version.clock_micros / kClientResolutionMicros + 1) * kClientResolutionMicros;
  const Duration lead = std::chrono::microseconds(passed_micros - assigned.start.micros);
  return assigned.start.arrival_time + lead + lead / kRateErrorDivisor;
}

Duration read_system_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

MonotonicTime read_hardware_clock() { return MonotonicTime(read_system_clock(CLOCK_MONOTONIC_RAW)); }

ClockMicros read_wall_clock() { return read_system_clock(CLOCK_REALTIME).count() / 1000; }

ClockMicros ClockBounds::get_earliest(MonotonicTime now) const {
  return earliest + get_min_advance_micros(now - anchor_time);
}

ClockMicros ClockBounds::get_latest(MonotonicTime now) const {
  return latest + get_max_advance_micros(now - anchor_time);
}

ClockMicros VersionClock::get_raw_reading() const {
  const int64_t offset = reading_offset_.load(std::memory_order_acquire);
  return offset == 0 ? 0 : offset + get_min_advance_micros(get_hardware_time().time_since_epoch());
}

std::optional<ClockMicros> VersionClock::read_clock() const {
  const ClockMicros reading = get_raw_reading();
  if (reading < reading_floor_.load(std::memory_order_relaxed) || reading > get_limit()) return std::nullopt;
  return reading;
}

std::optional<Duration> VersionClock::get_uncertainty() const {
  const ClockBounds bounds = get_bounds();
  const MonotonicTime now = get_hardware_time();
  if (now >= bounds.expiry_time || is_contradicted()) return std::nullopt;
  return std::chrono::microseconds(bounds.get_latest(now) - bounds.get_earliest(now));
}

ClockReference VersionClock::read_reference() const {
  const ClockBounds bounds = get_bounds();
  const MonotonicTime now = get_hardware_time();
  ClockReference reference{.time = now, .schedule = schedule_.load_value()};
  if (bounds.latest == 0) return reference;
  reference.measured_wall_offsets = measured_wall_offsets_.load_value();
  reference.earliest = std::chrono::microseconds(bounds.get_earliest(now));
  reference.latest = std::chrono::microseconds(bounds.get_latest(now));
  reference.are_bounds_current = now < bounds.expiry_time && !is_contradicted();
  if (now < bounds.expiry_time) return reference;
  const ClockMicros limit = get_limit();
  if (const ClockMicros reading = get_raw_reading(); reading > limit && limit >= reading_floor_.load()) {
    reference.withheld_reading_micros = reading;
    reference.reading_limit_micros = limit;
  }
  return reference;
}

void VersionClock::report_stop() {
  report_contradiction();
  stop_report_time_.store(get_hardware_time());
}

void VersionClock::report_slow_write() {
  if (confirmation_credit_.load(std::memory_order_relaxed) < kMaxConfirmationCredit) ++confirmation_credit_;
}

bool VersionClock::take_confirmation_credit() {
  if (confirmation_credit_.load(std::memory_order_relaxed) == 0) return false;
  --confirmation_credit_;
  return true;
}

void VersionClock::report_timestamp_age(Duration age) {
  if (std::chrono::abs(age) > kMaxTimelyAge) {
    large_age_.store(age, std::memory_order_relaxed);
  } else if (!has_small_age_.load(std::memory_order_relaxed)) {
    has_small_age_.store(true, std::memory_order_relaxed);
  }
}

std::pair<bool, std::optional<Duration>> VersionClock::take_timestamp_ages() {
  const Duration age = large_age_.exchange({}, std::memory_order_relaxed);
  return {has_small_age_.exchange(false, std::memory_order_relaxed),
          age != Duration::zero() ? std::optional(age) : std::nullopt};
}

std::optional<ClockMicros> VersionClock::extrapolate_across_gap(MonotonicTime time) const {
  const int64_t offset_micros = offset_before_gap_micros_.load();
  if (offset_micros == 0) return std::nullopt;
  return offset_micros + get_max_advance_micros(time.time_since_epoch());
}

void VersionClock::publish_bounds(const ClockBounds& bounds) {
  const ClockBounds previous = get_bounds();
  const bool has_run_unbounded = previous.expiry_time < bounds.anchor_time;
  // A request may have waited through several gaps, and then needs the bounds from before the first.
  const bool was_brief =
      offset_before_gap_micros_.load() != 0 && previous.anchor_time - continuity_start_.load() < kClockLease;
  if (has_run_unbounded && previous.latest != 0 && !was_brief) {
    offset_before_gap_micros_.store(static_cast<int64_t>(previous.latest) -
                                    get_max_advance_micros(previous.anchor_time.time_since_epoch()));
  }
  if (has_run_unbounded) continuity_start_.store(bounds.anchor_time);
  const int64_t lead_micros = schedule_.load_value().find_current_epoch(bounds.latest).lead_micros;
  version_lead_.store(std::chrono::microseconds(lead_micros), std::memory_order_relaxed);
  bounds_.store_value(bounds);
  advance_reading(bounds, has_run_unbounded);
  raise_limit(bounds.get_earliest(bounds.expiry_time));
}

void VersionClock::advance_reading(const ClockBounds& bounds, bool has_run_unbounded) {
  const int64_t slowed_micros = get_min_advance_micros(bounds.anchor_time.time_since_epoch());
  // One microsecond covers the rounding of the slowed clock.
  const int64_t offset = static_cast<int64_t>(bounds.earliest) - slowed_micros - 1;
  const int64_t previous_offset = reading_offset_.load(std::memory_order_relaxed);
  if (!has_started_reading_) {
    // Any upper bound of this boot exceeds every reading of the previous boot that a lease covered.
    reading_floor_.store(
        std::min(reading_floor_.load(std::memory_order_relaxed), std::max(bounds.latest, previous_limit_)));
    reading_offset_.store(previous_offset == 0 ? offset : std::max(offset, previous_offset));
    has_started_reading_ = bounds.earliest > reading_floor_.load(std::memory_order_relaxed);
  } else if (const ClockMicros reading = previous_offset + slowed_micros;
             reading > (has_run_unbounded ? bounds.earliest : bounds.latest)) {
    // The reading may have run ahead while the cluster time stood still. Withhold it until that has caught up.
    constexpr ClockMicros kConcurrentReaderMarginMicros = 1000;
    reading_floor_.store(std::max(reading + kConcurrentReaderMarginMicros, reading_floor_.load()));
    reading_offset_.store(offset);
  } else {
    reading_offset_.store(std::max(offset, previous_offset));
  }
}

void VersionClock::record_poll(MonotonicTime poll_time, ClockMicros time_micros) {
  const int64_t offset_micros =
      static_cast<int64_t>(time_micros) - poll_time.time_since_epoch() / std::chrono::microseconds(1);
  const MonotonicTime last_poll_time = last_poll_time_;
  if (poll_time < last_poll_time || (poll_time == last_poll_time && offset_micros > last_poll_offset_micros_)) return;
  last_poll_offset_micros_ = offset_micros;
  last_poll_time_ = poll_time;
}

bool VersionClock::is_upper_bound_confirmed(MonotonicTime time, ClockMicros max_micros) const {
  if (last_poll_time_.load() < time) return false;
  return last_poll_offset_micros_ + time.time_since_epoch() / std::chrono::microseconds(1) <=
         static_cast<int64_t>(max_micros);
}

void VersionClock::revoke_bounds() {
  ClockBounds bounds = get_bounds();
  bounds.expiry_time = bounds.anchor_time;
  bounds_.store_value(bounds);
  is_contradicted_.store(false);
}

VersionAssigner::VersionAssigner(VersionClock& clock, NodeId node_id, uint32_t boot_id, size_t loop_index)
    : clock_(clock) {
  TIDEMARK_CHECK(to_underlying(node_id) <= cluster::kMaxNodeId && loop_index < (size_t{1} << kLoopIndexBits),
                 "node_id={} loop_index={}", to_underlying(node_id), loop_index);
  last_version_.writer_id = (uint64_t{to_underlying(node_id)} << kLoopIndexBits | loop_index) << 32 | boot_id;
}

void AssignedVersion::rank_as_delete() {
  if (is_ranked) version.logical_counter |= kDeleteRank;
}

bool AssignedVersion::prepare_repetition() {
  if (version.logical_counter % kDeleteRank / kRepetitionCounterStep == kMaxRepetitionCount) return false;
  version.logical_counter += kRepetitionCounterStep;
  return true;
}

std::optional<AssignedVersion> VersionAssigner::assign_version() {
  clock_.report_use();
  return assign_version({MonotonicTime::max()}, 0);
}

std::optional<AssignedVersion> VersionAssigner::assign_version(RequestStart start, ClockMicros min_micros,
                                                               bool ranks_ties) {
  const bool is_contradicted = clock_.is_contradicted();
  const ClockBounds bounds = clock_.get_bounds();
  const MonotonicTime now = clock_.get_hardware_time();
  if (start.micros == 0) start = {now};
  if (is_contradicted || now >= bounds.expiry_time || should_await_samples(bounds, now, now - start.time)) {
    clock_.report_use();
    return std::nullopt;
  }
  if (start.micros != 0) return assign_client_version(start, min_micros, ranks_ties, bounds, now);
  const ClockMicros latest = bounds.get_latest(now);
  const ClockMicros version_micros = std::max(latest, min_micros);
  // The upper bound decreases when a better sample arrives.
  last_version_.logical_counter = version_micros > last_version_.clock_micros ? 0 : last_version_.logical_counter + 1;
  last_version_.clock_micros = std::max(version_micros, last_version_.clock_micros);
  return AssignedVersion{last_version_, start, latest, /*max_visible_micros=*/0, now};
}

AssignedVersion VersionAssigner::assign_client_version(RequestStart start, ClockMicros min_micros, bool ranks_ties,
                                                       const ClockBounds& bounds, MonotonicTime now) {
  constexpr std::chrono::microseconds kMicrosecond(1);
  constexpr ClockMicros kToleranceMicros = kMaxSynchronizationError / kMicrosecond;
  const MonotonicTime continuity_start = clock_.get_continuity_start();
  // During a gap in the bounds, the cluster time may have stood still.
  const MonotonicTime arrival_time = std::min(std::max(start.arrival_time, continuity_start), now);
  const ClockMicros latest = bounds.get_latest(now);
  const ClockMicros max_arrival_micros = latest - get_min_advance_micros(now - arrival_time);
  const ClockMicros max_visible_micros = max_arrival_micros - bounds.credit_micros;
  // The version of an older request is never written.
  if (start.time < continuity_start && now - start.time <= kMaxWriteAge) [[unlikely]] {
    // If the cluster time has jumped, other nodes may have dated later requests by the time before the jump, and
    // earlier ones by the time after it.
    const std::optional<ClockMicros> extrapolated_micros = clock_.extrapolate_across_gap(now);
    if (!extrapolated_micros || clock_.get_bounds().get_earliest(now) > *extrapolated_micros + kToleranceMicros) {
      return AssignedVersion{.is_dated = false};
    }
  }
  const bool has_timestamp = start.version_half_micros != 0;
  if (!has_timestamp) start.micros = std::min(start.micros, max_arrival_micros + kToleranceMicros);
  const auto [lead_micros, dated_micros] =
      has_timestamp ? std::pair(start.version_half_micros / 2 - start.micros, start.version_half_micros / 2)
                    : date_cluster_time(clock_.read_reference().schedule, start.micros);
  const bool is_ranked = ranks_ties && has_timestamp;
  const ClockMicros version_micros = std::max(dated_micros, is_ranked ? 0 : min_micros);
  const uint32_t counter = kFirstBackdatedCounter + backdated_count_;
  backdated_count_ = (backdated_count_ + 1) % (kFollowerRank - kFirstBackdatedCounter);
  const auto hold_micros = static_cast<int64_t>(version_micros - lead_micros - kToleranceMicros - latest);
  AssignedVersion assigned{.version = {version_micros, counter, last_version_.writer_id},
                           .start = start,
                           .arrival_micros = latest,
                           .max_visible_micros = max_visible_micros,
                           .assignment_time = now,
                           .release_time = now + hold_micros * kMicrosecond,
                           .is_ranked = is_ranked};
  if (is_ranked && (assigned.is_certain() || start.follows_timely_tie)) assigned.version.logical_counter |= kTimelyRank;
  if (!assigned.is_certain()) [[unlikely]] {
    clock_.get_late_version_recorder().record_version(assigned.version, max_visible_micros);
  }
  if (start.version_half_micros % 2 != 0) assigned.version.logical_counter |= kHalfMicrosecond;
  return assigned;
}

bool VersionAssigner::should_await_samples(const ClockBounds& bounds, MonotonicTime now, Duration age) {
  const std::chrono::microseconds usual_width(update_usual_width_micros(bounds, now));
  const Duration excess_width = std::chrono::microseconds(bounds.latest - bounds.earliest) - usual_width;
  if (excess_width <= std::min(kMaxLateExcessWidth + kMaxLateExcessFactor * usual_width, kMaxExcessWidth)) {
    last_wide_time_ = {};
    return false;
  }
  if (now - std::exchange(last_wide_time_, now) > kClockLease) first_wide_time_ = now;
  return (age > kMaxTimelyAge || excess_width > kMaxExcessWidth) && now - first_wide_time_ < kMaxSampleWait;
}

int64_t VersionAssigner::update_usual_width_micros(const ClockBounds& bounds, MonotonicTime now) {
  const auto width_micros = static_cast<int64_t>(bounds.latest - bounds.earliest);
  const int64_t usual_micros = min_width_micros_ + (now - min_width_time_) / kTimePerWidthMicrosecond;
  if (usual_micros < width_micros) return usual_micros;
  min_width_time_ = now;
  return min_width_micros_ = width_micros;
}

std::optional<Duration> VersionAssigner::get_acknowledgement_delay(AssignedVersion& assigned,
                                                                   ClockMicros replica_clock_micros) {
  const ClockBounds bounds = clock_.get_bounds();
  const MonotonicTime now = clock_.get_hardware_time();
  // A late write also waits for max_visible_micros, by which the snapshot of a backup orders it.
  const ClockMicros version_micros = std::max(assigned.version.clock_micros, assigned.max_visible_micros);
  const ClockMicros earliest = bounds.get_earliest(std::min(now, bounds.expiry_time));
  const ClockMicros implied_latest = assigned.arrival_micros + get_max_advance_micros(now - assigned.assignment_time);
  if (std::max(replica_clock_micros, earliest) > implied_latest) {
    // arrival_micros was no upper bound. The current bounds may already have been corrected.
    if (replica_clock_micros > bounds.get_latest(now)) clock_.report_contradiction();
    return std::nullopt;
  }
  // A replica's reading is older than a time server's by the way back, so it misses a stop of that length. It normally
  // trails by at least the width of the bounds. If it trails by less, only new samples can tell a stop from a faster
  // network (docs/clock.md).
  const int64_t width_micros = update_usual_width_micros(bounds, now);
  assigned.awaits_new_samples |=
      width_micros >= kMinSuspicionWidthMicros && replica_clock_micros + width_micros * 9 / 10 > implied_latest;
  assigned.awaits_new_samples &= bounds.expiry_time - kClockLease < assigned.start.time;
  // A delayed answer hides a stop as long as that delay. The version lead covers a stop up to its own length.
  const ClockMicros max_micros = std::max(assigned.version.clock_micros,
                                          assigned.arrival_micros + get_min_advance_micros(clock_.get_version_lead()));
  if (replica_clock_micros > max_micros) clock_.report_slow_write();
  const bool awaits_poll = (assigned.is_suspect || replica_clock_micros > max_micros) &&
                           !clock_.is_upper_bound_confirmed(assigned.assignment_time, max_micros);
  // After the confirmation, since the answer that confirms the bound may also be the one that reveals a stop.
  if (assigned.assignment_time <= clock_.get_stop_report_time()) return std::nullopt;
  if (awaits_poll && now - assigned.assignment_time > kMaxWriteAge) return std::nullopt;
  assigned.is_suspect = assigned.awaits_new_samples || awaits_poll;
  if (!assigned.is_suspect) {
    const Duration client_delay = std::max(get_client_passing_time(assigned), now) - now;
    if (earliest > version_micros) return client_delay;
    Duration delay = std::chrono::microseconds(version_micros - earliest + 2);
    delay += 2 * delay / kRateErrorDivisor;
    if (now + delay < bounds.expiry_time) return std::max(delay, client_delay);
    assigned.is_suspect = true;
  }
  return now < bounds.expiry_time + kNewBoundsTimeout ? std::optional(kSuspectRecheckInterval) : std::nullopt;
}

}  // namespace tidemark::clock
