#pragma once

#include <rocksdb/db.h>

#include <algorithm>
#include <atomic>

#include "storage/engine/memory_budget.h"

namespace tidemark::storage {

// How far the stages behind the write buffers lag, from 0 (not at all) to 1 (writes are about to be refused). It is the
// sum of what the stages contribute. Thread-safe.
class WritePressure {
 public:
  // RocksDB accepts no write while level 0 has this many files.
  static constexpr int kMaxLevel0FileCount = 32;

  // One stage's part. Not thread-safe.
  class Contribution {
   public:
    explicit Contribution(WritePressure& pressure) : pressure_(pressure) {}
    Contribution(const Contribution&) = delete;
    Contribution& operator=(const Contribution&) = delete;
    ~Contribution() { set_value(0); }

    // `value` is clamped to the range from 0 to 1.
    void set_value(double value);

   private:
    WritePressure& pressure_;
    int unit_count_ = 0;
  };

  [[nodiscard]] double get_value() const {
    return std::min(1.0, static_cast<double>(unit_count_.load(std::memory_order_relaxed)) / kUnitsPerValue);
  }

 private:
  static constexpr int kUnitsPerValue = 1024;

  std::atomic<int> unit_count_ = 0;
};

// Returns the contribution of unflushed memtables and pending compactions.
double measure_database_pressure(rocksdb::DB& database, const MemoryBudget& budget);

// Returns the contribution of one loop whose open and sealed write buffers hold `buffered_bytes`.
double compute_buffer_pressure(size_t buffered_bytes, const MemoryBudget& budget);

}  // namespace tidemark::storage
