#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "lifecycle/lifecycle_journal.h"
#include "lifecycle/store_report.h"
#include "storage/store_handle.h"

namespace tidemark::lifecycle {

enum class UnexplainedData : uint8_t { kReport, kQuarantine };

// Compares the stores that have data in `shard_ids` with the journal, one shard at a time, on the loop that owns those
// shards. Safe during concurrent writes and drops. Deletes nothing. `store` and `journal` must outlive `on_done`.
void check_stores(storage::StoreHandle& store, LifecycleJournal& journal, std::vector<ShardId> shard_ids,
                  UnexplainedData action, Callback<absl::StatusOr<StoreReport>> on_done);

}  // namespace tidemark::lifecycle
