#pragma once

#include <memory>
#include <vector>

#include "server/admin/node_handles.h"
#include "server/status/status.pb.h"

namespace tidemark::server {

class SyncProbe;
class TrafficTimeline;

// Samples each event loop once a second, on that loop, for the parts of the status that depend on the past: traffic,
// lag and the progress of moves. The methods are thread-safe, and block on the loops.
class NodeMonitor {
 public:
  // What `node` refers to must outlive the loops' last tasks. The monitor need not.
  explicit NodeMonitor(const NodeHandles& node);

  // Adds the replicas, links and traffic. `report` has its node_id.
  void describe_node(const cluster::ClusterRecord& record, NodeReport& report) const;

  // See SyncProbe::measure_latency.
  [[nodiscard]] uint32_t measure_sync_millis() const;

  [[nodiscard]] TrafficHistory get_traffic_history() const;

  // The replicas that have changed their node since this node last saw no move for a while.
  [[nodiscard]] uint32_t count_finished_moves(const cluster::ClusterRecord& record) const;

 private:
  class LoopSampler;
  struct MoveBaseline;

  std::shared_ptr<TrafficTimeline> timeline_;
  std::shared_ptr<MoveBaseline> move_baseline_;
  std::shared_ptr<SyncProbe> sync_probe_;
  std::vector<std::shared_ptr<LoopSampler>> samplers_;
};

}  // namespace tidemark::server
