#include "replication/replica/recent_writes.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/checksum.h"
#include "model/logical_counter.h"

namespace tidemark::replication {
namespace {

// Between these counts, a write is kept for longer than drivers wait before they speculate.
constexpr size_t kMinWriteCount = 128;
constexpr size_t kUsualWriteCount = 1024;
constexpr ClockMicros kRetentionMicros = 2'500'000;
// On a busier shard it is kept for longer than a loaded node delays a check, which would otherwise become a search.
// The memory follows the node's write rate.
constexpr size_t kMaxWriteCount = 16384;
constexpr ClockMicros kBusyRetentionMicros = 600'000;

// Writes are evicted in groups, since the oldest ones have left the processor's cache.
constexpr size_t kEvictedWriteCount = 32;

// Omits the parts of the version that depend on the coordinator or on the arrival.
uint64_t compute_digest(const MutationHeader& header, std::string_view mutation) {
  return absl::HashOf(header.version.clock_micros, header.version.logical_counter & (kDeleteRank | kHalfMicrosecond),
                      compute_checksum(mutation.substr(kVersionBytes)));
}

}  // namespace

void RecentWrites::add_entry(const Entry& entry, const std::optional<MutationHeader>& header, PartitionHash partition) {
  if (has_added_entry(entry)) return;
  SequenceRange& added = added_sequences_[entry.stream];
  if (entry.sequence > added.through)
    added = {entry.sequence == added.through + 1 ? added.after : entry.sequence - 1, entry.sequence};
  if (!header || is_system_store(header->store_name)) return;
  const ClockMicros version_micros = header->version.clock_micros;
  max_version_micros_ = std::max(max_version_micros_, version_micros);
  const MutationSummary summary = summarize_mutation(entry.mutation);
  if (++added_count_ % kEvictedWriteCount == 0) evict_writes(max_version_micros_);
  writes_.push_back({version_micros, max_version_micros_, compute_digest(*header, entry.mutation),
                     entry.stream == own_stream_ ? entry.sequence : 0, partition, summary.cells,
                     summary.has_other_versions});
}

void RecentWrites::evict_writes(ClockMicros now_micros) {
  while (writes_.size() >= kMinWriteCount + kEvictedWriteCount) {
    const ClockMicros evicted_micros = writes_[kEvictedWriteCount - 1].max_version_micros;
    const bool is_retained = writes_.size() < kUsualWriteCount
                                 ? evicted_micros + kRetentionMicros >= max_version_micros_
                                 : evicted_micros + kBusyRetentionMicros >= now_micros;
    if (is_retained && writes_.size() < kMaxWriteCount) return;
    add_untracked_versions(evicted_micros);
    writes_.erase(writes_.begin(), writes_.begin() + kEvictedWriteCount);
  }
}

ClockMicros RecentWrites::get_max_version_micros(PartitionHash partition) const {
  ClockMicros max_micros = untracked_micros_;
  for (size_t index = writes_.size(); index-- > 0;) {
    const Write& write = writes_[index];
    if (write.max_version_micros <= max_micros) break;
    if (writes_.size() - index > kUsualWriteCount) return write.max_version_micros;
    if (may_overlap(partition, write.partition)) max_micros = std::max(max_micros, write.version_micros);
  }
  return max_micros;
}

RelatedWrites RecentWrites::find_related_writes(std::string_view mutation, ClockMicros max_visible_micros) const {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  const ClockMicros version_micros = header.version.clock_micros;
  const MutationSummary summary = summarize_mutation(mutation);
  const PartitionHash partition = hash_written_partition(header);
  const uint64_t digest = compute_digest(header, mutation);
  RelatedWrites related;
  for (size_t index = writes_.size(); index-- > 0;) {
    const Write& write = writes_[index];
    if (write.max_version_micros < version_micros) break;
    if (write.version_micros < version_micros || !may_overlap(partition, write.partition)) continue;
    if (write.digest == digest && !summary.has_list_addition) {
      related.attempt_sequence = std::max(related.attempt_sequence, write.own_sequence);
    } else if (write.cells.may_overlap(summary.cells)) {
      related.has_later_write = true;
      related.has_concurrent_write |= write.version_micros <= max_visible_micros || write.has_other_versions;
    }
  }
  return related;
}

}  // namespace tidemark::replication
