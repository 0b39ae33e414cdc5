// The methods of StreamSet that disregard the entries that cannot affect a read.
#include "replication/replica/stream_set.h"

namespace tidemark::replication {

Vector StreamSet::find_logged_for_partition(PartitionHash partition) const {
  Vector vector = get_logged();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_backward(
        vector[stream], [&](const RecentEntries::Summary& entry) { return entry.may_change(partition); });
  }
  return vector;
}

Vector StreamSet::find_applied_for_partition(PartitionHash partition) const {
  Vector vector = get_applied();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_forward(
        vector[stream], [&](const RecentEntries::Summary& entry) { return entry.may_change(partition); });
  }
  return vector;
}

Sequence StreamSet::skip_unrelated_own_entries(Sequence end, std::span<const PartitionHash> partitions) const {
  return recent_entries_[environment_.region].skip_backward(end, [&](const RecentEntries::Summary& entry) {
    return std::ranges::any_of(partitions, [&](PartitionHash partition) { return entry.may_change(partition); });
  });
}

Vector StreamSet::find_applied_for_region() const {
  Vector vector = get_applied();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_forward(
        vector[stream], [&](const RecentEntries::Summary& entry) { return entry.may_come_from(environment_.region); });
  }
  return vector;
}

}  // namespace tidemark::replication
