#include "clock/step_delay.h"

#include <utility>

#include "clock/timeouts.h"

namespace tidemark::clock {

MonotonicTime StepDelay::track_step(const cluster::TimeServerSet& servers,
                                    const std::optional<cluster::TimeServerSet>& due_step, MonotonicTime now) {
  const bool is_settled = servers.next_node_ids().empty();
  if (!due_step) {
    due_epoch_.reset();
    if (is_settled) prepared_ids_.clear();
    return now;
  }
  if (std::exchange(due_epoch_, due_step->epoch()) == due_step->epoch()) return due_time_;
  due_time_ = now;
  if (!is_settled) return due_time_;
  const std::vector<NodeId> next_ids = cluster::make_node_ids(due_step->next_node_ids());
  if (std::exchange(prepared_ids_, next_ids) == next_ids) {
    due_time_ += kPreparationBackoff.get_delay(repetition_count_++);
  } else {
    repetition_count_ = 0;
  }
  return due_time_;
}

}  // namespace tidemark::clock
