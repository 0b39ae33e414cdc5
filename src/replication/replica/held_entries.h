#pragma once

#include <algorithm>
#include <span>

#include "base/prefetch.h"
#include "base/vector_queue.h"
#include "replication/replica/owned_entry.h"

namespace tidemark::replication {

// The committed entries of a peer's stream that a replica has logged and not yet applied, in ascending order.
class HeldEntries {
 public:
  // Does nothing if the entry is held already.
  void add_entry(OwnedEntry&& entry) {
    const Sequence sequence = entry.get_sequence();
    if (sequence > get_last_sequence()) {
      elements_.push_back(std::move(entry));
    } else if (!contains_entry(sequence)) {
      elements_.insert(std::ranges::lower_bound(elements_, sequence, {}, &OwnedEntry::get_sequence), std::move(entry));
    }
  }
  // Prefetches the start of the first two mutations.
  void prefetch_mutations() const {
    for (const OwnedEntry& element : std::span(elements_.begin(), std::min<size_t>(elements_.size(), 2)))
      prefetch_bytes(element.get_entry().mutation.data(), 3 * kCacheLineBytes);
  }
  void remove_first() { elements_.pop_front(); }

  [[nodiscard]] bool is_empty() const { return elements_.empty(); }
  [[nodiscard]] const OwnedEntry& get_first() const { return elements_.front(); }
  [[nodiscard]] Sequence get_last_sequence() const { return is_empty() ? 0 : elements_.back().get_sequence(); }
  [[nodiscard]] bool contains_entry(Sequence sequence) const {
    return std::ranges::binary_search(elements_, sequence, {}, &OwnedEntry::get_sequence);
  }

 private:
  VectorQueue<OwnedEntry> elements_;
};

}  // namespace tidemark::replication
