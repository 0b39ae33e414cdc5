#pragma once

#include <memory>
#include <vector>

#include "lifecycle/journaled_store.h"
#include "support/memory_store.h"
#include "support/simulated_log.h"

namespace tidemark::simulation {

// The production lifecycle journal of one boot, between replication and the store. It shares the log's disk.
class TableLifecycle {
 public:
  // Creates the journal if the disk has none. Returns the errors of LifecycleJournal::open_journal.
  static absl::StatusOr<std::unique_ptr<lifecycle::LifecycleJournal>> open_journal(storage::FileSystem& file_system);

  // Settles the unfinished intents. A failed sync of the journal stops `log`, as it would end a real process.
  TableLifecycle(Scheduler& scheduler, std::unique_ptr<lifecycle::LifecycleJournal> journal,
                 storage::MemoryStore& store, storage::SimulatedLog& log);

  [[nodiscard]] lifecycle::JournaledStore& get_store() { return journaled_store_; }

  // What precedes each flush. Returns whether the flush may proceed.
  bool sync_journal();

  // Passes what check_stores reports for every shard to `on_done`.
  void find_problems(Callback<std::vector<std::string>> on_done);

  [[nodiscard]] bool has_dropped_entry(const StoreName& store_name) const {
    return journal_->get_state(store_name).reclaimed_shards.any();
  }
  [[nodiscard]] bool has_unfinished_intent() const { return !journal_->list_unfinished_stores().empty(); }

 private:
  void schedule_collection();

  Scheduler& scheduler_;
  std::unique_ptr<lifecycle::LifecycleJournal> journal_;
  lifecycle::JournaledStore journaled_store_;
  storage::SimulatedLog& log_;
};

}  // namespace tidemark::simulation
