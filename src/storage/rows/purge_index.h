#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "model/record_filter.h"
#include "storage/rows/record_source.h"

// Purging is driven by an index of (time, record key), so its cost follows the number of tombstones and expiring rows
// instead of the size of the data. See journal/tombstone-purging.md.
namespace tidemark::storage {

// Returns the time at which the index must list a user `record` at `key`: its purge or fold time, rounded up to a
// multiple of `interval_micros` so that the updates of one row share an entry. Returns kNeverPurged if it needs none.
ClockMicros get_purge_index_time(std::string_view key, std::string_view record, const RecordSummary& summary,
                                 ClockMicros interval_micros);

// The key of an index entry, whose record is empty. A prefix of a record key, down to its shard, yields a lower bound.
std::string make_purge_index_key(ClockMicros index_time, std::string_view record_key);

// The entries of a shard from `start_time` on.
KeyRange get_purge_index_range(ShardId shard_id, ClockMicros start_time);

ClockMicros read_index_time(std::string_view index_key);
std::string_view read_indexed_key(std::string_view index_key);

// The key of an empty record, which states that the index may still list records of the fenced `store_name`.
std::string make_sweep_marker_key(ShardId shard_id, const StoreName& store_name);

// Removes the index entries from `start_time` on of the stores that have a sweep marker, and then those markers. It
// costs the removed entries, plus a seek for each index time and marker; other stores' entries are skipped.
class IndexSweep {
 public:
  IndexSweep(ShardId shard_id, ClockMicros start_time)
      : shard_id_(shard_id), range_(get_purge_index_range(shard_id, start_time)) {}

  // Does a bounded amount of work, and returns the keys that the caller removes atomically before the next step.
  absl::StatusOr<std::vector<std::string>> run_step(RecordSource& source);

  [[nodiscard]] bool is_finished() const { return range_.start >= range_.end; }

 private:
  absl::Status load_markers(RecordSource& source);
  // Collects the removable entries at the start of range_, and advances it to the next possible one.
  absl::Status collect_entries(RecordSource& source, std::vector<std::string>& keys);

  ShardId shard_id_;
  KeyRange range_;                           // The entries that remain to be examined.
  std::vector<std::string> store_prefixes_;  // Of the marked stores, ascending. Empty before the first step.
};

}  // namespace tidemark::storage
