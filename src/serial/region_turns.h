#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <vector>

#include "serial/round.h"

namespace tidemark::serial {

// Keeps the proposer's own region from winning every round of a contended read-modify-write loop: its clients learn
// each new value first. It only delays and reorders concurrent operations. See journal/conditional-fairness.md.
class RegionTurns {
 public:
  // Takes the operations of a decided round. Returns a region whose retries the next round should await and prefer.
  std::optional<RegionIndex> record_round(const std::vector<PendingOperation>& operations, MonotonicTime now);

 private:
  // By region: its first refuted write since its last applied one, or since its last turn.
  std::array<std::optional<MonotonicTime>, kReplicaCount> refutation_times_;
  MonotonicTime last_applied_time_;
  MonotonicTime next_turn_time_;
};

}  // namespace tidemark::serial
