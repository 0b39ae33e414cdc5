#pragma once

#include <functional>
#include <vector>

#include "lifecycle/journaled_store.h"
#include "lifecycle/lifecycle_journal.h"

namespace tidemark::lifecycle {

struct CollectedLoop {
  JournaledStore& store;
  std::vector<ShardId> shard_ids;
  std::function<void(Task)> post_task;
};

// Removes the journal entries of the dropped stores that have neither a fence nor a record in any shard of `loops`.
// A listing costs one seek per store and shard, so nothing is removed until that is 1/16 of the entries. Safe during
// concurrent writes and imports. `on_done` runs on any of `loops`, whose stores must share one row store.
void collect_journal_entries(LifecycleJournal& journal, std::vector<CollectedLoop> loops, Task on_done);

}  // namespace tidemark::lifecycle
