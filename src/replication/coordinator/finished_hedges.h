#pragma once

#include <algorithm>

#include "base/vector_queue.h"
#include "replication/messages.h"

namespace tidemark::replication {

// When a coordinator reported the results of one shard's hedged writes. Request ids ascend, and so do most results.
class FinishedHedges {
 public:
  // Call before the result is reported, whatever it is.
  void add_write(RequestId id, MonotonicTime now) {
    for (; !maxima_.empty() && (maxima_.front().time < now - kRetention || maxima_.size() == kMaxCount);
         maxima_.pop_front()) {
      forgotten_id_ = maxima_.front().id;
    }
    if (id > (maxima_.empty() ? forgotten_id_ : maxima_.back().id)) maxima_.push_back({now, id});
  }

  // Returns an upper bound on the ids of the writes that had finished at `time`.
  [[nodiscard]] RequestId find_max_id(MonotonicTime time) const {
    const auto later = std::ranges::upper_bound(maxima_, time, {}, &Maximum::time);
    return later == maxima_.begin() ? forgotten_id_ : std::prev(later)->id;
  }

 private:
  static constexpr Duration kRetention = std::chrono::milliseconds(300);
  static constexpr size_t kMaxCount = 1024;

  struct Maximum {
    MonotonicTime time;
    RequestId id = 0;
  };

  VectorQueue<Maximum> maxima_;
  RequestId forgotten_id_ = 0;
};

}  // namespace tidemark::replication
