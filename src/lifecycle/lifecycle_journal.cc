#include "lifecycle/lifecycle_journal.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "storage/log/log_recovery.h"

namespace tidemark::lifecycle {
namespace {

// The number of entries that are encoded per acquisition of the state mutex.
constexpr size_t kEntriesPerLock = 256;

// Nothing refers to a boot of the journal.
constexpr uint32_t kJournalBootId = 1;

}  // namespace

absl::StatusOr<std::unique_ptr<LifecycleJournal>> LifecycleJournal::open_journal(storage::FileSystem& file_system,
                                                                                 const std::string& directory,
                                                                                 const JournalOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(auto log,
                            storage::SegmentedLog::open_log(file_system, directory, kJournalBootId, options.log));
  std::unique_ptr<LifecycleJournal> journal(new LifecycleJournal(std::move(log), options.compaction_slack_bytes));
  const MutexLock write_lock(journal->write_mutex_);
  absl::Status damage;
  {
    const MutexLock state_lock(journal->state_mutex_);
    TIDEMARK_ASSIGN_OR_RETURN(journal->states_, read_closed_journal(file_system, directory, &damage));
  }
  if (!damage.ok()) {
    journal->has_lost_entries_ = true;
    spdlog::error("the lifecycle journal is damaged, and is restored from the row store: {}",
                  std::string(damage.message()));
  }
  journal->snapshot_bytes_ = journal->encode_snapshot().size();
  return journal;
}

absl::StatusOr<StoreStates> LifecycleJournal::read_closed_journal(storage::FileSystem& file_system,
                                                                  const std::string& directory, absl::Status* damage) {
  StoreStates states;
  const auto replay_batch = [&](const LogBatch& batch) {
    return read_journal_entries(batch.data, [&](const StoreName& store_name, const StoreState& state) {
      if (state == StoreState{}) {
        states.erase(store_name);
      } else {
        states[store_name] = state;
      }
    });
  };
  TIDEMARK_RETURN_IF_ERROR(storage::read_closed_log(file_system, directory, replay_batch, damage));
  return states;
}

LifecycleJournal::LifecycleJournal(std::unique_ptr<storage::SegmentedLog> log, uint64_t compaction_slack_bytes)
    : log_(std::move(log)), compaction_slack_bytes_(compaction_slack_bytes) {}

bool LifecycleJournal::record_create_intent(const StoreName& store_name) {
  const MutexLock lock(state_mutex_);
  collectible_stores_.erase(store_name);
  const auto found = states_.find(store_name);
  if (found != states_.end() && found->second.creation != CreationState::kAbsent) return false;
  change_state(store_name).creation = CreationState::kCreateIntent;
  return true;
}

void LifecycleJournal::record_created(const StoreName& store_name) {
  const MutexLock lock(state_mutex_);
  if (!states_.contains(store_name)) return;  // It was dropped and collected meanwhile.
  StoreState& state = change_state(store_name);
  TIDEMARK_CHECK(state.creation != CreationState::kAbsent, "store {} has no create_intent",
                 format_store_name(store_name));
  state.creation = CreationState::kCreated;
}

bool LifecycleJournal::record_drop_intent(const StoreName& store_name, ShardId shard_id) {
  const MutexLock lock(state_mutex_);
  if (!states_.contains(store_name)) return false;
  StoreState& state = change_state(store_name);
  state.drop_intent_shards.set(to_underlying(shard_id));
  state.reclaimed_shards.reset(to_underlying(shard_id));
  return true;
}

void LifecycleJournal::record_reclaimed(const StoreName& store_name, ShardId shard_id) {
  const MutexLock lock(state_mutex_);
  const auto found = states_.find(store_name);
  // A repeated drop may have closed the intent.
  if (found == states_.end() || !found->second.drop_intent_shards[to_underlying(shard_id)]) return;
  StoreState& state = change_state(store_name);
  state.drop_intent_shards.reset(to_underlying(shard_id));
  state.reclaimed_shards.set(to_underlying(shard_id));
}

void LifecycleJournal::record_shard_removal(ShardId shard_id) {
  constexpr size_t kStoresPerLock = 1024;
  for (StoreName next_name;;) {
    const MutexLock lock(state_mutex_);
    auto entry = states_.lower_bound(next_name);
    for (size_t count = 0; entry != states_.end() && count < kStoresPerLock; ++entry, ++count) {
      // The shard's next copy may be of a history without the drop.
      StoreState& state = entry->second;
      if (!(state.reclaimed_shards | state.drop_intent_shards)[to_underlying(shard_id)]) continue;
      state.reclaimed_shards.reset(to_underlying(shard_id));
      state.drop_intent_shards.reset(to_underlying(shard_id));
      changed_stores_.insert(entry->first);
    }
    if (entry == states_.end()) return;
    next_name = entry->first;
  }
}

void LifecycleJournal::record_quarantine(const StoreName& store_name) {
  const MutexLock lock(state_mutex_);
  change_state(store_name).is_quarantined = true;
}

LifecycleJournal::Collection LifecycleJournal::begin_collection() {
  Collection collection;
  for (StoreName next_name{.format = 0};;) {
    const MutexLock lock(state_mutex_);
    auto entry = states_.lower_bound(next_name);
    for (size_t count = 0; count < kEntriesPerLock && entry != states_.end(); ++count, ++entry) {
      const StoreState& state = entry->second;
      if (state.reclaimed_shards.none() || state.drop_intent_shards.any()) continue;
      collectible_stores_.insert(entry->first);
      collection.store_names.push_back(entry->first);
    }
    collection.entry_count = states_.size();
    if (entry == states_.end()) return collection;
    next_name = entry->first;
  }
}

void LifecycleJournal::finish_collection(const std::vector<StoreName>& store_names) {
  for (const StoreName& store_name : store_names) {
    const MutexLock lock(state_mutex_);
    if (!collectible_stores_.contains(store_name)) continue;
    states_.erase(store_name);
    changed_stores_.insert(store_name);
  }
  absl::btree_set<StoreName> discarded_stores;
  const MutexLock lock(state_mutex_);
  discarded_stores.swap(collectible_stores_);
}

StoreState LifecycleJournal::get_state(const StoreName& store_name) const {
  const MutexLock lock(state_mutex_);
  const auto found = states_.find(store_name);
  return found == states_.end() ? StoreState{} : found->second;
}

StoreStates LifecycleJournal::list_unfinished_stores() const {
  const MutexLock lock(state_mutex_);
  StoreStates unfinished;
  for (const auto& [store_name, state] : states_) {
    if (state.creation == CreationState::kCreateIntent || state.drop_intent_shards.any())
      unfinished[store_name] = state;
  }
  return unfinished;
}

StoreState& LifecycleJournal::change_state(const StoreName& store_name) {
  changed_stores_.insert(store_name);
  collectible_stores_.erase(store_name);
  return states_[store_name];
}

absl::Status LifecycleJournal::sync_changes() {
  const MutexLock lock(write_mutex_);
  TIDEMARK_RETURN_IF_ERROR(write_changes());
  // Each boot starts a segment, so the compaction releases all that were found damaged. Until the restoration, only
  // those tell the next boot that entries are missing.
  const bool removes_damage = has_lost_entries_ && is_restored_;
  const uint64_t size_bytes = log_->get_end_position() - log_->get_begin_position();
  if (removes_damage || (!has_lost_entries_ && size_bytes > 2 * snapshot_bytes_ + compaction_slack_bytes_)) {
    // The changes are durable, so a full disk only postpones the compaction.
    const absl::Status status = compact_journal();
    if (!absl::IsResourceExhausted(status)) TIDEMARK_RETURN_IF_ERROR(status);
    if (removes_damage && status.ok()) has_lost_entries_ = false;
  }
  const absl::Status status = log_->seal_last_group();
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::Status LifecycleJournal::write_changes() {
  absl::btree_set<StoreName> store_names;
  {
    const MutexLock lock(state_mutex_);
    store_names.swap(changed_stores_);
  }
  std::string batch;
  for (const StoreName& store_name : store_names) append_journal_entry(batch, store_name, get_state(store_name));
  if (!batch.empty()) unwritten_batches_.push_back(std::move(batch));
  if (unwritten_batches_.empty()) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(log_->write_group(unwritten_batches_).status());
  unwritten_batches_.clear();
  return absl::OkStatus();
}

// The last entry of a store wins, so a snapshot is an ordinary batch, and a crash before the release is harmless.
absl::Status LifecycleJournal::compact_journal() {
  TIDEMARK_CHECK(unwritten_batches_.empty(), "{} older batches would follow the snapshot", unwritten_batches_.size());
  const std::string snapshot = encode_snapshot();
  snapshot_bytes_ = snapshot.size();
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<LogPosition> positions, log_->write_group({&snapshot, 1}));
  TIDEMARK_RETURN_IF_ERROR(log_->release_before(positions.front()));
  return log_->remove_spare_segments(0);
}

std::string LifecycleJournal::encode_snapshot() const {
  std::string snapshot;
  for (StoreName next_name{.format = 0};;) {
    const MutexLock lock(state_mutex_);
    auto entry = states_.lower_bound(next_name);
    for (size_t count = 0; count < kEntriesPerLock && entry != states_.end(); ++count, ++entry) {
      append_journal_entry(snapshot, entry->first, entry->second);
    }
    if (entry == states_.end()) return snapshot;
    next_name = entry->first;
  }
}

}  // namespace tidemark::lifecycle
