#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/scheduler.h"

namespace tidemark::server {

// Limits the surplus bytes that one loop's conflict searches draw from replicas of release 0.3. Unpaced, speculative
// attempts overload those replicas, which causes more speculation. Other searches are never delayed.
class SearchPacer {
 public:
  static constexpr size_t kBytesPerSecond = size_t{1} << 20;
  static constexpr Duration kBurstDuration = std::chrono::seconds(8);

  // Returns whether a search of the shard may start, and then charges what its previous search cost.
  [[nodiscard]] bool try_start_search(ShardId shard_id, MonotonicTime now) {
    const size_t expected_bytes = surplus_bytes_[to_underlying(shard_id)];
    if (expected_bytes == 0) return true;
    if (repayment_time_ > now + kBurstDuration) return false;
    repayment_time_ =
        std::max(repayment_time_, now) + std::chrono::microseconds(expected_bytes * 1'000'000 / kBytesPerSecond);
    return true;
  }

  void record_search(ShardId shard_id, size_t surplus_bytes) {
    surplus_bytes_[to_underlying(shard_id)] = surplus_bytes;
  }

 private:
  std::array<size_t, kShardCount> surplus_bytes_{};  // Of each shard's latest search.
  MonotonicTime repayment_time_;                     // When the rate has covered all charges.
};

}  // namespace tidemark::server
