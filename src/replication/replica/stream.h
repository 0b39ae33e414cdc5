#pragma once

#include <map>

#include "replication/messages.h"
#include "replication/replica/sequence_set.h"

namespace tidemark::replication {

// What a replica holds of one stream. Invariant: every value only grows, and no applied sequence exceeds get_visible().
class Stream {
 public:
  // Records that `entry` is durable here, is committed, and is in the store.
  void add_entry(const Entry& entry);
  // Records the same for all entries up to `sequence`, whose latest closed timestamp is `closed_micros`.
  void add_prefix(Sequence sequence, ClockMicros closed_micros);

  // Records an entry that covers all of `range`, before it is added. Returns true if the stream has forked: the entry
  // skips entries that this replica holds.
  [[nodiscard]] bool record_jump(SequenceRange range);

  void raise_visible(Sequence sequence) { visible_ = std::max(visible_, sequence); }

  // The only exception to the invariant: the entries in `range` were never committed, so the store contains none.
  void exclude_from_visible(SequenceRange range) {
    if (range.contains_successor(visible_ - 1)) visible_ = std::max(range.after, applied_.get_max());
  }

  [[nodiscard]] const SequenceSet& get_applied() const { return applied_; }
  // The store contains no later entry.
  [[nodiscard]] Sequence get_visible() const { return visible_; }
  // The latest closed timestamp in the applied prefix.
  [[nodiscard]] ClockMicros get_closed_micros() const { return closed_micros_; }
  // sequence -> previous, of the latest applied entries that began a boot of the origin.
  [[nodiscard]] const std::map<Sequence, Sequence>& get_jumps() const { return jumps_; }
  // Whether a jump passed over `sequence`: that entry was pending, and was lost with its origin's disk.
  [[nodiscard]] bool has_skipped(Sequence sequence) const;
  // Whether `sequence` is applied, and no jump can have passed over it.
  [[nodiscard]] bool has_entry(Sequence sequence) const;

 private:
  void advance_closed_timestamp();

  SequenceSet applied_;
  Sequence visible_ = 0;
  ClockMicros closed_micros_ = 0;
  // The latest closed timestamp received, which may lie beyond a gap.
  Sequence next_closed_sequence_ = 0;
  ClockMicros next_closed_micros_ = 0;
  std::map<Sequence, Sequence> jumps_;
};

}  // namespace tidemark::replication
