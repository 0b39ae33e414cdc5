#include "lifecycle/entry_collection.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace tidemark::lifecycle {
namespace {

constexpr size_t kMaxEntriesPerRemoval = 16;

// A write before a shard's listing is in that listing. A later one misses the loop's cache, and so withdraws its store
// from the journal's collection.
class EntryCollection : public std::enable_shared_from_this<EntryCollection> {
 public:
  EntryCollection(LifecycleJournal& journal, std::vector<CollectedLoop> loops, Task on_done)
      : journal_(journal),
        collection_(journal.begin_collection()),
        loops_(std::move(loops)),
        on_done_(std::move(on_done)) {}

  void start_loop() {
    loops_.back().post_task([self = shared_from_this()] {
      self->loops_.back().store.evict_cached_stores(self->collection_.store_names);
      self->check_next_shard();
    });
  }

 private:
  void check_next_shard() {
    CollectedLoop& loop = loops_.back();
    if (loop.shard_ids.empty()) return finish_loop();
    const ShardId shard_id = loop.shard_ids.back();
    loop.shard_ids.pop_back();
    std::erase_if(collection_.store_names,
                  [&](const StoreName& store_name) { return loop.store.is_store_fenced(shard_id, store_name); });
    // Damage may hide a fence or a record.
    if (collection_.store_names.size() <= collection_.entry_count / kMaxEntriesPerRemoval ||
        loop.store.has_staged_chunks() || loop.store.is_shard_damaged(shard_id))
      return finish_collection({});
    loop.store.list_stores(shard_id, [self = shared_from_this()](const absl::StatusOr<std::vector<StoreName>>& names) {
      if (!names.ok()) return self->finish_collection({});
      std::erase_if(self->collection_.store_names,
                    [&](const StoreName& store_name) { return std::ranges::binary_search(*names, store_name); });
      self->check_next_shard();
    });
  }

  void finish_loop() {
    if (loops_.size() > 1) {
      loops_.pop_back();
      return start_loop();
    }
    // A crash must not restore a record whose removal a listing has seen.
    loops_.back().store.wait_for_flush(
        FlushUrgency::kLazy, [self = shared_from_this()] { self->finish_collection(self->collection_.store_names); });
  }

  void finish_collection(const std::vector<StoreName>& store_names) {
    journal_.finish_collection(store_names);
    on_done_();
  }

  LifecycleJournal& journal_;
  LifecycleJournal::Collection collection_;
  std::vector<CollectedLoop> loops_;  // The last one is being checked.
  Task on_done_;
};

}  // namespace

void collect_journal_entries(LifecycleJournal& journal, std::vector<CollectedLoop> loops, Task on_done) {
  std::make_shared<EntryCollection>(journal, std::move(loops), std::move(on_done))->start_loop();
}

}  // namespace tidemark::lifecycle
