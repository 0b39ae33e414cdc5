// Converts between the wall clock times that an operator types or reads, and cluster times.
#pragma once

#include <vector>

#include "backup/archive.pb.h"
#include "base/ids.h"
#include "cluster/cluster_record.h"

namespace tidemark::backup {

// Oldest first. The first also stands for the earlier times that are not ambiguous, and an empty list for the offset
// zero.
using WallOffsets = google::protobuf::RepeatedPtrField<WallOffset>;

// Those of the agreed timestamp epochs, of which the record keeps only the latest.
WallOffsets list_wall_offsets(const cluster::ClusterRecord& record);

// `latest` were read after `end_micros`.
void record_wall_offsets(const WallOffsets& latest, ClockMicros end_micros, Series& series);

// Returns the cluster times that `wall_micros` may denote: several if the wall clocks stepped around that time.
std::vector<ClockMicros> list_cluster_times(const WallOffsets& offsets, ClockMicros wall_micros);

// Returns the element that applies to `cluster_micros`.
const WallOffset& find_offset_entry(const WallOffsets& offsets, ClockMicros cluster_micros);

// Returns the cluster time minus the wall clock time, plus half the version lead.
inline int64_t find_wall_offset(const WallOffsets& offsets, ClockMicros cluster_micros) {
  return find_offset_entry(offsets, cluster_micros).offset_micros();
}

inline ClockMicros convert_to_wall_time(const WallOffsets& offsets, ClockMicros cluster_micros) {
  return cluster_micros - find_wall_offset(offsets, cluster_micros);
}

}  // namespace tidemark::backup
