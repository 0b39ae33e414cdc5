// What a run has injected. A check takes its tolerances from here, and not from the behavior of the nodes.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/scheduler.h"

namespace tidemark::simulation {

// Times are since the start of the run. A fault has no end here, because its consequences outlast it.
class FaultHistory {
 public:
  // The node, its disk or its links fail or become slow.
  void record_impairment(Duration time, NodeId node_id) { impairments_.push_back({time, node_id}); }
  // The node's process ends.
  void record_crash(Duration time, NodeId node_id);
  void record_wall_clock_step(Duration time, Duration clock_error) { wall_clock_steps_.push_back({time, clock_error}); }

  // The nodes that have had a fault by `time`.
  [[nodiscard]] std::set<NodeId> list_impaired_nodes(Duration time) const;
  // How far the faults up to `time` can have set the cluster time behind the true time.
  [[nodiscard]] Duration get_max_cluster_time_lag(Duration time) const;

 private:
  struct Impairment {
    Duration time;
    NodeId node_id;
  };
  struct WallClockStep {
    Duration time;
    Duration clock_error;  // From then on.
  };

  std::vector<Impairment> impairments_;
  std::vector<Impairment> time_server_crashes_;
  std::vector<WallClockStep> wall_clock_steps_;
};

}  // namespace tidemark::simulation
