// The methods of StreamSet that disregard the entries that cannot affect a read.
#include "replication/replica/stream_set.h"

namespace tidemark::replication {
namespace {

using Summary = RecentEntries::Summary;

// Each costs the reader a query.
constexpr size_t kMaxOmittedCoordinatorCount = 32;

// The home replica's entries always count, because an attempt of any coordinator in its region can join one.
bool may_concern_read(const Summary& entry, RegionIndex stream, PartitionHash partition, RegionIndex reader_region) {
  return entry.may_change(partition) && (stream == reader_region || entry.may_come_from(reader_region));
}

bool try_add_request(List<RequestRange>& ranges, NodeId coordinator_id, RequestId id) {
  const auto range = std::ranges::find(ranges, coordinator_id, &RequestRange::coordinator_id);
  if (range != ranges.end()) {
    *range = {coordinator_id, std::min(range->first_id, id), std::max(range->last_id, id)};
    return true;
  }
  if (ranges.size() == kMaxOmittedCoordinatorCount) return false;
  ranges.push_back({coordinator_id, id, id});
  return true;
}

}  // namespace

Vector StreamSet::find_logged_for_partition(PartitionHash partition) const {
  Vector vector = get_logged();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_backward(
        vector[stream], [&](const Summary& entry, Sequence) { return entry.may_change(partition); });
  }
  return vector;
}

Vector StreamSet::find_applied_for_partition(PartitionHash partition) const {
  Vector vector = get_applied();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_forward(
        vector[stream], [&](const Summary& entry, Sequence) { return entry.may_change(partition); });
  }
  return vector;
}

Sequence StreamSet::skip_unrelated_own_entries(Sequence end, std::span<const PartitionHash> partitions) const {
  return recent_entries_[environment_.region].skip_backward(end, [&](const Summary& entry, Sequence) {
    return std::ranges::any_of(partitions, [&](PartitionHash partition) { return entry.may_change(partition); });
  });
}

Vector StreamSet::find_applied_for_region() const {
  Vector vector = get_applied();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_forward(
        vector[stream], [&](const Summary& entry, Sequence) { return entry.may_come_from(environment_.region); });
  }
  return vector;
}

RegionalReport StreamSet::make_regional_report(PartitionHash partition, const RegionalProbe& probe) const {
  RegionalReport report{get_logged()};
  const MonotonicTime min_time = environment_.scheduler.get_time() - std::chrono::microseconds(probe.min_age_micros);
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    const auto is_required = [&](const Summary& entry, Sequence sequence) {
      if (!may_concern_read(entry, stream, partition, probe.region)) return false;
      // Only its coordinator can acknowledge an entry that names a region.
      const bool may_omit = stream != probe.region && entry.coordinator_region;
      const HedgedEntries::Element* hedged = may_omit ? hedged_entries_.find_entry(stream, sequence) : nullptr;
      return hedged == nullptr || hedged->arrival_time <= min_time ||
             !try_add_request(report.omitted_requests, hedged->request.first, hedged->request.second);
    };
    report.required[stream] = recent_entries_[stream].skip_backward(report.required[stream], is_required);
  }
  return report;
}

Vector StreamSet::find_applied_for_reader(PartitionHash partition, RegionIndex reader_region) const {
  Vector vector = get_applied();
  for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
    vector[stream] = recent_entries_[stream].skip_forward(vector[stream], [&](const Summary& entry, Sequence sequence) {
      return may_concern_read(entry, stream, partition, reader_region) && !has_applied_copy(stream, sequence);
    });
  }
  return vector;
}

bool StreamSet::has_applied_copy(RegionIndex stream, Sequence sequence) const {
  const HedgedEntries::Element* hedged = hedged_entries_.find_entry(stream, sequence);
  const Vector copies = hedged != nullptr ? hedged_entries_.find_copies(*hedged) : Vector{};
  return std::ranges::any_of(get_other_regions(stream), [&](RegionIndex other) {
    return copies[other] != 0 && streams_[other].has_entry(copies[other]);
  });
}

}  // namespace tidemark::replication
