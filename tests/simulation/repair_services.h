#pragma once

#include <map>
#include <memory>

#include "cluster/scrub/damage_repairer.h"
#include "simulation/cluster.h"

namespace tidemark::simulation {

// Runs the production repair of damaged ranges in each boot of the cluster's nodes.
class RepairServices {
 public:
  explicit RepairServices(Cluster& cluster);

  // As `tidemark repair --accept-loss` on the running nodes.
  void accept_loss(Duration duration) const;

 private:
  struct Service;

  std::map<NodeId, std::weak_ptr<Service>> services_;
};

// Null if there are none.
std::shared_ptr<const storage::KeyRangeSet> get_damaged_ranges(Node& node);

// Throws unless the replicas converge and repair all damaged ranges.
void check_repair(Cluster& cluster);

}  // namespace tidemark::simulation
