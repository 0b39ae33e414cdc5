#include "cli/wan/delay_queue.h"

#include <algorithm>

namespace tidemark::cli {
namespace {

constexpr size_t kDuplicateAcknowledgementThreshold = 3;
constexpr Duration kMinRetransmissionTimeout = std::chrono::milliseconds(200);

size_t count_segments(size_t size_bytes) {
  return (size_bytes + DelayQueue::kSegmentBytes - 1) / DelayQueue::kSegmentBytes;
}

}  // namespace

void DelayQueue::push_bytes(std::string_view bytes, MonotonicTime send_time, const LinkConditions& conditions) {
  size_bytes_ += bytes.size();
  if (bytes.empty() || conditions.loss_probability == 0) return push_chunk(bytes, send_time, conditions, false);

  std::geometric_distribution<size_t> segments_before_loss(conditions.loss_probability);
  while (!bytes.empty()) {
    const std::string_view delivered_bytes = bytes.substr(0, segments_before_loss(random_) * kSegmentBytes);
    if (!delivered_bytes.empty()) push_chunk(delivered_bytes, send_time, conditions, false);
    bytes.remove_prefix(delivered_bytes.size());

    const std::string_view lost_bytes = bytes.substr(0, kSegmentBytes);
    if (!lost_bytes.empty()) push_chunk(lost_bytes, send_time, conditions, true);
    bytes.remove_prefix(lost_bytes.size());
  }
}

void DelayQueue::push_chunk(std::string_view bytes, MonotonicTime send_time, const LinkConditions& conditions,
                            bool is_lost) {
  const Duration round_trip = 2 * conditions.delay;
  const Duration jitter(std::uniform_int_distribution<Duration::rep>(0, conditions.jitter.count())(random_));
  Chunk& chunk = chunks_.emplace_back(Chunk{std::string(bytes), send_time, conditions.delay + jitter});
  if (!is_lost) return advance_loss_recovery(count_segments(bytes.size()), send_time, round_trip);

  chunk.send_time += 2 * round_trip;
  if (std::bernoulli_distribution(conditions.loss_probability)(random_)) {
    chunk.transit_time += round_trip + kMinRetransmissionTimeout;
  }
  unrecovered_chunks_.push_back(&chunk);
}

void DelayQueue::advance_loss_recovery(size_t segment_count, MonotonicTime send_time, Duration round_trip) {
  for (Chunk* chunk : unrecovered_chunks_) {
    chunk->later_segment_count += segment_count;
    const bool is_fast_retransmit = chunk->later_segment_count >= kDuplicateAcknowledgementThreshold;
    const Duration reordering_window = is_fast_retransmit ? Duration::zero() : round_trip / 4;
    chunk->send_time = std::min(chunk->send_time, send_time + round_trip + reordering_window);
  }
  std::erase_if(unrecovered_chunks_,
                [](const Chunk* chunk) { return chunk->later_segment_count >= kDuplicateAcknowledgementThreshold; });
}

MonotonicTime DelayQueue::get_next_arrival() const {
  return chunks_.empty() ? MonotonicTime::max() : chunks_.front().send_time + chunks_.front().transit_time;
}

size_t DelayQueue::peek_arrived_bytes(MonotonicTime now, std::span<iovec> buffers) {
  size_t buffer_count = 0;
  for (Chunk& chunk : chunks_) {
    if (buffer_count == buffers.size() || chunk.bytes.empty() || chunk.send_time + chunk.transit_time > now) break;
    const size_t offset = buffer_count == 0 ? front_offset_ : 0;
    buffers[buffer_count++] = {chunk.bytes.data() + offset, chunk.bytes.size() - offset};
  }
  return buffer_count;
}

void DelayQueue::pop_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  front_offset_ += size_bytes;
  while (front_offset_ > 0 && front_offset_ >= chunks_.front().bytes.size()) {
    front_offset_ -= chunks_.front().bytes.size();
    std::erase(unrecovered_chunks_, &chunks_.front());
    chunks_.pop_front();
  }
}

bool DelayQueue::has_ended(MonotonicTime now) const {
  return get_next_arrival() <= now && chunks_.front().bytes.empty();
}

}  // namespace tidemark::cli
