#pragma once

#include <optional>

#include "replication/environment.h"

namespace tidemark::replication {

// Shares one reading of each clock among consecutive calls of one loop iteration. A result may be as old as the
// iteration, so it suits statistics and decisions that an earlier time only postpones, and never a lease.
class CoarseClock {
 public:
  explicit CoarseClock(const Environment& environment) : environment_(environment) {}

  [[nodiscard]] MonotonicTime get_time() {
    record_use();
    if (!time_) time_ = environment_.scheduler.get_time();
    return *time_;
  }

  // See Environment::read_clock.
  [[nodiscard]] std::optional<ClockMicros> read_clock() {
    record_use();
    if (!clock_micros_) clock_micros_ = environment_.read_clock();
    return clock_micros_;
  }

 private:
  // Bounds the error in a long iteration.
  static constexpr int kMaxUseCount = 32;

  void record_use() {
    if (remaining_use_count_-- > 0) return;
    remaining_use_count_ = kMaxUseCount - 1;
    time_.reset();
    clock_micros_.reset();
    if (std::exchange(is_expiry_deferred_, true)) return;
    environment_.scheduler.defer_task([this] {
      is_expiry_deferred_ = false;
      remaining_use_count_ = 0;
    });
  }

  const Environment& environment_;
  std::optional<MonotonicTime> time_;
  std::optional<ClockMicros> clock_micros_;
  int remaining_use_count_ = 0;
  bool is_expiry_deferred_ = false;
};

}  // namespace tidemark::replication
