#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <string>

namespace tidemark::cql {

using PreparedId = std::array<uint64_t, 2>;

// Who pays for a cache entry.
struct CacheOwner {
  std::string name;
  size_t max_bytes = 0;
};

// A map from prepared ids to values, bounded by bytes in total and per owner. An owner above its limit evicts only its
// own entries. Eviction is second-chance FIFO, so a hit sets one flag. Not thread-safe.
template <typename Value>
class PreparedCache {
 public:
  // The result is valid until the next insertion or removal; null on a miss.
  const Value* find_entry(const PreparedId& id) {
    const auto position = entries_.find(id);
    if (position == entries_.end()) return nullptr;
    position->second.is_used = true;
    return &position->second.value;
  }

  // Replaces any entry with the same id. The new entry stays even if it alone exceeds a limit.
  void insert_entry(const PreparedId& id, Value value, size_t size_bytes, const CacheOwner& owner,
                    size_t max_total_bytes) {
    remove_entry(id);
    for (auto usage = usage_by_owner_.find(owner.name);
         usage != usage_by_owner_.end() && usage->second.size_bytes + size_bytes > owner.max_bytes;
         usage = usage_by_owner_.find(owner.name)) {
      evict_entry(usage->second.ids);
    }
    while (!total_.ids.empty() && total_.size_bytes + size_bytes > max_total_bytes) evict_entry(total_.ids);

    const auto usage = usage_by_owner_.try_emplace(owner.name).first;
    entries_[id] = {std::move(value),
                    false,
                    size_bytes,
                    usage,
                    usage->second.add_id(id, size_bytes),
                    total_.add_id(id, size_bytes)};
  }

  void remove_entry(const PreparedId& id) {
    const auto node = entries_.extract(id);
    if (node.empty()) return;
    const Entry& entry = node.mapped();
    total_.remove_id(entry.total_position, entry.size_bytes);
    entry.owner->second.remove_id(entry.owner_position, entry.size_bytes);
    if (entry.owner->second.ids.empty()) usage_by_owner_.erase(entry.owner);
  }

  [[nodiscard]] size_t get_size_bytes() const { return total_.size_bytes; }

 private:
  using IdList = std::list<PreparedId>;

  struct Usage {
    IdList ids;  // The next candidate for eviction is first.
    size_t size_bytes = 0;

    IdList::iterator add_id(const PreparedId& id, size_t entry_bytes) {
      size_bytes += entry_bytes;
      return ids.insert(ids.end(), id);
    }
    void remove_id(IdList::iterator position, size_t entry_bytes) {
      size_bytes -= entry_bytes;
      ids.erase(position);
    }
  };

  struct Entry {
    Value value;
    bool is_used = false;
    size_t size_bytes = 0;
    typename std::map<std::string, Usage>::iterator owner;
    IdList::iterator owner_position;
    IdList::iterator total_position;
  };

  void evict_entry(IdList& ids) {
    while (std::exchange(entries_.at(ids.front()).is_used, false)) ids.splice(ids.end(), ids, ids.begin());
    remove_entry(PreparedId(ids.front()));
  }

  absl::flat_hash_map<PreparedId, Entry> entries_;
  std::map<std::string, Usage> usage_by_owner_;
  Usage total_;
};

}  // namespace tidemark::cql
