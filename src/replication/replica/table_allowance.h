#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "base/scheduler.h"

namespace tidemark::replication {

// The writes that one event loop's origins accept although their window is full: a low rate for each table, so that the
// tenant that fills the window causes no refusals for the others. Two token buckets, each kept as the time at which it
// is full again.
class TableAllowance {
 public:
  // Returns false, having taken nothing, if the table or all tables together have used up their allowance.
  bool try_take_bytes(uint64_t table_id, size_t size_bytes, MonotonicTime now) {
    if (table_times_.size() >= kMaxTableCount) table_times_.clear();
    MonotonicTime& table_time = table_times_[table_id];
    const auto size = static_cast<int64_t>(size_bytes);
    const MonotonicTime next_table_time = std::max(table_time, now) + kBurstDuration * size / kTableBurstBytes;
    const MonotonicTime next_total_time = std::max(total_time_, now) + kBurstDuration * size / kTotalBurstBytes;
    if (std::max(next_table_time, next_total_time) > now + kBurstDuration) return false;
    table_time = next_table_time;
    total_time_ = next_total_time;
    return true;
  }

 private:
  static constexpr Duration kBurstDuration = std::chrono::milliseconds(250);
  // About 1,000 small writes per second for a table.
  static constexpr int64_t kTableBurstBytes = 64 << 10;
  static constexpr int64_t kTotalBurstBytes = 8 * kTableBurstBytes;
  static constexpr size_t kMaxTableCount = 1024;

  absl::flat_hash_map<uint64_t, MonotonicTime> table_times_;
  MonotonicTime total_time_;
};

}  // namespace tidemark::replication
