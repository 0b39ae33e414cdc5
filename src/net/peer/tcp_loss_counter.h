#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "net/socket.h"

namespace tidemark::net {

// Tells lost TCP segments from retransmissions to a receiver that was only slow, as one that is short of CPU time is.
class TcpLossCounter {
 public:
  // Call at most once per Heartbeat::kTickInterval. Returns the number of newly confirmed losses. A retransmission
  // counts two calls later, by when the receiver would have reported it as a duplicate.
  uint32_t count_new_losses(const RetransmissionCounts& counts) {
    const auto loss_count =
        static_cast<uint32_t>(std::max(0, static_cast<int32_t>(sent_counts_[0] - counts.spurious_count - loss_count_)));
    sent_counts_ = {sent_counts_[1], counts.sent_count};
    loss_count_ += loss_count;
    return loss_count;
  }

 private:
  std::array<uint32_t, 2> sent_counts_{};  // Of the last calls, oldest first.
  uint32_t loss_count_ = 0;
};

}  // namespace tidemark::net
