#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/vector_queue.h"
#include "replication/messages.h"

namespace tidemark::replication {

// The latest entries of one replica whose coordinator is not in their origin's region. Such a write usually has an
// entry in two streams, with the same request and mutation. A missing element only makes a read wait longer.
class HedgedEntries {
 public:
  struct Element {
    Sequence sequence = 0;
    std::pair<NodeId, RequestId> request;
    MonotonicTime arrival_time;  // Of the write's first entry.
  };

  void add_entry(RegionIndex stream, Element element) {
    remove_old_entries(element.arrival_time);
    VectorQueue<Element>& elements = elements_[stream];
    if (elements.size() == kMaxCount || (!elements.empty() && element.sequence <= elements.back().sequence)) return;
    Vector& sequences = sequences_[element.request];
    for (const RegionIndex other : get_other_regions(stream)) {
      if (const Element* copy = find_entry(other, sequences[other])) element.arrival_time = copy->arrival_time;
    }
    sequences[stream] = element.sequence;
    elements.push_back(element);
  }

  void remove_old_entries(MonotonicTime now) {
    if (sequences_.empty() && std::ranges::all_of(elements_, &VectorQueue<Element>::empty)) return;
    for (VectorQueue<Element>& elements : elements_) {
      for (; !elements.empty() && elements.front().arrival_time < now - kRetention; elements.pop_front())
        sequences_.erase(elements.front().request);
    }
    if (sequences_.empty()) sequences_ = {};  // Frees the table.
  }

  [[nodiscard]] const Element* find_entry(RegionIndex stream, Sequence sequence) const {
    const auto found = std::ranges::lower_bound(elements_[stream], sequence, {}, &Element::sequence);
    return found != elements_[stream].end() && found->sequence == sequence ? &*found : nullptr;
  }

  // Returns the sequence of the same write in each stream, or zero.
  [[nodiscard]] Vector find_copies(const Element& element) const {
    const auto found = sequences_.find(element.request);
    return found == sequences_.end() ? Vector{} : found->second;
  }

 private:
  static constexpr Duration kRetention = std::chrono::milliseconds(500);
  static constexpr size_t kMaxCount = 2048;  // Per stream.

  std::array<VectorQueue<Element>, kReplicaCount> elements_;  // Each in ascending order.
  absl::flat_hash_map<std::pair<NodeId, RequestId>, Vector> sequences_;
};

}  // namespace tidemark::replication
