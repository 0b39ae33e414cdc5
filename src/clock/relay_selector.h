#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_record.h"

namespace tidemark::clock {

// Decides whom a node asks for relayed bounds on the cluster time. The members of a region form a tree whose roots are
// its time servers, so no node answers more than eight others while all are up. The choice affects only cost and
// availability: bounds from any node are valid. Counts polls instead of time, so a local stall causes no failover.
class RelaySelector {
 public:
  // A former member has no relays.
  void update_tree(const cluster::ClusterRecord& record, NodeId node_id);

  // Returns the nodes to ask in this poll: the parent and, while that supplies no bounds, a time server of the region.
  // A time server has no parent, and asks its neighbors only if it `lacks_direct_bounds`, as without WAN links.
  std::vector<NodeId> start_poll(bool lacks_direct_bounds);

  // Call for each reply of `relay_id`, with or without bounds.
  void record_reply(NodeId relay_id);
  // Call when `relay_id` has supplied bounds that last for several polls.
  void record_bounds(NodeId relay_id);

  // Whether several consecutive polls brought no bounds, so that only the time servers' own clocks remain. A parent
  // that answers gets more time, since it polls them too, and each further node costs each of them a connection.
  [[nodiscard]] bool have_relays_failed() const;

 private:
  std::optional<NodeId> parent_id_;
  std::vector<NodeId> backup_ids_;
  size_t backup_index_ = 0;
  // These count the current poll too.
  size_t poll_count_since_parent_reply_ = 0;
  size_t poll_count_since_parent_bounds_ = 0;
  size_t poll_count_since_bounds_ = 0;
};

}  // namespace tidemark::clock
