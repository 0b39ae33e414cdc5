#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "model/mutation_extensions.h"
#include "replication/messages.h"
#include "replication/partition_hash.h"

namespace tidemark::replication {

// What the latest consecutive entries of one stream concern, from their arrival on. With it, a read need not wait for
// entries that cannot change its result.
class RecentEntries {
 public:
  struct Summary {
    PartitionHash partition = kAnyPartition;
    std::optional<RegionIndex> coordinator_region;
    bool is_empty = false;

    [[nodiscard]] bool may_change(PartitionHash other) const { return !is_empty && may_overlap(partition, other); }
    [[nodiscard]] bool may_come_from(RegionIndex region) const {
      return !is_empty && coordinator_region.value_or(region) == region;
    }
  };

  // `partition` is that of the entry's mutation, if it has one.
  void add_entry(const Entry& entry, PartitionHash partition, std::optional<RegionIndex> coordinator_region) {
    if (entry.span > 1 || entry.get_previous() != get_end()) {
      summaries_.clear();
      start_ = entry.span > 1 ? entry.sequence : entry.get_previous();
      if (entry.span > 1) return;
    }
    // Any region can acknowledge a conditional write, whose commit has an attachment.
    if (!read_mutation_extensions(entry.mutation).attachment.empty()) coordinator_region.reset();
    if (summaries_.size() == kMaxCount) {
      summaries_.erase(summaries_.begin(), summaries_.begin() + kEvictedCount);
      start_ += kEvictedCount;
    }
    summaries_.push_back({partition, coordinator_region, entry.mutation.empty()});
  }

  // Returns the highest sequence such that no entry after `sequence` and up to it can be relevant. `is_relevant` takes
  // an entry's summary and sequence.
  template <typename Predicate>
  [[nodiscard]] Sequence skip_forward(Sequence sequence, Predicate is_relevant) const {
    while (sequence >= start_ && sequence < get_end() && !is_relevant(summaries_[sequence - start_], sequence + 1))
      ++sequence;
    return sequence;
  }

  // Returns the lowest sequence such that no entry after it and up to `sequence` can be relevant.
  template <typename Predicate>
  [[nodiscard]] Sequence skip_backward(Sequence sequence, Predicate is_relevant) const {
    while (sequence > start_ && sequence <= get_end() && !is_relevant(summaries_[sequence - start_ - 1], sequence))
      --sequence;
    return sequence;
  }

  void prefetch_end() const { prefetch_bytes(summaries_.data() + summaries_.size(), 1); }

  [[nodiscard]] Sequence get_end() const { return start_ + summaries_.size(); }

 private:
  static constexpr size_t kEvictedCount = 256;
  static constexpr size_t kMaxCount = 1024;

  Sequence start_ = 0;  // The sequence before the first summary.
  std::vector<Summary> summaries_;
};

}  // namespace tidemark::replication
