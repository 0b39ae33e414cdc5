#include "clock/backlog_detector.h"

#include <algorithm>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

// Closer timestamps may come from a monotonic generator after a backward step, which counts requests instead of time.
constexpr Duration kMinDenseGap = 16us;
constexpr Duration kMaxDenseGap = 10ms;
// Inside a burst, the stamping thread may wait this long for a processor or an interpreter lock.
constexpr Duration kMaxBurstGap = 30ms;
constexpr Duration kMinStall = 10ms;
constexpr int kMaxStallCount = 4;
// A complete segment has this many gaps, which add up to this span.
constexpr int kSegmentLength = 8;
constexpr Duration kMinSegmentSpan = 300us;

}  // namespace

bool BacklogDetector::add_sample(const TimestampSample& sample) {
  const Duration gap = sample.timestamp - previous_.timestamp;
  const Duration growth = sample.get_offset() - previous_.get_offset();
  const Duration previous_bound = get_max_clock_offset();
  previous_ = sample;
  if (gap < Duration::zero() || gap > kMaxDenseGap || growth >= kMinStall) {
    const bool is_continuous = gap <= kMaxDenseGap || sample.timestamp - burst_timestamp_ <= kMaxBurstGap;
    const bool is_stall = gap >= kMinDenseGap && is_continuous && stall_count_ < kMaxStallCount;
    if (is_stall) ++stall_count_;
    start_segment(is_stall ? previous_bound : previous_bound + std::max(growth, Duration::zero()));
    return is_clock_running_ = false;
  }
  segment_length_ = std::min(segment_length_ + 1, kSegmentLength);
  if (segment_length_ == kSegmentLength && sample.timestamp - segment_start_.timestamp >= kMinSegmentSpan) {
    start_segment(get_max_clock_offset());
    stall_count_ = 0;
    burst_timestamp_ = sample.timestamp;
    is_clock_running_ = true;
  }
  return is_clock_running_;
}

// What the offset gains without a stall may be the loss of a slow clock.
Duration BacklogDetector::get_max_clock_offset() const {
  const Duration growth = std::max(previous_.get_offset() - segment_start_.get_offset(), Duration::zero());
  return std::min(max_start_offset_ + growth, previous_.get_offset());
}

void BacklogDetector::start_segment(Duration max_clock_offset) {
  segment_start_ = previous_;
  segment_length_ = 0;
  max_start_offset_ = std::min(max_clock_offset, previous_.get_offset());
}

}  // namespace tidemark::clock
