#pragma once

#include <optional>
#include <vector>

#include "base/scheduler.h"
#include "cluster/cluster_record.h"

namespace tidemark::clock {

// Tracks since when the next step of a change of the time servers may be proposed. A preparation that is due again
// after its cancellation backs off, because a rebalance coordinator of release 0.3 cancels every one but its own.
class StepDelay {
 public:
  // `due_step` is the set that should follow `servers`, if any. Returns the earliest time to propose it.
  MonotonicTime track_step(const cluster::TimeServerSet& servers, const std::optional<cluster::TimeServerSet>& due_step,
                           MonotonicTime now);

  // Whether the preparation that is due was due before, and has not been completed since.
  [[nodiscard]] bool is_repetition() const { return repetition_count_ > 0; }

 private:
  std::optional<uint64_t> due_epoch_;
  MonotonicTime due_time_;
  std::vector<NodeId> prepared_ids_;  // Of the latest preparation that was due, until none is needed.
  int repetition_count_ = 0;
};

}  // namespace tidemark::clock
