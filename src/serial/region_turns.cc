#include "serial/region_turns.h"

namespace tidemark::serial {
namespace {

// How long a region must have lost to others, and the shortest interval between turns.
constexpr Duration kTurnInterval = std::chrono::milliseconds(800);

}  // namespace

std::optional<RegionIndex> RegionTurns::record_round(const std::vector<PendingOperation>& operations,
                                                     MonotonicTime now) {
  std::array<bool, kReplicaCount> is_refuted{};
  std::array<bool, kReplicaCount> is_applied{};
  for (const PendingOperation& pending : operations) {
    const Operation& operation = pending.operation;
    if (!pending.result || operation.mutation().empty() || !operation.has_coordinator_region() ||
        operation.coordinator_region() >= kReplicaCount) {
      continue;
    }
    is_refuted[operation.coordinator_region()] |= pending.result->code() == OperationResult::NOT_APPLIED;
    is_applied[operation.coordinator_region()] |= pending.result->code() == OperationResult::APPLIED;
  }
  std::optional<RegionIndex> oldest;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    std::optional<MonotonicTime>& time = refutation_times_[region];
    if (is_applied[region]) {
      last_applied_time_ = now;
      time.reset();
    } else if (is_refuted[region]) {
      time = time.value_or(now);
      if (!oldest || time < refutation_times_[*oldest]) oldest = region;
    }
  }
  if (!oldest || now < next_turn_time_) return std::nullopt;
  std::optional<MonotonicTime>& time = refutation_times_[*oldest];
  if (time > now - kTurnInterval || time >= last_applied_time_) return std::nullopt;
  time = now;
  next_turn_time_ = now + kTurnInterval;
  return oldest;
}

}  // namespace tidemark::serial
