#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <random>
#include <span>
#include <string>
#include <string_view>

#include "cli/wan/topology.h"

namespace tidemark::cli {

// The bytes in flight in one direction of a TCP connection, and when each reaches the receiving application. Does no
// I/O. Delivery is in order, so a lost segment delays every later byte until its retransmission arrives.
//
// Loss recovery follows Linux (RACK-TLP, RFC 8985). The sender retransmits one round trip after it sent the third later
// segment, 1.25 round trips after the first later segment, or two round trips after the lost one, whichever is
// earliest. A lost retransmission adds a retransmission timeout. The congestion window is not modelled.
class DelayQueue {
 public:
  static constexpr size_t kSegmentBytes = 1448;

  explicit DelayQueue(uint64_t seed) : random_(seed) {}

  // Adds bytes that leave the sender at `send_time`, which never decreases. Empty `bytes` mark the end of the stream.
  void push_bytes(std::string_view bytes, MonotonicTime send_time, const LinkConditions& conditions);

  // Returns when the first queued byte, or the end of the stream, arrives; MonotonicTime::max() if nothing is queued.
  // A later push_bytes may make it earlier.
  [[nodiscard]] MonotonicTime get_next_arrival() const;

  // Fills `buffers` with the bytes that have arrived by `now` and returns how many elements it used.
  size_t peek_arrived_bytes(MonotonicTime now, std::span<iovec> buffers);
  void pop_bytes(size_t size_bytes);

  [[nodiscard]] bool has_ended(MonotonicTime now) const;
  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Chunk {
    std::string bytes;
    MonotonicTime send_time;  // Of the transmission that arrives.
    Duration transit_time{};
    size_t later_segment_count = 0;  // Only for a chunk in unrecovered_chunks_.
  };

  void push_chunk(std::string_view bytes, MonotonicTime send_time, const LinkConditions& conditions, bool is_lost);
  void advance_loss_recovery(size_t segment_count, MonotonicTime send_time, Duration round_trip);

  std::deque<Chunk> chunks_;
  // Chunks whose first segment was lost and whose retransmission later segments can still trigger, oldest first.
  std::deque<Chunk*> unrecovered_chunks_;
  size_t front_offset_ = 0;
  size_t size_bytes_ = 0;
  std::mt19937_64 random_;
};

}  // namespace tidemark::cli
