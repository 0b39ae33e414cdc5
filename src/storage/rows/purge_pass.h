#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <string>
#include <vector>

#include "storage/rows/purge_index.h"

namespace tidemark::storage {

// Replaces everything that is stored for `key`.
struct RecordReplacement {
  std::string key;
  std::optional<std::string> record;  // Absent: removes the key.
};

// Purges the records of one shard that the index lists from `start_time` to `horizon`, in bounded steps.
class PurgePass {
 public:
  PurgePass(ShardId shard_id, ClockMicros start_time, ClockMicros horizon, ClockMicros interval_micros);

  // Examines about `max_record_count` records and returns the changes. The caller stores them atomically and in order,
  // before any other write to the shard. `source` must hold all writes with versions up to the horizon.
  absl::StatusOr<std::vector<RecordReplacement>> run_step(RecordSource& source, size_t max_record_count);

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  // Once finished: the lowest time that is left in the index, or kNeverPurged.
  [[nodiscard]] ClockMicros get_next_index_time() const { return next_index_time_; }

 private:
  absl::Status purge_index_entry(RecordSource& source, const std::string& index_key);
  absl::Status purge_covered_rows(RecordSource& source, std::string_view partition_prefix,
                                  std::string_view tombstone_record);
  absl::Status purge_row(std::string_view key, std::string_view record, const Version& covering_version);

  ClockMicros horizon_;
  ClockMicros interval_micros_;
  KeyRange index_range_;    // The entries that remain to be examined.
  std::string row_cursor_;  // Not empty while the rows under a partition's tombstones are being purged.
  ClockMicros next_index_time_ = kNeverPurged;
  bool is_finished_ = false;

  // The state of the current step.
  size_t remaining_record_count_ = 0;
  absl::flat_hash_set<std::string> swept_partitions_;
  std::vector<RecordReplacement> replacements_;
};

}  // namespace tidemark::storage
