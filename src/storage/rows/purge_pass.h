#pragma once

#include <absl/status/status.h>

#include <set>
#include <string>
#include <vector>

#include "storage/rows/fragment_removal.h"
#include "storage/rows/purge_index.h"
#include "storage/rows/record_editor.h"

namespace tidemark::storage {

// Purges the records and fragments of one shard that the index lists from `start_time` to `horizon`, in bounded steps.
class PurgePass {
 public:
  PurgePass(ShardId shard_id, ClockMicros start_time, ClockMicros horizon, ClockMicros interval_micros);

  // Examines about `max_record_count` records and returns the changes. The caller stores them atomically, before any
  // other write to the shard. `source` must hold all writes with versions up to the horizon.
  absl::StatusOr<std::vector<RecordReplacement>> run_step(RecordSource& source, size_t max_record_count);

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  // Once finished: a lower bound on the times that are left in the index, or kNeverPurged. If it is not above the
  // horizon, another pass has work to do.
  [[nodiscard]] ClockMicros get_next_index_time() const { return next_index_time_; }

 private:
  struct Step {
    RecordEditor editor;
    RecordBudget budget;
    std::string store_prefix;         // Of the last key.
    std::optional<Cell> import_hold;  // Of that store.
    bool is_unreleased = false;       // It is a backfill store that may not be purged.
    std::string searched_owner_key;   // The last one that was missing.
    // As folded_rows_, for all split rows of this step. A second fold would sum the removed fragments in the source.
    std::set<std::string> folded_rows;
  };

  static absl::StatusOr<std::string_view> load_owner(Step& step, std::string_view fragment_prefix);

  // These leave sweep_.cursor set if the next step has to continue with the same index entry.
  absl::Status purge_key(Step& step, std::string_view key);
  absl::Status purge_fragment(Step& step, std::string_view key, std::string_view fragment);
  absl::Status purge_covered_rows(Step& step, std::string_view partition_prefix, std::string_view tombstone_record);
  absl::Status purge_hidden_fragments(Step& step, std::string_view key, std::string_view record);
  absl::Status purge_counter_row(Step& step, std::string_view key);

  absl::Status purge_covered_row(Step& step, std::string_view key, std::string_view record,
                                 const Version& covering_version) const;
  absl::Status purge_own_cells(Step& step, std::string_view key, std::string_view record) const;

  ClockMicros horizon_;
  ClockMicros interval_micros_;
  KeyRange index_range_;        // The entries that remain to be examined.
  FragmentSweep sweep_;         // Of the first of those entries. Its cursor also serves the sweep over rows.
  std::string swept_fragment_;  // The range tombstone to which that cursor belongs.
  // The fragment prefixes of the counter rows whose fold took several steps. The index lists a busy row many times.
  std::set<std::string> folded_rows_;
  ClockMicros next_index_time_ = kNeverPurged;
  bool is_finished_ = false;
};

}  // namespace tidemark::storage
