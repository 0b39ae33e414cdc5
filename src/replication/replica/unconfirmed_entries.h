#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "base/vector_queue.h"
#include "replication/replica/owned_entry.h"

namespace tidemark::replication {

// The consecutive sequences between two jumps of a stream are a run. In format 3, an origin sends far fewer entries
// than this ahead of its own log, and its next run starts at least twice this far above it. So nearby sequences share a
// run.
inline constexpr uint64_t kRunDistance = uint64_t{1} << 20;

// Whether `later`, an entry of the stream, shows that the entry `sequence` is in the stream too.
constexpr bool is_followed_in_run(Sequence sequence, Sequence later) {
  return sequence <= later && later - sequence < kRunDistance;
}

// The logged entries of a peer's stream of which no other replica is known to have a durable copy, in ascending order.
// The origin may lose them in a crash, and then jump over them.
class UnconfirmedEntries {
 public:
  struct Element : OwnedEntry {
    MonotonicTime log_time;
  };

  // Does nothing if the entry is present.
  void add_entry(const Entry& entry, MonotonicTime now) {
    const auto next = entry.sequence > get_last_sequence() ? elements_.end() : find_first_from(entry.sequence);
    if (next == elements_.end() || next->get_sequence() != entry.sequence)
      elements_.insert(next, {OwnedEntry(entry), now});
  }

  // Another replica holds the entry `sequence`. Removes it and its predecessors in the run, and passes them to
  // `consume`, which may move from them.
  template <typename Consumer>
  void confirm_entries(Sequence sequence, Consumer consume) {
    confirmed_through_ = std::max(confirmed_through_, sequence);
    if (elements_.empty()) return;
    const auto first = find_first_from(sequence - std::min(sequence, kRunDistance - 1));
    auto last = first;
    for (; last != elements_.end() && last->get_sequence() <= sequence; ++last) consume(*last);
    elements_.erase(first, last);
  }

  void prefetch_end() const { prefetch_bytes(std::to_address(elements_.end()), sizeof(Element)); }

  void remove_first() { elements_.pop_front(); }
  void remove_after(Sequence sequence) { elements_.erase(find_first_from(sequence + 1), elements_.end()); }

  // Whether a confirmation has preceded the entry.
  [[nodiscard]] bool is_confirmed(Sequence sequence) const { return is_followed_in_run(sequence, confirmed_through_); }
  [[nodiscard]] bool contains_entry(Sequence sequence) const {
    return std::ranges::binary_search(elements_, sequence, {}, &Element::get_sequence);
  }
  [[nodiscard]] const VectorQueue<Element>& get_elements() const { return elements_; }
  [[nodiscard]] Sequence get_last_sequence() const { return elements_.empty() ? 0 : elements_.back().get_sequence(); }

 private:
  VectorQueue<Element>::Iterator find_first_from(Sequence sequence) {
    if (elements_.empty() || elements_.front().get_sequence() >= sequence) return elements_.begin();
    return std::ranges::lower_bound(elements_, sequence, {}, &Element::get_sequence);
  }

  VectorQueue<Element> elements_;
  Sequence confirmed_through_ = 0;
};

}  // namespace tidemark::replication
