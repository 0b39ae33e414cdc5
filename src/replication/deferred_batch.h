#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::replication {

// Defers small items of work to the end of the loop's iteration, in call order. A group of them shares one task, one
// clock reading and its prefetches. The groups are short, so that urgent work can run between two.
template <typename Item>
class DeferredBatch {
 public:
  static constexpr size_t kMaxGroupSize = 16;

  explicit DeferredBatch(Scheduler& scheduler) : scheduler_(scheduler) {}
  DeferredBatch(const DeferredBatch&) = delete;
  DeferredBatch& operator=(const DeferredBatch&) = delete;

  void add_item(Item item) {
    items_.push_back(item);
    if (items_.size() - handled_count_ <= task_count_ * kMaxGroupSize) return;
    ++task_count_;
    scheduler_.defer_task([this] { run_group(); });
  }

  // The group is not empty, and the handler may add items.
  Callback<std::span<const Item>> handle_items = [](std::span<const Item>) {};

 private:
  void run_group() {
    std::array<Item, kMaxGroupSize> group;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const size_t item_count = std::min(items_.size() - handled_count_, kMaxGroupSize);
    std::copy_n(items_.data() + handled_count_, item_count, group.begin());
    handled_count_ += item_count;
    --task_count_;
    if (2 * handled_count_ >= items_.size()) {
      items_.erase(items_.begin(), items_.begin() + static_cast<ptrdiff_t>(handled_count_));
      handled_count_ = 0;
    }
    handle_items({group.data(), item_count});
  }

  Scheduler& scheduler_;
  std::vector<Item> items_;
  size_t handled_count_ = 0;  // At the start of items_.
  size_t task_count_ = 0;     // The least that covers the other items.
};

}  // namespace tidemark::replication
