#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace tidemark {

// A FIFO queue in contiguous storage, for queues that are usually short. Unlike std::deque it takes half a cache line,
// and reuses the same storage each time it refills. Every change invalidates references and iterators.
template <typename Element>
class VectorQueue {
 public:
  using Iterator = typename std::vector<Element>::iterator;

  [[nodiscard]] bool empty() const { return elements_.empty(); }
  [[nodiscard]] size_t size() const { return elements_.size() - removed_count_; }

  Iterator begin() { return elements_.begin() + static_cast<ptrdiff_t>(removed_count_); }
  Iterator end() { return elements_.end(); }
  [[nodiscard]] auto begin() const { return elements_.begin() + static_cast<ptrdiff_t>(removed_count_); }
  [[nodiscard]] auto end() const { return elements_.end(); }

  Element& operator[](size_t index) { return elements_[removed_count_ + index]; }
  [[nodiscard]] const Element& front() const { return *begin(); }
  [[nodiscard]] const Element& back() const { return elements_.back(); }

  Element& push_back(Element element) { return elements_.emplace_back(std::move(element)); }
  Iterator insert(Iterator position, Element element) { return elements_.insert(position, std::move(element)); }
  void pop_front() { erase(begin(), begin() + 1); }

  // Takes amortized constant time per element if `first` is begin().
  void erase(Iterator first, Iterator last) {
    if (first != begin()) {
      elements_.erase(first, last);
      return;
    }
    // Releases what the elements own at once.
    for (; first != last; ++first, ++removed_count_) [[maybe_unused]] const Element removed = std::move(*first);
    if (removed_count_ < size()) return;
    elements_.erase(elements_.begin(), last);
    removed_count_ = 0;
    if (elements_.empty() && elements_.capacity() > kMaxRetainedCapacity) elements_.shrink_to_fit();
  }

 private:
  static constexpr size_t kMaxRetainedCapacity = 32;

  std::vector<Element> elements_;
  size_t removed_count_ = 0;  // At the start of elements_. Zero, or less than half of them.
};

}  // namespace tidemark
