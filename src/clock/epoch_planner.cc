#include "clock/epoch_planner.h"

#include <algorithm>
#include <span>

#include "base/backoff.h"
#include "clock/timeouts.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

// The time servers' wall clocks do not step at the same moment, and clients need time to contradict them.
constexpr Duration kFirstMeasurementPeriod = 1s;
constexpr Duration kMeasurementPeriod = 2s;
// For how long a client's timestamp counts as evidence.
constexpr ClockMicros kEvidenceLifetimeMicros = 3'000'000;
// A timestamp is dated by the next poll of the node that received it.
constexpr ClockMicros kReportDelayMicros = kPollInterval * 3 / 2 / 1us;
// The wall offset follows a drift up to this much whatever the clients' timestamps show, since they stay timely.
constexpr Duration kMaxDrift = kMaxTimelyAge;
// From a proposal to its deadline.
constexpr Backoff kStoragePeriod{.first_delay = 1500ms, .max_delay = 12s};
// A node that does not know a stored proposal loses its bounds within a lease, and accepts no timestamp further ahead.
constexpr Duration kNoticePeriod = kLeaseExpiryDelay + kMaxTimestampLead + kMaxSynchronizationError;
// Lets the evidence of a timely storage reach the planner.
constexpr Duration kCancellationDelay = 2 * kPollInterval;

// The constant may change by this much while the timestamps continue. A larger decrease leaves out the timestamps that
// the wall clocks have skipped. After a larger increase, the timestamps that they repeat are used again.
constexpr int64_t kMaxRampMicros = kMaxTimestampLead / 1us;
constexpr int64_t kMaxJumpMicros = kMaxPlausibleDelay / 1us;

TimestampEpoch make_next_epoch(const TimestampSchedule& schedule, const TimestampTranslation& translation,
                               int64_t start_micros) {
  const std::span epochs(schedule.epochs.data(), schedule.epoch_count);
  const TimestampEpoch& last = epochs.back();
  TimestampEpoch next{.previous_end_micros = start_micros - last.wall_offset_micros,
                      .wall_offset_micros = translation.wall_offset / 1us,
                      .lead_micros = translation.lead / 1us};
  const int64_t change_micros =
      (next.wall_offset_micros + next.lead_micros) - (last.wall_offset_micros + last.lead_micros);
  next.first_timestamp_micros = next.previous_end_micros;
  if (change_micros >= -kMaxRampMicros && change_micros <= kMaxJumpMicros) {
    next.ramp_micros = std::max<int64_t>(-change_micros, 0);
    return next;
  }
  next.first_timestamp_micros -= change_micros;
  // If the wall clocks return from a step, a short delay must not move a timestamp from before it into this epoch.
  for (size_t index = 0; index + 1 < epochs.size(); ++index) {
    if (std::abs(next.wall_offset_micros - epochs[index].wall_offset_micros) > kMaxJumpMicros) continue;
    next.first_timestamp_micros = std::max(next.first_timestamp_micros, epochs[index + 1].previous_end_micros);
  }
  return next;
}

void add_epoch(cluster::TimestampSchedule& schedule, const TimestampEpoch& epoch) {
  if (schedule.epochs_size() == TimestampSchedule::kMaxEpochCount) schedule.mutable_epochs()->DeleteSubrange(0, 1);
  cluster::TimestampEpoch& added = *schedule.add_epochs();
  added.set_first_timestamp_micros(epoch.first_timestamp_micros);
  added.set_previous_end_micros(epoch.previous_end_micros);
  added.set_wall_offset_micros(epoch.wall_offset_micros);
  added.set_lead_micros(epoch.lead_micros);
  added.set_ramp_micros(epoch.ramp_micros);
}

// Whether the last epoch has begun and its ramp has ended, or a recovery has set the cluster time back.
bool is_last_epoch_steady(const EpochEvidence& evidence) {
  const cluster::TimestampEpoch& last = *evidence.schedule.epochs().rbegin();
  const microseconds time_to_end(last.first_timestamp_micros() + last.wall_offset_micros() + 2 * last.ramp_micros() -
                                 static_cast<int64_t>(evidence.latest_micros));
  return time_to_end <= 0s || time_to_end > 2 * kMaxPlausibleDelay;
}

Duration get_distance(Duration left, Duration right) { return std::chrono::abs(left - right); }

}  // namespace

TimestampSchedule convert_schedule(const cluster::TimestampSchedule& schedule) {
  TimestampSchedule converted{
      .epoch_count = 0, .proposed_count = schedule.deadline_micros() != 0 ? 1U : 0U, .is_agreed = true};
  const int first_index = std::max<int>(schedule.epochs_size() - TimestampSchedule::kMaxEpochCount, 0);
  for (int index = first_index; index < schedule.epochs_size(); ++index) {
    const cluster::TimestampEpoch& epoch = schedule.epochs(index);
    converted.epochs[converted.epoch_count++] = {epoch.first_timestamp_micros(), epoch.previous_end_micros(),
                                                 epoch.wall_offset_micros(), epoch.lead_micros(), epoch.ramp_micros()};
  }
  return converted;
}

ClockMicros advance_version(const TimestampSchedule& schedule, ClockMicros version_micros, Duration delay) {
  const auto start_micros = static_cast<int64_t>(version_micros);
  const int64_t delay_micros = delay / 1us;
  int64_t overlap_micros = 0;
  for (const TimestampEpoch& epoch : std::span(schedule.epochs.data(), schedule.epoch_count)) {
    const int64_t ramp_start_micros = epoch.compute_half_micros(epoch.first_timestamp_micros) / 2;
    overlap_micros += std::max<int64_t>(std::min(start_micros + delay_micros, ramp_start_micros + epoch.ramp_micros) -
                                            std::max(start_micros, ramp_start_micros),
                                        0);
  }
  return version_micros + delay_micros - std::min(overlap_micros, (delay_micros + 1) / 2);
}

TimestampSchedule make_measured_schedule(const TimestampTranslation& translation) {
  const int64_t lead_micros = translation.lead / 1us;
  TimestampSchedule schedule;
  schedule.epochs[0] = {.wall_offset_micros = translation.wall_offset / 1us, .lead_micros = lead_micros};
  if (std::chrono::abs(translation.wall_offset) > kMaxPlausibleDelay)
    schedule.epochs[schedule.epoch_count++] = {.previous_end_micros = INT64_MAX / 2, .lead_micros = lead_micros};
  return schedule;
}

Duration EpochPlanner::select_wall_offset(const EpochEvidence& evidence) {
  const auto& epochs = evidence.schedule.epochs();
  const microseconds current(epochs.rbegin()->wall_offset_micros());
  const Duration measured = evidence.measured.wall_offset;
  const ClientEvidence& clients = evidence.clients;
  // A timestamp never sets the offset. It only selects one that the time servers' clocks have, or have had.
  const microseconds observed(clients.wall_offset_micros());
  const microseconds previous(epochs[std::max(epochs.size() - 2, 0)].wall_offset_micros());
  for (const Duration candidate : std::array<Duration, 3>{previous, 0s, measured}) {
    if (get_distance(observed, candidate) >= std::min(kMaxTimestampLead, get_distance(observed, current) / 4)) continue;
    requested_offset_ = candidate;
    request_micros_ = clients.deviation_micros();
  }
  if (request_micros_ + kEvidenceLifetimeMicros > evidence.latest_micros &&
      clients.agreement_micros() + kEvidenceLifetimeMicros < evidence.latest_micros &&
      get_distance(requested_offset_, current) > kMaxDrift) {
    return requested_offset_;
  }

  const Duration followed = get_distance(measured, current) <= kMaxDrift
                                ? measured
                                : measured - microseconds(evidence.schedule.wall_error_micros());
  return get_distance(followed, current) > (followed == 0s ? 0s : kMaxSynchronizationError) ? followed : current;
}

bool EpochPlanner::track_change(const EpochEvidence& evidence, Duration wall_offset, MonotonicTime now,
                                Duration period) {
  if (!due_change_ || due_change_->revision != evidence.schedule.revision() ||
      get_distance(due_change_->wall_offset, wall_offset) > kMaxSynchronizationError) {
    due_change_ = {evidence.schedule.revision(), wall_offset, now, evidence.latest_micros};
  }
  return now >= due_change_->start_time + period;
}

std::optional<cluster::TimestampSchedule> EpochPlanner::plan_schedule(const EpochEvidence& evidence, MonotonicTime now,
                                                                      Duration delay) {
  cluster::TimestampSchedule schedule = evidence.schedule;
  // A revision that a recovery has lost is not used again.
  schedule.set_revision(std::max(schedule.revision() + 1, evidence.latest_micros));
  const TimestampTranslation& measured = evidence.measured;
  if (schedule.epochs().empty()) {
    if (!track_change(evidence, measured.wall_offset, now, delay + kFirstMeasurementPeriod)) return std::nullopt;
    // The nodes already use these values.
    add_epoch(schedule, make_measured_schedule(measured).epochs.front());
    if (evidence.link_floor) schedule.set_link_floor_micros(*evidence.link_floor / 1us);
    return schedule;
  }
  if (schedule.deadline_micros() == 0) {
    const std::optional<Duration> link_floor = evidence.link_floor;
    if (!link_floor || (schedule.has_link_floor_micros() && microseconds(schedule.link_floor_micros()) == *link_floor))
      return plan_next_epoch(evidence, std::move(schedule), now, delay);
    // Nodes need not adopt a floor in step, so it needs no epoch.
    if (!track_change(evidence, {}, now, delay)) return std::nullopt;
    schedule.set_link_floor_micros(*link_floor / 1us);
    return schedule;
  }

  const bool is_overdue = evidence.latest_micros > schedule.deadline_micros() + kCancellationDelay / 1us;
  if ((!evidence.is_proposal_stored && !is_overdue) || !track_change(evidence, {}, now, delay)) return std::nullopt;
  schedule.clear_deadline_micros();
  cancellation_count_ = evidence.is_proposal_stored ? 0 : cancellation_count_ + 1;
  if (evidence.is_proposal_stored) {
    schedule.set_wall_error_micros(schedule.proposed_wall_error_micros());
  } else {
    schedule.mutable_epochs()->RemoveLast();
  }
  schedule.clear_proposed_wall_error_micros();
  return schedule;
}

std::optional<cluster::TimestampSchedule> EpochPlanner::plan_next_epoch(const EpochEvidence& evidence,
                                                                        cluster::TimestampSchedule schedule,
                                                                        MonotonicTime now, Duration delay) {
  const cluster::TimestampEpoch& last = *evidence.schedule.epochs().rbegin();
  const microseconds current_offset(last.wall_offset_micros());
  TimestampTranslation next{select_wall_offset(evidence), evidence.measured.lead};
  const auto get_wall_error_micros = [&] {
    const Duration error = evidence.measured.wall_offset - next.wall_offset;
    return std::chrono::abs(error) <= kMaxDrift ? 0 : error / 1us;
  };
  const auto needs_epoch = [&] { return next.wall_offset != current_offset || next.lead / 1us != last.lead_micros(); };
  const bool is_error_corrected = schedule.wall_error_micros() != 0 && get_wall_error_micros() == 0;
  if (!is_last_epoch_steady(evidence) || (!needs_epoch() && !is_error_corrected)) {
    due_change_.reset();
    return std::nullopt;
  }
  if (!track_change(evidence, next.wall_offset, now, delay + kMeasurementPeriod)) return std::nullopt;

  // The time servers' wall clocks may have stepped without the clients'.
  const ClientEvidence& clients = evidence.clients;
  const microseconds observed(clients.wall_offset_micros());
  const bool is_contradicted = clients.agreement_micros() > due_change_->start_micros + kReportDelayMicros ||
                               (clients.deviation_micros() > due_change_->start_micros + kReportDelayMicros &&
                                get_distance(observed, current_offset) < get_distance(observed, next.wall_offset) / 4);
  if (is_contradicted && get_distance(next.wall_offset, current_offset) > kMaxDrift) next.wall_offset = current_offset;
  if (!needs_epoch()) {
    schedule.set_wall_error_micros(get_wall_error_micros());
    return schedule;
  }
  const ClockMicros deadline_micros = evidence.latest_micros + kStoragePeriod.get_delay(cancellation_count_) / 1us;
  const auto start_micros = static_cast<int64_t>(deadline_micros + kNoticePeriod / 1us);
  add_epoch(schedule, make_next_epoch(convert_schedule(schedule), next, start_micros));
  schedule.set_deadline_micros(deadline_micros);
  schedule.set_proposed_wall_error_micros(get_wall_error_micros());
  return schedule;
}

}  // namespace tidemark::clock
