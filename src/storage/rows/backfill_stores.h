#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "storage/rows/record_editor.h"

// How a purge pass treats backfill stores (model/explicit_timestamp.h). It drops their index entries until the release,
// and then restores them all.
namespace tidemark::storage {

// Whether `key` belongs to a backfill store that may still receive cells below `horizon`.
absl::StatusOr<bool> is_in_unreleased_store(RecordEditor& editor, std::string_view key, ClockMicros horizon);

// If `record` at `key` is a release that has become due at `horizon`, indexes the records of its store from `cursor` on
// until `budget` is exhausted. Returns the cursor of the next step, or an empty string.
absl::StatusOr<std::string> index_released_store(RecordEditor& editor, const RecordKey& key, ShardId shard_id,
                                                 std::string_view record, ClockMicros horizon, std::string_view cursor,
                                                 RecordBudget& budget);

}  // namespace tidemark::storage
