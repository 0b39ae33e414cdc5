#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "lifecycle/store_state.h"
#include "storage/log/segmented_log.h"

namespace tidemark::lifecycle {

using StoreStates = absl::btree_map<StoreName, StoreState>;

struct JournalOptions {
  storage::LogOptions log{.min_segment_bytes = 256 << 10, .max_segment_bytes = 4 << 20, .zero_fill_bytes = 0};
  // The journal is compacted once it exceeds twice the size of its last snapshot by this much.
  uint64_t compaction_slack_bytes = 1 << 20;
};

// Records the creation and removal of this node's stores, in a SegmentedLog of its own. Thread-safe. The record_
// methods change memory only and never wait for the disk; sync_changes commits them as a group.
//
// Invariant: an intent is durable before the row store makes its effect durable, because the row store calls
// sync_changes before every flush. A closing entry is recorded only after the flush that covers it.
class LifecycleJournal {
 public:
  // Replays the journal that SegmentedLog::create_log created in `directory`. `file_system` must outlive the result.
  // Returns DataLoss if a file is missing or truncated. Skips damaged entries.
  static absl::StatusOr<std::unique_ptr<LifecycleJournal>> open_journal(storage::FileSystem& file_system,
                                                                        const std::string& directory,
                                                                        const JournalOptions& options);

  // Replays a journal that is not open, and changes nothing. See read_closed_log for `damage`.
  static absl::StatusOr<StoreStates> read_closed_journal(storage::FileSystem& file_system, const std::string& directory,
                                                         absl::Status* damage = nullptr);

  // Whether damage has removed entries. check_stores restores them from the row store.
  [[nodiscard]] bool has_lost_entries() const { return has_lost_entries_; }
  // The lost entries of all shards are restored, so the next sync_changes removes the damaged records.
  void record_restoration() { is_restored_ = true; }

  // Returns false, having changed nothing, if the store's creation has already begun.
  bool record_create_intent(const StoreName& store_name);
  void record_created(const StoreName& store_name);

  // Returns false, having changed nothing, if this node has never held data of the store.
  bool record_drop_intent(const StoreName& store_name, ShardId shard_id);
  void record_reclaimed(const StoreName& store_name, ShardId shard_id);
  void record_shard_removal(ShardId shard_id);

  void record_quarantine(const StoreName& store_name);

  struct Collection {
    std::vector<StoreName> store_names;  // Ascending.
    size_t entry_count = 0;              // Of the whole journal.
  };
  // Returns the stores whose drops are finished. One collection runs at a time (entry_collection.h).
  Collection begin_collection();
  // Removes the entries of `store_names`, except those that a record_ method has named since begin_collection.
  void finish_collection(const std::vector<StoreName>& store_names);

  [[nodiscard]] StoreState get_state(const StoreName& store_name) const;

  // Returns the stores that have an intent without its closing entry.
  [[nodiscard]] StoreStates list_unfinished_stores() const;

  // Makes every earlier change durable, and compacts the journal when it is due. Blocks. May be repeated after
  // ResourceExhausted; after any other error the journal must be reopened.
  absl::Status sync_changes();

  [[nodiscard]] uint64_t get_disk_id() const { return log_->get_disk_id(); }
  [[nodiscard]] LogPosition get_end_position() const { return log_->get_end_position(); }

 private:
  LifecycleJournal(std::unique_ptr<storage::SegmentedLog> log, uint64_t compaction_slack_bytes);

  StoreState& change_state(const StoreName& store_name) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_mutex_);

  absl::Status write_changes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_);
  absl::Status compact_journal() ABSL_EXCLUSIVE_LOCKS_REQUIRED(write_mutex_);
  std::string encode_snapshot() const;

  const std::unique_ptr<storage::SegmentedLog> log_;
  const uint64_t compaction_slack_bytes_;
  std::atomic<bool> has_lost_entries_ = false;
  std::atomic<bool> is_restored_ = false;

  // Event loops take it, so it is never held during I/O or for O(stores) work after start-up.
  mutable Mutex state_mutex_;
  StoreStates states_ ABSL_GUARDED_BY(state_mutex_);
  absl::btree_set<StoreName> changed_stores_ ABSL_GUARDED_BY(state_mutex_);
  absl::btree_set<StoreName> collectible_stores_ ABSL_GUARDED_BY(state_mutex_);

  Mutex write_mutex_;  // Precedes state_mutex_.
  std::vector<std::string> unwritten_batches_ ABSL_GUARDED_BY(write_mutex_);
  uint64_t snapshot_bytes_ ABSL_GUARDED_BY(write_mutex_) = 0;
};

}  // namespace tidemark::lifecycle
