#pragma once

#include "clock/epoch_planner.h"
#include "simulation/cluster.h"

namespace tidemark::simulation {

// Adds each node to its own cluster record, which otherwise has only the time servers. The clock needs the node's
// region to apply the link floor, without which timely writes are late. Call before the nodes start.
void record_own_regions(Cluster& cluster);

// Plans the timestamp schedule as the nodes' ServerReplacers do. The record reaches the nodes one by one.
class ScheduleKeeper {
 public:
  explicit ScheduleKeeper(Cluster& cluster) : cluster_(cluster) { run_step(); }

 private:
  void run_step();

  Cluster& cluster_;
  cluster::TimestampSchedule schedule_;
  std::map<NodeId, clock::EpochPlanner> planners_;
};

}  // namespace tidemark::simulation
