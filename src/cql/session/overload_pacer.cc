#include "cql/session/overload_pacer.h"

#include <algorithm>

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinInterval = 100us;
constexpr Duration kMaxInterval = 2ms;
constexpr Duration kLagThreshold = 500us;
// The interval is stable when one round in kShrinkDivisor / kGrowthDivisor exceeds kLagThreshold.
constexpr int kGrowthDivisor = 16;
constexpr int kShrinkDivisor = 160;

}  // namespace

bool OverloadPacer::allow_round(MonotonicTime now, Duration lag) {
  interval_ += lag > kLagThreshold ? interval_ / kGrowthDivisor : -interval_ / kShrinkDivisor;
  interval_ = std::clamp(interval_, kMinInterval, kMaxInterval);
  if (lag > kLagThreshold || now < next_round_time_) return false;
  next_round_time_ = now + interval_;
  return true;
}

}  // namespace tidemark::cql
