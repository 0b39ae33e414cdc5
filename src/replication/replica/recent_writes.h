#pragma once

#include <array>
#include <deque>

#include "replication/messages.h"

namespace tidemark::replication {

struct FirstAttempt {
  Sequence sequence = 0;        // Zero if there is none.
  bool is_overwritten = false;  // Another write of its cells may have an equal or higher timestamp.
};

// The cells and versions of a replica's latest writes, from their arrival on, so it includes uncommitted ones. It
// answers questions about late writes without a read of the store.
class RecentWrites {
 public:
  explicit RecentWrites(RegionIndex own_stream) : own_stream_(own_stream) {}

  // May be called several times for one entry.
  void add_entry(const Entry& entry);
  // The replica may hold versions up to `max_micros` that add_entry has not seen.
  void add_untracked_versions(ClockMicros max_micros) { untracked_micros_ = std::max(untracked_micros_, max_micros); }

  // Returns an upper bound on the versions in `partition`.
  [[nodiscard]] ClockMicros get_max_version_micros(PartitionHash partition) const;

  // Finds the latest entry of the own stream that has the timestamp, rank, store, guards and changes of the well-formed
  // `mutation`. Finds none if `mutation` adds to a list, which two clients can do alike.
  [[nodiscard]] FirstAttempt find_first_attempt(std::string_view mutation) const;

 private:
  struct Write {
    ClockMicros version_micros = 0;
    ClockMicros max_version_micros = 0;  // Of this write and all earlier ones.
    uint64_t digest = 0;                 // Equal for all attempts of a write.
    Sequence own_sequence = 0;           // Zero in a peer's stream.
    PartitionHash partition = 0;
    ChangedCells cells;
  };

  const RegionIndex own_stream_;
  std::deque<Write> writes_;
  std::array<SequenceRange, kReplicaCount> added_sequences_{};  // The latest consecutive ones of each stream.
  ClockMicros untracked_micros_ = 0;                            // Also covers the writes that have been evicted.
};

}  // namespace tidemark::replication
