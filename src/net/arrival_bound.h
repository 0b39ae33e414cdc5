#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::net {

// A lower bound on the arrival of a socket's unread bytes. The kernel gives only an upper one, because it merges
// segments and keeps the timestamp of the last.
class ArrivalBound {
 public:
  // The next unread byte arrives, or has arrived, after this time.
  [[nodiscard]] MonotonicTime get_min_time() const { return min_time_; }

  // Records that all but the next `queued_bytes` arrive after `time`.
  void record_queue(MonotonicTime time, size_t queued_bytes) {
    if (queued_bytes == 0) {
      marks_.clear();
      min_time_ = std::max(min_time_, time);
    } else if (marks_.empty() || time - marks_.back().time >= kMinMarkInterval) {
      const Mark mark{offset_ + queued_bytes, time};
      if (marks_.size() == kMaxMarkCount) marks_.pop_back();
      marks_.push_back(mark);
    }
  }

  void consume_bytes(size_t size_bytes) {
    offset_ += size_bytes;
    while (!marks_.empty() && marks_.front().offset <= offset_) {
      min_time_ = std::max(min_time_, marks_.front().time);
      marks_.erase(marks_.begin());
    }
  }

 private:
  // Fewer marks only lower the bound.
  static constexpr Duration kMinMarkInterval = std::chrono::milliseconds(5);
  static constexpr size_t kMaxMarkCount = 64;

  struct Mark {
    uint64_t offset = 0;  // The bytes from here on arrived after `time`.
    MonotonicTime time;
  };

  uint64_t offset_ = 0;
  MonotonicTime min_time_;
  std::vector<Mark> marks_;
};

}  // namespace tidemark::net
