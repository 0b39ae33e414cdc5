#include "lifecycle/journaled_store.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "batch/intent.h"
#include "model/history.h"
#include "model/mutation.h"

namespace tidemark::lifecycle {
namespace {

constexpr size_t kCacheSlotCount = 4096;

}  // namespace

JournaledStore::JournaledStore(storage::StoreHandle& store, LifecycleJournal& journal, Callback<Task> complete_flush)
    : store_(store),
      journal_(journal),
      complete_flush_(std::move(complete_flush)),
      journaled_stores_(kCacheSlotCount) {}

void JournaledStore::settle_intents(const std::vector<ShardId>& shard_ids) {
  for (const auto& [store_name, state] : journal_.list_unfinished_stores()) {
    // An empty key range is a complete store, so a creation is always finished rather than undone.
    if (state.creation == CreationState::kCreateIntent) finish_creation(store_name);
    for (const ShardId shard_id : shard_ids) {
      if (state.drop_intent_shards[to_underlying(shard_id)]) finish_drop(shard_id, store_name);
    }
  }
}

bool JournaledStore::is_store_dropped(ShardId shard_id, const StoreName& store_name) const {
  const StoreState state = journal_.get_state(store_name);
  return (state.drop_intent_shards | state.reclaimed_shards)[to_underlying(shard_id)];
}

void JournaledStore::evict_cached_stores(const std::vector<StoreName>& store_names) {
  for (const StoreName& store_name : store_names) {
    if (StoreName& slot = get_cache_slot(store_name); slot == store_name) slot = {};
  }
}

ApplyResult JournaledStore::apply_mutation(ShardId shard_id, std::string_view mutation) {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (header && is_system_store(header->store_name)) {
    if (const std::optional<StoreName> fenced_store = get_fenced_store(*header)) drop_store(shard_id, *fenced_store);
    notify_observers([&](StoreObserver& observer) { observer.handle_system_mutation(shard_id, mutation); });
  } else if (header) {
    notify_observers([&](StoreObserver& observer) { observer.handle_user_mutation(shard_id, mutation); });
    // Also for a fenced store, since another replica may have applied the mutation before the fence.
    if (const std::optional<std::string> history = make_history_mutation(mutation))
      apply_user_mutation(shard_id, kHistoryStore, *history);
    return apply_user_mutation(shard_id, header->store_name, mutation);
  }
  return store_.apply_mutation(shard_id, mutation);
}

ApplyResult JournaledStore::apply_user_mutation(ShardId shard_id, const StoreName& store_name,
                                                std::string_view mutation) {
  if (get_cache_slot(store_name) == store_name) return store_.apply_mutation(shard_id, mutation);
  // A late entry must not re-create a dropped store.
  if (store_.is_store_fenced(shard_id, store_name)) return ApplyResult::kFenced;
  const bool is_new = journal_.record_create_intent(store_name);
  get_cache_slot(store_name) = store_name;
  const ApplyResult result = store_.apply_mutation(shard_id, mutation);
  if (is_new) finish_creation(store_name);
  return result;
}

void JournaledStore::import_chunk(ShardId shard_id, std::string data, Callback<absl::Status> on_done) {
  on_done = journal_chunk(shard_id, data, std::move(on_done));
  store_.import_chunk(shard_id, std::move(data), std::move(on_done));
}

void JournaledStore::stage_chunk(ShardId shard_id, ImportId import_id, std::string data,
                                 Callback<absl::Status> on_done) {
  on_done = journal_chunk(shard_id, data, std::move(on_done));
  staged_import_ids_.insert(import_id);
  store_.stage_chunk(shard_id, import_id, std::move(data), std::move(on_done));
}

void JournaledStore::discard_chunks(ImportId import_id) {
  staged_import_ids_.erase(import_id);
  store_.discard_chunks(import_id);
}

Callback<absl::Status> JournaledStore::journal_chunk(ShardId shard_id, std::string_view data,
                                                     Callback<absl::Status> on_done) {
  notify_observers([&](StoreObserver& observer) { observer.handle_bulk_change(shard_id); });
  // The store rejects a corrupt chunk itself.
  const storage::ChunkStores stores = storage::list_chunk_stores(data).value_or(storage::ChunkStores{});
  for (const StoreName& store_name : stores.fenced_stores) drop_store(shard_id, store_name);
  std::vector<StoreName> new_stores;
  for (const StoreName& store_name : stores.written_stores) {
    if (journal_.record_create_intent(store_name)) new_stores.push_back(store_name);
  }
  return [this, new_stores = std::move(new_stores), on_done = std::move(on_done)](absl::Status status) mutable {
    for (const StoreName& store_name : new_stores) finish_creation(store_name);
    on_done(std::move(status));
  };
}

void JournaledStore::clear_shard(ShardId shard_id) {
  notify_observers([&](StoreObserver& observer) { observer.handle_bulk_change(shard_id); });
  journal_.record_shard_removal(shard_id);
  reclamations_.cancel_shard(shard_id);
  store_.clear_shard(shard_id);
}

void JournaledStore::wait_for_flush(FlushUrgency urgency, Task on_flushed) {
  store_.wait_for_flush(
      urgency, [this, on_flushed = std::move(on_flushed)]() mutable { complete_flush_(std::move(on_flushed)); });
}

void JournaledStore::notify_observers(absl::FunctionRef<void(StoreObserver&)> notify) {
  std::erase_if(observers_, [&](const std::weak_ptr<StoreObserver>& lifetime) {
    const std::shared_ptr<StoreObserver> observer = lifetime.lock();
    if (observer) notify(*observer);
    return observer == nullptr;
  });
}

void JournaledStore::drop_store(ShardId shard_id, const StoreName& store_name) {
  if (!store_.is_store_fenced(shard_id, store_name) && journal_.record_drop_intent(store_name, shard_id)) {
    finish_drop(shard_id, store_name);
  }
}

void JournaledStore::finish_creation(const StoreName& store_name) {
  store_.wait_for_flush(FlushUrgency::kLazy, [this, store_name] { journal_.record_created(store_name); });
}

// An intent is recorded only for a fence that two replicas hold, so recovery may apply that fence again.
void JournaledStore::finish_drop(ShardId shard_id, const StoreName& store_name) {
  store_.apply_mutation(shard_id, make_fence_mutation(store_name));
  reclamations_.add_store(shard_id, store_name);
}

StoreName& JournaledStore::get_cache_slot(const StoreName& store_name) {
  return journaled_stores_[(store_name.table_id + store_name.generation) % kCacheSlotCount];  // Table ids are random.
}

}  // namespace tidemark::lifecycle
