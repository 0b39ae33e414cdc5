#pragma once

#include <cstdint>

#include "base/scheduler.h"

namespace tidemark::cql {

// Limits the rate of one tenant that by itself saturates the node while other tenants use it too.
//
// A saturated loop works in batches of several milliseconds, and another tenant's request waits behind one at each of
// its steps. The pacer adjusts the rate until the loops spend little time in long iterations, which leaves the node
// partly idle, and until its writes find no queue at their replicas. Rates are in cost units per second.
// journal/fair-scheduling.md has the measurements.
class OverloadPacer {
 public:
  // The tenant keeps at least its unpaced rate divided by this, whatever else delays the loops.
  static constexpr int kMaxSlowdown = 8;
  // The same for schema changes, each of which blocks the loops by itself.
  static constexpr int kMaxSchemaSlowdown = 64;

  // `blocked_time` is NodeLoad::blocked_time.
  OverloadPacer(double min_rate, MonotonicTime now, Duration blocked_time);

  // Adjusts the rate, and returns the credit that has accrued since the previous call. The rate falls while
  // `replica_pressure` exceeds 1.
  int64_t take_credit(MonotonicTime now, Duration blocked_time, double replica_pressure);

 private:
  double min_rate_;
  double rate_;
  double credit_fraction_ = 0;
  MonotonicTime update_time_;
  Duration blocked_time_;
};

}  // namespace tidemark::cql
