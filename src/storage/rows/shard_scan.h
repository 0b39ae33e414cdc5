#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "model/revision_floor.h"
#include "model/version.h"
#include "storage/rows/record_source.h"
#include "storage/store_handle.h"

// Operations that traverse the stores of one shard.
namespace tidemark::storage {

struct ScannedRecord {
  std::string_view key;
  RecordKey parsed_key;
  std::string_view record;
  Version covering_version;     // The highest partition or range tombstone over a row or static row.
  bool is_later_piece = false;  // This scan or an earlier one has visited other cells of the record.
};

struct ShardScanLimits {
  size_t max_bytes = SIZE_MAX;         // The scan stops after about this size.
  size_t max_record_bytes = SIZE_MAX;  // A larger record is visited in pieces, as a split one always is.
  // A row of a counter store is visited whole, as the result of sum_counter_row, by the scan that includes its start.
  bool sums_counters = false;
  bool sums_every_store = false;  // Treats each store as a counter store.
};

// Visits the records of all unfenced stores in `cursors` (storage/rows/record_pieces.h), whose empty members stand for
// the ends of the shard. Returns the cursor to resume at, or an empty string at the end. `visit_record` returns false
// for a malformed record, which makes the result DataLoss.
absl::StatusOr<std::string> scan_shard(RecordSource& source, ShardId shard_id, const KeyRange& cursors,
                                       const ShardScanLimits& limits,
                                       absl::FunctionRef<bool(const ScannedRecord&)> visit_record);

// Implements StoreHandle::list_stores.
absl::StatusOr<std::vector<StoreName>> list_user_stores(RecordSource& source, ShardId shard_id);

// Returns at most `max_count` stores, which is nonzero.
absl::StatusOr<std::vector<StoreName>> list_fenced_stores(RecordSource& source, ShardId shard_id, size_t max_count);

// Adds the shard's stored floors to `floors`.
absl::Status load_revision_floors(RecordSource& source, ShardId shard_id, RevisionFloors& floors);

// Implements StoreHandle::compute_digest.
absl::StatusOr<DigestResult> compute_live_digest(RecordSource& source, ShardId shard_id, const DigestRequest& request);

}  // namespace tidemark::storage
