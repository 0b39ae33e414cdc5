#include "backup/wall_offsets.h"

#include <algorithm>

namespace tidemark::backup {

void record_wall_offsets(const WallOffsets& latest, Series& series) {
  if (latest.empty()) return;
  WallOffsets& offsets = *series.mutable_wall_offsets();
  const WallOffset& first = latest[0];
  if (!offsets.empty()) {
    // The cluster keeps only a few epochs. Those since the last round may have had any offset.
    const int64_t last_offset_micros = offsets.rbegin()->offset_micros();
    const int64_t known_micros = static_cast<int64_t>(series.fetched_micros()) - last_offset_micros;
    if (first.start_micros() > known_micros && first.offset_micros() != last_offset_micros) {
      const int64_t start_micros = std::max(known_micros, offsets.rbegin()->start_micros()) + 1;
      offsets.Add()->set_start_micros(start_micros);
    }
  }
  for (const WallOffset& offset : latest) {
    // After a long step back of the wall clocks, a time denotes its last occurrence.
    while (!offsets.empty() && offsets.rbegin()->start_micros() >= offset.start_micros()) offsets.RemoveLast();
    if (offsets.empty() || !offsets.rbegin()->has_offset_micros() ||
        offsets.rbegin()->offset_micros() != offset.offset_micros())
      *offsets.Add() = offset;
  }
}

std::optional<ClockMicros> convert_to_cluster_time(const WallOffsets& offsets, ClockMicros wall_micros) {
  if (offsets.empty()) return wall_micros;
  const auto next = std::ranges::upper_bound(offsets.begin() + 1, offsets.end(), static_cast<int64_t>(wall_micros), {},
                                             &WallOffset::start_micros);
  const WallOffset& offset = *std::prev(next);
  if (!offset.has_offset_micros()) return std::nullopt;
  return std::max<int64_t>(static_cast<int64_t>(wall_micros) + offset.offset_micros(), 0);
}

ClockMicros convert_to_wall_time(const WallOffsets& offsets, ClockMicros cluster_micros) {
  int64_t wall_micros = static_cast<int64_t>(cluster_micros) - (offsets.empty() ? 0 : offsets[0].offset_micros());
  for (const WallOffset& offset : offsets) {
    const int64_t candidate_micros = static_cast<int64_t>(cluster_micros) - offset.offset_micros();
    if (offset.has_offset_micros() && candidate_micros >= offset.start_micros()) wall_micros = candidate_micros;
  }
  return wall_micros;
}

}  // namespace tidemark::backup
