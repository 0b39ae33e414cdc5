#pragma once

#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "lifecycle/lifecycle_journal.h"
#include "lifecycle/reclamation_queue.h"
#include "lifecycle/store_observer.h"
#include "storage/store_handle.h"

namespace tidemark::lifecycle {

// One event loop's store, with the table lifecycle added: a store is journaled before its first write, and a drop fence
// reclaims the store's data in that shard. Never waits for the disk. System stores are not journaled.
class JournaledStore final : public storage::StoreHandle {
 public:
  // `store` must sync `journal` before each flush. Both must outlive this object, which must outlive their callbacks.
  // `complete_flush` receives the callback of each wait_for_flush after that flush, and runs them in order on this
  // loop.
  JournaledStore(
      storage::StoreHandle& store, LifecycleJournal& journal,
      Callback<Task> complete_flush = [](Task on_flushed) { on_flushed(); });

  // Finishes the unfinished drops in `shard_ids`, and all unfinished creations. Idempotent.
  void settle_intents(const std::vector<ShardId>& shard_ids);

  // Whether the journal records the store's drop in the shard, even if damage has since destroyed the fence.
  [[nodiscard]] bool is_store_dropped(ShardId shard_id, const StoreName& store_name) const;

  // Makes the next write of each store call LifecycleJournal::record_create_intent.
  void evict_cached_stores(const std::vector<StoreName>& store_names);

  // Whether chunks are journaled, but may still be missing from list_stores.
  [[nodiscard]] bool has_staged_chunks() const { return !staged_import_ids_.empty(); }

  // Notifies `observer` for as long as it exists.
  void add_observer(std::weak_ptr<StoreObserver> observer) { observers_.push_back(std::move(observer)); }

  ApplyResult apply_mutation(ShardId shard_id, std::string_view mutation) override;
  void import_chunk(ShardId shard_id, std::string data, Callback<absl::Status> on_done) override;
  void clear_shard(ShardId shard_id) override;
  void stage_chunk(ShardId shard_id, ImportId import_id, std::string data, Callback<absl::Status> on_done) override;
  void discard_chunks(ImportId import_id) override;
  void wait_for_flush(FlushUrgency urgency, Task on_flushed) override;

  // The remaining methods only forward.
  bool is_fenced(ShardId shard_id, std::string_view mutation) override { return store_.is_fenced(shard_id, mutation); }
  void read_rows(ShardId shard_id, std::string_view request, Callback<absl::StatusOr<std::string>> on_done) override {
    store_.read_rows(shard_id, request, std::move(on_done));
  }
  void export_chunk(ShardId shard_id, ChunkRequest request, Callback<absl::StatusOr<SnapshotChunk>> on_done) override {
    store_.export_chunk(shard_id, std::move(request), std::move(on_done));
  }
  void commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) override {
    store_.commit_chunks(shard_id, import_id, std::move(on_done));
  }
  void put_checkpoint(ShardId shard_id, std::string_view checkpoint) override {
    store_.put_checkpoint(shard_id, checkpoint);
  }
  std::string get_checkpoint(ShardId shard_id) override { return store_.get_checkpoint(shard_id); }
  void set_purge_horizon(ShardId shard_id, ClockMicros horizon) override {
    store_.set_purge_horizon(shard_id, horizon);
  }
  [[nodiscard]] bool is_overloaded() const override { return store_.is_overloaded(); }
  [[nodiscard]] bool is_backlogged() const override { return store_.is_backlogged(); }
  [[nodiscard]] bool is_congested() const override { return store_.is_congested(); }
  [[nodiscard]] bool may_lack_fences(ShardId shard_id) const override { return store_.may_lack_fences(shard_id); }
  [[nodiscard]] bool is_shard_damaged(ShardId shard_id) const override { return store_.is_shard_damaged(shard_id); }
  void accept_damage(ShardId shard_id, Task on_done) override { store_.accept_damage(shard_id, std::move(on_done)); }
  storage::DamageRepair& get_damage_repair() override { return store_.get_damage_repair(); }
  bool is_store_fenced(ShardId shard_id, const StoreName& store_name) override {
    return store_.is_store_fenced(shard_id, store_name);
  }
  void list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) override {
    store_.list_stores(shard_id, std::move(on_done));
  }
  void reclaim_store(ShardId shard_id, const StoreName& store_name) override {
    store_.reclaim_store(shard_id, store_name);
  }
  void wait_for_reclamation(Task on_done) override { store_.wait_for_reclamation(std::move(on_done)); }
  void pin_shard(ShardId shard_id, Callback<std::unique_ptr<storage::PinnedShard>> on_done) override {
    store_.pin_shard(shard_id, std::move(on_done));
  }
  void compute_digest(ShardId shard_id, storage::DigestRequest request,
                      Callback<absl::StatusOr<storage::DigestResult>> on_done) override {
    store_.compute_digest(shard_id, std::move(request), std::move(on_done));
  }

 private:
  ApplyResult apply_user_mutation(ShardId shard_id, const StoreName& store_name, std::string_view mutation);
  // Journals the stores of a chunk that is about to be imported. Returns the callback to pass to the store.
  Callback<absl::Status> journal_chunk(ShardId shard_id, std::string_view data, Callback<absl::Status> on_done);
  void drop_store(ShardId shard_id, const StoreName& store_name);
  void finish_creation(const StoreName& store_name);
  void finish_drop(ShardId shard_id, const StoreName& store_name);
  StoreName& get_cache_slot(const StoreName& store_name);
  void notify_observers(absl::FunctionRef<void(StoreObserver&)> notify);

  storage::StoreHandle& store_;
  LifecycleJournal& journal_;
  Callback<Task> complete_flush_;
  ReclamationQueue reclamations_{store_, journal_};
  std::set<ImportId> staged_import_ids_;
  // A direct-mapped cache of stores whose creation is journaled, so that most writes take no lock.
  std::vector<StoreName> journaled_stores_;
  std::vector<std::weak_ptr<StoreObserver>> observers_;
};

}  // namespace tidemark::lifecycle
