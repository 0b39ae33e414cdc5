#include "backup/wall_offsets.h"

#include <algorithm>
#include <set>

namespace tidemark::backup {
namespace {

// An epoch begins about 7 s after the step of the wall clocks that causes it.
constexpr int64_t kMaxEpochDelayMicros = 15'000'000;
// A smaller change is drift, which the epochs follow in steps of about 10 ms.
constexpr int64_t kMinStepMicros = 100'000;

int64_t get_cluster_start(const WallOffset& offset) { return offset.start_micros() + offset.offset_micros(); }

// Makes the wall clock times ambiguous that `next` shares with the previous offset, if the clocks stepped at most
// `delay_micros` before its start.
void mark_ambiguous_times(int64_t previous_offset_micros, int64_t previous_end_micros, int64_t delay_micros,
                          WallOffset& next) {
  const int64_t step_micros = std::abs(next.offset_micros() - previous_offset_micros);
  next.set_ambiguous_end_micros(std::max(next.start_micros(), previous_end_micros));
  // The repeated or skipped times precede the start, unless the new epoch uses them again.
  const int64_t preceding_micros = previous_end_micros > next.start_micros() ? 0 : step_micros;
  next.set_ambiguous_start_micros(step_micros < kMinStepMicros ? next.ambiguous_end_micros()
                                                               : next.start_micros() - preceding_micros - delay_micros);
}

}  // namespace

WallOffsets list_wall_offsets(const cluster::ClusterRecord& record) {
  const cluster::TimestampSchedule& schedule = record.timestamp_schedule();
  WallOffsets offsets;
  for (int index = 0; index < schedule.epochs_size() - (schedule.deadline_micros() != 0 ? 1 : 0); ++index) {
    const cluster::TimestampEpoch& epoch = schedule.epochs(index);
    WallOffset& offset = *offsets.Add();
    offset.set_start_micros(epoch.first_timestamp_micros());
    // A version is a whole lead after its write's start, and can equal its acknowledgement. Half a lead tolerates
    // the drift that an epoch does not follow, in both directions.
    offset.set_offset_micros(epoch.wall_offset_micros() + epoch.lead_micros() / 2);
    offset.set_half_lead_micros(epoch.lead_micros() / 2);
    if (index > 0) {
      mark_ambiguous_times(offsets[index - 1].offset_micros(), epoch.previous_end_micros(), kMaxEpochDelayMicros,
                           offset);
    } else if (std::abs(epoch.wall_offset_micros()) >= kMinStepMicros) {
      // The step that caused this offset may lie anywhere in the forgotten epochs. The cluster's first epoch has none.
      offset.set_ambiguous_end_micros(std::max(epoch.first_timestamp_micros(), epoch.previous_end_micros()));
    }
  }
  return offsets;
}

void record_wall_offsets(const WallOffsets& latest, ClockMicros end_micros, Series& series) {
  WallOffsets& offsets = *series.mutable_wall_offsets();
  const auto known_micros = static_cast<int64_t>(series.wall_offsets_end_micros());
  for (const WallOffset& offset : latest) {
    if (offsets.empty()) {
      *offsets.Add() = offset;
      continue;
    }
    const WallOffset last = *offsets.rbegin();
    if (get_cluster_start(offset) <= get_cluster_start(last) || offset.offset_micros() == last.offset_micros())
      continue;
    WallOffset& added = *offsets.Add() = offset;
    if (&offset != &latest[0]) continue;
    // The cluster has forgotten the epoch of the step, which lies anywhere since the last round.
    mark_ambiguous_times(last.offset_micros(), get_cluster_start(added) - last.offset_micros(),
                         get_cluster_start(added) - known_micros + kMaxEpochDelayMicros, added);
  }
  series.set_wall_offsets_end_micros(end_micros);
}

std::vector<ClockMicros> list_cluster_times(const WallOffsets& offsets, ClockMicros wall_micros) {
  const auto time_micros = static_cast<int64_t>(wall_micros);
  int64_t offset_micros = offsets.empty() ? 0 : offsets[0].offset_micros();
  std::set<int64_t> candidates;
  for (int index = 0; index < offsets.size(); ++index) {
    const WallOffset& offset = offsets[index];
    if (time_micros >= offset.start_micros()) offset_micros = offset.offset_micros();
    if (time_micros >= offset.ambiguous_start_micros() && time_micros < offset.ambiguous_end_micros())
      candidates.insert({index == 0 ? 0 : offsets[index - 1].offset_micros(), offset.offset_micros()});
  }
  candidates.insert(offset_micros);
  std::vector<ClockMicros> times;
  times.reserve(candidates.size());
  for (const int64_t candidate : candidates) times.push_back(std::max<int64_t>(time_micros + candidate, 0));
  return times;
}

const WallOffset& find_offset_entry(const WallOffsets& offsets, ClockMicros cluster_micros) {
  for (int index = offsets.size() - 1; index > 0; --index) {
    const int64_t previous_end_micros = offsets[index].ambiguous_end_micros() + offsets[index - 1].offset_micros();
    if (static_cast<int64_t>(cluster_micros) >= std::min(get_cluster_start(offsets[index]), previous_end_micros))
      return offsets[index];
  }
  return offsets.empty() ? WallOffset::default_instance() : offsets[0];
}

}  // namespace tidemark::backup
