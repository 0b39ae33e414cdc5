// Converts between the wall clock times that an operator names and the cluster times in an archive.
#pragma once

#include <optional>

#include "backup/archive.pb.h"
#include "base/ids.h"

namespace tidemark::backup {

using WallOffsets = google::protobuf::RepeatedPtrField<WallOffset>;

// `series` has the offsets up to its fetched_micros, and `latest` were read afterwards.
void record_wall_offsets(const WallOffsets& latest, Series& series);

// Returns nullopt if the offset at that time is unknown.
std::optional<ClockMicros> convert_to_cluster_time(const WallOffsets& offsets, ClockMicros wall_micros);

ClockMicros convert_to_wall_time(const WallOffsets& offsets, ClockMicros cluster_micros);

}  // namespace tidemark::backup
