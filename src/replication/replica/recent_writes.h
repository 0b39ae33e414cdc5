#pragma once

#include <array>
#include <deque>

#include "base/prefetch.h"
#include "replication/messages.h"

namespace tidemark::replication {

// What a replica has seen of the cells of a late write.
struct RelatedWrites {
  // The latest entry of the own stream with the same timestamp, rank, store, guards and changes, or zero. An addition
  // to a list has none, because two clients can add alike.
  Sequence attempt_sequence = 0;
  bool has_later_write = false;       // Another write of its cells may have an equal or higher timestamp.
  bool has_concurrent_write = false;  // Such a write may also have been visible at its arrival.
};

// The cells and versions of a replica's latest writes, from their arrival on, so it includes uncommitted ones. It
// answers questions about late writes without a read of the store.
class RecentWrites {
 public:
  explicit RecentWrites(RegionIndex own_stream) : own_stream_(own_stream) {}

  // May be called several times for one entry. `partition` is the hash of `header`, which an empty entry lacks.
  void add_entry(const Entry& entry, const std::optional<MutationHeader>& header, PartitionHash partition);
  [[nodiscard]] bool has_added_entry(const Entry& entry) const {
    return added_sequences_[entry.stream].contains_successor(entry.sequence - 1);
  }
  void prefetch_end() const {
    if (!writes_.empty()) prefetch_bytes(&writes_.back() + 1, sizeof(Write));
  }
  // The replica may hold versions up to `max_micros` that add_entry has not seen.
  void add_untracked_versions(ClockMicros max_micros) { untracked_micros_ = std::max(untracked_micros_, max_micros); }

  // Frees the writes of a shard that is no longer busy. `now_micros` is the cluster time.
  void evict_writes(ClockMicros now_micros);

  // Returns an upper bound on the versions in `partition`.
  [[nodiscard]] ClockMicros get_max_version_micros(PartitionHash partition) const;

  // Whether it has every write with this or a higher version.
  [[nodiscard]] bool covers_version(ClockMicros version_micros) const { return version_micros > untracked_micros_; }

  // `mutation` is well-formed, and its version is covered. No version above `max_visible_micros` was visible at its
  // arrival.
  [[nodiscard]] RelatedWrites find_related_writes(std::string_view mutation, ClockMicros max_visible_micros) const;

 private:
  struct Write {
    ClockMicros version_micros = 0;
    ClockMicros max_version_micros = 0;  // Of this write and all earlier ones.
    uint64_t digest = 0;                 // Equal for all attempts of a write.
    Sequence own_sequence = 0;           // Zero in a peer's stream.
    PartitionHash partition = 0;
    ChangedCells cells;
    bool has_other_versions = false;
  };

  const RegionIndex own_stream_;
  uint32_t added_count_ = 0;
  ClockMicros max_version_micros_ = 0;
  std::deque<Write> writes_;
  std::array<SequenceRange, kReplicaCount> added_sequences_{};  // The latest consecutive ones of each stream.
  ClockMicros untracked_micros_ = 0;                            // Also covers the writes that have been evicted.
};

}  // namespace tidemark::replication
