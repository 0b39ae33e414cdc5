#include "cql/scheduling/overload_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemark::cql {
namespace {

using Seconds = std::chrono::duration<double>;

// The rate is stable while the loops are blocked for this fraction of the time. A higher target gives the tenant
// more of the capacity, and the others a longer tail.
constexpr double kTargetBlockedFraction = 0.04;
// Without blocking, the rate grows by a factor of e in this time.
constexpr double kGrowthSeconds = 0.5;
// A queue at a replica shows only after a round trip between regions, and takes time to drain.
constexpr double kReplicaGrowthSeconds = 2;
constexpr double kMaxReplicaPressure = 8;
// The queue integrates the rate, so the two would oscillate without this immediate reduction per unit of pressure.
constexpr double kReplicaDamping = 0.05;
// Bounds the logarithm of one change, so that one preempted iteration does not end in the lowest rate.
constexpr double kMaxRateChange = 0.2;
// A backlog may also come from a slow disk or an outage, so the rate starts high, whatever it was before.
constexpr double kMinRate = 1000;
constexpr double kInitialRate = 100'000;
constexpr double kMaxRate = 200'000;

}  // namespace

OverloadPacer::OverloadPacer(double min_rate, MonotonicTime now, Duration blocked_time)
    : min_rate_(std::max(min_rate, kMinRate)), rate_(kInitialRate), update_time_(now), blocked_time_(blocked_time) {}

int64_t OverloadPacer::take_credit(MonotonicTime now, Duration blocked_time, double replica_pressure) {
  const double elapsed_seconds = Seconds(now - std::exchange(update_time_, now)).count();
  const double blocked_seconds = Seconds(blocked_time - std::exchange(blocked_time_, blocked_time)).count();
  const double loop_change = (elapsed_seconds - blocked_seconds / kTargetBlockedFraction) / kGrowthSeconds;
  const double pressure = std::min(replica_pressure, kMaxReplicaPressure);
  const double replica_change = elapsed_seconds * (1 - pressure) / kReplicaGrowthSeconds;
  const double change = replica_pressure > 0 ? std::min(loop_change, replica_change) : loop_change;
  rate_ *= std::exp(std::clamp(change, -kMaxRateChange, kMaxRateChange));
  rate_ = std::clamp(rate_, min_rate_, std::max(min_rate_, kMaxRate));
  double credit = 0;
  const double damped_rate = std::max(rate_ / (1 + kReplicaDamping * pressure), min_rate_);
  credit_fraction_ = std::modf(credit_fraction_ + damped_rate * elapsed_seconds, &credit);
  return static_cast<int64_t>(credit);
}

}  // namespace tidemark::cql
