#include "simulation/table_lifecycle.h"

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "lifecycle/entry_collection.h"
#include "lifecycle/store_check.h"

namespace tidemark::simulation {
namespace {

constexpr const char* kJournalDirectory = "/journal";

// Small, so that the journal is compacted often.
constexpr lifecycle::JournalOptions kJournalOptions{
    .log = {.min_segment_bytes = 16 << 10, .max_segment_bytes = 16 << 10, .zero_fill_bytes = 0},
    .compaction_slack_bytes = 24 << 10};

}  // namespace

absl::StatusOr<std::unique_ptr<lifecycle::LifecycleJournal>> TableLifecycle::open_journal(
    storage::FileSystem& file_system) {
  TIDEMARK_RETURN_IF_ERROR(storage::create_missing_log(file_system, kJournalDirectory, 1));
  return lifecycle::LifecycleJournal::open_journal(file_system, kJournalDirectory, kJournalOptions);
}

TableLifecycle::TableLifecycle(Scheduler& scheduler, std::unique_ptr<lifecycle::LifecycleJournal> journal,
                               storage::MemoryStore& store, storage::SimulatedLog& log)
    : scheduler_(scheduler), journal_(std::move(journal)), journaled_store_(store, *journal_), log_(log) {
  store.set_before_flush([this] { return sync_journal(); });
  journaled_store_.settle_intents(list_loop_shards(0, 1));
  schedule_collection();
}

void TableLifecycle::schedule_collection() {
  scheduler_.schedule_task(std::chrono::seconds(5), [this] {
    lifecycle::collect_journal_entries(*journal_,
                                       {{journaled_store_, list_loop_shards(0, 1), [](Task task) { task(); }}},
                                       [this] { schedule_collection(); });
  });
}

bool TableLifecycle::sync_journal() { return log_.get_failure().ok() && log_.check_status(journal_->sync_changes()); }

void TableLifecycle::find_problems(Callback<std::vector<std::string>> on_done) {
  lifecycle::check_stores(journaled_store_, *journal_, list_loop_shards(0, 1), lifecycle::UnexplainedData::kReport,
                          [on_done = std::move(on_done)](absl::StatusOr<lifecycle::StoreReport> report) mutable {
                            on_done(std::move(report).value().problems);
                          });
}

}  // namespace tidemark::simulation
