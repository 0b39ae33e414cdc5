#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <string>

namespace tidemark::cql {

using PreparedId = std::array<uint64_t, 2>;

// A role id and a prepared id. Roles share no entry, so neither the answer to an EXECUTE nor its delay tells one role
// what another has prepared.
using PreparedKey = std::pair<uint64_t, PreparedId>;

// Who pays for a cache entry.
struct CacheOwner {
  std::string name;
  size_t max_bytes = 0;
};

// A map from prepared keys to values, bounded by bytes in total and per owner. An owner above its limit evicts only its
// own entries. Eviction is second-chance FIFO, so a hit sets one flag. Not thread-safe.
template <typename Value>
class PreparedCache {
 public:
  // The result is valid until the next insertion or removal; null on a miss.
  const Value* find_entry(const PreparedKey& key) {
    const auto position = entries_.find(key);
    if (position == entries_.end()) return nullptr;
    position->second.is_used = true;
    return &position->second.value;
  }

  // Replaces any entry with the same key. The new entry stays even if it alone exceeds a limit.
  void insert_entry(const PreparedKey& key, Value value, size_t size_bytes, const CacheOwner& owner,
                    size_t max_total_bytes) {
    remove_entry(key);
    for (auto usage = usage_by_owner_.find(owner.name);
         usage != usage_by_owner_.end() && usage->second.size_bytes + size_bytes > owner.max_bytes;
         usage = usage_by_owner_.find(owner.name)) {
      evict_entry(usage->second.keys);
    }
    while (!total_.keys.empty() && total_.size_bytes + size_bytes > max_total_bytes) evict_entry(total_.keys);

    const auto usage = usage_by_owner_.try_emplace(owner.name).first;
    entries_[key] = {std::move(value),
                     false,
                     size_bytes,
                     usage,
                     usage->second.add_key(key, size_bytes),
                     total_.add_key(key, size_bytes)};
  }

  void remove_entry(const PreparedKey& key) {
    const auto node = entries_.extract(key);
    if (node.empty()) return;
    const Entry& entry = node.mapped();
    total_.remove_key(entry.total_position, entry.size_bytes);
    entry.owner->second.remove_key(entry.owner_position, entry.size_bytes);
    if (entry.owner->second.keys.empty()) usage_by_owner_.erase(entry.owner);
  }

  template <typename Predicate>
  void remove_entries(Predicate is_removed) {
    for (auto position = total_.keys.begin(); position != total_.keys.end();) {
      const PreparedKey key = *position++;
      if (is_removed(entries_.at(key).value)) remove_entry(key);
    }
  }

  [[nodiscard]] size_t get_size_bytes() const { return total_.size_bytes; }

 private:
  using KeyQueue = std::list<PreparedKey>;

  struct Usage {
    KeyQueue keys;  // The next candidate for eviction is first.
    size_t size_bytes = 0;

    KeyQueue::iterator add_key(const PreparedKey& key, size_t entry_bytes) {
      size_bytes += entry_bytes;
      return keys.insert(keys.end(), key);
    }
    void remove_key(KeyQueue::iterator position, size_t entry_bytes) {
      size_bytes -= entry_bytes;
      keys.erase(position);
    }
  };

  struct Entry {
    Value value;
    bool is_used = false;
    size_t size_bytes = 0;
    typename std::map<std::string, Usage>::iterator owner;
    KeyQueue::iterator owner_position;
    KeyQueue::iterator total_position;
  };

  void evict_entry(KeyQueue& keys) {
    while (std::exchange(entries_.at(keys.front()).is_used, false)) keys.splice(keys.end(), keys, keys.begin());
    remove_entry(PreparedKey(keys.front()));
  }

  absl::flat_hash_map<PreparedKey, Entry> entries_;
  std::map<std::string, Usage> usage_by_owner_;
  Usage total_;
};

}  // namespace tidemark::cql
