#include "replication/log_index.h"

#include <algorithm>

namespace tidemark::replication {

void LogIndex::add_entry(Sequence previous, Sequence sequence, LogPosition position, size_t bucket_bytes) {
  if (buckets_.empty() || position >= buckets_.back().first_position + bucket_bytes) {
    buckets_.push_back({position, position, previous, buckets_.empty() ? 0 : buckets_.back().max_sequence});
  }
  Bucket& bucket = buckets_.back();
  bucket.last_position = position;
  bucket.min_previous = std::min(bucket.min_previous, previous);
  bucket.max_sequence = std::max(bucket.max_sequence, sequence);
}

std::optional<LogPosition> LogIndex::find_start(Sequence after) const {
  const auto bucket = std::partition_point(buckets_.begin(), buckets_.end(),
                                           [after](const Bucket& element) { return element.max_sequence <= after; });
  if (bucket == buckets_.end()) return std::nullopt;
  return bucket->first_position;
}

bool LogIndex::may_contain_successor(Sequence after) const {
  return std::any_of(buckets_.begin(), buckets_.end(), [after](const Bucket& bucket) {
    return bucket.min_previous <= after && bucket.max_sequence > after;
  });
}

void LogIndex::trim_before(LogPosition begin_position) {
  while (!buckets_.empty() && buckets_.front().last_position < begin_position) buckets_.pop_front();
}

}  // namespace tidemark::replication
