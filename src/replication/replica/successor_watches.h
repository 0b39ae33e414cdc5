#pragma once

#include <string>
#include <vector>

#include "base/scheduler.h"
#include "replication/messages.h"

namespace tidemark::replication {

// The late writes that wait at one replica for a **successor**: a plain write that was not visible at their arrival,
// and that overwrites all their changes (docs/write-order.md). Dropping a watch costs only time, because its
// coordinator also searches the stored rows.
class SuccessorWatches {
 public:
  static constexpr size_t kMaxWatchCount = 128;

  // Receives the successor's entry. Must not modify the watches.
  using SuccessorCallback = Callback<const Entry&>;

  // `mutation` is well-formed, and no version above `max_visible_micros` was visible at its arrival. Drops the watch if
  // kMaxWatchCount others exist.
  void add_watch(std::string_view mutation, ClockMicros max_visible_micros, MonotonicTime deadline,
                 SuccessorCallback on_successor);
  void remove_expired_watches(MonotonicTime now);
  [[nodiscard]] bool is_empty() const { return watches_.empty(); }

  // Ends the watches of which `entry` is a successor. It is committed and applied, and its mutation has `header`.
  void handle_applied_entry(const Entry& entry, const MutationHeader& header);

 private:
  struct Watch {
    PartitionHash partition = 0;
    ChangedCells cells;
    ClockMicros max_visible_micros = 0;
    MonotonicTime deadline;
    std::string mutation;
    SuccessorCallback on_successor;
    size_t compared_bytes = 0;  // Of the mutation and an entry, for each comparison.
  };

  std::vector<Watch> watches_;
};

}  // namespace tidemark::replication
