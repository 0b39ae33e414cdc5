#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace tidemark::net {

// The size at which a link's queue refuses messages. It allows large bursts, but shrinks to what the link drains in two
// ticks once a backlog persists. Otherwise every message on a slow link would arrive after its request's timeout, and
// the retries would keep the queue full.
class QueueLimit {
 public:
  static constexpr size_t kMinBytes = size_t{1} << 20;
  static constexpr size_t kMaxBytes = size_t{64} << 20;

  explicit QueueLimit(size_t max_bytes = kMaxBytes) : max_bytes_(std::clamp(max_bytes, kMinBytes, kMaxBytes)) {}

  // A message of any size is admitted while the queue is below the limit.
  bool admit_message(size_t queued_bytes, size_t message_bytes) {
    if (queued_bytes >= limit_bytes_) return false;
    added_bytes_ += message_bytes;
    return true;
  }

  void handle_tick(size_t queued_bytes) {
    const size_t added_bytes = std::exchange(added_bytes_, 0);
    const size_t offered_bytes = std::exchange(previous_queued_bytes_, queued_bytes) + added_bytes;
    // Some bytes of the previous tick are still queued.
    const bool is_backlogged = queued_bytes > added_bytes;
    if (std::exchange(was_backlogged_, is_backlogged) && is_backlogged) {
      limit_bytes_ = 2 * (offered_bytes - std::min(offered_bytes, queued_bytes));
    } else if (!is_backlogged) {
      limit_bytes_ += limit_bytes_ / 2;
    }
    limit_bytes_ = std::clamp(limit_bytes_, kMinBytes, max_bytes_);
  }

 private:
  size_t max_bytes_;
  size_t limit_bytes_ = max_bytes_;
  size_t added_bytes_ = 0;
  size_t previous_queued_bytes_ = 0;
  bool was_backlogged_ = false;
};

}  // namespace tidemark::net
